package io.rangeview.table.replica;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.flow.DiskAdmission;
import io.rangeview.flow.ServiceLimits;
import io.rangeview.replication.RaftGroup;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.request.WriteKind;
import io.rangeview.request.transaction.PartId;
import io.rangeview.request.transaction.TransactionRequest;
import io.rangeview.request.transaction.Vote;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.Schema;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.changelog.WriteId;
import io.rangeview.table.changelog.WriteOutcome;
import io.rangeview.table.command.Command;
import io.rangeview.table.drift.DriftDetector;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.migration.batchlog.BatchLogDelivery;
import io.rangeview.table.transaction.PartitionToken;
import io.rangeview.table.transaction.TransactionLeases;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Proposes one replica's commands while it is the leader, and answers writes once it has applied them (invariant I1).
 *
 * <p>It is also the range's admission control (invariant I11). It refuses a write while the range's own queue is long, or both
 * followers lag. And it lists lagging view ranges in the write's entry, so that apply refuses the write if it changes one.
 */
public final class WriteProposer {
    private static final long MAX_PENDING_BYTES = 8 << 20;
    private static final int MAX_PENDING_WRITES = 8192;
    private static final long GUARANTEED_PENDING_BYTES = 128 << 10;
    private static final int GUARANTEED_PENDING_WRITES = 512;
    private static final long MAX_QUEUE_NANOS = ServiceLimits.VIEW_LAG_NANOS * 4 / 10;

    private final ProposerEnvironment environment;
    private final BaseReplica replica;
    private final SequencedMap<WriteKey, PendingWrite> pendingWrites = new LinkedHashMap<>();
    /** For each of the {@link AppliedBatch#rowDependentIds}, the index whose verification confirms its outcome, also to a retry. */
    private final SequencedMap<WriteKey, Long> unconfirmedIndexes = new LinkedHashMap<>();

    /** The answers to applied writes that witnesses have committed before a second replica has synced them. */
    private final IndexWaiters redundancyWaiters = new IndexWaiters();

    private final MissedUpdates missedUpdates;
    private final StepProposer stepProposer;
    private final WriteSampler sampler;
    private final BatchLogDelivery batchLogDelivery;

    private final Runnable schemaProposal = this::proposeMaintenance;
    private long pendingBytes;
    private long proposedSchemaVersion;
    private long proposedSchemaIndex;
    private long pendingSchemaBytes;

    private record WriteKey(long sessionId, long sequence) {
        static WriteKey fromId(WriteId id) {
            return new WriteKey(id.sessionId(), id.sequence());
        }
    }

    private record PendingWrite(WriteKind kind, int byteCount, long startNanos, long index, Consumer<Reply> callback) {
        PendingWrite addCallback(Consumer<Reply> newCallback) {
            return withCallback(callback.andThen(newCallback));
        }

        PendingWrite withCallback(Consumer<Reply> newCallback) {
            return new PendingWrite(kind, byteCount, startNanos, index, newCallback);
        }
    }

    WriteProposer(ProposerEnvironment environment, BaseReplica replica) {
        this.environment = environment;
        this.replica = replica;
        this.missedUpdates = new MissedUpdates(replica.getAppliedIndex());
        this.sampler = new WriteSampler(environment.runtime());
        this.stepProposer = new StepProposer(environment.deleteSteps(), environment.cleanupSteps(), replica);
        this.batchLogDelivery = new BatchLogDelivery(
                new BatchLogReplica(replica, environment.runtime().foregroundWorkers()),
                environment.runtime().loop(),
                environment.partSender());
    }

    /** Proposes a write. A retry of a pending write shares its entry and its answer. */
    public void proposeWrite(WriteId id, EncodedWrite write, Consumer<Reply> callback) {
        TransactionRequest step = write.kind() == WriteKind.TRANSACTION_STEP
                ? TransactionRequest.readFrom(write.kind(), new ByteReader(write.payload()))
                : null;
        if (step != null && replica.getIntents().isDamaged(step.partId())) {
            callback.accept(createRetry(RequestException.Kind.UNAVAILABLE, replica.describeDamage()));
        } else if (step instanceof TransactionRequest.RenewLease renewal && canPropose()) {
            replica.getIntents().getLeases().renewLease(renewal.transactionId());
            callback.accept(Reply.DONE);
        } else if (step instanceof TransactionRequest.Resolve resolve
                && replica.getIntents().getLeases().hasLease(resolve.transactionId())) {
            callback.accept(new Reply.Failure(TransactionLeases.createRefusal()));
        } else if (step instanceof TransactionRequest.Commit) {
            proposeAttempt(id, write, reply -> answerCommit(step.partId(), reply, callback));
        } else if (step instanceof TransactionRequest.Await) {
            proposeAttempt(id, write, reply -> answerAwait(step.partId(), reply, callback));
        } else {
            proposeAttempt(id, write, callback);
        }
    }

