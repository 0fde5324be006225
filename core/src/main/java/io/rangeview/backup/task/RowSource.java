package io.rangeview.backup.task;

import io.rangeview.table.row.RowMutation;
import java.util.List;

/** Supplies the rows of a new layer in key order. One worker uses it at a time. */
@FunctionalInterface
interface RowSource {
    /** Adds the rows of the next file, if any, to {@code rows}, and returns whether more remain. */
    boolean readRows(List<RowMutation> rows);
}
