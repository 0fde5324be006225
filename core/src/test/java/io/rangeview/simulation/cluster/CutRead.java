package io.rangeview.simulation.cluster;

import io.rangeview.codec.ByteWriter;
import io.rangeview.coordinator.Database;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import io.rangeview.table.read.ReferencingResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Reads key ranges of a view in one {@link ViewCut}, and starts again as the query layer does. The result has the rows of all. */
public record CutRead(Database database, ReadRequest request, List<KeyRange> keyRanges) {
    private static final int MAX_LOST_SNAPSHOT_COUNT = 2;
    private static final int MAX_CONFLICT_COUNT = 8;

    public CompletableFuture<ReadResult> readRows() {
        return startAttempt(0, 0);
    }

    /** Reads all key ranges through {@code reader}. */
    public CompletableFuture<ReadResult> readRanges(Function<ReadRequest, CompletableFuture<ReadResult>> reader) {
        CompletableFuture<ReadResult> rows =
                CompletableFuture.completedFuture(new ReadResult(0, new byte[0], null, List.of()));
        for (KeyRange keys : keyRanges) {
            rows = rows.thenCompose(earlierRows -> appendRows(reader, earlierRows, keys));
        }
        return rows;
    }

    private CompletableFuture<ReadResult> startAttempt(int lostSnapshotCount, int conflictCount) {
        return database.openViewCut(request, keyRanges)
                .thenCompose(cut -> readRanges(cut::read)
                        .whenComplete((_, _) -> cut.close())
                        .exceptionallyCompose(failure -> {
                            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                            if (ReferencingResult.isKeyChangeFailure(cause) && conflictCount < MAX_CONFLICT_COUNT) {
                                return startAttempt(lostSnapshotCount, conflictCount + 1);
                            }
                            return isSnapshotLoss(cause) && lostSnapshotCount < MAX_LOST_SNAPSHOT_COUNT
                                    ? startAttempt(lostSnapshotCount + 1, conflictCount)
                                    : CompletableFuture.failedFuture(cause);
                        }));
    }

    private static boolean isSnapshotLoss(Throwable cause) {
        return cause instanceof RequestException failure
                && (failure.getKind() == RequestException.Kind.UNAVAILABLE
                        || failure.getKind() == RequestException.Kind.TIMEOUT);
    }

    private CompletableFuture<ReadResult> appendRows(
            Function<ReadRequest, CompletableFuture<ReadResult>> reader, ReadResult earlierRows, KeyRange keys) {
        return reader.apply(request.withKeys(keys)).thenCompose(result -> {
            byte[] rows = new ByteWriter()
                    .writeRaw(earlierRows.rows())
                    .writeRaw(result.rows())
                    .toByteArray();
            ReadResult allRows = new ReadResult(earlierRows.rowCount() + result.rowCount(), rows, null, List.of());
            KeyRange remainingKeys = result.remainingKeys();
            return remainingKeys == null
                    ? CompletableFuture.completedFuture(allRows)
                    : appendRows(reader, allRows, remainingKeys);
        });
    }
}
