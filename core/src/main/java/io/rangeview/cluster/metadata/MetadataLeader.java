package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.InternalCommand.StartBackgroundRepair;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.NodeFailure;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.SlowNode;
import io.rangeview.cluster.placement.ClusterHealth;
import io.rangeview.cluster.placement.FailureDetector;
import io.rangeview.cluster.placement.Planner;
import io.rangeview.cluster.placement.VoterSelector;
import io.rangeview.raft.Membership;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The duties of the metadata group's leader: it proposes forwarded batches, maintains the group's membership and runs
 * the {@link Planner}. Other voters only time failures, so that an election restarts no timeout.
 * Not thread-safe.
 */
final class MetadataLeader {
    private static final Logger LOGGER = LoggerFactory.getLogger(MetadataLeader.class);
    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;

    /** Disk usage, timeouts and jobs do not trigger a round, so one runs at least this often. */
    private static final long PLAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A longer gap between observations means that this process was paused, so a peer may have returned meanwhile. */
    private static final long MAX_OBSERVATION_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Every member is sent each round of proposals, and acknowledges it. So the rounds are further apart in a larger cluster. */
    private static final long PROPOSAL_PAUSE_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(1);

    /** The inputs whose change triggers a planner round at once. */
    private record PlanTrigger(
            List<Member> members,
            List<RangePlacement> ranges,
            ReplicaLayout replicaLayout,
            List<Long> voters,
            Set<Long> downNodeIds,
            List<Long> deadNodeIds,
            Set<Long> slowNodeIds,
            int diskReportCount) {}

    private record Proposal(long batchId, long sequence, long term, long index) {}

    private final ShardRuntime runtime;
    private final Transport transport;
    private final MetadataOptions options;
    private final MetadataReplica replica;
    private final CommandForwarder forwarder;
    private final Planner planner;
    private final FailureDetector failureDetector;
    private final MetadataLeadershipPolicy leadershipPolicy;
    private final VoterObservations observations;
    private final Map<Long, DiskUsage> diskUsages = new TreeMap<>();
    private final Map<Long, CommandBatch> queuedBatchesByNodeId = new LinkedHashMap<>();
    private final Map<Long, Proposal> unappliedProposalsByNodeId = new TreeMap<>();
    private Supplier<Map<Long, SlowNode>> slowNodeSupplier = Map::of;
    private @Nullable PlanTrigger lastTrigger;
    private long planAtNanos;
    private long firstReportDeadlineNanos;
    private long observedTerm;
    private long observedAtNanos;
    private boolean isPlanning;
    private volatile List<NodeFailure> nodeFailures = List.of();
    private boolean areProposalsPaused;

    MetadataLeader(
            ShardRuntime runtime,
            Transport transport,
            MetadataOptions options,
            MetadataReplica replica,
            CommandForwarder forwarder) {
        this.runtime = runtime;
        this.transport = transport;
        this.options = options;
        this.replica = replica;
        this.forwarder = forwarder;
        this.planner = new Planner(options.nodeDownTimeout(), options.maxMovesPerReceiver());
        this.failureDetector = new FailureDetector(options.nodeDownTimeout());
        this.observations = replica.getVoterObservations();
        this.leadershipPolicy = new MetadataLeadershipPolicy(runtime);
    }

    /** Proposes {@code batch} now, or with the next round if one has just been proposed. Its sender repeats a batch that is dropped. */
    void proposeBatch(CommandBatch batch) {
        MetadataSnapshot applied = replica.getApplied();
        if (applied == null
                || batch.sequence()
                        <= applied.state().getSession(batch.nodeId()).sequence()) {
            return;
        }
        queuedBatchesByNodeId.put(batch.nodeId(), batch);
        if (!areProposalsPaused) {
            proposeQueuedBatches();
        }
    }

    void setSlowNodeSupplier(Supplier<Map<Long, SlowNode>> supplier) {
        slowNodeSupplier = supplier;
    }

    void recordDiskUsage(long nodeId, DiskUsage usage) {
        MetadataSnapshot applied = replica.getApplied();
        if (applied != null && applied.getMetadata().findMember(nodeId) != null) {
            diskUsages.put(nodeId, usage);
        }
    }

