package io.rangeview.table.replica;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.codec.ByteReader;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.memory.MemoryUse;
import io.rangeview.replication.RaftHost;
import io.rangeview.runtime.LimitedWorkerPool;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.storage.RangeStore;
import io.rangeview.storage.Stores;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.drift.ChainReport;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.state.RangeState;
import io.rangeview.transport.Channel;
import io.rangeview.transport.transfer.TransferEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The base replicas of one shard. It opens and removes them as the range map says, and routes their messages. */
public final class ReplicaHost {
    /** A view replica that has missed more than the change log holds must copy its rows again, which needs more space. */
    private static final long MIN_CHANGE_LOG_BYTES = 16 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHost.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long FLUSH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long VERIFIED_INDEX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_INCOMING_SNAPSHOTS = 4;
    private static final int MAX_OUTGOING_SNAPSHOTS = 4;
    /** For a node. Each load decodes its own copy of the schema, which lives until the replica has opened. */
    private static final int MAX_RANGE_LOADS = 8;

    private final ReplicaEnvironment environment;
    private final ProposerEnvironment proposerEnvironment;
    private final Stores store;
    private final WorkerPool loadWorkers;
    private final RaftHost raftHost;
    private final WitnessHost witnesses;
    private final ReplicaObserver observer;
    private final SchemaCache schemaCache = new SchemaCache();
    private final StoreFlusher flusher;
    private final ImageLogTrimmer imageLogTrimmer;
    private final DurabilityTracker durabilityTracker;
    private final ApplyScheduler applyScheduler;
    private final IdleCheckpointer checkpointer;
    private final SnapshotSender snapshotSender;
    private final TransferEndpoint snapshotTransfers;
    private final Int2ObjectHashMap<RangeMember> members = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<WriteBarrier> barriers = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<DriftReporter> driftReporters = new Int2ObjectHashMap<>();
    /** Ranges that the store may hold, and that have no member. */
    private final Set<Integer> unopenedRanges = new TreeSet<>();

    /** Ranges that the log may hold. */
    private final Set<Integer> loggedRanges = new HashSet<>();
    /** Ranges that a worker is loading or deleting, and the quarantined ones. */
    private final Set<Integer> busyRanges = new HashSet<>();

    /** See {@link RangeStore#isQuarantined}. Each holds its barrier. */
    private final Set<Integer> quarantinedRanges = new TreeSet<>();

    /** Creates the host. It blocks on the disk, so call it before the shard serves. */
    public ReplicaHost(
            ReplicaEnvironment environment,
            ProposerEnvironment proposerEnvironment,
            Stores store,
            RaftHost raftHost,
            ReplicaObserver observer) {
        this.environment = environment;
        this.proposerEnvironment = proposerEnvironment;
        this.store = store;
        this.loadWorkers = new LimitedWorkerPool(
                environment.runtime().foregroundWorkers(),
                Math.ceilDiv(MAX_RANGE_LOADS, environment.runtime().shardCount()));
        this.raftHost = raftHost;
        this.witnesses = new WitnessHost(environment.runtime().nodeId(), raftHost);
        this.observer = observer;
        this.imageLogTrimmer = new ImageLogTrimmer(environment.runtime(), environment.disk(), environment.counters());
        this.flusher = new StoreFlusher(environment.runtime(), store);
        this.durabilityTracker = new DurabilityTracker(store, flusher, this::listReplicas);
        this.applyScheduler =
                new ApplyScheduler(environment, raftHost.getStallDetector().getStoreTasks(), store);
        this.checkpointer = new IdleCheckpointer(applyScheduler);
        this.snapshotSender = new SnapshotSender(environment, store, this::findReplica);
        this.snapshotTransfers = new TransferEndpoint(
                environment.runtime(),
                environment.transport(),
                Channel.SNAPSHOT,
                MAX_OUTGOING_SNAPSHOTS,
                environment.getAccount(MemoryUse.TRANSFER_CHUNKS),
                snapshotSender);
        unopenedRanges.addAll(RangeKeyspace.listStoredRanges(store, environment.layout()));
        loggedRanges.addAll(raftHost.getStoredGroupIds());
        loggedRanges.stream()
                .filter(range -> !raftHost.isStoredAsWitness(range))
                .forEach(unopenedRanges::add);
        unopenedRanges.removeIf(range -> range < 0 || !environment.runtime().ownsRange(range));
        for (int range = 0; range < environment.layout().rangeCount(); range++) {
            if (environment.runtime().ownsRange(range) && isQuarantined(range)) {
                quarantinedRanges.add(range);
                getBarrier(range).beginTask();
            }
        }
        busyRanges.addAll(quarantinedRanges);
        unopenedRanges.addAll(quarantinedRanges);
        environment.transport().setHandler(Channel.CHAIN, this::handleChainReport);
        raftHost.setAttachmentHandler(this::handleChainReport);
        environment.runtime().loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
        environment.runtime().loop().scheduleRepeatedly(FLUSH_INTERVAL_NANOS, () -> {
            checkpointer.checkpointIdleReplicas(listReplicas());
            durabilityTracker.flushStoreIfStale();
        });
        var verifiedIndexes = new VerifiedIndexes(environment.runtime(), store);
        environment
                .runtime()
                .loop()
                .scheduleRepeatedly(VERIFIED_INDEX_INTERVAL_NANOS, () -> verifiedIndexes.storeIndexes(listReplicas()));
    }