    private void answerAwait(PartId partId, Reply reply, Consumer<Reply> callback) {
        if (reply instanceof Reply.Success(ReadResult result) && result != null) {
            replica.getIntents()
                    .awaitUnblocked(
                            partId,
                            Vote.fromResult(result),
                            vote -> callback.accept(new Reply.Success(vote.toResult())));
        } else {
            callback.accept(reply);
        }
    }

    private void answerCommit(PartId partId, Reply reply, Consumer<Reply> callback) {
        if (reply instanceof Reply.Success) {
            String cause = "it waits for other batches in the same partition";
            replica.getIntents()
                    .awaitPart(
                            partId,
                            isApplied -> callback.accept(
                                    isApplied
                                            ? reportRefusal(partId, reply)
                                            : createRetry(RequestException.Kind.TIMEOUT, cause)));
        } else {
            callback.accept(reply);
        }
    }

    private Reply reportRefusal(PartId partId, Reply success) {
        RequestException refusal = replica.takePartRefusal(partId);
        return refusal == null
                ? success
                : new Reply.Failure(
                        new RequestException(RequestException.Kind.INVALID, String.valueOf(refusal.getMessage())));
    }

    private void proposeAttempt(WriteId id, EncodedWrite write, Consumer<Reply> callback) {
        WriteKey key = WriteKey.fromId(id);
        PendingWrite earlierAttempt = pendingWrites.get(key);
        if (earlierAttempt != null) {
            pendingWrites.put(key, earlierAttempt.addCallback(callback));
            return;
        }
        Reply refusal = findRefusal(write.kind(), write.schemaVersion());
        if (refusal == null && write.kind().isRefusable()) {
            refusal = findDiskRefusal(write);
        }
        if (refusal == null && write.kind().isRefusable()) {
            refusal = lacksSecondLog() ? refuseAsSoleSurvivor(write.kind()) : findOverload();
        }
        if (refusal == null && replica.isDamaged() && write.findTableId().isPresent()) {
            refusal = findDamageRefusal(write.findTableId().getAsInt());
        }
        if (refusal == null && replica.isDamaged() && write.kind().isTransactionRequest()) {
            refusal = findDamageRefusal(InternalTables.BATCH_LOG_ID);
        }
        if (refusal == null && write.mayTestExpiry() && write.findTableId().isPresent()) {
            refusal = refuseIfMarkedAsDrifted(write.findTableId().getAsInt());
        }
        // A step runs the conditional writes that are queued behind its part, at the time of its own entry.
        if (refusal == null
                && (write.mayTestExpiry() || write.kind() == WriteKind.TRANSACTION_STEP)
                && isSecondUnconfirmed()) {
            refusal = createRetry(RequestException.Kind.UNAVAILABLE, "no other node has confirmed its leader's time");
        }
        if (refusal != null) {
            callback.accept(refusal);
            return;
        }
        BitSet refusedViewRanges =
                write.kind().isRefusable() ? environment.loads().drawRefusedViewRanges() : null;
        long timeMicros = getLeaderTimeMicros();
        byte[] command = Command.encodeWrite(
                timeMicros,
                id,
                write,
                refusedViewRanges,
                environment.runtime().clusterClock().getUncertaintySeconds());
        long index = propose(command);
        if (index < 0) {
            callback.accept(createRetry(RequestException.Kind.UNAVAILABLE, "its leadership is being transferred"));
        } else {
            pendingWrites.put(
                    key,
                    new PendingWrite(
                            write.kind(),
                            write.payload().length,
                            environment.runtime().getNowNanos(),
                            index,
                            callback));
            addPendingBytes(write.payload().length);
            sampler.recordProposal(index);
            if (write.mayTestExpiry()) {
                replica.getRaftGroup().addExpiryBarrier(index, timeMicros);
            }
        }
    }

