package io.rangeview.cluster.placement;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.InternalCommand.CancelMove;
import io.rangeview.cluster.InternalCommand.StartMove;
import io.rangeview.cluster.LeaveCause;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.runtime.ShardRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One round of decisions about replica moves. It cancels moves that cannot finish, then restores, grows and shrinks ranges, then
 * moves them off full disks and nodes that stay behind, spreads them over racks and machines, and last evens out the load. A stage runs only if no earlier one has work
 * waiting.
 *
 * <p>A lost replica goes to the node with the fewest incoming copies, so a whole rack restores the share of a replaced disk. The empty
 * node gets the rest of that share by rebalancing, which waits until all lost replicas are back.
 *
 * <p>A transfer whose best target is at {@code maxMovesPerReceiver} is applied to the model but not started. It thus
 * waits for that target, and does not go to a node that would have to pass the replica on again.
 *
 * <p>The limit counts the moves whose target is not a replica yet. Such a learner keeps the range's Raft log until its
 * snapshot is stored, so moves that only waited for their turn would fill its log. A range with one replica takes no
 * writes, and is exempt.
 *
 * <p>Witnesses keep a range's majority while it has one live replica, but it then takes no writes either. So it replaces a second one
 * without waiting for that node's timeout. The node keeps its other ranges. So does a range whose only other live replica is slow.
 *
 * <p>A slow node gets a replica only if that restores a range and no healthy node can take it.
 */
final class MovePlanner {
    /** A target that restarts keeps its copy; one that stays down this long loses it. */
    private static final Duration MAX_TARGET_DOWN_DURATION = Duration.ofSeconds(60);

    /** Longer than a reconnection. */
    private static final Duration MAX_SINGLE_COPY_DURATION = Duration.ofSeconds(2);

    private final List<RangePlacement> ranges;
    private final ClusterHealth health;
    private final Duration targetTimeout;
    private final int maxMovesPerReceiver;
    private final int activeMemberCount;
    private final ReplicaLayout layout;
    private final PlacementModel model;
    private final DiskBudget diskBudget;
    private final Map<Long, Integer> incomingCounts = new HashMap<>();
    private final Map<Long, Integer> learnerCounts = new HashMap<>();
    private final Set<Long> sourceIds = new HashSet<>();
    private final boolean[] isMovable;
    private final List<MetadataCommand> commands = new ArrayList<>();
    private boolean hasWaitingTransfer;
    private boolean isReplacingReplicas;

    MovePlanner(ClusterMetadata metadata, ClusterHealth health, Duration nodeDownTimeout, int maxMovesPerReceiver) {
        this.ranges = metadata.ranges();
        this.health = health;
        this.targetTimeout = Collections.min(List.of(nodeDownTimeout, MAX_TARGET_DOWN_DURATION));
        this.maxMovesPerReceiver = maxMovesPerReceiver;
        this.activeMemberCount = metadata.countActiveMembers();
        this.layout = metadata.replicaLayout();
        this.model = new PlacementModel(metadata.members(), ranges.size(), metadata.findMajoritySite());
        this.diskBudget = new DiskBudget(ranges, health.diskUsages());
        this.isMovable = new boolean[ranges.size()];
        for (int range = 0; range < ranges.size(); range++) {
            RangePlacement placement = ranges.get(range);
            for (long nodeId : placement.getVotersAfterMove()) {
                model.addReplica(range, model.getNode(nodeId));
            }
            ReplicaMove move = placement.move();
            isMovable[range] = move == null
                    && listSurplusVoters(placement).isEmpty()
                    && placement.hasLiveMajority(health::isLive)
                    && model.getReplicas(range).stream().allMatch(this::isLiveAndActive);
            if (move != null && placement.hasLiveMajority(health::isLive)) {
                incomingCounts.merge(move.targetId(), diskBudget.getWeight(range), Integer::sum);
                if (move.step() != ReplicaMove.Step.COPYING_VIEWS) {
                    learnerCounts.merge(move.targetId(), 1, Integer::sum);
                }
                sourceIds.add(move.sourceId());
                isReplacingReplicas |= move.reason() == ReplicaMove.Reason.REPLACE;
                // The restore of a leaving node's replica starts once this move has ended.
                placement.getVotersAfterMove().stream()
                        .filter(nodeId -> !isActive(nodeId))
                        .forEach(sourceIds::add);
            }
        }
    }

