package io.rangeview.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.OwnerFile;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.runtime.ClusterClock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the archive of a location current while this node leads the metadata group. It extends one series until that covers the time of a newer
 * backup, and then starts the series of that backup. It requests a backup each day, and whenever no series can continue. No failure ends it.
 */
final class Archiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(2);
    private static final long BACKUP_INTERVAL_MICROS = TimeUnit.DAYS.toMicros(1);
    private static final long MIN_BACKUP_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** Covers the differences between the leaders' clocks, and entries that commit late. */
    private static final long TRIM_DELAY_MICROS = TimeUnit.SECONDS.toMicros(60);

    private final Driver driver;
    private ArchiveProgress progress;
    private @Nullable SeriesWriter series;

    /** That of the newest backup, while {@link #series} has yet to reach its start. */
    private @Nullable SeriesWriter nextSeries;

    /** The newest backup that this archiver has considered. */
    private @Nullable String lastBackupName;

    /** The backup of the current series, if that has lost a segment. It goes on until the next backup, because the file may return. */
    private @Nullable String incompleteBackupName;

    private int cycleCount;
    private int checkCount;

    Archiver(Driver driver, ArchiveProgress progress) {
        this.driver = driver;
        this.progress = progress;
    }

    ArchiveProgress getProgress() {
        return progress;
    }

    /** Runs until the driver's steps are cancelled. */
    void startCycles() {
        var _ = driver.steps()
                .repeatStep(() -> driver.steps()
                        .awaitDelay(CHECK_INTERVAL_NANOS)
                        .thenCompose(_ -> checkNextSeries().handle((_, _) -> true)));
        var _ = driver.steps().repeatStep(() -> {
            long startNanos = driver.environment().runtime().getNowNanos();
            return checkLocation()
                    .thenCompose(this::runCycle)
                    .handle((_, failure) -> {
                        if (failure != null) {
                            recordProblem(String.valueOf(
                                    BackupException.fromFailure(failure).getMessage()));
                        }
                        return failure != null || series == null
                                ? RETRY_DELAY_NANOS
                                : Math.max(
                                        0,
                                        startNanos
                                                + ROUND_INTERVAL_NANOS
                                                - driver.environment().runtime().getNowNanos());
                    })
                    .thenCompose(driver.steps()::awaitDelay);
        });
    }

    /** Alternates between the current series and each of the location's. It runs beside the cycles, because it lists every range. */
    private CompletableFuture<?> checkNextSeries() {
        int checkIndex = checkCount++;
        return checkLocation().thenCompose(sizesByName -> {
            List<String> names = Manifest.listBackupNames(sizesByName);
            if (names.isEmpty()) {
                return CompletableFuture.allOf();
            }
            String name = checkIndex % 2 == 0 && series != null
                    ? series.getBackupName()
                    : names.get(checkIndex / 2 % names.size());
            return SeriesChecker.checkSeries(driver, name).thenAccept(isIncomplete -> {
                if (isIncomplete && series != null && series.getBackupName().equals(name)) {
                    incompleteBackupName = name;
                }
            });
        });
    }

    private CompletableFuture<Map<String, Long>> checkLocation() {
        var ownerFile = new OwnerFile(driver.getMetadata().identity().clusterId());
        return driver.steps()
                .awaitResult(ownerFile.checkLocation(
                        driver.getStorage(), driver.getOptions().location()));
    }

    private CompletableFuture<Void> runCycle(Map<String, Long> sizesByName) {
        List<String> backupNames = Manifest.listBackupNames(sizesByName);
        return selectSeries(backupNames)
                .thenCompose(_ -> writeRound())
                .thenCompose(_ -> switchSeries() ? writeRound() : completedFuture(true))
                .thenRun(() -> {
                    advanceTrimTime(backupNames);
                    requestBackupIfDue(backupNames);
                });
    }

    /** An absent file counts only if the location is still mounted afterwards. */
    private CompletableFuture<?> selectSeries(List<String> backupNames) {
        SeriesWriter oldSeries = series;
        SeriesWriter oldNextSeries = nextSeries;
        String oldBackupName = lastBackupName;
        return (lastBackupName == null ? resumeSeries(backupNames) : completedFuture(true))
                .thenCompose(_ -> openNextSeries(backupNames))
                .thenCompose(_ -> Objects.equals(oldBackupName, lastBackupName)
                        ? completedFuture(true)
                        : checkLocation().thenApply(_ -> true))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        series = oldSeries;
                        nextSeries = oldNextSeries;
                        lastBackupName = oldBackupName;
                    }
                });
    }

    /** Continues the newest series that has a round. If that round is damaged, a later backup starts another series. */
    private CompletableFuture<Boolean> resumeSeries(List<String> backupNames) {
        List<String> remainingNames = new ArrayList<>(backupNames);
        return driver.steps()
                .repeatStep(() -> remainingNames.isEmpty()
                        ? completedFuture(false)
                        : driver.listRounds(remainingNames.removeLast())
                                .thenCompose(found -> found.rounds().isEmpty()
                                        ? completedFuture(true)
                                        : SeriesWriter.resumeSeries(driver, found)
                                                .handle((writer, failure) -> {
                                                    rethrowUnless(BackupException.Kind.INVALID, failure);
                                                    series = writer;
                                                    lastBackupName = found.backupName();
                                                    return false;
                                                })));
    }

    private CompletableFuture<Boolean> openNextSeries(List<String> backupNames) {
        if (series != null && !backupNames.contains(series.getBackupName())) {
            recordProblem(
                    "backup " + series.getBackupName() + " was deleted; the archive continues after the next backup");
            series = null;
        }
        if (backupNames.isEmpty() || backupNames.getLast().equals(lastBackupName)) {
            return completedFuture(true);
        }
        String name = backupNames.getLast();
        if (series != null && series.getBackupName().equals(name)) {
            // A later backup was deleted.
            lastBackupName = name;
            nextSeries = null;
            return completedFuture(true);
        }
        return driver.listRounds(name)
                .thenCompose(found -> found.rounds().isEmpty()
                        ? startSeries(name)
                        : SeriesWriter.resumeSeries(driver, found).thenApply(Optional::of))
                .handle((writer, failure) -> {
                    rethrowUnless(BackupException.Kind.INVALID, failure);
                    lastBackupName = name;
                    nextSeries = failure == null ? writer.orElse(null) : null;
                    return true;
                });
    }

    private CompletableFuture<Optional<SeriesWriter>> startSeries(String backupName) {
        return driver.readManifest(backupName)
                .thenApply(manifest -> manifest.schema().isArchived()
                        ? Optional.of(SeriesWriter.startSeries(driver, backupName, manifest))
                        : Optional.empty());
    }

    private CompletableFuture<Boolean> writeRound() {
        SeriesWriter writer = series;
        if (writer == null) {
            return completedFuture(true);
        }
        return writer.writeRound().handle((_, failure) -> {
            rethrowUnless(BackupException.Kind.GAP, failure);
            if (failure == null) {
                progress = progress.withInterval(
                        writer.getLastRound().startMicros(),
                        writer.getLastRound().endMicros());
            } else {
                recordProblem(BackupException.fromFailure(failure).getMessage()
                        + "; the archive continues after the next backup");
                series = null;
            }
            return true;
        });
    }

    /** The series overlap, because the cut of a time can need slightly later transactions. */
    private boolean switchSeries() {
        if (nextSeries == null
                || (series != null
                        && series.getLastRound().endMicros()
                                < nextSeries.getLastRound().startMicros() + ClusterClock.TOLERANCE_MICROS)) {
            return false;
        }
        series = nextSeries;
        nextSeries = null;
        return true;
    }

    /** A backup that has opened its snapshots will start a series at those, so their later images must stay. */
    private void advanceTrimTime(List<String> backupNames) {
        List<Job> jobs = listBackupJobs();
        boolean hasUnseenBackup =
                jobs.stream().anyMatch(job -> job.phase() > 0 && !job.state().isTerminal())
                        || (!jobs.isEmpty()
                                && jobs.getLast().state() == JobState.DONE
                                && !backupNames.contains(getBackupName(jobs.getLast())));
        if (nextSeries == null && !hasUnseenBackup) {
            progress = progress.withTrimMicros((series == null
                            ? driver.getClusterTimeMicros()
                            : series.getLastRound().endMicros())
                    - TRIM_DELAY_MICROS);
        }
    }

    /** The first cycle requests none, because the command that has started the job starts a backup next. */
    private void requestBackupIfDue(List<String> backupNames) {
        long nowMicros = driver.getClusterTimeMicros();
        boolean isDue = nextSeries == null
                && (series == null
                        || series.getBackupName().equals(incompleteBackupName)
                        || nowMicros - series.getLastRound().startMicros() >= BACKUP_INTERVAL_MICROS);
        List<Job> jobs = listBackupJobs();
        if (cycleCount++ == 0
                || !isDue
                || jobs.stream().anyMatch(job -> !job.state().isTerminal())) {
            return;
        }
        Job lastJob = jobs.isEmpty() ? null : jobs.getLast();
        if (lastJob != null
                && Math.abs(nowMicros - TimeUnit.MILLISECONDS.toMicros(lastJob.endedAtMillis()))
                        < MIN_BACKUP_INTERVAL_MICROS) {
            if (series == null && lastJob.failure() != null) {
                recordProblem("it needs a backup, and job " + lastJob.id() + " has failed: " + lastJob.failure());
            }
            return;
        }
        BackupOptions options = driver.getOptions();
        String name = Manifest.createBackupName(backupNames, Instant.EPOCH.plus(nowMicros, ChronoUnit.MICROS));
        var specification = JobSpecification.createBackupJob(
                JobKind.BACKUP,
                driver.getMetadata().ranges().size(),
                BackupOptions.createForBackup(options.location(), name, options.keepSeconds()),
                false);
        var _ = driver.environment().metadataService().submit(new MetadataCommand.StartJob(specification));
    }

    private List<Job> listBackupJobs() {
        return driver.getMetadata().jobs().stream()
                .filter(job -> job.getKind() == JobKind.BACKUP
                        && requireNonNull(job.specification().backup())
                                .location()
                                .equals(driver.getOptions().location()))
                .toList();
    }

    private static String getBackupName(Job job) {
        return requireNonNull(job.specification().backup()).backupName();
    }

    private void recordProblem(String problem) {
        if (progress.problem() == null && !driver.steps().isCancelled()) {
            LOGGER.warn(
                    "The archive at {} does not advance: {}",
                    driver.getOptions().location(),
                    problem);
        }
        progress = progress.withProblem(problem);
    }

    private static void rethrowUnless(BackupException.Kind toleratedKind, @Nullable Throwable failure) {
        if (failure != null && BackupException.fromFailure(failure).getKind() != toleratedKind) {
            throw BackupException.fromFailure(failure);
        }
    }
}
