package io.rangeview.backup.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.Driver;
import io.rangeview.backup.RestoreSource;
import io.rangeview.backup.format.ArchiveSegment;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.Column;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds the latest time after a standby's position that has an exact cut. */
record StepPlanner(Driver driver, StandbyState state) {
    /** A batch in flight can have a time this much later, which the last round may not cover. */
    private static final long STEP_BACK_MICROS = RangeCut.MAX_PREPARE_DELAY_MICROS + 1;

    private static final int MAX_STEP_BACK_COUNT = 8;

    /** A catch-up records its position this often. A longer step would merge more versions of a row, and a failure would repeat more. */
    private static final long MAX_STEP_MICROS = TimeUnit.MINUTES.toMicros(5);

    /** The primary's state at {@code timeMicros}, from the series of {@code backupName}. */
    record Target(String backupName, long timeMicros, RestoreSource source) {}

    /** Returns the standby's series, and the later ones that have a round. */
    CompletableFuture<List<ArchiveSeries>> listSeries() {
        String backupName = state.position().backupName();
        // A series has its last round before the next has its first, so this order of the listings misses no round.
        return listBackupNames()
                .thenCompose(names -> listLaterSeries(names).thenCompose(laterSeries -> {
                    if (laterSeries.isEmpty() && !names.contains(backupName)) {
                        throw BackupException.createInvalid(driver.getOptions().location() + "/"
                                + Manifest.getFileName(backupName) + " is missing");
                    }
                    return driver.listRounds(backupName)
                            .thenApply(series -> Stream.concat(Stream.of(series), laterSeries.stream())
                                    .toList());
                }));
    }

    /** Returns the last later backup whose series has a round, or else that of the position. */
    CompletableFuture<String> findNewestBackupName() {
        return listBackupNames()
                .thenCompose(this::listLaterSeries)
                .thenApply(series -> series.isEmpty()
                        ? state.position().backupName()
                        : series.getLast().backupName());
    }

    CompletableFuture<Target> readTarget(String backupName, long timeMicros) {
        var options = new BackupOptions(driver.getOptions().location(), backupName, null, null, false, timeMicros, 0);
        Job job = driver.job().withSpecification(JobSpecification.createBackupJob(JobKind.STANDBY, 1, options, false));
        List<StandbyState.Cursor> cursors = backupName.equals(state.position().backupName())
                ? state.position().cursors()
                : List.of();
        return RestoreSource.readSource(
                        new Driver(driver.environment(), driver.channel(), job, driver.progress(), driver.steps()),
                        range -> range < cursors.size() ? cursors.get(range).segmentId() : ArchiveSegment.START_ID)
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

    /** Lists the newest first. A promotion ignores all later series if one has discarded the standby's schema, and any other step fails. */
    private CompletableFuture<List<ArchiveSeries>> listLaterSeries(List<String> backupNames) {
        List<ArchiveSeries> laterSeries = new ArrayList<>();
        List<String> divergentNames = new ArrayList<>();
        return driver.steps()
                .runForEach(
                        selectLaterNames(backupNames).reversed(),
                        1,
                        name -> driver.listRounds(name)
                                .thenAccept(laterSeries::addFirst)
                                .thenCompose(_ -> hasDiscardedSchema(name))
                                .thenApply(isDivergent -> isDivergent && divergentNames.add(name)))
                .thenApply(_ -> {
                    if (!divergentNames.isEmpty() && state.promotion() == null) {
                        throw BackupException.createInvalid(
                                driver.getOptions().location() + "/"
                                        + Manifest.getFileName(divergentNames.getLast())
                                        + " lacks schema changes that the standby has applied, so the primary has returned to an"
                                        + " earlier copy of its disks. Start a new standby, or promote this one with --accept-data-loss");
                    }
                    return laterSeries.stream()
                            .filter(series ->
                                    divergentNames.isEmpty() && !series.rounds().isEmpty())
                            .toList();
                });
    }

    /** An emptied location numbers its backups from 1 again, so there the start times decide. */
    private List<String> selectLaterNames(List<String> backupNames) {
        String backupName = state.position().backupName();
        boolean isMissing = !backupNames.contains(backupName);
        return backupNames.stream()
                .filter(name -> name.compareTo(backupName) > 0
                        || (isMissing && Manifest.parseStartTime(name).isAfter(Manifest.parseStartTime(backupName))))
                .toList();
    }

    /**
     * Yields whether the backup follows the standby's step, and lacks its schema. The primary then uses versions and table ids again, which the
     * standby has for other content. A damaged manifest yields false, and fails the step that needs it.
     */
    private CompletableFuture<Boolean> hasDiscardedSchema(String backupName) {
        return driver.readManifest(backupName)
                .thenApply(manifest -> manifest.timeMicros() > state.stepMicros() + 2 * ClusterClock.TOLERANCE_MICROS
                        && !canFollowAppliedSchema(manifest.schema()))
                .exceptionallyCompose(failure -> StandbyDriver.isInvalid(failure)
                        ? completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    private boolean canFollowAppliedSchema(Schema laterSchema) {
        Schema appliedSchema = driver.getMetadata().schema();
        if (laterSchema.version() == state.sourceSchemaVersion()) {
            return laterSchema.tables().equals(appliedSchema.tables());
        }
        return laterSchema.version() > state.sourceSchemaVersion()
                && laterSchema.tables().stream().allMatch(table -> {
                    Table appliedTable = appliedSchema.findStoredTable(table.id());
                    return appliedTable == null
                            || listKeyColumnIds(appliedTable).equals(listKeyColumnIds(table));
                });
    }

    private static List<Integer> listKeyColumnIds(Table table) {
        return table.getPrimaryKey().stream().map(Column::id).toList();
    }

    /** Tries the ends of the rounds within {@link #MAX_STEP_MICROS}, newest first, and then those of the later rounds. */
    CompletableFuture<Optional<Target>> findTarget(ArchiveSeries series) {
        long minMicros = Math.max(state.position().timeMicros() + 1, state.stepMicros());
        List<Long> endTimes = series.rounds().stream()
                .map(ArchiveSeries.RoundName::endMicros)
                .filter(micros -> micros >= minMicros)
                .toList();
        long maxMicros = endTimes.isEmpty() ? 0 : endTimes.getFirst() + MAX_STEP_MICROS;
        Iterator<Long> times = Stream.concat(
                        Stream.concat(
                                        endTimes.reversed().stream().filter(micros -> micros <= maxMicros),
                                        endTimes.stream().filter(micros -> micros > maxMicros))
                                .flatMap(endMicros -> LongStream.rangeClosed(0, MAX_STEP_BACK_COUNT)
                                        .mapToObj(count -> endMicros - count * STEP_BACK_MICROS)),
                        Stream.of(state.stepMicros()))
                .filter(micros -> micros >= minMicros && series.findRound(micros) != null)
                .distinct()
                .iterator();
        return findExactTarget(series.backupName(), times);
    }

    private CompletableFuture<Optional<Target>> findExactTarget(String backupName, Iterator<Long> times) {
        return times.hasNext()
                ? readTarget(backupName, times.next())
                        .thenApply(Optional::of)
                        .exceptionallyCompose(failure -> String.valueOf(BackupException.fromFailure(failure)
                                                .getMessage())
                                        .endsWith(RangeCut.EARLIER_TIME_ADVICE)
                                ? findExactTarget(backupName, times)
                                : CompletableFuture.failedFuture(failure))
                : completedFuture(Optional.empty());
    }
}