    /** Returns the index of an entry that runs the next intent of {@code partition}, or -1 if this replica cannot propose now. */
    long proposeIntentStep(PartitionToken partition) {
        return canPropose() && !isSecondUnconfirmed()
                ? propose(Command.encodeRunIntent(
                        getLeaderTimeMicros(),
                        partition,
                        environment.runtime().clusterClock().getUncertaintySeconds()))
                : -1;
    }

    /** Proposes the removal of the expired tombstones at {@code keys}, if this replica is the leader. */
    public void proposePurge(List<byte[]> keys) {
        if (canPropose()) {
            propose(Command.encodePurgeTombstones(getLeaderTimeMicros(), keys));
        }
    }

    /** Does nothing unless this replica leads. */
    public void proposeSweepRestart(int viewId) {
        if (canPropose()) {
            propose(Command.encodeRestartSweep(getLeaderTimeMicros(), viewId));
        }
    }

    /** Proposes the node's schema if the range has an older one, and the next steps of the range's pending work. */
    void proposeMaintenance() {
        if (canPropose()) {
            proposeSchema(false);
            stepProposer.proposeSteps();
        }
    }

    void handleCommit() {
        sampler.recordCommit(replica.getRaftGroup().getCommitIndex());
        releaseRedundantWrites();
    }

    private void releaseRedundantWrites() {
        if (redundancyWaiters.hasReachableWaiter()) {
            redundancyWaiters.releaseUpTo(replica.getRaftGroup().computeRedundantIndex());
        }
    }

    void handleTick() {
        redundancyWaiters.failExpired(environment.runtime().getNowNanos());
        if (replica.getDriftDetector().isSoleSurvivor()
                && !replica.getRaftGroup().hasLoggingReplacement()) {
            redundancyWaiters.failAll();
        }
        releaseCommittedSchemas();
        batchLogDelivery.handleTick();
        if (replica.getPendingWork().hasDeletes() || replica.getIntents().hasIntents()) {
            postponeWaitingWrites();
        }
        proposeMaintenance();
    }

    void handleBatch(AppliedBatch batch) {
        sampler.recordApply(batch.position().index());
        missedUpdates.addRecord(batch.record());
        recordRowDependentWrites(batch);
        List<WriteOutcome> outcomes = batch.outcomes();
        for (int index = 0; index < outcomes.size() && !pendingWrites.isEmpty(); index++) {
            WriteOutcome outcome = outcomes.get(index);
            PendingWrite pending = isOfEarlierEntry(outcome) ? null : removePendingWrite(outcome.id());
            if (pending != null) {
                answerWhenRedundant(pending, outcome);
            }
        }
        releaseCommittedSchemas();
        if (!batch.cancellations().isEmpty() && canPropose()) {
            batch.cancellations().forEach(environment.partSender()::abortBatch);
        }
        if (!replica.getPendingWork().isEmpty()) {
            if (canPropose()) {
                stepProposer.handleRecord(batch.record());
            }
            proposeMaintenance();
        }
    }

    /** Forgets all proposals, whose entries a later leader may or may not commit. */
    void abandonProposals() {
        List<PendingWrite> abandonedWrites = List.copyOf(pendingWrites.values());
        pendingWrites.clear();
        sampler.discardSample();
        addPendingBytes(-pendingBytes);
        proposedSchemaVersion = 0;
        redundancyWaiters.failAll();
        releaseSchemaBytes();

        for (PendingWrite write : abandonedWrites) {
            write.callback().accept(createRetry(RequestException.Kind.TIMEOUT, "its leader changed during the write"));
        }
    }

    /** The refusal of an earlier leader's entry says nothing about the entry that a retry has here. */
    private boolean isOfEarlierEntry(WriteOutcome outcome) {
        PendingWrite pending = outcome.refusedIndex() == 0 ? null : pendingWrites.get(WriteKey.fromId(outcome.id()));
        return pending != null && pending.index() != outcome.refusedIndex();
    }

    private void recordRowDependentWrites(AppliedBatch batch) {
        while (!unconfirmedIndexes.isEmpty()
                && unconfirmedIndexes.firstEntry().getValue()
                        <= replica.getVerifier().getVerifiedIndex()) {
            unconfirmedIndexes.pollFirstEntry();
        }
        for (WriteId id : batch.rowDependentIds()) {
            unconfirmedIndexes.putLast(WriteKey.fromId(id), batch.position().index());
        }
    }