    List<MetadataCommand> planMoves() {
        // A range with one replica refuses writes, so it goes first. Four voters may have two in a rack, so they do not
        // wait for three. A hot range chooses its target early, which then gets fewer other ranges.
        List<Integer> orderedRanges = IntStream.range(0, ranges.size())
                .boxed()
                .sorted(Comparator.<Integer, RangePlacement>comparing(
                                ranges::get,
                                Comparator.comparing((RangePlacement placement) ->
                                                placement.replicas().size() > 1
                                                        && !hasSingleCopy(placement, Duration.ZERO))
                                        .thenComparingLong(this::countSpareVoters)
                                        .thenComparingInt(placement ->
                                                -placement.getVoters().size()))
                        .thenComparingInt(range -> -diskBudget.getWeight(range)))
                .toList();
        for (int range : orderedRanges) {
            RangePlacement placement = ranges.get(range);
            ReplicaMove move = placement.move();
            if (move == null) {
                planRestore(range, placement);
            } else if (shouldCancel(placement, move)) {
                commands.add(new CancelMove(range, placement.version()));
            }
        }
        if (!hasWaitingTransfer) {
            health.fullNodeIds().forEach(nodeId -> planMoveOffNode(nodeId, _ -> true));
            health.laggingNodeIds()
                    .forEach(nodeId -> planMoveOffNode(nodeId, range -> health.isReplicaBehind(nodeId, range)));
            planSpreading();
        }
        if (!hasWaitingTransfer && !isReplacingReplicas) {
            model.balanceReplicas(
                    range -> isMovable[range] && diskBudget.getWeight(range) == 1,
                    node -> isHealthyReceiver(node, 1)
                            && learnerCounts.getOrDefault(node.getId(), 0) < maxMovesPerReceiver,
                    transfer -> addTransfer(transfer, ReplicaMove.Reason.REBALANCE));
        }
        return commands;
    }

    /** Returns, after {@link #planMoves}, whether any move that can progress is running or planned. */
    boolean hasMoves() {
        return !sourceIds.isEmpty();
    }

    /** Returns, after {@link #planMoves}, whether such a move takes a replica from the node, or precedes one that will. */
    boolean hasMovesFrom(long nodeId) {
        return sourceIds.contains(nodeId);
    }

    /** Returns how many active voters the range has beyond a majority. */
    private long countSpareVoters(RangePlacement placement) {
        return placement.getVoters().stream().filter(this::isActive).count()
                - (placement.getVoters().size() / 2 + 1);
    }

    /**
     * Returns whether the range has witnesses, and all its replicas but one have been down for {@code duration}. Beside a dead one, two without a link count as
     * one, and a slow one does not count beside a healthy one, because a write needs both.
     */
    private boolean hasSingleCopy(RangePlacement placement, Duration duration) {
        if (placement.witnesses().isEmpty()) {
            return false;
        }
        List<Long> downIds = listDownReplicas(placement, duration);
        if (downIds.size() == placement.replicas().size() - 1) {
            return true;
        }
        List<Long> upIds = new ArrayList<>(placement.replicas());
        upIds.removeAll(listDownReplicas(placement, Duration.ZERO));
        return !downIds.isEmpty()
                && upIds.size() == 2
                && (health.isSlow(upIds.getFirst()) != health.isSlow(upIds.getLast())
                        || health.isLinkBroken().test(upIds.getFirst(), upIds.getLast()));
    }

    private List<Long> listDownReplicas(RangePlacement placement, Duration duration) {
        return placement.replicas().stream()
                .filter(nodeId -> health.isDownFor(nodeId, duration)
                        && !health.partitionedNodeIds().contains(nodeId))
                .toList();
    }

