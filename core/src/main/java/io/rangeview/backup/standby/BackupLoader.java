package io.rangeview.backup.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.BulkLoad;
import io.rangeview.backup.Driver;
import io.rangeview.backup.RangeTasks;
import io.rangeview.backup.RestoreDiskGuard;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.cluster.job.StandbyState.Load;
import io.rangeview.cluster.job.StandbyState.Phase;
import io.rangeview.cluster.job.StandbyState.Position;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StagedTables;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a standby's rows with those of a backup. The first load is a {@link BulkLoad} into staged tables with the primary's ids, which the next
 * step publishes. Any other goes through the logs, because the tables have rows and views. A new driver skips the finished ranges of both.
 */
record BackupLoader(Driver driver, StandbyDriver standby) {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupLoader.class);
    private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Runs {@link Phase#SEEDING}. */
    CompletableFuture<Boolean> loadBackup(StandbyState state) {
        return new StepPlanner(driver, state)
                .listBackupNames()
                .thenCompose(_ -> driver.readManifest(state.position().backupName()))
                .thenCompose(manifest -> startAttempt(state, manifest)
                        .thenCompose(
                                started -> (isBulkLoad() ? loadFiles(manifest) : loadThroughLogs(started, manifest))
                                        .thenCompose(_ -> finishLoad(started, manifest.ranges()))))
                .exceptionallyCompose(failure -> StandbyDriver.isInvalid(failure)
                        ? handleUnusableBackup(failure)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The standby can still be promoted while this reads the backup, and afterwards if that is damaged. */
    CompletableFuture<Boolean> crossGap(StandbyState state, String backupName) {
        return driver.readManifest(backupName)
                .thenCompose(this::verifyBackup)
                .thenCompose(_ -> standby.updateState(
                        state.startLoad(backupName, "the archive has a gap before backup " + backupName), null, null))
                .thenApply(_ -> true);
    }

    /** Starts a load of the newest backup that has a series. A mismatch after such a load is also recorded as a problem. */
    CompletableFuture<Boolean> reloadRows(StandbyState started, String mismatch) {
        LOGGER.warn("The standby reloads its rows, because {}", mismatch);
        return new StepPlanner(driver, started)
                .findNewestBackupName()
                .thenCompose(
                        backupName -> standby.continueStep(started, state -> state.startLoad(backupName, mismatch)))
                .thenApply(_ -> {
                    if (started.load() != null && mismatch.equals(started.load().cause())) {
                        throw BackupException.createInvalid(
                                mismatch + ", also after a reload; take a new backup on the primary");
                    }
                    return true;
                });
    }

    /** The first load omits the views, which come with the next step, because a build is cheaper than their changes. */
    private CompletableFuture<StandbyState> startAttempt(StandbyState state, Manifest manifest) {
        if (state.position().timeMicros() != 0 || state.stepMicros() != 0) {
            return standby.startStep(
                    state,
                    Phase.SEEDING,
                    Math.max(state.stepMicros(), Math.max(state.position().timeMicros() + 1, manifest.timeMicros())),
                    manifest.schema(),
                    driver.getMetadata().roles());
        }
        boolean isFirstAttempt = state.epoch() == 0;
        boolean isBulkLoad = isFirstAttempt
                ? BulkLoad.isApplicable(driver.getMetadata(), manifest.ranges().size())
                : isBulkLoad();
        Schema schema = isBulkLoad ? stageTables(manifest.schema()) : removeViews(manifest.schema());
        return (isFirstAttempt
                        ? verifyBackup(manifest)
                                .thenCompose(results -> new RestoreDiskGuard(driver).checkSpace(results.values()))
                        : completedFuture(true))
                .thenCompose(_ -> standby.updateState(state.startStep(Phase.SEEDING, 0, 0), schema, null));
    }

    /** The retained tables are staged too. */
    private Schema stageTables(Schema schema) {
        String keyspaceName = StagedTables.getKeyspaceName(driver.job().id());
        List<Table> tables = Stream.concat(schema.tables().stream(), schema.listRetainedTables().stream())
                .filter(table -> !table.isView())
                .map(table -> table.withName(keyspaceName, Integer.toString(table.id())))
                .toList();
        return new Schema(schema.version(), schema.keyspaces(), tables, schema.nextTableId());
    }

    private static Schema removeViews(Schema schema) {
        return schema.withTables(
                schema.tables().stream().filter(table -> !table.isView()).toList());
    }

    private CompletableFuture<Map<Integer, TaskResult>> verifyBackup(Manifest manifest) {
        return standby.createTasks(
                        manifest.ranges().size(),
                        range -> new Task.VerifyRange(
                                standby.getLocation(), manifest.ranges().get(range), null))
                .runTasks();
    }

    private CompletableFuture<Boolean> loadFiles(Manifest manifest) {
        Set<Integer> tableIds = standby.listTableIds();
        return new BulkLoad(
                        driver.withSeparateProgress(),
                        standby.getLocation(),
                        manifest.ranges().stream()
                                .map(image -> new Task.SourceRange(image.selectOrAddTables(tableIds), null))
                                .toList(),
                        tableIds.stream().collect(Collectors.toMap(id -> id, id -> id)),
                        driver.getMetadata().schema().version(),
                        false)
                .loadRanges();
    }

    private boolean isBulkLoad() {
        StandbyState state =
                requireNonNull(StandbyState.findState(driver.getMetadata().jobs()));
        return state.stepMicros() == 0
                && !StagedTables.listTables(
                                driver.getMetadata().schema(), driver.job().id())
                        .isEmpty()
                && requireNonNull(state.load()).cause() == null;
    }

    private CompletableFuture<Boolean> loadThroughLogs(StandbyState started, Manifest manifest) {
        List<RangeImage> images = manifest.ranges();
        Load load = requireNonNull(started.load());
        List<Integer> ranges = IntStream.range(0, images.size())
                .filter(range -> !load.loadedRanges().contains(range))
                .boxed()
                .toList();
        Set<Integer> tableIds = standby.listTableIds();
        RangeTasks tasks = standby.createTasks(
                ranges.size(),
                index -> new Task.SeedStandby(
                        standby.getLocation(),
                        images.get(ranges.get(index)).selectOrAddTables(tableIds),
                        images.size(),
                        ranges.get(index),
                        standby.createStep(started)));
        CompletableFuture<?> end = tasks.runTasks();
        SortedSet<Integer> loadedRanges = new TreeSet<>(load.loadedRanges());
        return driver.steps()
                .repeatStep(() -> CompletableFuture.anyOf(end, driver.steps().awaitDelay(CHECKPOINT_INTERVAL_NANOS))
                        .handle((_, _) -> loadedRanges.addAll(tasks.getResults().keySet().stream()
                                .map(ranges::get)
                                .toList()))
                        .thenCompose(hasNewRanges -> hasNewRanges
                                ? recordLoad(started, new Load(load.cause(), new TreeSet<>(loadedRanges)))
                                : completedFuture(true))
                        .thenApply(_ -> !end.isDone()))
                .thenCompose(_ -> end)
                .thenApply(_ -> true);
    }

    /** A failure only makes a new driver repeat those ranges. */
    private CompletableFuture<Boolean> recordLoad(StandbyState started, Load load) {
        return standby.continueStep(started, state -> state.withProgress(Phase.SEEDING, state.position(), load))
                .handle((_, _) -> true);
    }

    private CompletableFuture<Boolean> finishLoad(StandbyState started, List<RangeImage> images) {
        Map<Integer, Long> digests = new TreeMap<>();
        images.forEach(image -> StandbyDriver.addDigests(digests, image.tableDigests()));
        var position = new Position(
                started.position().backupName(),
                started.position().timeMicros(),
                images.stream().map(StandbyDriver::createCursor).toList(),
                digests);
        return standby.findDigestMismatch(started, digests)
                .thenCompose(mismatch -> mismatch.isPresent()
                        ? reloadRows(started, mismatch.get())
                        : standby.continueStep(
                                        started, state -> state.withProgress(Phase.FOLLOWING, position, state.load()))
                                .thenApply(_ -> true));
    }

    /** Gives up a start that has changed nothing yet. Otherwise it turns to a newer backup, unless some ranges have unsealed rows. */
    private CompletableFuture<Boolean> handleUnusableBackup(Throwable failure) {
        StandbyState state =
                requireNonNull(StandbyState.findState(driver.getMetadata().jobs()));
        if (state.epoch() == 0) {
            return driver.steps()
                    .awaitResult(standby.getFiles().deletePosition(standby.getClusterId()))
                    .thenCompose(_ -> standby.updateState(
                            state.abandonStart(String.valueOf(
                                    BackupException.fromFailure(failure).getMessage())),
                            null,
                            null))
                    .thenApply(_ -> false);
        }
        return new StepPlanner(driver, state)
                .findNewestBackupName()
                .thenCompose(backupName -> state.phase() != Phase.SEEDING
                                || isBulkLoad()
                                || backupName.equals(state.position().backupName())
                        ? CompletableFuture.failedFuture(failure)
                        : standby.updateState(
                                        state.startLoad(
                                                backupName,
                                                requireNonNull(state.load()).cause()),
                                        null,
                                        null)
                                .thenApply(_ -> true));
    }
}
