package io.rangeview.backup;

import static java.util.Objects.requireNonNull;

import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.BackupFile;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.backup.task.Task;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
    private long roleVersion;
    private ArchiveSeries.RoundName lastRound;

    private SeriesWriter(
            Driver driver, String backupName, ArchiveSeries.RoundName lastRound, ArchiveSeries.Round content) {
        this.driver = driver;
        this.backupName = backupName;
        this.lastRound = lastRound;
        this.cursors = new ArrayList<>(content.cursors());
        this.roleVersion = content.roleVersion();
    }

    static SeriesWriter startSeries(Driver driver, String backupName, Manifest manifest) {
        return new SeriesWriter(
                driver,
                backupName,
                new ArchiveSeries.RoundName(0, manifest.timeMicros(), manifest.timeMicros()),
                new ArchiveSeries.Round(
                        manifest.ranges().stream().map(ArchiveCursor::fromImage).toList(), 0));
    }

    /** Continues {@code series}, which has a round. */
    static CompletableFuture<SeriesWriter> resumeSeries(Driver driver, ArchiveSeries series) {
        ArchiveSeries.RoundName lastRound = series.rounds().getLast();
        return driver.readJsonFile(lastRound.getFileName(series.backupName()), ArchiveSeries.Round.class)
                .thenApply(content -> new SeriesWriter(driver, series.backupName(), lastRound, content));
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
        return copy.runTasks()
                .whenComplete((_, _) -> copy.getResults().forEach((range, result) -> {
                    cursors.set(range, requireNonNull(result.cursor()));
                    checkedRanges.set(range);
                }))
                .thenCompose(_ -> findMinUnarchivedMicros())
                .thenCompose(minMicros ->
                        writeRoles().thenCompose(_ -> writeRoundFile(Math.min(nowMicros, minMicros - 1))));
    }

    private Task createCopyTask(int range) {
        return new Task.ArchiveRange(
                driver.getOptions().location(),
                ArchiveSeries.getRangeDirectory(backupName, range),
                range,
                cursors.get(range),
                checkedRanges.get(range));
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
                    return version == roleVersion
                            ? CompletableFuture.allOf()
                            : writeJsonFile(ArchiveSeries.getRoleFileName(backupName, version), snapshot)
                                    .thenRun(() -> roleVersion = version);
                });
    }

    private CompletableFuture<Void> writeRoundFile(long endMicros) {
        if (endMicros < lastRound.startMicros()) {
            throw BackupException.createUnavailable(
                    "the cluster time or an unfinished logged batch precedes backup " + backupName);
        }
        var round = new ArchiveSeries.RoundName(lastRound.number() + 1, lastRound.startMicros(), endMicros);
        return writeJsonFile(round.getFileName(backupName), new ArchiveSeries.Round(List.copyOf(cursors), roleVersion))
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
