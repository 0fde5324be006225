package io.rangeview.backup.standby;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.Driver;
import io.rangeview.backup.RestoreSource;
import io.rangeview.backup.format.ArchiveSeries;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.Manifest;
import io.rangeview.backup.task.Task;
import io.rangeview.backup.task.TaskResult;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.cluster.job.StandbyState.Cursor;
import io.rangeview.cluster.job.StandbyState.Phase;
import io.rangeview.cluster.job.StandbyState.Position;
import io.rangeview.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The steps of each {@link Phase}. A step starts and ends with a compare-and-set, so one that a former driver continues has no effect. */
final class StandbySteps {
    private final Driver driver;
    private final StandbyDriver standby;
    private final BackupLoader loader;

    /** What this driver has written to the standby's position file. */
    private String pinnedBackupName = "";

    /** Whether the previous step has ended with a digest mismatch. */
    private boolean followsMismatch;

    /** The spans up to {@code target}, whose files are intact, and the position that follows them. */
    private record CheckedStep(
            StepPlanner.Target target, List<Task.ArchiveSpan> spans, Position position, boolean followsGap) {}

    StandbySteps(Driver driver) {
        this.driver = driver;
        this.standby = new StandbyDriver(driver);
        this.loader = new BackupLoader(driver, standby);
    }

    /** Yields whether it found anything to do. */
    CompletableFuture<Boolean> runStep() {
        return driver.refreshMetadata().thenCompose(metadata -> {
            StandbyState state = requireNonNull(StandbyState.findState(metadata.jobs()));
            return switch (state.phase()) {
                case SEEDING -> pinBackup(state).thenCompose(_ -> loader.loadBackup(state));
                case FOLLOWING -> followArchive(state);
                case COMPLETING_BATCHES -> completeBatches(state);
                case COMPLETING_DELETES -> completeDeletes(state);
                case PROMOTED, ABANDONED -> completedFuture(false);
            };
        });
    }