    public @Nullable RangeMember findMember(int range) {
        return members.get(range);
    }

    /** Returns the serving replica of {@code range}, or null. */
    public @Nullable BaseReplica findReplica(int range) {
        RangeMember member = members.get(range);
        return member == null ? null : member.getReplica();
    }

    public boolean isQuarantined(int range) {
        return getStore(new RangeKeyspace(environment.layout(), range)).isQuarantined();
    }

    public List<RangeMember> listMembers() {
        return new ArrayList<>(members.values());
    }

    public List<BaseReplica> listReplicas() {
        return listMembers().stream()
                .map(RangeMember::getReplica)
                .filter(Objects::nonNull)
                .toList();
    }

    public WitnessHost getWitnesses() {
        return witnesses;
    }

    public StoreFlusher getFlusher() {
        return flusher;
    }

    public void storeCheckpoints(Runnable callback) {
        checkpointer.checkpointReplicas(listReplicas().iterator(), callback);
    }

    public void handleMetadataChange() {
        for (int range = 0; range < environment.getMetadata().ranges().size(); range++) {
            if (environment.runtime().ownsRange(range)) {
                reconcileRange(range);
            }
        }
        listReplicas().forEach(replica -> replica.getProposer().proposeMaintenance());
    }

    /**
     * Trims each change log to {@code retention}, and all of them together to {@code maxBytes}. Pins can keep twice that, and more
     * while the free disk space exceeds the logs' size: a build that loses its pin starts again, and would never end. On a full disk the logs shrink.
     */
    public void trimChangeLogs(Duration retention, long maxBytes) {
        long totalBytes = listReplicas().stream()
                .mapToLong(replica -> replica.getMember().getChangeLogTrimmer().getRetainedBytes())
                .sum();
        long availableBytes = environment.disk().getAvailableLogBytes()
                / environment.runtime().shardCount();
        boolean keepsPinnedRecords = totalBytes / 2 <= maxBytes || totalBytes < availableBytes;
        long limitBytes = Math.min(maxBytes, Math.max(MIN_CHANGE_LOG_BYTES, totalBytes + availableBytes));
        for (BaseReplica replica : listReplicas()) {
            replica.getMember()
                    .getChangeLogTrimmer()
                    .trimChangeLog(
                            replica,
                            retention,
                            limitBytes / members.size(),
                            keepsPinnedRecords,
                            environment.getMetadata().features().activeVersion());
        }
    }

