package io.rangeview.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Layer;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.backup.format.StandbyFiles;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the backups that no restore within {@link BackupOptions#keepSeconds} needs, with their archives. It deletes only layers that such a
 * backup names, so a former driver cannot harm a later backup. A manifest goes last, so the next attempt finds what this one has left.
 */
final class BackupPruner {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupPruner.class);
    private static final int MAX_PARALLEL_RANGES = 4;
    private static final int MAX_PARALLEL_DELETES = 16;

    private final Driver driver;
    private final Set<String> keptLayerPrefixes = new HashSet<>();
    private @Nullable String standbyBackupName;
    private boolean isPeriodCovered;
    private boolean hasSeriesBeforeCutoff;

    BackupPruner(Driver driver) {
        this.driver = driver;
    }

    CompletableFuture<Boolean> pruneBackups() {
        BackupOptions options = driver.getOptions();
        if (options.keepSeconds() == 0) {
            return completedFuture(true);
        }
        long cutoffMicros = driver.getClusterTimeMicros() - TimeUnit.SECONDS.toMicros(options.keepSeconds());
        List<String> obsoleteNames = new ArrayList<>();
        return driver.steps()
                .awaitResult(new StandbyFiles(driver.getStorage(), options.location()).findOldestPosition())
                .thenCompose(name -> {
                    standbyBackupName = name.orElse(null);
                    return driver.listFiles(Manifest.DIRECTORY);
                })
                .thenCompose(sizesByName -> driver.steps()
                        .runForEach(
                                Manifest.listBackupNames(sizesByName).reversed(),
                                1,
                                name -> classifyBackup(name, cutoffMicros, obsoleteNames)))
                .thenCompose(_ -> driver.steps().runForEach(obsoleteNames.reversed(), 1, this::deleteBackup))
                .exceptionally(failure -> {
                    throw BackupException.createInvalid(
                            "backup " + options.backupName() + " is complete, but earlier ones were not pruned: "
                                    + BackupException.fromFailure(failure).getMessage());
                });
    }

    /** Takes the backups newest first. A backup that the {@link Archiver} has skipped has no series, and an earlier series covers its times. */
    private CompletableFuture<?> classifyBackup(String name, long cutoffMicros, List<String> obsoleteNames) {
        return driver.listRounds(name).thenCompose(series -> {
            CompletableFuture<?> step = !isPeriodCovered
                            || isBeingRestored(name)
                            || isSeriesRequired(series, cutoffMicros)
                            || isRequiredByStandby(name)
                    ? keepBackup(name, cutoffMicros)
                    : completedFuture(obsoleteNames.add(name));
            return step.thenRun(() ->
                    hasSeriesBeforeCutoff |= isPeriodCovered && !series.rounds().isEmpty());
        });
    }

    /** Logs a warning if so, because a discarded standby leaves its position file. */
    private boolean isRequiredByStandby(String name) {
        boolean isRequired = standbyBackupName != null && name.compareTo(standbyBackupName) >= 0;
        if (isRequired) {
            LOGGER.warn(
                    "Backup {} outlasts --keep, because a standby needs it. If that was discarded, delete its file {}/standby/CLUSTER.position",
                    name,
                    driver.getOptions().location());
        }
        return isRequired;
    }

    /** The series of a paused or lagging archive ends before {@code cutoffMicros}, and will continue. */
    private boolean isSeriesRequired(ArchiveSeries series, long cutoffMicros) {
        return !hasSeriesBeforeCutoff
                && !series.rounds().isEmpty()
                && (series.rounds().getLast().endMicros() >= cutoffMicros || mayContinue(series));
    }

    /** The job may name the location by another path, so the end of the series identifies it too. */
    private boolean mayContinue(ArchiveSeries series) {
        Job job = driver.getMetadata().findArchiveJob();
        return job != null
                && (requireNonNull(job.specification().backup())
                                .location()
                                .equals(driver.getOptions().location())
                        || series.rounds().getLast().endMicros()
                                >= ArchiveProgress.fromJob(job).endMicros());
    }

    private CompletableFuture<?> keepBackup(String name, long cutoffMicros) {
        return driver.readManifest(name).thenAccept(manifest -> {
            manifest.ranges().forEach(image -> image.layers().forEach(layer -> keptLayerPrefixes.add(layer.prefix())));
            long timeMicros = manifest.timeMicros() == 0
                    ? ChronoUnit.MICROS.between(Instant.EPOCH, Manifest.parseStartTime(name))
                    : manifest.timeMicros();
            isPeriodCovered |= timeMicros <= cutoffMicros;
        });
    }

    private boolean isBeingRestored(String name) {
        return driver.getMetadata().jobs().stream()
                .filter(job -> !job.state().isTerminal())
                .flatMap(job -> Stream.ofNullable(job.specification().backup()))
                .anyMatch(options -> options.backupName().equals(name));
    }

    private CompletableFuture<?> deleteBackup(String name) {
        return driver.readManifest(name)
                .thenCompose(manifest -> deleteFiles(ArchiveSeries.getDirectory(name), _ -> true)
                        .thenCompose(_ -> driver.steps()
                                .runForEach(
                                        IntStream.range(0, manifest.ranges().size())
                                                .boxed()
                                                .toList(),
                                        MAX_PARALLEL_RANGES,
                                        range -> deleteFiles(ArchiveSeries.getRangeDirectory(name, range), _ -> true)
                                                .thenCompose(_ -> deleteLayers(
                                                        manifest.ranges().get(range)))))
                        .thenCompose(_ -> deleteFile(Manifest.getFileName(name))));
    }

    private CompletableFuture<Boolean> deleteLayers(RangeImage image) {
        List<Layer> layers = image.layers().stream()
                .filter(layer -> !keptLayerPrefixes.contains(layer.prefix()))
                .toList();
        return layers.isEmpty()
                ? completedFuture(true)
                : deleteFiles(
                        layers.getFirst().getDirectory(),
                        name -> layers.stream().anyMatch(layer -> name.startsWith(layer.prefix() + "-")));
    }

    private CompletableFuture<Boolean> deleteFiles(String directory, Predicate<String> nameFilter) {
        return driver.listFiles(directory)
                .thenCompose(sizesByName -> driver.steps()
                        .runForEach(
                                sizesByName.keySet().stream().filter(nameFilter).toList(),
                                MAX_PARALLEL_DELETES,
                                this::deleteFile));
    }

    private CompletableFuture<Void> deleteFile(String name) {
        return driver.getStorage().deleteFile(driver.getOptions().location(), name);
    }
}