    private CompletableFuture<Boolean> followArchive(StandbyState state) {
        StandbyState.Promotion promotion = state.promotion();
        boolean canPromote = promotion != null && !state.hasUnfinishedStep();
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
                        return loader.crossGap(state, step.target().backupName());
                    }
                    return state.problem() == null || state.hasUnfinishedStep()
                            ? completedFuture(false)
                            : standby.updateState(state.withProblem(null), null, null)
                                    .thenApply(_ -> false);
                });
    }

    /** Returns the first intact step in {@code series} that follows no gap, or else the last that follows one. */
    private CompletableFuture<Optional<CheckedStep>> findStep(
            StandbyState state, List<ArchiveSeries> series, boolean ignoresDamage) {
        return new StepPlanner(driver, state)
                .findTarget(series.getFirst())
                .thenCompose(target -> target.isEmpty()
                        ? completedFuture(Optional.<CheckedStep>empty())
                        : checkStep(state, target.get(), true).thenApply(Optional::of))
                .exceptionallyCompose(
                        failure -> (ignoresDamage || series.size() > 1) && StandbyDriver.isInvalid(failure)
                                ? completedFuture(Optional.empty())
                                : CompletableFuture.failedFuture(failure))
                .thenCompose(step -> (step.isPresent() && !step.get().followsGap()) || series.size() == 1
                        ? completedFuture(step)
                        : findStep(state, series.subList(1, series.size()), ignoresDamage)
                                .thenApply(laterStep -> laterStep.or(() -> step)));
    }

    private CompletableFuture<Boolean> completeBatches(StandbyState state) {
        return new StepPlanner(driver, state)
                .readTarget(state.position().backupName(), state.position().timeMicros())
                .thenCompose(target -> checkStep(state, target, false))
                .thenCompose(step -> applyStep(state, Phase.COMPLETING_BATCHES, step)
                        .thenCompose(started -> standby.continueStep(
                                started,
                                latest -> latest.withProgress(Phase.COMPLETING_DELETES, step.position(), null))))
                .thenApply(_ -> true);
    }

    /** The deletes have an epoch of their own, so no late image brings one of their rows back. */
    private CompletableFuture<Boolean> completeDeletes(StandbyState state) {
        List<Cursor> cursors = state.position().cursors();
        var finalPosition =
                new Position(state.position().backupName(), state.position().timeMicros(), List.of(), Map.of());
        return standby.updateState(
                        state.startStep(state.phase(), state.stepMicros(), state.sourceSchemaVersion()), null, null)
                .thenCompose(started -> standby.createTasks(
                                cursors.size(),
                                range -> new Task.ApplyDeletes(cursors.get(range), standby.createStep(started)))
                        .runTasks()
                        .thenCompose(_ -> standby.continueStep(
                                started, latest -> latest.withProgress(Phase.PROMOTED, finalPosition, null))))
                .thenApply(_ -> true);
    }

    private CompletableFuture<CheckedStep> checkStep(
            StandbyState state, StepPlanner.Target target, boolean selectsOnlyPrefixes) {
        Position position = state.position();
        RestoreSource source = target.source();
        if (source.cuts().size() != position.cursors().size()) {
            throw BackupException.createInvalid(standby.getLocation() + "/" + Manifest.getFileName(target.backupName())
                    + " belongs to another cluster");
        }
        boolean startsSeries = !target.backupName().equals(position.backupName());
        List<Task.ArchiveSpan> spans = IntStream.range(0, position.cursors().size())
                .mapToObj(range -> new Task.ArchiveSpan(
                        standby.getLocation(),
                        position.cursors().get(range),
                        selectsOnlyPrefixes
                                ? source.cuts().get(range).selectPrefix()
                                : source.cuts().get(range)))
                .toList();
        return standby.createTasks(
                        spans.size(),
                        range -> new Task.CheckImages(
                                spans.get(range),
                                startsSeries
                                        ? StandbyDriver.createCursor(
                                                source.images().get(range))
                                        : null))
                .runTasks()
                .thenApply(results -> {
                    List<Cursor> cursors = new ArrayList<>();
                    Map<Integer, Long> digests = new TreeMap<>(position.tableDigests());
                    for (TaskResult result : results.values()) {
                        TaskResult.SpanEnd end = requireNonNull(result.spanEnd());
                        cursors.add(end.cursor());
                        StandbyDriver.addDigests(digests, end.tableDigestDeltas());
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
        return standby.startStep(state, phase, step.target().timeMicros(), source.schema(), source.roles())
                .thenCompose(started -> {
                    Set<Integer> tableIds = standby.listTableIds();
                    return standby.createTasks(
                                    step.spans().size(),
                                    range -> new Task.ApplyImages(
                                            step.spans().get(range), tableIds, standby.createStep(started)))
                            .runTasks()
                            .thenApply(_ -> started);
                });
    }

    /**
     * Records {@code position} if the standby's digests equal its own, which are the primary's. After one mismatch the step is repeated, because a single
     * replica may have drifted, or a recovered range may lack only this step.
     */
    private CompletableFuture<Boolean> finishStep(StandbyState started, Position position) {
        return standby.findDigestMismatch(started, position.tableDigests()).thenCompose(mismatch -> {
            boolean isRepeated = followsMismatch;
            followsMismatch = mismatch.isPresent();
            if (mismatch.isPresent()) {
                return isRepeated ? loader.reloadRows(started, mismatch.get()) : completedFuture(false);
            }
            Map<Integer, Long> digests = new TreeMap<>(position.tableDigests());
            Schema schema = driver.getMetadata().schema();
            digests.keySet()
                    .removeIf(tableId -> tableId < schema.nextTableId() && schema.findStoredTable(tableId) == null);
            var newPosition = new Position(position.backupName(), position.timeMicros(), position.cursors(), digests);
            return standby.continueStep(started, state -> state.withProgress(Phase.FOLLOWING, newPosition, null))
                    .thenApply(_ -> true);
        });
    }

    /** Keeps the primary's {@code --keep} from deleting the standby's series and the later ones. */
    private CompletableFuture<?> pinBackup(StandbyState state) {
        String backupName = state.position().backupName();
        return backupName.equals(pinnedBackupName) || state.promotion() != null
                ? completedFuture(true)
                : driver.steps()
                        .awaitResult(standby.getFiles()
                                .writePosition(state.sourceClusterId(), standby.getClusterId(), backupName))
                        .thenRun(() -> pinnedBackupName = backupName);
    }
}
