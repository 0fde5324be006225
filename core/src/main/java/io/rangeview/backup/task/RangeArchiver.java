package io.rangeview.backup.task;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.backup.format.SchemaFingerprint;
import io.rangeview.schema.Schema;
import io.rangeview.table.archive.ArchivedChange;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.image.ImagePosition;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Copies the new images of one range to segments. They must lead from the digests and the schema version of the cursor to those of the range, so a lost image
 * or another history of the range is a gap. It must keep up with the writes, so it does not wait for the maintenance budget.
 */
final class RangeArchiver {
    private static final int SEGMENT_BYTES = 1900 << 10;

    /** The stored record, the file, and a copy while the file grows or is uploaded. */
    private static final int SEGMENT_COPY_COUNT = 3;

    private final TaskEnvironment environment;
    private final LocalReplicas replicas;
    private final Steps steps;
    private final Task.ArchiveRange task;

    private ImagePosition position;
    private ArchiveSegment lastSegment;
    private long digestSum;
    private long byteCount;
    private long imageCount;

    /** The size of the next record if the last segment had no memory for it, and otherwise 0. */
    private int nextRecordBytes;

    /** The leader time tells apart the entries that two histories have at one index. */
    private record ImageId(long index, long timeMicros) {}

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
                    ImagePosition start = ImagePosition.afterEntry(cursor.index());
                    boolean isComplete = log.visitImageHeads(start, Long.MAX_VALUE, image -> {
                        ArchivedChange.TransactionPart part = ArchivedChange.readPart(image.payload());
                        if (part != null) {
                            minMicros[0] = Math.min(minMicros[0], part.transactionMicros());
                        }
                        return true;
                    });
                    checkNoGap(isComplete, range, start);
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
                    .thenCompose(scan -> checkLastSchemaImage(scan)
                            .thenCompose(_ -> checkCursorSchema(scan))
                            .thenCompose(_ -> steps.repeatStep(() -> copySegment(scan)))
                            .thenApply(_ -> createResult(scan.getState()))
                            .whenComplete((_, _) -> scan.close()));
        });
    }

    private CompletableFuture<Void> checkCursorSchema(RangeScan scan) {
        SchemaFingerprint expected = task.cursorSchema();
        if (expected == null || !expected.hasContentHash()) {
            return CompletableFuture.allOf();
        }
        return steps.runOnWorker(
                        () -> findCursorSchema(scan, expected.version()).map(SchemaFingerprint::fromSchema))
                .thenAccept(actual -> checkSchemaHistory(actual.orElse(expected).equals(expected)));
    }

    /** Returns nothing if the schema has changed since {@code version}, and its last image up to the cursor is trimmed. */
    private Optional<Schema> findCursorSchema(RangeScan scan, long version) {
        Schema schema = scan.getState().getSchema().getSchema();
        if (schema.version() <= version) {
            return Optional.of(schema);
        }
        ImageLog log = openImageLog(scan);
        ImageLog.Boundary start = log.findStart();
        List<ImagePosition> positions = new ArrayList<>();
        if (start != null) {
            log.visitImageHeads(start.position(), task.cursor().index(), image -> {
                if (ArchivedChange.isSchemaVersion(image.payload())) {
                    positions.add(image.position());
                }
                return true;
            });
        }
        List<Schema> schemas = new ArrayList<>();
        if (!positions.isEmpty()) {
            log.visitImages(positions.getLast().getPredecessor(), task.cursor().index(), image -> {
                schemas.add(((ArchivedChange.SchemaVersion) ArchivedChange.readFrom(image.payload())).decodeSchema());
                return false;
            });
        }
        return schemas.stream().findFirst();
    }

    /** Returns 0 if it is unknown, or already checked. */
    private long getCursorSchemaVersion() {
        return task.cursorSchema() == null ? 0 : task.cursorSchema().version();
    }

    /** A schema image is outside the digests. If one is the last image up to the cursor, the last segment must end with it. */
    private CompletableFuture<Void> checkLastSchemaImage(RangeScan scan) {
        if (task.isCursorChecked() || !lastSegment.hasFile()) {
            return CompletableFuture.allOf();
        }
        return steps.runOnWorker(() -> findLastSchemaImage(scan))
                .thenCompose(image -> image.map(this::compareWithLastSegment).orElseGet(CompletableFuture::allOf));
    }

    private Optional<ImageId> findLastSchemaImage(RangeScan scan) {
        ImageLog log = openImageLog(scan);
        ImagePosition lastPosition = log.findLastPosition(task.cursor().index());
        List<ImageId> images = new ArrayList<>();
        if (lastPosition != null) {
            log.visitImageHeads(lastPosition.getPredecessor(), lastPosition.index(), image -> {
                if (ArchivedChange.isSchemaVersion(image.payload())) {
                    images.add(new ImageId(image.position().index(), image.timeMicros()));
                }
                return false;
            });
        }
        return images.stream().findFirst();
    }

    /** A lost segment does not end the series here, because the file may return. */
    private CompletableFuture<Void> compareWithLastSegment(ImageId image) {
        String name = lastSegment.getFileName(task.directory());
        return steps.awaitResult(environment.storage().readFile(task.location(), name))
                .thenCompose(file -> steps.runOnWorker(
                        () -> ArchiveSegment.decodeFile(name, file).getLast()))
                .handle((element, failure) -> {
                    if (failure == null) {
                        checkSchemaHistory(image.equals(new ImageId(element.index(), element.timeMicros())));
                    } else if (BackupException.fromFailure(failure).getKind() != BackupException.Kind.INVALID) {
                        throw BackupException.fromFailure(failure);
                    }
                    return null;
                });
    }

    private static ImageLog openImageLog(RangeScan scan) {
        return new ImageLog(scan.getSnapshot(), scan.getState().getKeyspace(), ImageLog.ARCHIVE_LOG_ID);
    }

    /** Yields whether more images may follow. */
    private CompletableFuture<Boolean> copySegment(RangeScan scan) {
        int recordBytes = nextRecordBytes;
        nextRecordBytes = 0;
        return recordBytes == 0
                ? copySegment(scan, ImageLog.LARGE_RECORD_BYTES)
                : environment
                        .memory()
                        .runTask(
                                SEGMENT_COPY_COUNT * ((long) recordBytes + SEGMENT_BYTES),
                                () -> steps.awaitResult(completedFuture(true))
                                        .thenCompose(_ -> copySegment(scan, recordBytes)));
    }

    /** The segment ends before a record of more than {@code maxRecordBytes}. */
    private CompletableFuture<Boolean> copySegment(RangeScan scan, int maxRecordBytes) {
        var builder =
                new ArchiveSegment.Builder(lastSegment, environment.runtime().random());
        return steps.runOnWorker(() -> encodeSegment(scan, builder, maxRecordBytes))
                .thenCompose(file -> {
                    if (builder.getImageCount() == 0) {
                        return completedFuture(nextRecordBytes > 0);
                    }
                    lastSegment = builder.getSegment();
                    digestSum += builder.getDigestDelta();
                    byteCount += file.length;
                    imageCount += builder.getImageCount();
                    var ownerFile = new OwnerFile(
                            environment.database().getMetadata().identity().clusterId());
                    return ownerFile
                            .writeFile(
                                    environment.storage(),
                                    task.location(),
                                    lastSegment.getFileName(task.directory()),
                                    file)
                            .thenApply(_ -> nextRecordBytes > 0 || file.length >= getSegmentBytes());
                });
    }

    private byte[] encodeSegment(RangeScan scan, ArchiveSegment.Builder builder, int maxRecordBytes) {
        ImageLog log = openImageLog(scan);
        ImagePosition start = position;
        IntPredicate recordFilter = recordBytes -> {
            nextRecordBytes = recordBytes > maxRecordBytes ? recordBytes : 0;
            return nextRecordBytes == 0;
        };
        boolean isComplete =
                log.visitImages(start, scan.getState().getPosition().index(), recordFilter, image -> {
                    builder.addImage(image);
                    position = image.position();
                    return builder.getByteCount() < getSegmentBytes();
                });
        checkNoGap(isComplete, task.range(), start);
        checkSchemaHistory(!builder.repeatsSchemaVersion(getCursorSchemaVersion()));
        return builder.finishFile(task.directory());
    }

    private int getSegmentBytes() {
        return environment.faults().getChunkSize(SEGMENT_BYTES);
    }

    private TaskResult createResult(RangeState state) {
        if (digestSum != state.sumTableDigests()) {
            throw createGapFailure(task.range(), "has rows that do not follow from its archived changes");
        }
        long schemaVersion = Math.max(lastSegment.schemaVersion(), getCursorSchemaVersion());
        checkSchemaHistory(schemaVersion == 0
                || schemaVersion == state.getSchema().getSchema().version());
        return TaskResult.fromCursor(
                new ArchiveCursor(state.getEpoch(), state.getPosition().index(), digestSum, lastSegment),
                byteCount,
                imageCount);
    }

    private void checkSchemaHistory(boolean isContinuous) {
        if (!isContinuous) {
            throw createGapFailure(task.range(), "has a schema that does not follow from its archived changes");
        }
    }

    private static void checkHistory(int range, ArchiveCursor cursor, LocalReplicas.ReplicaPosition current) {
        if (current.epoch() != cursor.epoch() || current.index() < cursor.index()) {
            throw createGapFailure(range, "was recovered, or has returned to an earlier state");
        }
    }

    private static void checkNoGap(boolean isComplete, int range, ImagePosition afterPosition) {
        if (!isComplete) {
            throw createGapFailure(range, "no longer has its changes after index " + afterPosition.index());
        }
    }

    private static BackupException createGapFailure(int range, String cause) {
        return new BackupException(BackupException.Kind.GAP, "range " + range + " " + cause);
    }
}
