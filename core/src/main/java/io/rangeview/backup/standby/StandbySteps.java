package io.rangeview.backup.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.Driver;
import io.rangeview.backup.RangeTasks;
import io.rangeview.backup.RestoreDiskGuard;
import io.rangeview.backup.RestoreSource;
import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.backup.format.StandbyFiles;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.cluster.job.StandbyState.Cursor;
import io.rangeview.cluster.job.StandbyState.Phase;
import io.rangeview.cluster.job.StandbyState.Position;
import io.rangeview.cluster.role.Role;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of each {@link Phase}. A step starts and ends with a compare-and-set, so one that a former driver continues has no effect. */
final class StandbySteps {
    private final Driver driver;

    /** What this driver has written to the standby's position file. */
    private String pinnedBackupName = "";

    /** The spans up to {@code target}, whose files are intact, and the position that follows them. */
    private record CheckedStep(
            StepPlanner.Target target, List<Task.ArchiveSpan> spans, Position position, boolean followsGap) {}

    StandbySteps(Driver driver) {
        this.driver = driver;
    }

    /** Yields whether it found anything to do. */
    CompletableFuture<Boolean> runStep() {
        return driver.refreshMetadata().thenCompose(metadata -> {
            StandbyState state = requireNonNull(StandbyState.findState(metadata.jobs()));
            return switch (state.phase()) {
                case SEEDING -> seedRows(state);
                case FOLLOWING -> followArchive(state);
                case COMPLETING_BATCHES -> completeBatches(state);
                case COMPLETING_DELETES -> completeDeletes(state);
                case PROMOTED -> completedFuture(false);
            };
        });
    }

    /** The views come with the next step, because a build is cheaper than their changes. */
    private CompletableFuture<Boolean> seedRows(StandbyState state) {
        String backupName = state.position().backupName();
        return new StepPlanner(driver, state)
                .listBackupNames()
                .thenCompose(_ -> pinBackup(state))
                .thenCompose(_ -> driver.readManifest(backupName))
                .thenCompose(manifest -> verifyBackup(manifest)
                        .thenCompose(results -> new RestoreDiskGuard(driver).checkSpace(results.values()))
                        .thenCompose(_ -> updateState(
                                state.startStep(Phase.SEEDING, 0, 0),
                                manifest.schema()
                                        .withTables(manifest.schema().tables().stream()
                                                .filter(table -> !table.isView())
                                                .toList()),
                                null))
                        .thenCompose(started -> loadBackup(started, backupName, manifest)));
    }

    /** Replaces all rows with those of the backup after a gap. That is no state at one time, so the position keeps its time. */
    private CompletableFuture<Boolean> crossGap(StandbyState state, String backupName) {
        return driver.readManifest(backupName)
                .thenCompose(manifest -> verifyBackup(manifest)
                        .thenCompose(_ -> startStep(
                                state,
                                Phase.FOLLOWING,
                                Math.max(state.stepMicros() + 1, manifest.timeMicros()),
                                manifest.schema(),
                                manifest.roles()))
                        .thenCompose(started -> loadBackup(started, backupName, manifest)));
    }

    private CompletableFuture<Map<Integer, TaskResult>> verifyBackup(Manifest manifest) {
        return runTasks(
                manifest.ranges().size(),
                range -> new Task.VerifyRange(getLocation(), manifest.ranges().get(range), null));
    }

    private CompletableFuture<Boolean> loadBackup(StandbyState state, String backupName, Manifest manifest) {
        List<RangeImage> images = manifest.ranges();
        Map<Integer, Long> digests = new TreeMap<>();
        images.forEach(image -> addDigests(digests, image.tableDigests()));
        var position = new Position(
                backupName,
                state.position().timeMicros(),
                images.stream().map(StandbySteps::createCursor).toList(),
                digests);
        Set<Integer> tableIds = listTableIds();
        return runTasks(
                        images.size(),
                        range -> new Task.SeedStandby(
                                getLocation(),
                                images.get(range).selectOrAddTables(tableIds),
                                images.size(),
                                range,
                                createStep(state)))
                .thenCompose(_ -> finishStep(state, position));
    }

    private CompletableFuture<Boolean> followArchive(StandbyState state) {
        StandbyState.Promotion promotion = state.promotion();
        boolean hasUnfinishedStep = state.stepMicros() != state.position().timeMicros();
        boolean canPromote = promotion != null && !hasUnfinishedStep;
        if (canPromote && !requireNonNull(promotion).acceptsDataLoss()) {
            return completeBatches(state);
        }
        return pinBackup(state)
                .thenCompose(_ -> new StepPlanner(driver, state).listSeries())
                // A gap or a damaged file ends what a promotion includes.
                .thenCompose(series -> findStep(state, series, canPromote))
                .thenCompose(foundStep -> {
                    CheckedStep step = foundStep.orElse(null);
                    if (step != null && !step.followsGap()) {
                        return applyStep(state, Phase.FOLLOWING, step)
                                .thenCompose(started -> finishStep(started, step.position()));
                    }
                    if (canPromote) {
                        return completeBatches(state);
                    }
                    if (step != null) {
                        return crossGap(state, step.target().backupName());
                    }
                    return state.problem() == null || hasUnfinishedStep
                            ? completedFuture(false)
                            : updateState(state.withProblem(null), null, null).thenApply(_ -> false);
                });
    }

