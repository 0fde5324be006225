package io.rangeview.backup.standby;

import static java.util.Objects.requireNonNull;

import io.rangeview.backup.Driver;
import io.rangeview.backup.RangeTasks;
import io.rangeview.backup.format.ArchiveCursor;
import io.rangeview.backup.format.BackupException;
import io.rangeview.backup.format.RangeImage;
import io.rangeview.backup.format.StandbyFiles;
import io.rangeview.backup.task.Task;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.cluster.job.StandbyState.Cursor;
import io.rangeview.cluster.role.Role;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the steps of a standby share: its tasks, its digests, and the compare-and-set of its state. */
record StandbyDriver(Driver driver) {
    String getLocation() {
        return driver.getOptions().location();
    }

    StandbyFiles getFiles() {
        return new StandbyFiles(driver.getStorage(), getLocation());
    }

    UUID getClusterId() {
        return driver.getMetadata().identity().clusterId();
    }

    /** Takes {@code schema} and {@code roles} unless the standby has them, and returns the state with a new epoch. */
    CompletableFuture<StandbyState> startStep(
            StandbyState state, StandbyState.Phase phase, long timeMicros, Schema schema, List<Role> roles) {
        boolean isNewSchema = schema.version() > state.sourceSchemaVersion();
        return updateState(
                state.startStep(phase, timeMicros, isNewSchema ? schema.version() : state.sourceSchemaVersion()),
                isNewSchema ? schema : null,
                isNewSchema || !roles.equals(driver.getMetadata().roles()) ? roles : null);
    }

    /** Applies {@code change} to the latest state, unless another step has started since {@code started}. So an operator's request repeats no step. */
    CompletableFuture<StandbyState> continueStep(StandbyState started, UnaryOperator<StandbyState> change) {
        return readState(started).thenCompose(state -> updateState(change.apply(state), null, null));
    }

    /** Fails unless {@code state} follows the stored revision. */
    CompletableFuture<StandbyState> updateState(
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

    /** Describes a table whose stored digest differs from that in {@code expectedDigests}, if there is one. */
    CompletableFuture<Optional<String>> findDigestMismatch(StandbyState started, Map<Integer, Long> expectedDigests) {
        return new RangeTasks(
                        driver.withSeparateProgress(),
                        driver.getMetadata().ranges().size(),
                        driver::listReachableReplicas,
                        Task.ReadDigests::new,
                        true)
                .runTasks()
                .thenCompose(results -> readState(started).thenApply(_ -> results))
                .thenApply(results -> {
                    Map<Integer, Long> digests = new TreeMap<>();
                    results.values().forEach(result -> addDigests(digests, result.valuesByRange()));
                    return listTables()
                            .filter(table -> !expectedDigests
                                    .getOrDefault(table.id(), 0L)
                                    .equals(digests.getOrDefault(table.id(), 0L)))
                            .findFirst()
                            .map(table ->
                                    "the digest of table " + table.getQualifiedName() + " differs from the primary's");
                });
    }

    /** The tasks can run on any node. */
    RangeTasks createTasks(int taskCount, IntFunction<Task> taskFactory) {
        return new RangeTasks(
                driver.withSeparateProgress(), taskCount, _ -> driver.listReachableMembers(), taskFactory, true);
    }

    Task.StandbyStep createStep(StandbyState started) {
        return new Task.StandbyStep(
                started.epoch(), driver.getMetadata().schema().version());
    }

    Set<Integer> listTableIds() {
        return listTables().map(Table::id).collect(Collectors.toCollection(TreeSet::new));
    }

    static Cursor createCursor(RangeImage image) {
        return new Cursor(image.index(), 0, ArchiveCursor.fromImage(image).digestSum(), image.pendingDeletes());
    }

    static void addDigests(Map<Integer, Long> sums, Map<Integer, Long> digests) {
        digests.forEach((tableId, digest) -> sums.merge(tableId, digest, Long::sum));
    }

    static boolean isInvalid(Throwable failure) {
        return BackupException.fromFailure(failure).getKind() == BackupException.Kind.INVALID;
    }

    private Stream<Table> listTables() {
        Schema schema = driver.getMetadata().schema();
        return Stream.concat(schema.tables().stream(), schema.listRetainedTables().stream())
                .filter(table -> !table.isView());
    }

    private CompletableFuture<StandbyState> readState(StandbyState started) {
        return driver.refreshMetadata().thenApply(metadata -> {
            StandbyState state = requireNonNull(StandbyState.findState(metadata.jobs()));
            if (state.epoch() != started.epoch() || state.phase() != started.phase()) {
                throw BackupException.createUnavailable("another driver has started a step");
            }
            return state;
        });
    }
}