    /** A write that admission control cannot refuse releases locks, for which reads and proofs wait. Its rows were redundant at the prepare. */
    private void answerWhenRedundant(PendingWrite pending, WriteOutcome outcome) {
        if (!pending.kind().isRefusable()
                || pending.index() <= replica.getRaftGroup().computeRedundantIndex()
                || replica.getRaftGroup().getMembership().witnesses().isEmpty()) {
            answerWrite(pending, outcome);
            return;
        }
        Consumer<Reply> callback = reply -> {
            redundancyWaiters.addWaiter(
                    pending.index(),
                    environment.runtime().getNowNanos(),
                    isRedundant -> pending.callback()
                            .accept(
                                    isRedundant
                                            ? reply
                                            : createRetry(
                                                    RequestException.Kind.TIMEOUT, "no second replica has stored it")));
            releaseRedundantWrites();
        };
        answerWrite(pending.withCallback(callback), outcome);
    }

    private void answerWrite(PendingWrite pending, WriteOutcome outcome) {
        RequestException failure = outcome.failure();
        if (failure != null && outcome.refusedIndex() != 0) {
            Reply retry = new Reply.Retry(failure, environment.runtime().nodeId());
            answerWhenVerified(replica.getAppliedIndex(), retry, pending.callback());
        } else if (failure != null
                || pending.kind() == WriteKind.CONDITIONAL
                || (pending.kind().isRefusable() && replica.getDriftDetector().isSoleSurvivor())) {
            answerWhenVerified(replica.getAppliedIndex(), outcome.toReply(), pending.callback());
        } else {
            // An earlier write that this replica has missed can make the others refuse this one.
            long index = Math.max(
                    missedUpdates.findCandidateBefore(pending.index()),
                    unconfirmedIndexes.getOrDefault(WriteKey.fromId(outcome.id()), 0L));
            answerWhenVerified(index, outcome.toReply(), pending.callback());
        }
    }

    /** Tells the coordinators of long deletes and of intents why they wait, which also keeps those from counting as a queue here. */
    private void postponeWaitingWrites() {
        List<WriteKey> keys = pendingWrites.entrySet().stream()
                .takeWhile(entry -> entry.getValue().index() <= replica.getAppliedIndex()
                        && environment.runtime().getNowNanos()
                                        - entry.getValue().startNanos()
                                >= ServiceLimits.MAX_QUEUE_DELAY_NANOS)
                .map(Map.Entry::getKey)
                .toList();
        String cause = replica.getPendingWork().hasDeletes()
                ? "it deletes many rows in steps, and will finish without the client"
                : "it waits for a logged batch that has locked its rows";
        for (WriteKey key : keys) {
            PendingWrite pending = requireNonNull(pendingWrites.remove(key));
            addPendingBytes(-pending.byteCount());
            pending.callback().accept(createRetry(RequestException.Kind.TIMEOUT, cause));
        }
    }

    private void proposeSchema(boolean isUrgent) {
        Schema schema = environment.metadataSupplier().get().schema();
        if (schema.version() <= getSchemaVersion()) {
            return;
        }
        SchemaQuota quota = environment.schemaQuota();
        if (quota.isExhausted(isUrgent || invalidatesPlans(schema))) {
            quota.addWaiter(schemaProposal, isUrgent);
            return;
        }
        byte[] command = Command.encodeSetSchema(
                getLeaderTimeMicros(), replica.getSchemaCache().getRangeSchema(schema));
        long index = propose(command);
        if (index >= 0) {
            proposedSchemaVersion = schema.version();
            proposedSchemaIndex = index;
            pendingSchemaBytes += command.length;
            quota.reserveBytes(command.length);
        }
    }

    /** The client of such a change waits until every range has it. */
    private boolean invalidatesPlans(Schema newSchema) {
        Schema oldSchema = replica.getSchema().getSchema();
        return oldSchema.listNamedTables().stream()
                .anyMatch(table -> newSchema.isPlanStale(table.id(), oldSchema.version()));
    }

