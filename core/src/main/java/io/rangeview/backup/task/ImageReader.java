package io.rangeview.backup.task;

import io.rangeview.backup.format.LayerMerger;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a {@link RangeImage} from its location, on the node's maintenance budget. */
final class ImageReader {
    private static final int CHUNK_BYTES = 1 << 20;

    private final TaskEnvironment environment;
    private final Steps steps;
    private final String location;
    private final LayerMerger merger;
    private final @Nullable OmittedVersions omittedVersions;

    ImageReader(TaskEnvironment environment, Steps steps, String location, LayerMerger merger) {
        this(environment, steps, location, merger, null);
    }

    ImageReader(
            TaskEnvironment environment,
            Steps steps,
            String location,
            LayerMerger merger,
            @Nullable OmittedVersions omittedVersions) {
        this.omittedVersions = omittedVersions;
        this.environment = environment;
        this.steps = steps;
        this.location = location;
        this.merger = merger;
    }

    byte[] getPendingDeletes() {
        return merger.getImage().pendingDeletes();
    }

    boolean hasMoreRows() {
        return !merger.isFinished();
    }

    /** Returns the next rows, which may be none although more remain. It fails if the image is damaged. */
    CompletableFuture<List<RowMutation>> readRows() {
        return mergeRows()
                .thenCompose(rows -> environment
                        .paceChunk(
                                rows.stream()
                                        .mapToLong(RowMutation::getByteCount)
                                        .sum(),
                                rows.size())
                        .thenApply(_ -> rows));
    }

    private CompletableFuture<List<RowMutation>> mergeRows() {
        String name = merger.findRequiredFile();
        if (name == null) {
            return steps.runOnWorker(this::mergeChunk);
        }
        return steps.awaitResult(environment
                        .storage()
                        .readFile(RowSorter.isScratchFile(name) ? environment.scratchLocation() : location, name))
                .thenCompose(file -> steps.runOnWorker(() -> {
                    merger.addFile(file);
                    return mergeChunk();
                }));
    }

    private List<RowMutation> mergeChunk() {
        List<RowMutation> rows = merger.mergeRows(CHUNK_BYTES);
        return omittedVersions == null ? rows : omittedVersions.rebuildHeaders(rows, merger.isFinished());
    }
}