    /** See {@link ImageLogTrimmer}. */
    public void trimImageLogs(long maxBytes) {
        imageLogTrimmer.trimLogs(
                listReplicas(),
                maxBytes,
                ArchiveProgress.fromJob(environment.getMetadata().findArchiveJob())
                        .trimMicros());
    }

    BaseReplica createReplica(RangeMember member, RangeState state) {
        state.useSchemaCache(schemaCache);
        var chainSender = new ChainSender(environment.transport(), raftHost);
        return new BaseReplica(
                environment, proposerEnvironment, chainSender, getStore(member.getKeyspace()), member, state, observer);
    }

    RangeStore getStore(RangeKeyspace keyspace) {
        return store.forRange(keyspace.getBounds());
    }

    RaftHost getRaftHost() {
        return raftHost;
    }

    ReplicaObserver getObserver() {
        return observer;
    }

    RowLoader getRowLoader() {
        return applyScheduler.getRowLoader();
    }

    ApplyScheduler getApplyScheduler() {
        return applyScheduler;
    }

    DriftReporter getDriftReporter(int range) {
        return driftReporters.computeIfAbsent(
                range, _ -> new DriftReporter(environment, this, new RangeKeyspace(environment.layout(), range)));
    }

    void writeDurably(int range, WriteSet writes, Runnable callback) {
        getBarrier(range)
                .runExclusively(
                        environment.runtime().foregroundWorkers(),
                        () -> store.write(writes),
                        () -> flusher.flushStore(callback));
    }

    /** Flushes the store, so that the Raft log may drop the entries that the replicas have applied. */
    void flushReplicas() {
        durabilityTracker.flushStore();
    }

    private void publishAwaitedBytes() {
        long byteCount = members.values().stream()
                .mapToLong(RangeMember::getAwaitedFileBytes)
                .max()
                .orElse(0);
        environment.disk().setAwaitedBytes(environment.runtime().shardIndex(), byteCount);
    }

    /** Each priority has its own limit, so that a range that refuses writes waits for no other copy. */
    void startSnapshotTransfers() {
        startSnapshotTransfers(MaintenancePriority.SECOND_COPY);
        startSnapshotTransfers(MaintenancePriority.UNPACED_COPY);
        startSnapshotTransfers(MaintenancePriority.RESTORE);
    }

    private void startSnapshotTransfers(MaintenancePriority priority) {
        List<SnapshotReceiver> idleReceivers = new ArrayList<>();
        int transferCount = 0;
        for (RangeMember member : members.values()) {
            SnapshotReceiver receiver = member.getReceiver();
            if (receiver == null || receiver.getPriority() != priority) {
                continue;
            }
            if (receiver.isTransferring()) {
                transferCount++;
            } else if (receiver.needsTransfer()) {
                idleReceivers.add(receiver);
            }
        }
        // A random order keeps ranges that have no source from starving the others.
        Collections.shuffle(idleReceivers, environment.runtime().random());
        idleReceivers.stream()
                .limit(Math.max(0, MAX_INCOMING_SNAPSHOTS - transferCount))
                .forEach(receiver -> receiver.startTransfer(snapshotTransfers));
    }

    SchemaCache getSchemaCache() {
        return schemaCache;
    }

    private void reconcileRange(int range) {
        if (busyRanges.contains(range)) {
            return;
        }
        RangePlacement placement = environment.getMetadata().ranges().get(range);
        boolean isHeld = placement.isHeldBy(environment.runtime().nodeId());
        RangeMember member = members.get(range);
        if (member != null && (!isHeld || member.getEpoch() != placement.epoch())) {
            members.remove(range);
            member.close();
            raftHost.closeGroup(range);
            unopenedRanges.add(range);
        }
        witnesses.reconcileRange(range, placement);
        if (placement.hasMember(environment.runtime().nodeId())) {
            loggedRanges.add(range);
        } else if (loggedRanges.remove(range)) {
            raftHost.removeGroup(range);
        }
        RangeKeyspace keyspace = new RangeKeyspace(environment.layout(), range);
        if (isHeld && !members.containsKey(range)) {
            unopenedRanges.remove(range);
            loadRange(keyspace, placement);
        } else if (!isHeld && unopenedRanges.remove(range)) {
            deleteRange(keyspace);
        }
    }