    /** Returns a step in the first of {@code series} that has an intact one. */
    private CompletableFuture<Optional<CheckedStep>> findStep(
            StandbyState state, List<ArchiveSeries> series, boolean ignoresDamage) {
        return new StepPlanner(driver, state)
                .findTarget(series.getFirst())
                .thenCompose(target -> target.isEmpty()
                        ? completedFuture(Optional.<CheckedStep>empty())
                        : checkStep(state, target.get(), true).thenApply(Optional::of))
                .exceptionallyCompose(failure -> (ignoresDamage || series.size() > 1)
                                && BackupException.fromFailure(failure).getKind() == BackupException.Kind.INVALID
                        ? completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(step -> step.isPresent() || series.size() == 1
                        ? completedFuture(step)
                        : findStep(state, series.subList(1, series.size()), ignoresDamage));
    }

    private CompletableFuture<Boolean> completeBatches(StandbyState state) {
        return new StepPlanner(driver, state)
                .readTarget(state.position().backupName(), state.position().timeMicros())
                .thenCompose(target -> checkStep(state, target, false))
                .thenCompose(step -> applyStep(state, Phase.COMPLETING_BATCHES, step)
                        .thenCompose(started ->
                                updateState(started.finishStep(Phase.COMPLETING_DELETES, step.position()), null, null)))
                .thenApply(_ -> true);
    }

    /** The deletes have an epoch of their own, so no late image brings one of their rows back. */
    private CompletableFuture<Boolean> completeDeletes(StandbyState state) {
        List<Cursor> cursors = state.position().cursors();
        var finalPosition =
                new Position(state.position().backupName(), state.position().timeMicros(), List.of(), Map.of());
        return updateState(state.startStep(state.phase(), state.stepMicros(), state.sourceSchemaVersion()), null, null)
                .thenCompose(started -> runTasks(
                                cursors.size(), range -> new Task.ApplyDeletes(cursors.get(range), createStep(started)))
                        .thenCompose(_ -> updateState(started.finishStep(Phase.PROMOTED, finalPosition), null, null)))
                .thenApply(_ -> true);
    }

    private CompletableFuture<CheckedStep> checkStep(
            StandbyState state, StepPlanner.Target target, boolean selectsOnlyPrefixes) {
        Position position = state.position();
        RestoreSource source = target.source();
        if (source.cuts().size() != position.cursors().size()) {
            throw BackupException.createInvalid(
                    getLocation() + "/" + Manifest.getFileName(target.backupName()) + " belongs to another cluster");
        }
        boolean startsSeries = !target.backupName().equals(position.backupName());
        List<Task.ArchiveSpan> spans = IntStream.range(0, position.cursors().size())
                .mapToObj(range -> new Task.ArchiveSpan(
                        getLocation(),
                        position.cursors().get(range),
                        selectsOnlyPrefixes
                                ? source.cuts().get(range).selectPrefix()
                                : source.cuts().get(range)))
                .toList();
        return runTasks(
                        spans.size(),
                        range -> new Task.CheckImages(
                                spans.get(range),
                                startsSeries ? createCursor(source.images().get(range)) : null))
                .thenApply(results -> {
                    List<Cursor> cursors = new ArrayList<>();
                    Map<Integer, Long> digests = new TreeMap<>(position.tableDigests());
                    for (TaskResult result : results.values()) {
                        TaskResult.SpanEnd end = requireNonNull(result.spanEnd());
                        cursors.add(end.cursor());
                        addDigests(digests, end.tableDigestDeltas());
                    }
                    return new CheckedStep(
                            target,
                            spans,
                            new Position(target.backupName(), target.timeMicros(), cursors, digests),
                            results.values().stream()
                                    .anyMatch(result ->
                                            requireNonNull(result.spanEnd()).followsGap()));
                });
    }

    /** Returns the state with which the step has started. */
    private CompletableFuture<StandbyState> applyStep(StandbyState state, Phase phase, CheckedStep step) {
        RestoreSource source = step.target().source();
        return startStep(state, phase, step.target().timeMicros(), source.schema(), source.roles())
                .thenCompose(started -> {
                    Set<Integer> tableIds = listTableIds();
                    return runTasks(
                                    step.spans().size(),
                                    range -> new Task.ApplyImages(
                                            step.spans().get(range), tableIds, createStep(started)))
                            .thenApply(_ -> started);
                });
    }

    private CompletableFuture<StandbyState> startStep(
            StandbyState state, Phase phase, long timeMicros, Schema schema, List<Role> roles) {
        boolean isNewSchema = schema.version() > state.sourceSchemaVersion();
        return updateState(
                state.startStep(phase, timeMicros, isNewSchema ? schema.version() : state.sourceSchemaVersion()),
                isNewSchema ? schema : null,
                isNewSchema || !roles.equals(driver.getMetadata().roles()) ? roles : null);
    }

    /** Records {@code position} if the standby's digests equal its own, which are the primary's. */
    private CompletableFuture<Boolean> finishStep(StandbyState state, Position position) {
        return new RangeTasks(
                        driver.withSeparateProgress(),
                        driver.getMetadata().ranges().size(),
                        driver::listReachableReplicas,
                        Task.ReadDigests::new,
                        true)
                .runTasks()
                .thenCompose(results -> driver.refreshMetadata().thenApply(_ -> results))
                .thenCompose(results -> {
                    if (requireNonNull(StandbyState.findState(
                                            driver.getMetadata().jobs()))
                                    .epoch()
                            != state.epoch()) {
                        throw BackupException.createUnavailable("another driver has started a step");
                    }
                    Map<Integer, Long> storedDigests = new TreeMap<>();
                    results.values().forEach(result -> addDigests(storedDigests, result.valuesByRange()));
                    Map<Integer, Long> digests = new TreeMap<>(position.tableDigests());
                    Schema schema = driver.getMetadata().schema();
                    digests.keySet()
                            .removeIf(tableId ->
                                    tableId < schema.nextTableId() && schema.findStoredTable(tableId) == null);
                    for (int tableId : listTableIds()) {
                        if (!digests.getOrDefault(tableId, 0L).equals(storedDigests.getOrDefault(tableId, 0L))) {
                            Table table = requireNonNull(schema.findStoredTable(tableId));
                            throw BackupException.createInvalid(
                                    "the digest of table " + table.getQualifiedName()
                                            + " differs from the primary's; run repair, and if this stays, start a new standby");
                        }
                    }
                    var newPosition =
                            new Position(position.backupName(), position.timeMicros(), position.cursors(), digests);
                    return updateState(state.finishStep(Phase.FOLLOWING, newPosition), null, null);
                })
                .thenApply(_ -> true);
    }

    /** Keeps the primary's {@code --keep} from deleting the standby's series and the later ones. */
    private CompletableFuture<?> pinBackup(StandbyState state) {
        String backupName = state.position().backupName();
        return backupName.equals(pinnedBackupName) || state.promotion() != null
                ? completedFuture(true)
                : driver.steps()
                        .awaitResult(new StandbyFiles(driver.getStorage(), getLocation())
                                .writePosition(
                                        state.sourceClusterId(),
                                        driver.getMetadata().identity().clusterId(),
                                        backupName))
                        .thenRun(() -> pinnedBackupName = backupName);
    }

    private CompletableFuture<StandbyState> updateState(
            StandbyState state, @Nullable Schema sourceSchema, @Nullable List<Role> roles) {
        String refusal =
                sourceSchema == null ? null : driver.getMetadata().features().findRefusal(sourceSchema);
        if (refusal != null) {
            throw BackupException.createInvalid(refusal);
        }
        return driver.steps()
                .awaitResult(driver.environment()
                        .metadataService()
                        .submit(new MetadataCommand.UpdateStandby(state, sourceSchema, roles)))
                .thenCompose(result -> {
                    if (!result.isAccepted()) {
                        throw BackupException.createUnavailable(result.message());
                    }
                    return driver.refreshMetadata();
                })
                .thenApply(_ -> state);
    }

    private CompletableFuture<Map<Integer, TaskResult>> runTasks(int rangeCount, IntFunction<Task> taskFactory) {
        return new RangeTasks(
                        driver.withSeparateProgress(),
                        rangeCount,
                        _ -> driver.listReachableMembers(),
                        taskFactory,
                        true)
                .runTasks();
    }

    private Task.StandbyStep createStep(StandbyState state) {
        return new Task.StandbyStep(state.epoch(), driver.getMetadata().schema().version());
    }

    private Set<Integer> listTableIds() {
        Schema schema = driver.getMetadata().schema();
        return Stream.concat(schema.tables().stream(), schema.listRetainedTables().stream())
                .filter(table -> !table.isView())
                .map(Table::id)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private String getLocation() {
        return driver.getOptions().location();
    }

    private static Cursor createCursor(RangeImage image) {
        return new Cursor(image.index(), 0, ArchiveCursor.fromImage(image).digestSum(), image.pendingDeletes());
    }

    private static void addDigests(Map<Integer, Long> sums, Map<Integer, Long> digests) {
        digests.forEach((tableId, digest) -> sums.merge(tableId, digest, Long::sum));
    }
}
