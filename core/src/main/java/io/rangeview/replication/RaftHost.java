package io.rangeview.replication;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.raft.AppliedPosition;
import io.rangeview.raft.Message;
import io.rangeview.raft.RaftOptions;
import io.rangeview.replication.audit.BatchHeader;
import io.rangeview.replication.audit.DiskAudit;
import io.rangeview.replication.audit.NodeValueKeys;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.transport.Channel;
import io.rangeview.transport.Transport;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the Raft groups of one shard. Not thread-safe: it is constructed and used on the shard's event loop. Every shard
 * of every node needs one, even without groups, because restarted peers ask it what it has seen of their disks.
 *
 * <p>One timer drives all groups. Timeouts are counted in its ticks, and a stalled loop misses ticks, so a node that
 * was starved of CPU does not conclude that its peers were silent.
 *
 * <p>If the node's disk turns out to be an old copy, the host stops sending and throws {@link CorruptionException} from
 * the loop. The node must then discard its data and rejoin with a new id.
 */
public final class RaftHost {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftHost.class);

    /** The largest command that {@link RaftGroup#propose} accepts. */
    public static final int MAX_COMMAND_BYTES = Transport.MAX_MESSAGE_BYTES - (2 << 20);

    static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int MAINTENANCE_TICKS = 6;

    private static final int WAIT_LOG_TICKS = 200;
    private static final int SAVE_RECORDS_TICKS = 2 * MAINTENANCE_TICKS;

    private final ShardRuntime runtime;
    private final Transport transport;
    private final RaftLog raftLog;
    private final NodeValueKeys keys;
    private final DiskAudit audit;
    private final DiskStallDetector stallDetector;
    private final NodeAvailability availability;
    private final SuspensionDetector suspensionDetector;
    private final Outbox outbox;
    private final TurnScheduler scheduler;
    private final EntryBudget entryBudget;
    private final HostContext context;
    private final RelocationDriver relocationDriver;
    private final Int2ObjectHashMap<HostedGroup> groups = new Int2ObjectHashMap<>();
    private IntConsumer leadershipListener = _ -> {};
    private Transport.MessageHandler attachmentHandler = (senderId, _) -> {
        throw new DecodingException("node " + senderId + " sent an attachment, for which no handler is set");
    };
    private IntSupplier featureVersion = () -> 0;
    private long tickNumber;
    private DiskEvidence diskEvidence = DiskEvidence.NONE;
    private RecoveryFence recoveryFence = RecoveryFence.NONE;

    /**
     * Starts the timer and handles {@link Channel#RAFT}.
     *
     * @param isDiskNeverRestored whether the operator has stated that the node never starts from an old copy of its disk. Nothing on the
     *     machine can prove that, because a snapshot may include its memory and clock. See journal/design/restart-beside-a-death.md
     */
    public RaftHost(ShardRuntime runtime, Transport transport, RaftLog raftLog, boolean isDiskNeverRestored) {
        RaftOptions options = RaftOptions.DEFAULT;
        this.runtime = runtime;
        this.transport = transport;
        this.raftLog = raftLog;
        keys = new NodeValueKeys(runtime.shardIndex());
        audit = new DiskAudit(runtime, raftLog);
        stallDetector = new DiskStallDetector(raftLog);
        availability = new NodeAvailability(transport, options.getExclusionTicks());
        suspensionDetector = new SuspensionDetector(runtime.clock()::getMonotonicNanos, this::handleSuspension);
        outbox = new Outbox(transport, audit, suspensionDetector, stallDetector, () -> recoveryFence.getEpoch());
        scheduler = new TurnScheduler(runtime, raftLog, outbox, audit);
        entryBudget = new EntryBudget(runtime, raftLog);
        context = new HostContext(
                runtime,
                availability,
                options,
                () -> diskEvidence,
                isDiskNeverRestored,
                () -> featureVersion.getAsInt(),
                outbox,
                scheduler,
                new HedgeTimer(runtime),
                entryBudget,
                new BackgroundLoads(runtime.backgroundWorkers()),
                new ReplacementLogLimit(raftLog.getMaxBytes() / runtime.shardCount()),
                groupId -> leadershipListener.accept(groupId));
        relocationDriver = new RelocationDriver(context, raftLog);
        transport.setHandler(Channel.RAFT, this::handleBatch);
        transport.addPeerListener(this::handleReachabilityChange);
        runtime.loop().scheduleRepeatedly(TICK_NANOS, this::handleTick);
        raftLog.requestSync(runtime.loop(), this::handleStartSynced);
    }

    /**
     * Starts this node's replica of a group.
     *
     * @param epoch an epoch above the stored one discards the group's log and hard state. Replicas of different epochs
     *     ignore each other.
     * @param applied what the state machine durably holds: index 0 with the founding membership for a founder, {@link
     *     AppliedPosition#EMPTY} for a joiner. It may be ahead of the log, or behind its first entry.
     */
    public RaftGroup openGroup(int groupId, int epoch, AppliedPosition applied, StateMachine stateMachine) {
        if (groups.containsKey(groupId)) {
            throw new IllegalStateException("group " + groupId + " is already open");
        }
        GroupLog log = new GroupLog(raftLog, keys, groupId);
        HostedGroup group = new HostedGroup(context, groupId, epoch, log, applied, stateMachine);
        groups.put(groupId, group);
        entryBudget.markCacheChanged();
        if (stateMachine.retainsLogAtOpening()) {
            group.retainEntriesAfter(0);
        }
        group.maintainLog();
        group.scheduleFlush();
        return group;
    }

    /** As {@link #openGroup}, for a replica that has only a log. {@code initialPosition} applies if that is new. */
    public RaftGroup openWitness(int groupId, int epoch, AppliedPosition initialPosition) {
        return openGroup(groupId, epoch, initialPosition, new WitnessStateMachine());
    }

    /** Stops the replica, if it is open, and keeps its log for a later {@link #openGroup}. */
    public void closeGroup(int groupId) {
        HostedGroup group = groups.remove(groupId);
        if (group != null) {
            group.close();
        }
    }

    /**
     * Stops the replica, if it is open, and deletes its entries. If the group is opened again in the same epoch, the
     * replica does not vote until a leader has caught it up.
     */
    public void removeGroup(int groupId) {
        closeGroup(groupId);
        new GroupLog(raftLog, keys, groupId).discardEntries();
        raftLog.requestSync(runtime.loop(), audit::handleSync);
    }

    public void setDiskEvidence(DiskEvidence evidence) {
        diskEvidence = evidence;
    }

    /** Sets the source of the active feature version, which decides whether groups use the messages of later versions. */
    public void setFeatureVersion(IntSupplier supplier) {
        featureVersion = supplier;
    }

    public void setRecoveryFence(RecoveryFence fence) {
        recoveryFence = fence;
    }

    /** Returns whether the peer has sent its record of this node's disk since the start, and the disk contains it. */
    public boolean isDiskCheckedBy(long peerId) {
        return audit.isCheckedBy(peerId);
    }

    /**
     * Lets the open groups continue without the voters that are unavailable now, until a member starts again. Committed entries can be lost if a
     * reachable voter runs on an old copy of its disk.
     */
    public void confirmDisks() {
        for (HostedGroup group : groups.values()) {
            group.confirmDisks();
        }
    }

    /** Passes the number of groups for which a stop is still unsafe to {@code callback}, once that is 0 or at a timeout; see {@link PlannedStop}. */
    public void awaitSafeStop(LongPredicate isStopping, IntConsumer callback) {
        new PlannedStop(context, groups.values(), isStopping, callback).pollGroups();
    }

    public List<QuorumStatus> listQuorumStatuses() {
        return groups.values().stream()
                .map(HostedGroup::findQuorumStatus)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Limits the cached and the reloaded entries of all groups. The maximum of {@code cacheMemory} also limits the unsynced ones. */
    public void setMemoryAccounts(MemoryAccount cacheMemory, MemoryAccount loadMemory) {
        entryBudget.setAccounts(cacheMemory, loadMemory);
    }

    public void setAppendPolicy(AppendPolicy policy) {
        entryBudget.setAppendPolicy(policy);
    }

    /** Paces the entries that are read from the log for followers that no commit waits for. */
    public void setLoadPacer(BackgroundLoads.Pacer pacer) {
        context.backgroundLoads().setPacer(pacer);
    }

    /** Passes the id of each group in which this node has become the leader to {@code listener}. */
    public void setLeadershipListener(IntConsumer listener) {
        leadershipListener = listener;
    }

    /** Adds a small message of another protocol to the peer's next batch. It may wait as long as a deferred one, or be lost. */
    public void sendAttachment(long peerId, Encodable attachment) {
        outbox.addAttachment(peerId, attachment);
    }

    /** Ends the wait of the commit indexes and attachments for the peer. */
    public void sendDeferredMessages(long peerId) {
        if (outbox.tryMarkUrgent(peerId)) {
            scheduler.requestTurn();
        }
    }

    /** Sets the receiver of {@link #sendAttachment}, which must read exactly the attachment's bytes. */
    public void setAttachmentHandler(Transport.MessageHandler handler) {
        attachmentHandler = handler;
    }

    public NodeAvailability getAvailability() {
        return availability;
    }

    public DiskStallDetector getStallDetector() {
        return stallDetector;
    }

    public RaftLog getRaftLog() {
        return raftLog;
    }

    /** Returns this shard's groups that are in the log and were not removed. Negative ids belong to shard 0. */
    public List<Integer> getStoredGroupIds() {
        return raftLog.getGroupIds().stream()
                .filter(groupId -> runtime.ownsRange(Math.max(groupId, 0)))
                .filter(groupId -> !new GroupLog(raftLog, keys, groupId).isRemoved())
                .toList();
    }

    /** Returns whether the group was a witness when it was last open. */
    public boolean isStoredAsWitness(int groupId) {
        return new GroupLog(raftLog, keys, groupId).findWitnessPosition().isPresent();
    }

    private void handleStartSynced() {
        audit.handleSync();
        for (long peerId : transport.getReachablePeers()) {
            handleReachabilityChange(peerId, true);
        }
    }

    private void handleBatch(long senderId, ByteReader reader) {
        BatchHeader header = BatchHeader.readFrom(reader);
        boolean isAccepted = audit.handleHeader(senderId, header);
        recordDiskState(senderId, header.isDiskStalled());
        if (availability.recordIncarnation(senderId, header.current().incarnation())) {
            groups.values().forEach(group -> group.handlePeerStart(senderId));
        }
        if (!isAccepted || header.isReplyRequested()) {
            outbox.addHeader(senderId);
            scheduler.requestTurn();
        }
        int senderEpoch = 0;
        while (isAccepted && reader.hasRemaining()) {
            long tag = reader.readVarLong();
            if (tag == Outbox.ATTACHMENT_TAG) {
                attachmentHandler.handleMessage(senderId, reader);
            } else if (tag == Outbox.RECOVERY_TAG) {
                senderEpoch = reader.readVarInt();
                MessageCodec.readMessage(reader);
            } else if (tag == Outbox.TIME_TAG) {
                reader.readVarInt();
                if (MessageCodec.readMessage(reader) instanceof Message.Commit(long millis, long originId)) {
                    suspensionDetector.checkPeerTime(new SuspensionDetector.RunningTime(millis, originId));
                }
            } else {
                handleGroupMessage(senderId, senderEpoch, (int) (tag - Outbox.GROUP_TAG_OFFSET), reader);
            }
        }
        if (isAccepted) {
            suspensionDetector.recordContact();
            outbox.setChecked(senderId, true);
        }
    }

    private void handleSuspension() {
        if (context.isDiskNeverRestored()) {
            return;
        }
        // Nodes that start together can hear each other before a node with a long running time.
        if (groups.values().stream().anyMatch(HostedGroup::isVerified)) {
            LOGGER.warn(
                    "This node's clock has missed time, as after a suspension or a revert to a snapshot, so the replicas of shard {} catch up before they count in majorities",
                    runtime.shardIndex());
        }
        groups.values().forEach(HostedGroup::markUnverified);
    }

    private void handleGroupMessage(long senderId, int senderEpoch, int groupId, ByteReader reader) {
        boolean isExtension = groupId >= ExtensionMessage.GROUP_ID_OFFSET;
        HostedGroup group = groups.get(isExtension ? groupId - ExtensionMessage.GROUP_ID_OFFSET : groupId);
        int epoch = reader.readVarInt();
        Message message = MessageCodec.readMessage(reader);
        if (group == null || (groupId >= 0 && !recoveryFence.acceptsRangeMessages(senderEpoch))) {
            return;
        }
        if (isExtension) {
            group.handleExtension(senderId, epoch, ExtensionMessage.fromCarrier(message));
        } else {
            group.handleMessage(senderId, epoch, message);
        }
    }

    private void handleReachabilityChange(long nodeId, boolean isReachable) {
        if (nodeId == runtime.nodeId()) {
            return;
        }
        availability.handleReachabilityChange(nodeId, isReachable);
        if (isReachable) {
            outbox.addHeader(nodeId);
            scheduler.requestTurn();
        } else {
            outbox.setChecked(nodeId, false);
        }
        for (HostedGroup group : groups.values()) {
            group.handleReachabilityChange(nodeId, isReachable);
        }
    }

    private void recordDiskState(long nodeId, boolean isStalled) {
        if (availability.recordDiskState(nodeId, isStalled) && !isStalled) {
            for (HostedGroup group : groups.values()) {
                group.handleReachabilityChange(nodeId, true);
            }
        }
    }

    private void announceDiskState() {
        if (stallDetector.isStalled()) {
            LOGGER.warn(
                    "A disk operation has not completed for at least {} s, so shard {} counts as failed",
                    DiskStallDetector.STALL_SECONDS,
                    runtime.shardIndex());
        } else {
            LOGGER.info("Disk operations complete again, so shard {} no longer counts as failed", runtime.shardIndex());
        }
        recordDiskState(runtime.nodeId(), stallDetector.isStalled());
        transport.getReachablePeers().forEach(outbox::addHeader);
    }

    private void handleTick() {
        tickNumber++;
        availability.handleTick();
        raftLog.setTurnIntervalNanos(runtime.loop().getPacingIntervalNanos());
        if (stallDetector.handleTick()) {
            announceDiskState();
        }
        scheduler.requestTurnWithCommits();
        for (HostedGroup group : groups.values()) {
            group.handleTick(tickNumber);
        }
        entryBudget.divideCache(groups.values());
        if (tickNumber % MAINTENANCE_TICKS == 0) {
            maintainLog();
        }
        if (tickNumber % WAIT_LOG_TICKS == 0) {
            logWaitingGroups();
        }
        if (tickNumber % SAVE_RECORDS_TICKS == 0 && audit.saveRecords()) {
            raftLog.requestSync(runtime.loop(), () -> {});
        }
    }

    private void logWaitingGroups() {
        long groupCount = listQuorumStatuses().stream()
                .filter(status -> status.waitCause() != null)
                .count();
        if (groupCount > 0) {
            LOGGER.warn("{} groups cannot elect a leader; 'rangeview status' says what they wait for", groupCount);
        }
    }

    private void maintainLog() {
        for (HostedGroup group : groups.values()) {
            group.maintainLog();
        }
        relocationDriver.startIfDue();
        for (int groupId : raftLog.getBlockingGroupIds()) {
            HostedGroup group = groups.get(groupId);
            if (group != null) {
                group.requireFlush();
            }
        }
    }
}
