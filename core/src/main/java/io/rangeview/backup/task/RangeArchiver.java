package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.image.Image;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.image.ImagePosition;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RangeState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Copies the new images of one range to segments. They must lead from the digests of the cursor to those of the range, so a lost image
 * or another history of the range is a gap. It must keep up with the writes, so it does not wait for the maintenance budget.
 */
final class RangeArchiver {
    private static final int SEGMENT_BYTES = 1900 << 10;

    private final TaskEnvironment environment;
    private final LocalReplicas replicas;
    private final Steps steps;
    private final Task.ArchiveRange task;

    private ImagePosition position;
    private ArchiveSegment lastSegment;
    private long digestSum;
    private long byteCount;
    private long imageCount;

    RangeArchiver(TaskEnvironment environment, LocalReplicas replicas, Steps steps, Task.ArchiveRange task) {
        this.environment = environment;
        this.replicas = replicas;
        this.steps = steps;
        this.task = task;
        this.position = ImagePosition.afterEntry(task.cursor().index());
        this.lastSegment = task.cursor().lastSegment();
        this.digestSum = task.cursor().digestSum();
    }

    /** A part that is applied between the two reads is in the second. */
    static CompletableFuture<TaskResult> findUnarchivedParts(LocalReplicas replicas, int range, ArchiveCursor cursor) {
        return replicas.readPosition(range)
                .thenCompose(current -> replicas.readSnapshot(current.replica(), snapshot -> {
                    checkHistory(range, cursor, current);
                    long[] minMicros = {current.minPartMicros()};
                    var log = new ImageLog(snapshot, current.replica().getKeyspace(), ImageLog.ARCHIVE_LOG_ID);
                    visitImages(log, ImagePosition.afterEntry(cursor.index()), Long.MAX_VALUE, image -> {
                        if (ArchivedChange.readFrom(image.payload()) instanceof ArchivedChange.TransactionPart part) {
                            minMicros[0] = Math.min(minMicros[0], part.transactionMicros());
                        }
                        return true;
                    });
                    return new TaskResult(null, List.of(), 0, 0, Map.of(range, minMicros[0]));
                }));
    }

    CompletableFuture<TaskResult> archiveRange() {
        return replicas.readPosition(task.range()).thenCompose(current -> {
            checkHistory(task.range(), task.cursor(), current);
            if (current.index() == task.cursor().index() && task.isCursorChecked()) {
                return completedFuture(TaskResult.fromCursor(task.cursor(), 0, 0));
            }
            return replicas.openSnapshot(current.replica())
                    .thenCompose(snapshot -> replicas.openScan(snapshot, new SchemaCache()))
                    .thenCompose(scan -> steps.repeatStep(() -> copySegment(scan))
                            .thenApply(_ -> createResult(scan.getState()))
                            .whenComplete((_, _) -> scan.close()));
        });
    }

    /** Yields whether more images may follow. */
    private CompletableFuture<Boolean> copySegment(RangeScan scan) {
        var builder =
                new ArchiveSegment.Builder(lastSegment, environment.runtime().random());
        return steps.runOnWorker(() -> encodeSegment(scan, builder)).thenCompose(file -> {
            if (builder.getImageCount() == 0) {
                return completedFuture(false);
            }
            lastSegment = builder.getSegment();
            digestSum += builder.getDigestDelta();
            byteCount += file.length;
            imageCount += builder.getImageCount();
            var ownerFile = new OwnerFile(
                    environment.database().getMetadata().identity().clusterId());
            return ownerFile
                    .writeFile(environment.storage(), task.location(), lastSegment.getFileName(task.directory()), file)
                    .thenApply(_ -> file.length >= getSegmentBytes());
        });
    }

    private byte[] encodeSegment(RangeScan scan, ArchiveSegment.Builder builder) {
        var log = new ImageLog(scan.getSnapshot(), scan.getState().getKeyspace(), ImageLog.ARCHIVE_LOG_ID);
        visitImages(log, position, scan.getState().getPosition().index(), image -> {
            builder.addImage(image);
            position = image.position();
            return builder.getByteCount() < getSegmentBytes();
        });
        return builder.finishFile(task.directory());
    }

    private int getSegmentBytes() {
        return environment.faults().getChunkSize(SEGMENT_BYTES);
    }

    private TaskResult createResult(RangeState state) {
        if (digestSum != state.sumTableDigests()) {
            throw createGapFailure(task.range(), "has rows that do not follow from its archived changes");
        }
        return TaskResult.fromCursor(
                new ArchiveCursor(state.getEpoch(), state.getPosition().index(), digestSum, lastSegment),
                byteCount,
                imageCount);
    }

    private static void checkHistory(int range, ArchiveCursor cursor, LocalReplicas.ReplicaPosition current) {
        if (current.epoch() != cursor.epoch() || current.index() < cursor.index()) {
            throw createGapFailure(range, "was recovered, or has returned to an earlier state");
        }
    }

    private static void visitImages(
            ImageLog log, ImagePosition afterPosition, long lastIndex, Predicate<Image> visitor) {
        if (!log.visitImages(afterPosition, lastIndex, visitor)) {
            throw createGapFailure(
                    log.keyspace().range(), "no longer has its changes after index " + afterPosition.index());
        }
    }

    private static BackupException createGapFailure(int range, String cause) {
        return new BackupException(BackupException.Kind.GAP, "range " + range + " " + cause);
    }
}