    private boolean shouldCancel(RangePlacement placement, ReplicaMove move) {
        if (move.step() == ReplicaMove.Step.ABORTING) {
            return false;
        }
        long targetId = move.targetId();
        if (!isActive(targetId) || health.isDownFor(targetId, targetTimeout)) {
            return true;
        }
        if (move.reason() == ReplicaMove.Reason.SHRINK) {
            return !RangePlacement.isMajority(placement.getVotersAfterMove(), health::isLive);
        }
        if (move.step() != ReplicaMove.Step.COPYING) {
            // The target goes on copying its views, beside the move that restores the range's writes.
            return move.step() == ReplicaMove.Step.COPYING_VIEWS && hasSingleCopy(placement, MAX_SINGLE_COPY_DURATION);
        }
        if (hasSingleCopy(placement, Duration.ZERO)
                && placement.replicas().contains(move.sourceId())
                && !move.addsWitness()
                && !health.isLive(move.sourceId())) {
            return health.isDownFor(targetId, MAX_SINGLE_COPY_DURATION)
                    || diskBudget.isNearlyFull(targetId)
                    || move.awaitsViews();
        }
        if (hasSingleCopy(placement, MAX_SINGLE_COPY_DURATION)) {
            return true;
        }
        boolean isRestore = move.reason() == ReplicaMove.Reason.RESTORE || move.reason() == ReplicaMove.Reason.REPLACE;
        boolean hasSourceReturned = isRestore && isActive(move.sourceId());
        boolean delaysRestore = move.reason() == ReplicaMove.Reason.REBALANCE
                && placement.getVotersAfterMove().stream().anyMatch(nodeId -> !isActive(nodeId));
        boolean exceedsLayout = move.reason() == ReplicaMove.Reason.GROW
                && (move.addsWitness() ? !lacksWitness(placement) : !lacksReplica(placement));
        return hasSourceReturned || delaysRestore || exceedsLayout || diskBudget.isNearlyFull(targetId);
    }

    private void planRestore(int range, RangePlacement placement) {
        if (!placement.hasLiveMajority(health::isLive)) {
            return;
        }
        if (hasSingleCopy(placement, MAX_SINGLE_COPY_DURATION)) {
            long sourceId = Collections.min(
                    listDownReplicas(placement, MAX_SINGLE_COPY_DURATION),
                    Comparator.<Long, Boolean>comparing(this::isActive)
                            .thenComparing(nodeId -> health.downDurations()
                                    .getOrDefault(nodeId, Duration.ZERO)
                                    .negated()));
            if (!planTransfer(range, model.getNode(sourceId), ReplicaMove.Reason.REPLACE)
                    && placement.getVoters().size() > layout.getVoterCount()
                    && isGivenUp(sourceId)
                    && !planShrink(
                            range, placement, listSurplusVoters(placement).getLast())) {
                // Only a witness can take the second copy, and the majority needs each of those until a dead replica
                // has left.
                planShrink(range, placement, sourceId);
            }
            return;
        }
        Optional<Long> surplusId =
                listSurplusVoters(placement).reversed().stream().min(Comparator.comparing(health::isLive));
        List<Long> downReplicaIds = listDownReplicas(placement, Duration.ZERO);
        if (surplusId
                        .filter(nodeId -> placement.isHeldBy(nodeId) && health.isLive(nodeId))
                        .isPresent()
                && !downReplicaIds.isEmpty()) {
            // No live copy is deleted beside a dead one. A surplus replica takes the view slot that the dead one frees.
            downReplicaIds.reversed().stream()
                    .filter(this::isGivenUp)
                    .findFirst()
                    .ifPresent(nodeId -> planShrink(range, placement, nodeId));
            return;
        }
        // An exchange keeps the voter count, but needs a further node.
        boolean isExchangeable = (lacksReplica(placement) || lacksWitness(placement))
                && model.getActiveNodes().stream()
                        .anyMatch(node -> !placement.hasMember(node.getId()) && !isGivenUp(node.getId()));
        if (surplusId.isPresent() && !isExchangeable && planShrink(range, placement, surplusId.get())) {
            return;
        }
        // A dead replica goes before a live one, which still counts toward the majority. One without views is replaced
        // sooner.
        PlacementModel.Node source = model.getReplicas(range).stream()
                .filter(node -> !node.member.isActive())
                .min(Comparator.comparing((PlacementModel.Node node) -> health.isLive(node.getId()))
                        .thenComparing(node -> placement.areViewsHeldBy(node.getId())))
                .orElse(null);
        if (source == null && !lacksReplica(placement) && !lacksWitness(placement)) {
            return;
        }
        if (source == null && surplusId.isPresent()) {
            planTransfer(range, model.getNode(surplusId.get()), ReplicaMove.Reason.REBALANCE);
            return;
        }
        if (source != null
                && source.member.leaveCause() == LeaveCause.OPERATOR
                && activeMemberCount < placement.getVoters().size()) {
            planShrink(range, placement, source.getId());
        }
        planTransfer(range, source, getRestoreReason(source));
    }