    /** A committed entry may leave memory, so the Raft host's budget bounds it from then on. */
    private void releaseCommittedSchemas() {
        if (pendingSchemaBytes > 0 && replica.getRaftGroup().getCommitIndex() >= proposedSchemaIndex) {
            releaseSchemaBytes();
        }
    }

    private void releaseSchemaBytes() {
        long byteCount = pendingSchemaBytes;
        pendingSchemaBytes = 0;
        environment.schemaQuota().releaseBytes(byteCount);
    }

    private @Nullable PendingWrite removePendingWrite(WriteId id) {
        PendingWrite pending = pendingWrites.remove(WriteKey.fromId(id));
        if (pending != null) {
            addPendingBytes(-pending.byteCount());
        }
        return pending;
    }

    /** The stored rows decide a condition and a refusal, so a leader that has drifted would report a false outcome. */
    private void answerWhenVerified(long index, Reply reply, Consumer<Reply> callback) {
        String cause = "no other replica confirmed its outcome";
        replica.getVerifier()
                .awaitVerified(
                        index,
                        isVerified -> callback.accept(
                                isVerified ? reply : createRetry(RequestException.Kind.TIMEOUT, cause)));
    }

    boolean canPropose() {
        return !replica.isClosed() && replica.getRaftGroup().isLeader() && isClockSynchronized();
    }

    private @Nullable Reply findRefusal(WriteKind kind, long schemaVersion) {
        RaftGroup group = replica.getRaftGroup();
        if (!group.isLeader()) {
            return createRetry(RequestException.Kind.UNAVAILABLE, "it has no reachable leader");
        }
        if (!isClockSynchronized()) {
            return createRetry(RequestException.Kind.UNAVAILABLE, "its leader " + ClusterClock.UNSYNCHRONIZED_CAUSE);
        }
        if (kind.isRefusable()
                && group.getMembership().voters().size() == 1
                && !environment.metadataSupplier().get().acceptsSingleCopy()) {
            return createRetry(
                    RequestException.Kind.UNAVAILABLE,
                    "it has one replica, and accepts writes once a second node has copied it");
        }
        if (replica.getVerifier().hasUnresolvedMismatch()) {
            // Its rows decide whether a write is refused, so a leader that may have drifted could report a false
            // outcome.
            return createRetry(
                    RequestException.Kind.UNAVAILABLE, "two of its replicas disagree, and the third has not answered");
        }
        if (schemaVersion > getSchemaVersion()) {
            proposeSchema(true);
            if (schemaVersion > getSchemaVersion()) {
                return createRetry(
                        RequestException.Kind.UNAVAILABLE, "its leader lacks schema version " + schemaVersion);
            }
        }
        if (group.isLogFull()) {
            return createRetry(RequestException.Kind.OVERLOADED, "its leader's disk has not synced the earlier writes");
        }
        return null;
    }

    private @Nullable Reply findDiskRefusal(EncodedWrite write) {
        RaftGroup group = replica.getRaftGroup();
        DiskAdmission admission = environment.diskAdmission();
        String cause = admission.areAllDisksNormal()
                ? null
                : admission.findRefusalCause(group.getMembership(), write::addsData);
        if (cause == null) {
            return null;
        }
        return admission.isHandoverExpected(group.getMembership())
                ? createRetry(RequestException.Kind.UNAVAILABLE, cause)
                : new Reply.Retry(
                        new RequestException(RequestException.Kind.OVERLOADED, RequestException.Code.FULL_DISK, cause),
                        group.getLeaderId());
    }

    /** A sole survivor accepts writes once it has passed its audit, and while a replacement logs them. */
    private boolean lacksSecondLog() {
        DriftDetector detector = replica.getDriftDetector();
        RaftGroup group = replica.getRaftGroup();
        return detector.isSoleSurvivor()
                && !(detector.isServingAlone() && group.hasLoggingReplacement() && group.hasRoomForReplacementLog());
    }

    /** Proofs wait for a transaction's parts, so a prepare fails at once, and as a timeout, which also aborts an earlier attempt of it. */
    private Reply refuseAsSoleSurvivor(WriteKind kind) {
        String cause = "it has one live replica, and accepts writes once another returns or a further node logs them";
        return kind == WriteKind.PREPARE
                ? new Reply.Failure(new RequestException(RequestException.Kind.TIMEOUT, cause))
                : createRetry(RequestException.Kind.UNAVAILABLE, cause);
    }

