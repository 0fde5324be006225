package io.rangeview.backup.task;

import io.rangeview.backup.format.BackupException;
import io.rangeview.runtime.ShardCalls;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.internal.ChangeBacklog;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.migration.batchrecord.BatchLog;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.ReplicaHost;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.transaction.Intent;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Calls this node's base replicas from shard 0. A future fails if its replica does not serve or is not confirmed. */
public record LocalReplicas(ShardRuntime runtime, ShardCalls<ReplicaHost> hosts) {
    sealed interface BatchLogState {}

    /** A replica, and an index at which its batch log was empty. */
    record DrainedReplica(BaseReplica replica, long index) implements BatchLogState {}

    /** The oldest batch in a batch log, which was logged at {@code index}. */
    record UnfinishedBatch(long index) implements BatchLogState {}

    /** A replica's applied {@code index}, and the earliest time of the transaction parts that it has stored and not applied there. */
    record ReplicaPosition(BaseReplica replica, int epoch, long index, long minPartMicros) {}

    /** A store snapshot that was opened while {@code replica} served. */
    record ReplicaSnapshot(BaseReplica replica, StoreSnapshot snapshot) {}

    CompletableFuture<BatchLogState> readBatchLog(int range) {
        return callFreshReplica(range, (replica, done) -> done.accept(getBatchLogState(replica)));
    }

    private static BatchLogState getBatchLogState(BaseReplica replica) {
        List<BatchLog.Key> batches = replica.getPendingWork().batches();
        if (!batches.isEmpty()) {
            return new UnfinishedBatch(batches.getFirst().index());
        }
        Intent intent = replica.getIntents().findFirstPart();
        return intent == null
                ? new DrainedReplica(replica, replica.getAppliedIndex())
                : new UnfinishedBatch(intent.index());
    }

    /** Opens a snapshot that holds every acknowledged write. The caller passes it to {@link #openScan}. */
    CompletableFuture<ReplicaSnapshot> openSnapshot(int range) {
        return this.<BaseReplica>callFreshReplica(range, (replica, done) -> done.accept(replica))
                .thenCompose(this::refuseIfDamaged)
                .thenCompose(this::openSnapshot);
    }

    CompletableFuture<ReplicaSnapshot> openSnapshot(BaseReplica replica) {
        return new Steps(runtime)
                .runOnWorker(
                        runtime.foregroundWorkers(),
                        () -> new ReplicaSnapshot(replica, replica.getStore().openSnapshot()));
    }

    /** Describes the replica at an index after every acknowledged write. */
    CompletableFuture<ReplicaPosition> readPosition(int range) {
        return callFreshReplica(
                range,
                (replica, done) -> done.accept(new ReplicaPosition(
                        replica,
                        replica.getEpoch(),
                        replica.getAppliedIndex(),
                        replica.getIntents().findMinPartMicros())));
    }

    /** Runs {@code reader} on a worker, and fails if {@code replica} has closed by its end. */
    <T> CompletableFuture<T> readSnapshot(BaseReplica replica, Function<StoreReader, T> reader) {
        return openSnapshot(replica)
                .thenCompose(opened -> new Steps(runtime).runOnWorker(() -> {
                    try (StoreSnapshot snapshot = opened.snapshot()) {
                        return reader.apply(snapshot);
                    }
                }))
                .thenCompose(result ->
                        callShard(replica.getRange(), (_, done) -> done.accept(replica.isClosed() ? null : result)));
    }

    /** Returns a scan of the snapshot, once another replica has confirmed the delta chain at its index. */
    CompletableFuture<RangeScan> openScan(ReplicaSnapshot opened, SchemaCache schemaCache) {
        BaseReplica replica = opened.replica();
        return new Steps(runtime)
                .runOnWorker(() -> RangeScan.open(opened.snapshot(), replica.getKeyspace())
                        .orElseThrow(() -> createFailure(replica.getRange()))
                        .shareSchema(schemaCache))
                .thenCompose(scan -> verifyScan(replica, scan));
    }

    /** Fails unless the range has logged no batch from the drained index up to the time of this call. */
    CompletableFuture<Boolean> checkBatchLog(DrainedReplica drained) {
        return callFreshReplica(drained.replica().getRange(), (replica, done) -> done.accept(replica))
                .thenCompose(_ -> new Steps(runtime)
                        .runOnWorker(
                                runtime.foregroundWorkers(),
                                () -> hasLoggedBatch(drained.replica().getStore(), drained)))
                .thenCompose(hasBatch -> callShard(
                        drained.replica().getRange(),
                        (_, done) -> done.accept((hasBatch || drained.replica().isClosed()) ? null : true)));
    }

    void reportDrift(int range, String cause) {
        var _ = callShard(range, (host, done) -> {
            Optional.ofNullable(host.findReplica(range)).ifPresent(replica -> replica.reportDrift(cause));
            done.accept(true);
        });
    }

    /** The step is repeated a few times, in which another replica may serve it, and then the job fails. */
    private CompletableFuture<BaseReplica> refuseIfDamaged(BaseReplica replica) {
        return this.<String>callShard(
                        replica.getRange(),
                        (_, done) -> done.accept(replica.isDamaged() ? replica.describeDamage() : ""))
                .thenApply(damage -> {
                    if (!damage.isEmpty()) {
                        throw new BackupException(
                                BackupException.Kind.STORAGE, "range " + replica.getRange() + ": " + damage);
                    }
                    return replica;
                });
    }

    private static boolean hasLoggedBatch(StoreReader store, DrainedReplica drained) {
        ChangeLog changeLog = new ChangeLog(store, drained.replica().getKeyspace());
        boolean[] hasBatch = {false};
        boolean isComplete = ChangedRows.visitChanges(
                changeLog,
                drained.index(),
                change -> hasBatch[0] |= RowKeys.getTableId(change.rowKey()) == InternalTables.BATCH_LOG_ID
                        && !ChangeBacklog.isBacklogKey(change.rowKey()));
        return hasBatch[0] || !isComplete;
    }

    private CompletableFuture<RangeScan> verifyScan(BaseReplica replica, RangeScan scan) {
        long index = scan.getState().getPosition().index();
        return this.<RangeScan>callShard(
                        replica.getRange(),
                        (_, done) -> replica.getVerifier()
                                .awaitVerified(index, isVerified -> done.accept(isVerified ? scan : null)))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        scan.close();
                    }
                });
    }

    <T> CompletableFuture<T> callFreshReplica(int range, BiConsumer<BaseReplica, Consumer<@Nullable T>> call) {
        return callShard(range, (host, done) -> {
            BaseReplica replica = host.findReplica(range);
            if (replica == null) {
                done.accept(null);
                return;
            }
            replica.confirmFreshness(isConfirmed -> {
                if (isConfirmed) {
                    call.accept(replica, done);
                } else {
                    done.accept(null);
                }
            });
        });
    }

    /** {@code call} passes null for a failure. */
    <T> CompletableFuture<T> callShard(int range, BiConsumer<ReplicaHost, Consumer<@Nullable T>> call) {
        CompletableFuture<Optional<T>> future = new CompletableFuture<>();
        hosts.<Optional<T>>callShard(
                range,
                (host, done) -> call.accept(host, value -> done.accept(Optional.ofNullable(value))),
                future::complete);
        return future.thenApply(value -> value.orElseThrow(() -> createFailure(range)));
    }

    private static BackupException createFailure(int range) {
        return BackupException.createUnavailable(
                "the replica of range " + range + " is not current, or has an unfinished logged batch");
    }
}