    /** Returns whether a change of the layout no longer waits for the node. */
    private boolean isGivenUp(long nodeId) {
        return !isActive(nodeId) || health.isDownFor(nodeId, targetTimeout);
    }

    /** Returns whether the range has a target. */
    private boolean planTransfer(int range, PlacementModel.@Nullable Node source, ReplicaMove.Reason reason) {
        PlacementModel.Node target = model.findTarget(
                range,
                source,
                node -> isReceiver(node, diskBudget.getWeight(range)),
                node -> isIgnoredTarget(range, source, node),
                node -> health.isSlow(node.getId())
                        ? Integer.MAX_VALUE
                        : reason == ReplicaMove.Reason.REPLACE ? getIncomingCount(node) : 0);
        if (target != null) {
            addTransfer(new PlacementModel.Transfer(range, source, target), reason);
        }
        return target != null;
    }

    /** Returns the replicas and witnesses beyond the layout's counts. */
    private List<Long> listSurplusVoters(RangePlacement placement) {
        return Stream.concat(
                        placement.replicas().stream().skip(layout.replicaCount()),
                        placement.witnesses().stream().skip(layout.witnessCount()))
                .toList();
    }

    private boolean lacksReplica(RangePlacement placement) {
        return placement.replicas().size() < layout.replicaCount();
    }

    private boolean lacksWitness(RangePlacement placement) {
        return placement.witnesses().size() < layout.witnessCount();
    }

    /** The target takes the role of {@code sourceId} if the layout has that, and otherwise one that the range lacks. */
    private int selectSlot(RangePlacement placement, long sourceId) {
        boolean isRoleOpen =
                sourceId == ShardRuntime.NO_NODE || listSurplusVoters(placement).contains(sourceId);
        if (isRoleOpen && lacksReplica(placement)) {
            return placement.replicas().size();
        }
        return (isRoleOpen && lacksWitness(placement)) || placement.isWitnessedBy(sourceId)
                ? ReplicaMove.WITNESS_SLOT
                : placement.getSlot(sourceId);
    }

    /** Returns whether the move starts, which needs a live majority of the remaining voters. */
    private boolean planShrink(int range, RangePlacement placement, long sourceId) {
        List<Long> remainingIds = placement.getVoters().stream()
                .filter(nodeId -> nodeId != sourceId)
                .toList();
        Optional<Long> targetId = remainingIds.stream()
                .filter(nodeId -> placement.isHeldBy(nodeId) && isActive(nodeId) && health.isLive(nodeId))
                .findFirst();
        if (targetId.isEmpty() || !RangePlacement.isMajority(remainingIds, health::isLive)) {
            return false;
        }
        var move = new ReplicaMove(
                sourceId,
                targetId.get(),
                remainingIds.indexOf(targetId.get()),
                ReplicaMove.Step.COPYING,
                ReplicaMove.Reason.SHRINK);
        sourceIds.add(sourceId);
        commands.add(new StartMove(range, placement.version(), move));
        return true;
    }

    /** Returns whether the range takes a node with more rack conflicts rather than wait for {@code target}. */
    private boolean isIgnoredTarget(int range, PlacementModel.@Nullable Node source, PlacementModel.Node target) {
        RangePlacement placement = ranges.get(range);
        boolean canReceive = isReceiver(target, diskBudget.getWeight(range));
        if (placement.replicas().size() == 1 || hasSingleCopy(placement, Duration.ZERO)) {
            return !canReceive;
        }
        // A third replica in any rack is safer than two.
        boolean isSourceDead = source != null && !health.isLive(source.getId());
        if (isSourceDead && health.isLive(target.getId()) && diskBudget.hasReport(target.getId()) && !canReceive) {
            return true;
        }
        boolean isRequested = source == null || source.member.leaveCause() == LeaveCause.OPERATOR;
        return isRequested && health.isDownFor(target.getId(), targetTimeout);
    }