    private @Nullable Reply findOverload() {
        if (isQueueLong()) {
            return createRetry(
                    RequestException.Kind.OVERLOADED, "its leader has " + pendingWrites.size() + " unfinished writes");
        }
        long lagNanos = replica.getVerifier().getFollowerLagNanos();
        if (lagNanos > ServiceLimits.MIN_REFUSAL_LAG_NANOS
                && lagNanos
                        > ServiceLimits.drawToleratedLagNanos(
                                environment.runtime().random())) {
            return createRetry(
                    RequestException.Kind.OVERLOADED,
                    "its followers are " + TimeUnit.NANOSECONDS.toMillis(lagNanos) + " ms behind");
        }
        return null;
    }

    /** A damaged leader cannot replace a peer whose chain a write to the peer's damaged rows would change. */
    private @Nullable Reply findDamageRefusal(int tableId) {
        if (replica.getDamagedTables().containsTable(tableId)) {
            return createRetry(RequestException.Kind.UNAVAILABLE, replica.describeDamage());
        }
        return replica.getVerifier().isTableIntactOnPeers(tableId)
                ? null
                : createRetry(
                        RequestException.Kind.UNAVAILABLE,
                        "its leader has damaged rows, and this table's rows on another replica are damaged or unchecked");
    }

    /** Refuses a condition or a list index on a marked table. With another voter, it starts its replacement, so that a retry can succeed. */
    private @Nullable Reply refuseIfMarkedAsDrifted(int tableId) {
        if (!replica.isMarkedAsDrifted(tableId)) {
            return null;
        }
        if (!replica.getDriftDetector().isOnlyVoter()) {
            replica.reportDrift("a write depends on the rows of a table in which a dry run has found drift");
        }
        return createRetry(RequestException.Kind.UNAVAILABLE, BaseReplica.DRIFT_MARK_CAUSE);
    }

    private boolean isQueueLong() {
        if (Math.max(pendingBytes, replica.getRaftGroup().getUncommittedBytes()) >= MAX_PENDING_BYTES
                || pendingWrites.size() >= MAX_PENDING_WRITES) {
            return true;
        }
        // Ranges that cannot commit must not block the others, so a range with few bytes pending ignores the shard's
        // total.
        if (pendingBytes >= GUARANTEED_PENDING_BYTES
                && !environment.writeMemory().hasRoomFor(1)) {
            return true;
        }
        if (pendingWrites.size() * replica.getApplyCost().getNanosPerEntry() >= MAX_QUEUE_NANOS) {
            return true;
        }
        // A coordinator's limit does not fall for one hot range, as long as the other ranges answer quickly.
        return pendingWrites.size() >= GUARANTEED_PENDING_WRITES
                && environment.runtime().getNowNanos()
                                - pendingWrites.firstEntry().getValue().startNanos()
                        >= MAX_QUEUE_NANOS;
    }

    private void addPendingBytes(long byteCount) {
        pendingBytes += byteCount;
        environment.writeMemory().addBytes(byteCount);
    }

    private long getSchemaVersion() {
        return Math.max(proposedSchemaVersion, replica.getSchema().getSchema().version());
    }

    private Reply createRetry(RequestException.Kind kind, String cause) {
        return new Reply.Retry(
                new RequestException(kind, cause), replica.getRaftGroup().getLeaderId());
    }

    /** Returns the index of the entry, or -1 if this replica cannot propose now. */
    long propose(byte[] command) {
        EntryFormat.getForFeatureVersion(
                        environment.metadataSupplier().get().features().activeVersion())
                .writeFormat(command);
        return replica.isClosed() ? -1 : replica.getRaftGroup().propose(command);
    }

    /** Call this only after {@link #isClockSynchronized} has returned true. */
    long getLeaderTimeMicros() {
        return environment.runtime().clusterClock().getCausalTimeMicros();
    }

    /** A clock that may be ahead must not remove values. */
    boolean canProposeCleanup() {
        return canPropose() && !isSecondUnconfirmed();
    }

    private boolean isSecondUnconfirmed() {
        return environment.runtime().clusterClock().isSecondUnconfirmed();
    }

    private boolean isClockSynchronized() {
        return environment.runtime().clusterClock().isSynchronized();
    }
}
