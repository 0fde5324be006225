package io.rangeview.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.backup.format.SchemaFingerprint;
import io.rangeview.schema.Schema;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Reads the schema that a series has at the cursor of each range. A restore of a later time uses it, so each range must have had it there.
 * All ranges get their schemas from one history, so only {@link #MAX_COMPARED_RANGE_COUNT} of them compare the content.
 */
final class CursorSchemas {
    private static final int MAX_COMPARED_RANGE_COUNT = 3;

    private final Driver driver;
    private final String backupName;
    private final Schema backupSchema;
    private final List<ArchiveSegment> lastSegments;
    private final List<Long> versions;

    CursorSchemas(Driver driver, String backupName, Manifest manifest, List<ArchiveCursor> cursors) {
        this.driver = driver;
        this.backupName = backupName;
        this.backupSchema = manifest.schema();
        this.lastSegments = cursors.stream().map(ArchiveCursor::lastSegment).toList();
        this.versions = IntStream.range(0, cursors.size())
                .mapToObj(range -> Math.max(
                        lastSegments.get(range).schemaVersion(),
                        manifest.ranges().get(range).schemaVersion()))
                .toList();
    }

    /** Yields them by range. Fails with kind {@code GAP} if the location has lost the latest schema. */
    CompletableFuture<List<SchemaFingerprint>> readFingerprints() {
        long version = lastSegments.stream()
                .mapToLong(ArchiveSegment::schemaVersion)
                .reduce(backupSchema.version(), Math::max);
        List<Integer> comparedRanges = IntStream.range(0, versions.size())
                .filter(range -> versions.get(range) == version)
                .limit(MAX_COMPARED_RANGE_COUNT)
                .boxed()
                .toList();
        return (version == backupSchema.version() ? completedFuture(backupSchema) : readSchema(version, comparedRanges))
                .thenCompose(schema -> driver.steps().runOnWorker(() -> SchemaFingerprint.fromSchema(schema)))
                .thenApply(latest -> IntStream.range(0, versions.size())
                        .mapToObj(range -> comparedRanges.contains(range)
                                ? latest
                                : new SchemaFingerprint(versions.get(range), SchemaFingerprint.UNKNOWN_CONTENT))
                        .toList());
    }

    /** Reads it from the first of {@code ranges} whose segments are intact. An absent file counts only if the location is still mounted afterwards. */
    private CompletableFuture<Schema> readSchema(long version, List<Integer> ranges) {
        if (ranges.isEmpty()) {
            var ownerFile = new OwnerFile(driver.getMetadata().identity().clusterId());
            return driver.steps()
                    .awaitResult(ownerFile.checkLocation(
                            driver.getStorage(), driver.getOptions().location()))
                    .thenApply(_ -> {
                        throw new BackupException(
                                BackupException.Kind.GAP,
                                "the archive of backup " + backupName + " has lost schema version " + version);
                    });
        }
        return readArchivedSchema(version, ranges.getFirst()).exceptionallyCompose(failure -> {
            BackupException cause = BackupException.fromFailure(failure);
            if (cause.getKind() != BackupException.Kind.INVALID) {
                throw cause;
            }
            return readSchema(version, ranges.subList(1, ranges.size()));
        });
    }

    private CompletableFuture<Schema> readArchivedSchema(long version, int range) {
        String directory = ArchiveSeries.getRangeDirectory(backupName, range);
        return driver.listFiles(directory)
                .thenCompose(sizesByName -> driver.steps()
                        .runOnWorker(() -> requireNonNull(ArchiveSegment.findSchemaFileName(
                                lastSegments.get(range).listChain(directory, sizesByName.keySet()),
                                directory,
                                version))))
                .thenCompose(name -> driver.readArchivedSchema(name, version));
    }
}
