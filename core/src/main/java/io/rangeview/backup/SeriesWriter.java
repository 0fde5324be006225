package io.rangeview.backup;

import static java.util.Objects.requireNonNull;

import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.backup.format.SchemaFingerprint;
import io.rangeview.backup.task.Task;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.codec.Json;
import io.rangeview.schema.Schema;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds rounds to one {@link ArchiveSeries}. A round first copies the new images of every range. It then asks every range for the transaction
 * parts that the copy lacks. A transaction with a copied part had prepared all its parts before that, so the round's end precedes the time of
 * each transaction that it divides, whatever the clocks say.
 */
final class SeriesWriter {
    private final Driver driver;
    private final String backupName;
    private final List<ArchiveCursor> cursors;
    private final BitSet checkedRanges = new BitSet();
    private long roleFileId;

    /** The version of the role history in that file, or -1 until this writer has stored one. */
    private long roleHistoryVersion = -1;

    /** That of the backup, until this writer has compared its schema with the cluster's. */
    private @Nullable Manifest uncheckedManifest;

    /** By range, at the cursors with which this writer started. Empty until they are read, and before feature version 7. */
    private List<SchemaFingerprint> cursorSchemas = List.of();

    private ArchiveSeries.RoundName lastRound;

    private SeriesWriter(Driver driver, String backupName, Manifest manifest) {
        this.driver = driver;
        this.backupName = backupName;
        this.lastRound = new ArchiveSeries.RoundName(0, manifest.timeMicros(), manifest.timeMicros());
        this.cursors = new ArrayList<>(
                manifest.ranges().stream().map(ArchiveCursor::fromImage).toList());
        this.uncheckedManifest = manifest;
    }

    static SeriesWriter startSeries(Driver driver, String backupName, Manifest manifest) {
        return new SeriesWriter(driver, backupName, manifest);
    }

    /**
     * Continues {@code series}, which has a round. A range without a segment starts at the backup again, because another history of it may have
     * images before its cursor.
     */
    static CompletableFuture<SeriesWriter> resumeSeries(Driver driver, ArchiveSeries series) {
        ArchiveSeries.RoundName lastRound = series.rounds().getLast();
        return driver.readJsonFile(lastRound.getFileName(series.backupName()), ArchiveSeries.Round.class)
                .thenCombine(driver.readManifest(series.backupName()), (content, manifest) -> {
                    var writer = new SeriesWriter(driver, series.backupName(), manifest);
                    writer.lastRound = lastRound;
                    for (int range = 0; range < content.cursors().size(); range++) {
                        if (content.cursors().get(range).lastSegment().hasFile()) {
                            writer.cursors.set(range, content.cursors().get(range));
                        }
                    }
                    return writer;
                });
    }

    String getBackupName() {
        return backupName;
    }

    ArchiveSeries.RoundName getLastRound() {
        return lastRound;
    }

    /** Fails with kind {@code GAP} if the series cannot continue. After another failure, the next round keeps the ranges that this one has copied. */
    CompletableFuture<?> writeRound() {
        long nowMicros = driver.getClusterTimeMicros();
        driver.progress().clearFinishedRanges();
        var copy = new RangeTasks(driver, cursors.size(), driver::listReachableReplicas, this::createCopyTask, true);
        return readCursorSchemas()
                .thenCompose(_ -> copy.runTasks())
                .whenComplete((_, _) -> copy.getResults().forEach((range, result) -> {
                    cursors.set(range, requireNonNull(result.cursor()));
                    checkedRanges.set(range);
                }))
                .thenCompose(_ -> checkBackupSchema())
                .thenCompose(_ -> findMinUnarchivedMicros())
                .thenCompose(minMicros ->
                        writeRoles().thenCompose(_ -> writeRoundFile(Math.min(nowMicros, minMicros - 1))));
    }

    private CompletableFuture<Void> readCursorSchemas() {
        if (uncheckedManifest == null
                || !cursorSchemas.isEmpty()
                || driver.getMetadata().features().activeVersion() < FeatureVersions.CORRECTED_APPLY) {
            return CompletableFuture.allOf();
        }
        return new CursorSchemas(driver, backupName, uncheckedManifest, cursors)
                .readFingerprints()
                .thenAccept(fingerprints -> cursorSchemas = fingerprints);
    }

    /** The backup may be of a history that the cluster has discarded. */
    private CompletableFuture<Void> checkBackupSchema() {
        if (uncheckedManifest == null) {
            return CompletableFuture.allOf();
        }
        Schema backupSchema = uncheckedManifest.schema();
        return driver.steps()
                .awaitResult(driver.environment().metadataService().readLatest())
                .thenAccept(metadata -> {
                    Schema schema = metadata.schema();
                    if (schema.version() <= backupSchema.version()
                            && !schema.tables().equals(backupSchema.tables())) {
                        throw new BackupException(
                                BackupException.Kind.GAP,
                                "the schema does not follow from that of backup " + backupName);
                    }
                    uncheckedManifest = null;
                });
    }

    private Task createCopyTask(int range) {
        return new Task.ArchiveRange(
                driver.getOptions().location(),
                ArchiveSeries.getRangeDirectory(backupName, range),
                range,
                cursors.get(range),
                checkedRanges.get(range),
                (checkedRanges.get(range) || cursorSchemas.isEmpty()) ? null : cursorSchemas.get(range));
    }

    private CompletableFuture<Long> findMinUnarchivedMicros() {
        return new RangeTasks(
                        driver.withSeparateProgress(),
                        cursors.size(),
                        driver::listReachableReplicas,
                        range -> new Task.FindUnarchivedParts(range, cursors.get(range)),
                        true)
                .runTasks()
                .thenApply(results -> results.values().stream()
                        .flatMap(result -> result.valuesByRange().values().stream())
                        .min(Long::compare)
                        .orElseThrow());
    }

    private CompletableFuture<Void> writeRoles() {
        return driver.steps()
                .awaitResult(driver.environment().metadataService().readRoleHistory())
                .thenCompose(snapshot -> {
                    long version = snapshot.history().version();
                    if (version == roleHistoryVersion) {
                        return CompletableFuture.allOf();
                    }
                    // Two histories of the cluster can have different roles at one version.
                    return driver.steps()
                            .runOnWorker(() -> Hashes.hashBytes(Json.encode(snapshot)) >>> 1)
                            .thenCompose(
                                    fileId -> writeJsonFile(ArchiveSeries.getRoleFileName(backupName, fileId), snapshot)
                                            .thenRun(() -> {
                                                roleFileId = fileId;
                                                roleHistoryVersion = version;
                                            }));
                });
    }

    private CompletableFuture<Void> writeRoundFile(long endMicros) {
        if (endMicros < lastRound.startMicros()) {
            throw BackupException.createUnavailable(
                    "the cluster time or an unfinished logged batch precedes backup " + backupName);
        }
        var round = new ArchiveSeries.RoundName(lastRound.number() + 1, lastRound.startMicros(), endMicros);
        return writeJsonFile(round.getFileName(backupName), new ArchiveSeries.Round(List.copyOf(cursors), roleFileId))
                .thenRun(() -> lastRound = round);
    }

    private CompletableFuture<?> writeJsonFile(String name, Object content) {
        var ownerFile = new OwnerFile(driver.getMetadata().identity().clusterId());
        return driver.steps()
                .runOnWorker(() -> BackupFile.encodeJson(name, content))
                .thenCompose(file -> ownerFile.writeFile(
                        driver.getStorage(), driver.getOptions().location(), name, file));
    }
}