    private void loadRange(RangeKeyspace keyspace, RangePlacement placement) {
        int range = keyspace.range();
        RangeLoader loader = new RangeLoader(
                getStore(keyspace),
                raftHost.getRaftLog(),
                keyspace,
                placement,
                environment.runtime().nodeId());
        busyRanges.add(range);
        WriteBarrier barrier = getBarrier(range);
        barrier.runWhenIdle(() -> loadWorkers.submit(loader::loadRangeIfPermitted, result -> {
            busyRanges.remove(range);
            if (result.isEmpty()) {
                awaitOverride(range, placement);
                return;
            }
            StoredRange stored = result.get();
            members.put(range, new RangeMember(environment, this, keyspace, barrier, stored));
            reconcileRange(range);
            if (stored.state() == null) {
                startSnapshotTransfers();
            }
        }));
    }

    /** The range's Raft group stays closed, because the new epoch would discard its log. */
    private void awaitOverride(int range, RangePlacement placement) {
        LOGGER.error(
                "Range {}: this replica was found damaged as remove-node gave up the only other one. It waits for recover-range --keep",
                range);
        unopenedRanges.add(range);
        if (!placement.equals(environment.getMetadata().ranges().get(range))) {
            reconcileRange(range);
        }
    }

    private void deleteRange(RangeKeyspace keyspace) {
        int range = keyspace.range();
        LOGGER.debug("Range {}: deleting the replica, which has moved to another node", range);
        busyRanges.add(range);
        getBarrier(range)
                .submitExclusively(
                        environment.runtime().backgroundWorkers(),
                        () -> {
                            store.write(StoredRange.planDeletion(store, keyspace));
                            getStore(keyspace).deleteIncomingFiles();
                            return DriftReporter.hasPendingReport(store, keyspace);
                        },
                        hasPendingReport -> {
                            if (hasPendingReport) {
                                getDriftReporter(range).resumeReport();
                            }
                            busyRanges.remove(range);
                            reconcileRange(range);
                        });
    }

    private WriteBarrier getBarrier(int range) {
        return barriers.computeIfAbsent(range, _ -> new WriteBarrier());
    }

    private void openSalvagedRanges() {
        for (int range : List.copyOf(quarantinedRanges)) {
            if (!isQuarantined(range)) {
                quarantinedRanges.remove(range);
                busyRanges.remove(range);
                getBarrier(range).endTask();
                handleMetadataChange();
            }
        }
    }

    private void handleTick() {
        openSalvagedRanges();
        listMembers().forEach(RangeMember::handleTick);
        durabilityTracker.handleTick();
        getRowLoader().handleTick();
        snapshotSender.handleTick();
        driftReporters.values().forEach(DriftReporter::handleTick);
        publishAwaitedBytes();
        startSnapshotTransfers();
    }

    private void handleChainReport(long senderId, ByteReader reader) {
        ChainReport report = ChainReport.readFrom(reader);
        if (report.kind() == ChainReport.Kind.DRIFT) {
            getDriftReporter(report.range()).handleRelayedReport(senderId, report.chain());
            return;
        }
        RangeMember member = members.get(report.range());
        if (member == null || member.getEpoch() != report.epoch()) {
            return;
        }
        if (report.kind() == ChainReport.Kind.APPLY_FAILURE) {
            member.getApplyFailures().recordFailure(senderId, report.index());
            return;
        }
        if (report.kind() != ChainReport.Kind.PIN) {
            member.handleAppliedIndex(senderId, report.index());
        }
        BaseReplica replica = findReplica(report.range());
        if (replica == null || replica.getEpoch() != report.epoch()) {
            return;
        }
        if (report.kind() == ChainReport.Kind.PIN) {
            replica.getMember().getChangeLogTrimmer().pinIndex(report.index());
        } else {
            replica.getVerifier().handleReport(senderId, report);
        }
    }
}
