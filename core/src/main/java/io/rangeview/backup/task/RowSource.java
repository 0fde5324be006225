package io.rangeview.backup.task;

import io.rangeview.table.row.RowMutation;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Supplies the rows of a new layer in key order. One thread uses it at a time. */
@FunctionalInterface
interface RowSource {
    /** The size of the files of every layer but the first. A reader holds one file of each layer in memory. */
    int INCREMENT_FILE_BYTES = 512 << 10;

    /** Fetches what the next {@link #readRows} needs from the location. Call it on the loop. */
    default CompletableFuture<?> fetchInput() {
        return CompletableFuture.completedFuture(true);
    }

    /** Adds the rows of the next file, if any, to {@code rows}, and returns whether more remain. It blocks on the disk. */
    boolean readRows(List<RowMutation> rows);
}