    /** Returns what this node observed when it last was the leader. Thread-safe. */
    List<NodeFailure> getNodeFailures() {
        return nodeFailures;
    }

    void performDuties() {
        RaftGroup group = replica.getGroup();
        MetadataSnapshot applied = replica.getApplied();
        if (group == null || applied == null) {
            return;
        }
        if (!group.isLeader() && !group.getMembership().isVoter(runtime.nodeId())) {
            failureDetector.resetTimers();
            return;
        }
        long gapNanos = runtime.getNowNanos() - observedAtNanos;
        if (observedTerm != group.getTerm() || gapNanos > MAX_OBSERVATION_GAP_NANOS) {
            observedTerm = group.getTerm();
            failureDetector.postponeTimeouts(gapNanos, runtime.getNowNanos());
            lastTrigger = null;
        }
        observedAtNanos = runtime.getNowNanos();
        ClusterMetadata metadata = applied.getMetadata();
        ClusterHealth health = observeMembers(metadata, group.getMembership().voters());
        // Until it has applied an entry of its own term, a leader's state may be stale.
        if (!group.isLeader() || applied.position().term() != group.getTerm()) {
            return;
        }
        nodeFailures = failureDetector.listFailures(runtime.getNowNanos());
        leadershipPolicy.transferIfDue(group, health.downDurations().keySet(), health::isSlow, observations);
        if (isPlanning) {
            return;
        }
        Membership membership = group.getMembership();
        if (group.isMembershipCommitted()) {
            maintainMembership(group, metadata);
        }
        List<Long> voters =
                membership.listMembers().stream().filter(membership::isVoter).toList();
        PlanTrigger trigger = new PlanTrigger(
                metadata.members(),
                metadata.ranges(),
                metadata.replicaLayout(),
                voters,
                health.downDurations().keySet(),
                health.deadNodeIds(),
                health.slowNodes().keySet(),
                diskUsages.size());
        boolean isPlanDue = !trigger.equals(lastTrigger) || runtime.getNowNanos() - planAtNanos >= 0;
        if (!pollFirstDiskReports(metadata.members()) && isPlanDue && group.isMembershipCommitted()) {
            lastTrigger = trigger;
            planAtNanos = runtime.getNowNanos() + PLAN_INTERVAL_NANOS;
            diskUsages.keySet().removeIf(nodeId -> metadata.findMember(nodeId) == null);
            isPlanning = true;
            runtime.foregroundWorkers()
                    .submit(
                            () -> planner.planCommands(metadata, health, voters),
                            commands -> submitPlan(applied.state(), commands));
        }
    }

    /**
     * Returns whether the next round should wait, for at most one interval, because a new member has not reported its disk usage.
     * It could receive no replica, so the share of the node that it replaces would go to others, and then be moved again.
     */
    private boolean pollFirstDiskReports(List<Member> members) {
        List<Member> plannedMembers = lastTrigger == null ? members : lastTrigger.members();
        boolean isReportMissing = members.stream()
                .anyMatch(member -> member.isActive()
                        && !diskUsages.containsKey(member.getId())
                        && !plannedMembers.contains(member));
        if (!isReportMissing) {
            firstReportDeadlineNanos = runtime.getNowNanos() + PLAN_INTERVAL_NANOS;
        }
        return isReportMissing && runtime.getNowNanos() - firstReportDeadlineNanos < 0;
    }

    private ClusterHealth observeMembers(ClusterMetadata metadata, List<Long> voterIds) {
        long nowNanos = runtime.getNowNanos();
        Map<Long, SlowNode> slowNodes = slowNodeSupplier.get();
        return failureDetector
                .observeMembers(
                        metadata.members(),
                        metadata.replicaLayout(),
                        replica.getAvailability()::isAvailable,
                        diskUsages,
                        nowNanos)
                .classifyDownNodes(
                        transport::isReachable,
                        nodeId -> observations.isAvailableToMajority(nodeId, voterIds, nowNanos),
                        (firstId, secondId) -> observations.isLinkBroken(firstId, secondId, nowNanos))
                .withSlowNodes(slowNodes, failureDetector.observeSlowNodes(slowNodes, nowNanos));
    }