    private ReplicaMove.Reason getRestoreReason(PlacementModel.@Nullable Node source) {
        if (source == null) {
            return ReplicaMove.Reason.GROW;
        }
        // A member whose address was just taken can still count as reachable.
        return health.isLive(source.getId()) && source.member.leaveCause() != LeaveCause.REPLACED
                ? ReplicaMove.Reason.RESTORE
                : ReplicaMove.Reason.REPLACE;
    }

    /**
     * The ranges of replicas that are behind, as all on a full disk are, lack a current copy. They move one at a time, because the space or
     * CPU time of one may let the others catch up. Each stays a voter until its target has caught up.
     */
    private void planMoveOffNode(long nodeId, IntPredicate isRangeBehind) {
        for (int range = 0; range < ranges.size() && !sourceIds.contains(nodeId); range++) {
            if (isMovable[range] && ranges.get(range).replicas().contains(nodeId) && isRangeBehind.test(range)) {
                int weight = diskBudget.getWeight(range);
                PlacementModel.Node source = model.getNode(nodeId);
                PlacementModel.Node target = model.findTarget(range, source, node -> isHealthyReceiver(node, weight));
                if (target != null && model.canReplace(range, source, target)) {
                    addTransfer(new PlacementModel.Transfer(range, source, target), ReplicaMove.Reason.REBALANCE);
                }
            }
        }
    }

    private void planSpreading() {
        for (int range = 0; range < ranges.size(); range++) {
            int weight = diskBudget.getWeight(range);
            PlacementModel.Transfer transfer = isMovable[range]
                    ? model.findSpreadingTransfer(range, node -> isHealthyReceiver(node, weight))
                    : null;
            if (transfer != null) {
                addTransfer(transfer, ReplicaMove.Reason.REBALANCE);
            }
        }
    }

    private void addTransfer(PlacementModel.Transfer transfer, ReplicaMove.Reason reason) {
        RangePlacement placement = ranges.get(transfer.range());
        PlacementModel.Node source = transfer.source();
        long sourceId = source == null ? ShardRuntime.NO_NODE : source.getId();
        long targetId = transfer.target().getId();
        model.applyTransfer(transfer);
        isMovable[transfer.range()] = false;
        isReplacingReplicas |= reason == ReplicaMove.Reason.REPLACE;
        sourceIds.add(sourceId);
        incomingCounts.merge(targetId, diskBudget.getWeight(transfer.range()), Integer::sum);
        int slot = selectSlot(placement, sourceId);
        ReplicaMove move = new ReplicaMove(sourceId, targetId, slot, ReplicaMove.Step.COPYING, reason);
        boolean refusesWrites = move.addsSecondReplica() || hasSingleCopy(placement, Duration.ZERO);
        if (learnerCounts.merge(targetId, 1, Integer::sum) > maxMovesPerReceiver && !refusesWrites) {
            hasWaitingTransfer = true;
            return;
        }
        commands.add(new StartMove(transfer.range(), placement.version(), move));
    }

    private boolean isReceiver(PlacementModel.Node node, int rangeWeight) {
        return health.isLive(node.getId()) && diskBudget.hasRoomFor(node.getId(), getIncomingCount(node) + rangeWeight);
    }

    private boolean isHealthyReceiver(PlacementModel.Node node, int rangeWeight) {
        return isReceiver(node, rangeWeight) && !health.isSlow(node.getId());
    }

    private int getIncomingCount(PlacementModel.Node node) {
        return incomingCounts.getOrDefault(node.getId(), 0);
    }

    private boolean isActive(long nodeId) {
        return model.getNode(nodeId).member.isActive();
    }

    /** A stalled disk delays no rebalancing: unlike a restart, it is not expected to end soon. */
    private boolean isLiveAndActive(PlacementModel.Node node) {
        return node.member.isActive()
                && (health.isLive(node.getId()) || health.stalledNodeIds().contains(node.getId()));
    }
}
