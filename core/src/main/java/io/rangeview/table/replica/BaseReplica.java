package io.rangeview.table.replica;

import io.rangeview.codec.DecodingException;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.replication.RaftGroup;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import io.rangeview.request.transaction.PartId;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.table.apply.ApplyScratch;
import io.rangeview.table.apply.BatchApplier;
import io.rangeview.table.apply.ReadSet;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.command.Command;
import io.rangeview.table.drift.ApplyFailures;
import io.rangeview.table.drift.DamagedTables;
import io.rangeview.table.drift.DriftDetector;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.read.DeletedSpans;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.MissingLoadException;
import io.rangeview.table.state.PendingDeleteTracker;
import io.rangeview.table.state.PendingWork;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.state.RowBounds;
import io.rangeview.table.transaction.IntentMonitor;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A base replica while it serves. {@link RangeMember} closes it when it drifts, needs a snapshot or is removed.
 *
 * <p>Workers write the store before the loop learns of a batch, so a store snapshot is at {@link #getAppliedIndex} or
 * later. A worker's result is valid only if the replica is still open when the result reaches the loop.
 */
public final class BaseReplica {
    static final String DRIFT_MARK_CAUSE = "a dry run has found drift in its replica; run 'rangeview repair'";

    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_BATCH_ENTRIES = 256;
    private static final int CHAIN_HISTORY_LENGTH = 512;

    /** Longer than an election. A replica without a leader for so long may be behind a broken link, and leaves reads to the others. */
    private static final long MAX_LEADER_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final ReplicaEnvironment environment;
    private final Store store;
    private final RangeMember member;
    private final RangeState state;
    private final ReplicaObserver observer;
    private final int epoch;
    private final WriteProposer proposer;
    private final ChainVerifier verifier;
    private final SurvivorCheck survivorCheck;
    private final InDoubtRows inDoubtRows;
    private final ApplyCost applyCost;
    private final DeletedSpans deletedSpans;
    private final PendingDeleteTracker pendingDeletes;
    private final IntentMonitor intents;
    private final ChangeLogReadLimiter changeLogReads;
    private final IndexWaiters appliedWaiters = new IndexWaiters();
    private final long[] chainHistory = new long[CHAIN_HISTORY_LENGTH];
    private final long openingIndex;
    private final AppliedSeconds appliedSeconds;
    private AppliedPosition position;
    private RangeSchema schema;
    private ChangeLogExtent changeLogExtent;
    private PendingWork.Summary pendingWork;
    private DamagedTables damagedTables = DamagedTables.NONE;
    private long skippedIndex;
    private boolean hasSkippedCleanup;
    private boolean hasSkippedDeleteStep;
    private volatile long failedIndex;
    private volatile boolean lacksSealedRows;
    private volatile boolean hasFailedAtSeal;
    private @Nullable ReplicaLoads loads;

    /** The last {@link MissedUpdates} candidate that the store may hold. */
    private volatile long lastCandidateIndex;

    private volatile long lastUnmergedCandidateIndex;

    private long lastIntentChangeIndex;
    private long requestedIndex;
    private long awaitedIndex;
    private long lastLeaderNanos;
    private @Nullable ReplicaQueue applyQueue;
    private boolean isApplyDeferred;
    private boolean isApplying;
    private boolean isClosed;

    /** The end of the change log, and the index from which a restart needs it. */
    record ChangeLogExtent(long checkpointIndex, long byteCount) {}

    BaseReplica(
            ReplicaEnvironment environment,
            ProposerEnvironment proposerEnvironment,
            ChainSender chainSender,
            Store store,
            RangeMember member,
            RangeState state,
            ReplicaObserver observer) {
        this.environment = environment;
        this.store = store;
        this.member = member;
        this.state = state;
        this.observer = observer;
        this.epoch = state.getEpoch();
        this.deletedSpans = new DeletedSpans(state.getKeyspace());
        this.pendingDeletes = new PendingDeleteTracker(state);
        this.position = state.getPosition();
        this.lastLeaderNanos = environment.runtime().getNowNanos();
        this.openingIndex = position.index();
        this.appliedSeconds = new AppliedSeconds(openingIndex, state.getLeaderTimeMicros());
        this.changeLogReads = new ChangeLogReadLimiter(environment.largeEntryPermits(), openingIndex);
        this.schema = state.getSchema();
        this.changeLogExtent = new ChangeLogExtent(state.getCheckpointIndex(), state.getChangeLogBytes());
        this.pendingWork = state.getPendingWork().getSummary();
        this.chainHistory[getHistorySlot(openingIndex)] = state.getChain();
        this.applyCost = new ApplyCost(environment.runtime().getNowNanos());
        this.proposer = new WriteProposer(proposerEnvironment, this);
        this.intents = new IntentMonitor(
                new MonitoredReplica(this),
                environment.runtime().loop(),
                environment.runtime()::getNowNanos,
                proposerEnvironment.partSender(),
                state.getIntents().encodeState());
        this.verifier = new ChainVerifier(environment, chainSender, this, observer);
        this.survivorCheck = new SurvivorCheck(environment, this);
        this.inDoubtRows = new InDoubtRows(member.getRaftGroup(), openingIndex);
    }

    public int getRange() {
        return getKeyspace().range();
    }

    public RangeKeyspace getKeyspace() {
        return state.getKeyspace();
    }

    public int getEpoch() {
        return epoch;
    }

    public Store getStore() {
        return store;
    }

    public long getAppliedIndex() {
        return position.index();
    }

    /** Returns an index that the checkpoint of every later store snapshot has reached. */
    public long getCheckpointIndex() {
        return changeLogExtent.checkpointIndex();
    }

    public long getAppliedChain() {
        return chainHistory[getHistorySlot(position.index())];
    }

    /** Returns the schema at the applied index. */
    public RangeSchema getSchema() {
        return schema;
    }

    /**
     * Returns a schema that is at least as new as every store snapshot opened before this call, and so can decode its
     * values. Any thread may call this.
     */
    public RangeSchema getLatestSchema() {
        return state.getSchema();
    }

    /** Returns whether the table or view was dropped in the store, or is about to be. Any thread may call this. */
    public boolean isDropped(int tableId) {
        return isPlanStale(tableId, Long.MAX_VALUE);
    }

    /** As {@link #isDropped}, and also true if the table or view was altered after {@code plannedVersion}. */
    public boolean isPlanStale(int tableId, long plannedVersion) {
        return state.getSchema().getSchema().isPlanStale(tableId, plannedVersion);
    }

    /** Returns the columns of the table that have held a large cell up to the applied index, or later. */
    public List<Integer> getLargeColumnIds(int tableId) {
        return state.getLargeColumns().getColumnIds(tableId);
    }

    public RowBounds getRowBounds() {
        return state.getRowBounds();
    }

    public boolean isClosed() {
        return isClosed;
    }

    public DamagedTables getDamagedTables() {
        return damagedTables;
    }

    public boolean isDamaged() {
        return !damagedTables.isEmpty();
    }

    public String describeDamage() {
        return damagedTables.describeDamage(schema.getSchema());
    }

    public WriteProposer getProposer() {
        return proposer;
    }

    public DeletedSpans getDeletedSpans() {
        return deletedSpans;
    }

    public IntentMonitor getIntents() {
        return intents;
    }

    public PendingDeleteTracker getPendingDeletes() {
        return pendingDeletes;
    }

    public ReplicaLoads getLoads() {
        if (loads == null) {
            loads = new ReplicaLoads(environment, this, state);
        }
        return loads;
    }

    public SurvivorCheck getSurvivorCheck() {
        return survivorCheck;
    }

    public ChainVerifier getVerifier() {
        return verifier;
    }

    /**
     * Records the result of a scrub of this open replica, and runs {@code callback} once that is durable. A dry run leaves a drifted
     * replica in its group, but nothing is read, copied or fed to a view from {@code tableIds}, and a condition on one of them starts its replacement.
     */
    public void storeDriftMarks(Set<Integer> tableIds, Runnable callback) {
        member.storeDriftMarks(tableIds, callback);
    }

    public boolean hasDriftMarks() {
        return member.hasDriftMarks(this);
    }

    public boolean isMarkedAsDrifted(int tableId) {
        return member.isMarkedAsDrifted(tableId);
    }

    /** Returns the answer to a read of the table if its rows here are known to be wrong, and otherwise null. */
    public @Nullable Reply findDamageRefusal(int tableId) {
        if (damagedTables.containsTable(tableId)) {
            return Reply.createUnavailable(describeDamage());
        }
        return isMarkedAsDrifted(tableId) ? Reply.createUnavailable(DRIFT_MARK_CAUSE) : null;
    }

    /** Stops serving because the stored rows are wrong, and starts to replace them from another replica. */
    public void reportDrift(String cause) {
        if (!isClosed && lacksSealedRows) {
            member.handleMissingLoad(cause);
        } else if (!isClosed) {
            member.handleDrift(cause);
        }
    }

    /** Keeps the change log after {@code index} on all replicas for some minutes. */
    public void pinChangeLog(long index) {
        member.getChangeLogTrimmer().pinIndex(index);
        verifier.broadcastPin(index);
    }

    public void awaitApplied(long index, IndexWaiters.Callback callback) {
        requestApply(index);
        addApplyWaiter(index, callback);
    }

    /** Exempts the entries up to {@code index} from the {@link ApplyPacer}'s delay. */
    void requestApply(long index) {
        if (index > Math.max(requestedIndex, getAppliedIndex())) {
            requestedIndex = index;
            member.handleCommit();
        }
    }

    /** A follower's commit index stops at the end of its log, but the chain reports of its peers name later ones. */
    long getKnownCommitIndex() {
        return Math.max(awaitedIndex, getRaftGroup().getCommitIndex());
    }

    boolean isApplyRequested() {
        return requestedIndex > getAppliedIndex() || intents.hasWaiters();
    }

    /** As {@link #awaitApplied}, but the entries may still be delayed. */
    void addApplyWaiter(long index, IndexWaiters.Callback callback) {
        awaitedIndex = Math.max(awaitedIndex, index);
        if (isClosed || index <= getAppliedIndex()) {
            callback.handleResult(!isClosed);
        } else {
            appliedWaiters.addWaiter(index, environment.runtime().getNowNanos(), callback);
        }
    }

    /**
     * Waits until this replica has applied every write that was acknowledged before this call, and its delta chain has
     * matched another replica's since.
     */
    public void confirmFreshness(IndexWaiters.Callback callback) {
        confirmFreshness(false, callback);
    }

    private void confirmFreshness(boolean acceptsFence, IndexWaiters.Callback callback) {
        boolean isFenced = acceptsFence && getRaftGroup().isFencedSurvivor();
        if (!isFenced && hasLostLeader()) {
            callback.handleResult(false);
            return;
        }
        LongConsumer verification = readIndex -> {
            if (readIndex < 0) {
                callback.handleResult(false);
            } else {
                verifier.awaitVerified(readIndex, callback);
            }
        };
        if (isFenced) {
            getRaftGroup().requestFencedReadIndex(verification);
        } else {
            requestReadIndex(verification);
        }
    }

    /** Returns whether a base read of {@code keyRanges} must be refused, after it has read its snapshot; see {@link InDoubtRows}. */
    public boolean hasRowsInDoubt(Supplier<List<KeyRange>> keyRanges) {
        return inDoubtRows.overlapsAny(keyRanges);
    }

    /** Returns whether a read should go to another replica, because this one has reached no leader for {@link #MAX_LEADER_WAIT_NANOS}. */
    public boolean hasLostLeader() {
        return !hasReachableLeader() && environment.runtime().getNowNanos() - lastLeaderNanos >= MAX_LEADER_WAIT_NANOS;
    }

    private boolean hasReachableLeader() {
        long leaderId = getRaftGroup().getLeaderId();
        return leaderId != ShardRuntime.NO_NODE && environment.transport().isReachable(leaderId);
    }

    /** As {@link #confirmFreshness}, and then waits for the intents that lock any of {@code keys}. It passes null, or a refusal. A fenced survivor confirms it too. */
    public void confirmRead(KeyRange keys, Consumer<@Nullable Reply> callback) {
        IndexWaiters.Callback finish = isConfirmed -> callback.accept(
                isConfirmed ? null : Reply.createUnavailable("no majority of its replicas confirmed the read"));
        confirmFreshness(true, isConfirmed -> {
            if (!isConfirmed || !intents.hasIntents()) {
                finish.handleResult(isConfirmed);
                return;
            }
            long startIndex = getAppliedIndex();
            intents.awaitUnlocked(keys, isUnlocked -> {
                if (isUnlocked) {
                    verifier.awaitVerified(getAppliedIndex() == startIndex ? 0 : getAppliedIndex(), finish);
                } else {
                    callback.accept(Reply.createUnavailable("an unfinished logged batch has locked its rows"));
                }
            });
            member.handleCommit();
        });
    }

    /** As in {@link IntentMonitor}. Call this after {@link #confirmRead}. */
    public void awaitRecentIntents(KeyRange keys, Consumer<Predicate<KeyRange>> callback) {
        intents.awaitRecentIntents(keys, callback);
        if (intents.hasWaiters()) {
            member.handleCommit();
        }
    }

    /** Returns whether a read of {@code keys} that began at the applied index {@code startIndex} must start again. */
    public boolean hasPassedPartAfter(long startIndex, KeyRange keys) {
        return state.getIntents().getPassedParts().containsPartAfter(startIndex, keys);
    }

    /** As in {@link io.rangeview.table.transaction.RefusedParts}. */
    @Nullable
    RequestException takePartRefusal(PartId partId) {
        return state.getIntents().getRefusedParts().takeRefusal(partId);
    }

    /** Waits until the view deltas up to {@code readIndex} are verified, and those of the transactions that were prepared by then. */
    public void awaitViewDeltas(long readIndex, IndexWaiters.Callback callback) {
        verifier.awaitVerified(readIndex, isVerified -> {
            if (!isVerified) {
                callback.handleResult(false);
                return;
            }
            // An intent at the read index may have been applied by an entry that is not verified yet.
            intents.awaitParts(tableId -> !schema.getViewsOf(tableId).isEmpty(), isApplied -> {
                if (isApplied) {
                    verifier.awaitVerified(lastIntentChangeIndex, callback);
                } else {
                    callback.handleResult(false);
                }
            });
            if (intents.hasWaiters()) {
                member.handleCommit();
            }
        });
    }

    /**
     * As {@link #awaitViewDeltas}, but it waits for no part. The callback gets the tables whose views may therefore lack deltas, and does not
     * run after a failure.
     */
    public void awaitAppliedViewDeltas(long readIndex, Consumer<Set<Integer>> callback) {
        verifier.awaitVerified(readIndex, isVerified -> {
            if (isVerified) {
                Set<Integer> tableIds = intents.listTablesWithParts(readIndex);
                verifier.awaitVerified(lastIntentChangeIndex, areIntentsVerified -> {
                    if (areIntentsVerified) {
                        callback.accept(tableIds);
                    }
                });
            }
        });
    }

    /** Waits until no store snapshot that was opened between {@link #confirmFreshness} and this call can lack an update. */
    public void confirmNoMissedUpdate(IndexWaiters.Callback callback) {
        verifier.awaitVerified(lastCandidateIndex, callback);
    }

    /**
     * Returns the second at which the values of a new {@code snapshot} expire for a read that began at {@code requestSeconds}. An
     * entry of a later second may depend on an expiry, so the read must apply that too. Any thread may call this.
     */
    public long computeReadSeconds(StoreReader snapshot, long requestSeconds) {
        long seconds = appliedSeconds.findSnapshotSeconds(index -> containsIndex(snapshot, index), requestSeconds);
        ClusterClock clock = environment.runtime().clusterClock();
        // The cluster time may have been corrected since the last entry.
        return seconds == requestSeconds || !clock.isSynchronized()
                ? requestSeconds
                : Math.clamp(clock.getCausalSeconds(), requestSeconds, seconds);
    }

    /** Returns the second of the last applied entry. No later entry finds a value live that has expired by then. */
    public long getAppliedSeconds() {
        return appliedSeconds.getLatestSeconds();
    }

    private boolean containsIndex(StoreReader snapshot, long index) {
        try (StoreIterator iterator = new ChangeLog(snapshot, getKeyspace()).openIterator(index, false)) {
            return iterator.next();
        }
    }

    /** The first step of {@link #confirmFreshness}, for a caller that may wait longer. A failure gives a negative index. */
    public void requestReadIndex(LongConsumer callback) {
        getRaftGroup().requestReadIndex(callback);
    }

    /** Passes the delta chain at an applied {@code index} to {@code callback}, or null if that is no longer known. */
    public void findChain(long index, Consumer<@Nullable Long> callback) {
        if (isInChainHistory(index)) {
            callback.accept(getRecentChain(index));
            return;
        }
        ChangeLog changeLog = new ChangeLog(store, getKeyspace());
        limitChangeLogReads(environment.runtime().foregroundWorkers(), index)
                .submit(
                        () -> Optional.ofNullable(changeLog.findChain(index)),
                        chain -> callback.accept(isClosed ? null : chain.orElse(null)));
    }

    /** Returns whether the replica is open, has applied {@code index}, and has its chain in memory. */
    boolean hasRecentChain(long index) {
        return !isClosed && index <= getAppliedIndex() && isInChainHistory(index);
    }

    long getRecentChain(long index) {
        return chainHistory[getHistorySlot(index)];
    }

    private boolean isInChainHistory(long index) {
        return index >= openingIndex && index > getAppliedIndex() - CHAIN_HISTORY_LENGTH;
    }

    /** Returns whether the entries after {@code index} are known to span more than {@code ageNanos}, which must be below 15 s. */
    public boolean isIndexOlderThan(long index, long ageNanos) {
        return appliedSeconds.computeSecondsAfter(index) > TimeUnit.NANOSECONDS.toSeconds(ageNanos);
    }

    public LargeEntryPermits getLargeEntryPermits() {
        return environment.largeEntryPermits();
    }

    /** Returns {@code workers} for tasks that read the change log from {@code firstIndex} on, within a limit of memory. */
    public WorkerPool limitChangeLogReads(WorkerPool workers, long firstIndex) {
        return changeLogReads.limitWorkers(workers, firstIndex);
    }

    /**
     * Runs {@code reader} on a store snapshot on {@code workers}. The callback gets null if the replica closed meanwhile,
     * if the reader reached a damaged table, or if it found drift, which closes the replica.
     */
    public <T> void readSnapshot(WorkerPool workers, Function<StoreReader, T> reader, Consumer<@Nullable T> callback) {
        readSnapshot(workers, store::openSnapshot, reader, callback);
    }

    /** As {@link #readSnapshot}, but it takes cached rows from memory, and so does not find damaged files. */
    public <T> void readCachingSnapshot(
            WorkerPool workers, Function<StoreReader, T> reader, Consumer<@Nullable T> callback) {
        readSnapshot(workers, store::openCachingSnapshot, reader, callback);
    }

    private <T> void readSnapshot(
            WorkerPool workers,
            Supplier<StoreSnapshot> opener,
            Function<StoreReader, T> reader,
            Consumer<@Nullable T> callback) {
        DamagedTables guardedTables = damagedTables;
        workers.<CheckedRead<T>>submit(
                () -> {
                    try (StoreSnapshot snapshot = opener.get()) {
                        return CheckedRead.run(() -> reader.apply(guardedTables.guardReader(snapshot)));
                    } catch (DamagedTables.AccessException _) {
                        return new CheckedRead<>(null, null);
                    }
                },
                read -> {
                    if (read.driftCause() != null) {
                        reportDrift(read.driftCause());
                    }
                    callback.accept(isClosed ? null : read.value());
                });
    }

    /**
     * As {@link #readCachingSnapshot}, but the callback gets the result only once the chain is verified up to the snapshot's index,
     * which {@code indexExtractor} takes from that result.
     */
    public <T> void readVerifiedSnapshot(
            WorkerPool workers,
            Function<StoreReader, T> reader,
            ToLongFunction<T> indexExtractor,
            Consumer<@Nullable T> callback) {
        readCachingSnapshot(
                workers,
                reader,
                result -> verifier.awaitVerified(
                        result == null ? 0 : indexExtractor.applyAsLong(result),
                        isVerified -> callback.accept(isVerified ? result : null)));
    }

    /** Call this before the first batch. {@code newSkippedIndex} is 0, or an entry that {@link ApplyFailures} has selected. */
    void restrictAfterSelfCheck(DamagedTables newDamagedTables, long newSkippedIndex) {
        damagedTables = newDamagedTables;
        skippedIndex = newSkippedIndex;
    }

    long getLastUnmergedCandidateIndex() {
        return lastUnmergedCandidateIndex;
    }

    /** Returns the index of the entry that could not be applied, or 0. */
    long getFailedIndex() {
        return failedIndex;
    }

    /** Returns whether the entry at {@link #getFailedIndex} is a seal, whatever the cause of its failure. */
    boolean hasFailedAtSeal() {
        return hasFailedAtSeal;
    }

    /** Returns whether a step of expiry or of a sweep is likely to fail, and so to close this replica again. */
    boolean isCleanupSuspended() {
        return isDamaged() || hasSkippedCleanup;
    }

    /** Returns the ids of the tables in which a step of a large delete is likely to fail. */
    List<Integer> listTablesWithSuspendedDeletes() {
        return hasSkippedDeleteStep ? damagedTables.listBaseTableIds() : List.of();
    }

    DriftDetector getDriftDetector() {
        return verifier.getDetector();
    }

    public RaftGroup getRaftGroup() {
        return member.getRaftGroup();
    }

    SchemaCache getSchemaCache() {
        return state.getSchemaCache();
    }

    RangeMember getMember() {
        return member;
    }

    ApplyCost getApplyCost() {
        return applyCost;
    }

    AppliedPosition getPosition() {
        return position;
    }

    ChangeLogExtent getChangeLogExtent() {
        return changeLogExtent;
    }

    /** Returns the pending work at the applied index. */
    public PendingWork.Summary getPendingWork() {
        return pendingWork;
    }

    /** Returns the next entries to apply; empty if there are none now. */
    List<Entry> fetchCommittedEntries() {
        List<Entry> entries = member.getRowLoader()
                .selectLoadedEntries(this, getRaftGroup().getCommittedEntries(getAppliedIndex(), MAX_BATCH_BYTES));
        if (skippedIndex > getAppliedIndex()) {
            // The batch ends here, because a later entry that fails too would undo it.
            entries = entries.stream()
                    .takeWhile(entry -> entry.index() <= skippedIndex)
                    .map(entry -> entry.index() == skippedIndex ? skipEntry(entry) : entry)
                    .toList();
        }
        return entries.size() > MAX_BATCH_ENTRIES ? entries.subList(0, MAX_BATCH_ENTRIES) : entries;
    }

    @Nullable
    ReplicaQueue getApplyQueue() {
        return applyQueue;
    }

    void setApplyQueue(@Nullable ReplicaQueue queue) {
        applyQueue = queue;
    }

    /** Returns whether the replica is in the queue of the {@link ApplyPacer}. */
    boolean isApplyDeferred() {
        return isApplyDeferred;
    }

    void setApplyDeferred(boolean isDeferred) {
        isApplyDeferred = isDeferred;
    }

    /** Returns whether a batch or a checkpoint is in progress, whose thread owns the {@link RangeState}. */
    boolean isApplying() {
        return isApplying;
    }

    void beginApply() {
        if (isApplying) {
            throw new IllegalStateException("range " + getRange() + " is already applying entries");
        }
        isApplying = true;
        member.getBarrier().beginTask();
    }

    void endApply() {
        isApplying = false;
        member.getBarrier().endTask();
    }

    /** See {@link ResidentRows#tryListKeys}. The replica must not be applying entries. */
    boolean tryListKeys(List<Entry> entries, ResidentRows rows) {
        return rows.tryListKeys(entries, state);
    }

    /** See {@link ReadSet#addUpcomingEntries}. Only the thread that will apply {@code entries} may call this. */
    void listUpcomingEntries(List<Entry> entries, ReadSet reads) {
        reads.addUpcomingEntries(entries, state);
    }

    /** Applies entries to the rows of {@code reader}, on any thread. At most one batch is between this call and {@link #publishBatch}. */
    AppliedBatch applyEntries(
            StoreReader reader,
            List<Entry> entries,
            WriteSet writes,
            BooleanSupplier isTimeUp,
            LongConsumer permitAcquirer,
            ApplyScratch scratch) {
        try {
            AppliedBatch batch = new BatchApplier(
                            reader, state, environment.faults(), environment.counters(), permitAcquirer, scratch)
                    .postponeSweep(skippedIndex)
                    .applyEntries(entries, writes, isTimeUp);
            pendingDeletes.prepareStoreWrite();
            appliedSeconds.addBatch(batch.position().index(), state.getLeaderTimeMicros());
            MissedUpdates.findLastCandidate(batch.record()).ifPresent(index -> lastCandidateIndex = index);
            MissedUpdates.findLastUnmergedCandidate(batch.record())
                    .ifPresent(index -> lastUnmergedCandidateIndex = index);
            return batch;
        } catch (DriftException | DecodingException failure) {
            failedIndex = state.getPosition().index() + 1;
            lacksSealedRows = failure instanceof MissingLoadException;
            hasFailedAtSeal = entries.stream().anyMatch(entry -> entry.index() == failedIndex && isSeal(entry));
            throw failure;
        }
    }

    /** Runs on a worker, instead of a batch. */
    void storeCheckpoint() {
        WriteSet writes = new WriteSet();
        state.writeCheckpoint(writes);
        store.write(writes);
    }

    void publishChangeLogExtent() {
        this.changeLogExtent = new ChangeLogExtent(state.getCheckpointIndex(), state.getChangeLogBytes());
    }

    void publishBatch(AppliedBatch batch) {
        ChangeLogRecord record = batch.record();
        for (long index = record.firstIndex(); index <= record.getLastIndex(); index++) {
            chainHistory[getHistorySlot(index)] = record.getChain(index);
        }
        pendingDeletes.finishStoreWrite();
        changeLogReads.addRecord(record.getLastIndex(), state.getChangeLogBytes() - record.byteOffset());
        inDoubtRows.addRecord(
                record,
                schema.getSchema().version() != state.getSchema().getSchema().version());
        verifier.addBatch(batch);
        position = batch.position();
        schema = state.getSchema();
        publishChangeLogExtent();
        pendingWork = state.getPendingWork().getSummary();
        if (isDamaged()) {
            damagedTables = damagedTables.withoutDroppedTables(schema.getSchema());
        }
        getRaftGroup().setAppliedIndex(position.index());
        if (!isDamaged()
                && !batch.conditionTableIds().isEmpty()
                && batch.conditionTableIds().stream().anyMatch(this::isMarkedAsDrifted)) {
            // It closes before it reports this batch's chain, which could confirm a wrong outcome or outvote an intact
            // replica.
            reportDrift("it has evaluated a condition on a table in which a dry run has found drift");
            return;
        }
        observer.handleBatch(this, batch);
        List<byte[]> intentChanges = record.listIntentChanges();
        if (!intentChanges.isEmpty()) {
            lastIntentChangeIndex = position.index();
            intents.applyChanges(intentChanges);
        }
        proposer.handleBatch(batch);
        intents.proposeSteps();
        appliedWaiters.releaseUpTo(position.index());
        if (batch.deltaBytes() > 0) {
            verifier.announceChain();
        }
        verifier.startCheckIfAwaited();
    }

    void handleTick() {
        if (hasReachableLeader()) {
            lastLeaderNanos = environment.runtime().getNowNanos();
        }
        appliedWaiters.failExpired(environment.runtime().getNowNanos());
        applyCost.handleTick(environment.runtime().getNowNanos());
        verifier.handleTick();
        proposer.handleTick();
        intents.handleTick();
    }

    void close() {
        isClosed = true;
        appliedWaiters.failAll();
        intents.close();
        verifier.close();
        proposer.abandonProposals();
    }

    /** Keeps a schema change, without its sweep, because the later writes were planned for it. */
    private Entry skipEntry(Entry entry) {
        Command command = Command.decode(entry.payload(), getSchemaCache());
        hasSkippedCleanup = command instanceof Command.ExpireRows || command instanceof Command.ContinueSweep;
        hasSkippedDeleteStep = command instanceof Command.ContinueDelete;
        return command instanceof Command.SetSchema ? entry : ApplyFailures.removeCommand(entry);
    }

    private static boolean isSeal(Entry entry) {
        try {
            return entry.type() == EntryType.COMMAND
                    && Command.findWrite(entry.payload()) instanceof Command.SealTables;
        } catch (DecodingException _) {
            // No replica can have applied an entry that cannot be decoded.
            return false;
        }
    }

    private static int getHistorySlot(long index) {
        return (int) (index % CHAIN_HISTORY_LENGTH);
    }
}
