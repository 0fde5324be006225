package io.rangeview.table.apply;

import io.rangeview.table.row.RowMutation;

/** One view row write that the log entry at {@code index} caused, decoded from {@link ViewDeltas}. */
public record ViewDelta(long index, int viewId, int viewRange, RowMutation mutation) {}
