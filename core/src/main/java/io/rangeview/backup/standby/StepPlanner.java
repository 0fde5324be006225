package io.rangeview.backup.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.Driver;
import io.rangeview.backup.RestoreSource;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.StandbyState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds the latest time after a standby's position that has an exact cut. */
record StepPlanner(Driver driver, StandbyState state) {
    /** A batch in flight can have a time this much later, which the last round may not cover. */
    private static final long STEP_BACK_MICROS = RangeCut.MAX_PREPARE_DELAY_MICROS + 1;

    private static final int MAX_STEP_BACK_COUNT = 8;

    /** The primary's state at {@code timeMicros}, from the series of {@code backupName}. */
    record Target(String backupName, long timeMicros, RestoreSource source) {}

    /** Returns the standby's series, and the next one if there is any. */
    CompletableFuture<List<ArchiveSeries>> listSeries() {
        String backupName = state.position().backupName();
        // A series has its last round before the next has its first, so this order of the listings misses no round.
        return listBackupNames()
                .thenCompose(names -> findSeries(names.stream()
                                .filter(name -> name.compareTo(backupName) > 0)
                                .toList())
                        .thenCompose(nextSeries -> {
                            if (nextSeries.isEmpty() && !names.contains(backupName)) {
                                throw BackupException.createInvalid(driver.getOptions()
                                                .location() + "/" + Manifest.getFileName(backupName) + " is missing");
                            }
                            return driver.listRounds(backupName)
                                    .thenApply(series -> Stream.concat(Stream.of(series), nextSeries.stream())
                                            .toList());
                        }));
    }

    CompletableFuture<Target> readTarget(String backupName, long timeMicros) {
        var options = new BackupOptions(driver.getOptions().location(), backupName, null, null, false, timeMicros, 0);
        Job job = driver.job().withSpecification(JobSpecification.createBackupJob(JobKind.STANDBY, 1, options, false));
        return RestoreSource.readSource(
                        new Driver(driver.environment(), driver.channel(), job, driver.progress(), driver.steps()))
                .thenApply(source -> new Target(backupName, timeMicros, source));
    }

    /** Fails unless the location still belongs to the primary, and no other standby has replaced that. */
    CompletableFuture<List<String>> listBackupNames() {
        return driver.listFiles(Manifest.DIRECTORY).thenApply(sizesByName -> {
            String location = driver.getOptions().location();
            StandbyControl.checkOwners(
                    location,
                    sizesByName,
                    state.sourceClusterId(),
                    driver.getMetadata().identity().clusterId());
            return Manifest.listBackupNames(sizesByName);
        });
    }

    private CompletableFuture<Optional<ArchiveSeries>> findSeries(List<String> backupNames) {
        return backupNames.isEmpty()
                ? completedFuture(Optional.empty())
                : driver.listRounds(backupNames.getFirst())
                        .thenCompose(series -> series.rounds().isEmpty()
                                ? findSeries(backupNames.subList(1, backupNames.size()))
                                : completedFuture(Optional.of(series)));
    }

    CompletableFuture<Optional<Target>> findTarget(ArchiveSeries series) {
        long endMicros =
                series.rounds().isEmpty() ? 0 : series.rounds().getLast().endMicros();
        List<Long> times = LongStream.concat(
                        LongStream.rangeClosed(0, MAX_STEP_BACK_COUNT)
                                .map(count -> endMicros - count * STEP_BACK_MICROS),
                        LongStream.of(state.stepMicros()))
                .filter(micros -> micros > state.position().timeMicros()
                        && micros >= state.stepMicros()
                        && series.findRound(micros) != null)
                .distinct()
                .boxed()
                .toList();
        return findExactTarget(series.backupName(), times);
    }

    private CompletableFuture<Optional<Target>> findExactTarget(String backupName, List<Long> times) {
        return times.isEmpty()
                ? completedFuture(Optional.empty())
                : readTarget(backupName, times.getFirst())
                        .thenApply(Optional::of)
                        .exceptionallyCompose(failure -> String.valueOf(BackupException.fromFailure(failure)
                                                .getMessage())
                                        .endsWith(RangeCut.EARLIER_TIME_ADVICE)
                                ? findExactTarget(backupName, times.subList(1, times.size()))
                                : CompletableFuture.failedFuture(failure));
    }
}