    private void proposeQueuedBatches() {
        List<CommandBatch> batches = List.copyOf(queuedBatchesByNodeId.values());
        queuedBatchesByNodeId.clear();
        areProposalsPaused = false;
        RaftGroup group = replica.getGroup();
        MetadataSnapshot applied = replica.getApplied();
        if (batches.isEmpty() || group == null || applied == null || !group.isLeader()) {
            return;
        }
        List<Member> members = applied.getMetadata().members();
        List<Long> unreachableIds = replica.listUnavailableIds(applied.getMetadata());
        unappliedProposalsByNodeId
                .values()
                .removeIf(proposal -> proposal.term() != group.getTerm()
                        || proposal.index() <= applied.position().index());
        for (CommandBatch batch : batches) {
            if (group.getUncommittedBytes() <= MAX_UNCOMMITTED_BYTES && !isProposed(batch)) {
                // The flag is read first, because the clock can synchronize between the two reads.
                boolean isTimeSynchronized = runtime.clusterClock().isSynchronized();
                long index = group.propose(new MetadataEntry(
                                applied.getMetadata().features(),
                                getClusterTimeMillis(),
                                isTimeSynchronized,
                                unreachableIds,
                                batch)
                        .toBytes());
                unappliedProposalsByNodeId.put(
                        batch.nodeId(), new Proposal(batch.batchId(), batch.sequence(), group.getTerm(), index));
            }
        }
        areProposalsPaused = true;
        runtime.loop().schedule(members.size() * PROPOSAL_PAUSE_NANOS_PER_MEMBER, this::proposeQueuedBatches);
    }

    /** A sender repeats its batch twice a second, and a batch can hold a whole schema. */
    private boolean isProposed(CommandBatch batch) {
        Proposal proposal = unappliedProposalsByNodeId.get(batch.nodeId());
        return proposal != null && proposal.batchId() == batch.batchId() && proposal.sequence() == batch.sequence();
    }

    private void maintainMembership(RaftGroup group, ClusterMetadata metadata) {
        List<Member> members = metadata.members();
        Membership current = group.getMembership();
        List<Long> voters = VoterSelector.selectVoters(
                members,
                metadata.replicaLayout(),
                metadata.findMajoritySite(),
                current.voters(),
                nodeId -> nodeId == runtime.nodeId() || group.isCaughtUp(nodeId));
        List<Long> learners = members.stream()
                .map(Member::getId)
                .filter(nodeId -> !voters.contains(nodeId))
                .toList();
        if (!voters.equals(current.voters()) || !learners.equals(current.learners())) {
            group.changeMembership(new Membership(current.version() + 1, voters, List.of(), learners));
        }
    }

    private void submitPlan(MetadataState state, List<MetadataCommand> planned) {
        List<MetadataCommand> commands =
                new ArrayList<>(planned.subList(0, Math.min(planned.size(), CommandForwarder.MAX_BATCH_COMMANDS)));
        long intervalMillis = options.backgroundRepairInterval().toMillis();
        // The absolute value keeps one leader's clock that was far ahead from postponing all later repairs.
        boolean isRepairDue = Math.abs(getClusterTimeMillis() - state.lastBackgroundRepairMillis()) >= intervalMillis;
        if (intervalMillis > 0 && isRepairDue && !state.metadata().ranges().isEmpty()) {
            commands.add(new StartBackgroundRepair(intervalMillis));
        }
        if (commands.isEmpty() || replica.getLeaderId() != runtime.nodeId()) {
            isPlanning = false;
            return;
        }
        LOGGER.debug(
                "The planner submits {} commands at metadata version {}",
                commands.size(),
                state.metadata().version());
        // Commands complete in order, so the round ends with its last one.
        MetadataCommand lastCommand = commands.removeLast();
        commands.forEach(command -> forwarder.submitCommand(command, new CompletableFuture<>()));
        forwarder.submitCommand(lastCommand, () -> {
            isPlanning = false;
            performDuties();
        });
    }

    private long getClusterTimeMillis() {
        return TimeUnit.MICROSECONDS.toMillis(runtime.clusterClock().getTimeMicros());
    }
}
