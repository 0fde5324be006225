package io.rangeview.cluster;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.InternalCommand.AdvanceMove;
import io.rangeview.raft.Membership;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.transport.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the Raft membership and leadership of one shard's ranges follow the metadata, and reports the steps of {@link
 * ReplicaMove}s. Not thread-safe: it runs on the shard's event loop.
 *
 * <p>The expected membership is a function of the placement alone, so any leader continues where another stopped. Each
 * membership carries the version of the placement that it came from, and a leader whose placement is older than the
 * group's membership does nothing. A step that changes voters ends only when a membership with exactly that step's
 * version is committed, which fences every leader that still sees an earlier step.
 */
public final class ReplicaReconciler {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_TRANSFERS_PER_TICK = 4;

    /** A settled range changes only through an election, and a new leader waits longer than this before a transfer anyway. */
    private static final int TICKS_PER_FULL_PASS = 5;

    /** Decides whether a peer takes the leadership of a range now. */
    @FunctionalInterface
    public interface LeadershipAcceptance {
        boolean acceptsLeadership(long peerId, int range);
    }

    private static final class HeldRange {
        RangePlacement placement;
        long reportedVersion;
        final LeadershipPolicy leadership;

        HeldRange(RangePlacement placement, LeadershipPolicy leadership) {
            this.placement = placement;
            this.leadership = leadership;
        }
    }

    private final ShardRuntime runtime;
    private final Transport transport;
    private final MetadataService metadataService;
    private final IntFunction<@Nullable LocalReplica> localReplicas;
    private final LongPredicate isSlow;
    private final LeadershipAcceptance acceptance;
    private final Map<Integer, HeldRange> heldRanges = new TreeMap<>();
    private List<Integer> unsettledRanges = List.of();
    private int ticksUntilFullPass;
    private int remainingTransferCount;

    /** Creates a reconciler. {@code localReplicas} returns the open replica of a range, or null; {@code isSlow} tests a node id. */
    public ReplicaReconciler(
            ShardRuntime runtime,
            Transport transport,
            MetadataService metadataService,
            IntFunction<@Nullable LocalReplica> localReplicas,
            LongPredicate isSlow,
            LeadershipAcceptance acceptance) {
        this.runtime = runtime;
        this.transport = transport;
        this.metadataService = metadataService;
        this.localReplicas = localReplicas;
        this.isSlow = isSlow;
        this.acceptance = acceptance;
    }

    /** Starts reconciling. Any thread may call it. */
    public void start() {
        metadataService.addListener(runtime.loop(), this::handleMetadata);
        runtime.loop().scheduleRepeatedly(TICK_NANOS, this::reconcileRanges);
    }

    /** Reconciles the ranges that are due: all of them while this node is slow. Call it on the shard's loop. */
    public void reconcileRanges() {
        remainingTransferCount = isSlow.test(runtime.nodeId()) ? heldRanges.size() : MAX_TRANSFERS_PER_TICK;
        Collection<Integer> dueRanges = unsettledRanges;
        if (--ticksUntilFullPass <= 0 || isSlow.test(runtime.nodeId())) {
            ticksUntilFullPass = TICKS_PER_FULL_PASS;
            dueRanges = heldRanges.keySet();
        }
        unsettledRanges = new ArrayList<>();
        for (Integer range : dueRanges) {
            if (!reconcileRange(range, requireNonNull(heldRanges.get(range)))) {
                unsettledRanges.add(range);
            }
        }
    }

    private void handleMetadata(ClusterMetadata metadata) {
        ticksUntilFullPass = 0;
        List<RangePlacement> ranges = metadata.ranges();
        for (int range = runtime.shardIndex(); range < ranges.size(); range += runtime.shardCount()) {
            RangePlacement placement = ranges.get(range);
            HeldRange held = heldRanges.get(range);
            if (!placement.hasMember(runtime.nodeId())) {
                heldRanges.remove(range);
            } else if (held == null) {
                heldRanges.put(range, new HeldRange(placement, createLeadershipPolicy(range)));
            } else if (!held.placement.equals(placement)) {
                held.placement = placement;
                reconcileRange(range, held);
            }
        }
    }

    private LeadershipPolicy createLeadershipPolicy(int range) {
        return new LeadershipPolicy(
                range,
                runtime,
                transport,
                isSlow,
                peerId -> acceptance.acceptsLeadership(peerId, range),
                this::isInPreferredSite);
    }

