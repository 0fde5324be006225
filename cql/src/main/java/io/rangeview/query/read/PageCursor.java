package io.rangeview.query.read;

import io.rangeview.codec.Encodable;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Table;

/** The part of a paging state that names the snapshots of a view whose rows can move. */
sealed interface PageCursor extends Encodable permits CutCursor, PartitionCursor {
    /** Returns whether a page of {@code table} can have produced this cursor. */
    boolean isValidFor(Table table, RangeLayout layout);
}