    private boolean isInPreferredSite(long nodeId) {
        ClusterMetadata metadata = metadataService.getMetadata();
        Member member = metadata.preferredSite() == null ? null : metadata.findMember(nodeId);
        return member != null && member.info().site().equals(metadata.preferredSite());
    }

    /** Returns whether the range is settled: it has no move, and this node follows or is its preferred leader. */
    private boolean reconcileRange(int range, HeldRange held) {
        LocalReplica replica = localReplicas.apply(range);
        if (replica == null) {
            return false;
        }
        ReplicaMove move = held.placement.move();
        boolean isCopyTarget = move != null && move.awaitsTarget() && move.targetId() == runtime.nodeId();
        if (isCopyTarget && replica.isReadyForPromotion()) {
            reportStep(range, held);
        }
        RaftGroup group = replica.getRaftGroup();
        boolean isMoveBlocked = held.leadership.observeMoveTarget(move);
        if (!group.isLeader() || !(reconcileMembership(range, held, group) || isMoveBlocked)) {
            if (!group.isLeader() || move != null) { // A voter's exclusion ends no target's readiness.
                held.leadership.clearTarget();
            }
            return move == null && !group.isLeader();
        }
        if (remainingTransferCount > 0 && held.leadership.transferIfDue(held.placement, group)) {
            remainingTransferCount--;
        }
        return move == null && held.placement.preferredLeaderId() == runtime.nodeId();
    }

    /** Takes the next step toward the expected membership, and returns whether none is outstanding. */
    private boolean reconcileMembership(int range, HeldRange held, RaftGroup group) {
        RangePlacement placement = held.placement;
        Membership current = group.getMembership();
        if (current.version() > placement.version() || !group.isMembershipCommitted()) {
            return false;
        }
        ReplicaMove move = placement.move();
        if (move == null || (move.awaitsTarget() && placement.replicas().contains(move.targetId()))) {
            return ensureMembership(
                    group, placement.createMembership(placement.version(), placement.getVoters(), List.of()));
        }
        if (move.step() == ReplicaMove.Step.COPYING) {
            if (current.version() < placement.version() && current.isMember(move.targetId())) {
                // The learner is left from a cancelled move and may have deleted its log. Removing it first discards
                // the leader's record of what it holds.
                group.changeMembership(
                        placement.createMembership(placement.version() - 1, placement.getVoters(), List.of()));
                return false;
            }
            return ensureMembership(group, createLearnerMembership(placement.version(), placement, move));
        }
        Membership expected =
                placement.createMembership(placement.version(), placement.getVotersAfterMove(), List.of());
        if (current.version() == expected.version() && hasSameNodes(current, expected)) {
            reportStep(range, held);
        } else if (move.step() == ReplicaMove.Step.ABORTING || areRequiredVotersCaughtUp(placement, move, group)) {
            group.changeMembership(expected);
        } else if (!current.isMember(move.targetId())) {
            group.changeMembership(createLearnerMembership(placement.version() - 1, placement, move));
        }
        return false;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    private void reportStep(int range, HeldRange held) {
        long version = held.placement.version();
        if (held.reportedVersion == version) {
            return;
        }
        held.reportedVersion = version;
        metadataService.submit(new AdvanceMove(range, version)).whenComplete((_, failure) -> {
            if (failure != null) {
                runtime.loop().execute(() -> held.reportedVersion = 0);
            }
        });
    }

    private static boolean areRequiredVotersCaughtUp(RangePlacement placement, ReplicaMove move, RaftGroup group) {
        return move.reason() == ReplicaMove.Reason.SHRINK
                ? RangePlacement.isMajority(placement.getVotersAfterMove(), group::isCaughtUp)
                : group.isCaughtUp(move.targetId());
    }

    private static Membership createLearnerMembership(long version, RangePlacement placement, ReplicaMove move) {
        return placement.createMembership(version, placement.getVoters(), List.of(move.targetId()));
    }

    private static boolean ensureMembership(RaftGroup group, Membership expected) {
        if (hasSameNodes(group.getMembership(), expected)) {
            return true;
        }
        group.changeMembership(expected);
        return false;
    }

    private static boolean hasSameNodes(Membership left, Membership right) {
        return left.voters().size() == right.voters().size()
                && left.voters().containsAll(right.voters())
                && left.learners().equals(right.learners());
    }
}
