package io.rangeview.cluster.metadata;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.InternalCommand.AdvanceMove;
import io.rangeview.cluster.InternalCommand.CancelMove;
import io.rangeview.cluster.InternalCommand.ReorderSlots;
import io.rangeview.cluster.InternalCommand.SetPreferredLeader;
import io.rangeview.cluster.InternalCommand.StartMove;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MetadataCommand.OverrideRange;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.ReplicaMove;
import io.rangeview.cluster.job.JobKind;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that change the range map. {@link ReplicaMove} lists the steps of a move. */
record RangeTransitions(MetadataDraft draft) {
    private static final CommandResult STALE_PLACEMENT = CommandResult.createRefusal("the placement has changed");

    CommandResult assignRanges(List<RangePlacement> ranges) {
        boolean areReplicasActive = ranges.stream()
                .flatMap(placement -> placement.getVoters().stream())
                .distinct()
                .allMatch(this::isActiveMember);
        if (!draft.ranges.isEmpty() || !areReplicasActive) {
            return STALE_PLACEMENT;
        }
        draft.ranges = List.copyOf(ranges);
        draft.lastBackgroundRepairMillis = draft.timeMillis;
        return CommandResult.ACCEPTED;
    }

    CommandResult setReplicaLayout(ReplicaLayout layout) {
        CommandResult result = checkMemberCount(draft.getMetadata(), layout);
        if (result.isAccepted()) {
            draft.replicaLayout = layout;
        }
        return result;
    }

    static CommandResult checkMemberCount(ClusterMetadata metadata, ReplicaLayout layout) {
        int activeCount = metadata.countActiveMembers();
        if (activeCount < layout.getMinNodeCount()) {
            return CommandResult.createRefusal(layout.describeCounts() + " need at least " + layout.getMinNodeCount()
                    + " nodes, and the cluster has " + activeCount + "; add nodes first");
        }
        return CommandResult.ACCEPTED;
    }

    CommandResult startMove(StartMove command) {
        RangePlacement placement = findPlacement(command.range(), command.expectedVersion());
        long targetId = command.move().targetId();
        if (placement == null
                || placement.move() != null
                || placement.hasMember(targetId) != (command.move().reason() == ReplicaMove.Reason.SHRINK)
                || !isActiveMember(targetId)) {
            return STALE_PLACEMENT;
        }
        requireScan(command.move(), command.range());
        return setPlacement(command.range(), placement.withMove(command.move()));
    }

    CommandResult advanceMove(AdvanceMove command) {
        RangePlacement placement = findPlacement(command.range(), command.expectedVersion());
        ReplicaMove move = placement == null ? null : placement.move();
        if (placement == null || move == null) {
            return STALE_PLACEMENT;
        }
        RangePlacement next = switch (move.step()) {
            case COPYING -> placement.withMove(move.withStep(ReplicaMove.Step.PROMOTING));
            case ABORTING -> placement.withMove(null);
            case COPYING_VIEWS -> {
                requireScan(move, command.range());
                yield placement.withMove(null);
            }
            case PROMOTING -> {
                requireScan(move, command.range());
                long leaderId = placement.preferredLeaderId() == move.sourceId()
                        ? move.targetId()
                        : placement.preferredLeaderId();
                yield new RangePlacement(
                        placement.version() + 1,
                        placement.epoch(),
                        placement.getReplicasAfterMove(),
                        placement.getWitnessesAfterMove(),
                        List.of(),
                        (draft.formatVersion >= 2
                                        ? move.promotesBeforeViews()
                                        : move.reason() == ReplicaMove.Reason.REPLACE)
                                ? move.withStep(ReplicaMove.Step.COPYING_VIEWS)
                                : null,
                        leaderId,
                        false);
            }
        };
        CommandResult result = setPlacement(command.range(), next);
        new NodeTransitions(draft).completeJoins();
        if (move.reason() == ReplicaMove.Reason.SHRINK
                && next.replicas().stream().anyMatch(nodeId -> next.getSlot(nodeId) != placement.getSlot(nodeId))) {
            repeatUnfinishedRebuilds();
        }
        return result;
    }

    CommandResult cancelMove(CancelMove command) {
        RangePlacement placement = findPlacement(command.range(), command.expectedVersion());
        ReplicaMove move = placement == null ? null : placement.move();
        if (placement == null || move == null) {
            return STALE_PLACEMENT;
        }
        boolean keepsVoters = move.awaitsTarget();
        return setPlacement(
                command.range(), placement.withMove(keepsVoters ? null : move.withStep(ReplicaMove.Step.ABORTING)));
    }

    CommandResult setPreferredSite(@Nullable String site) {
        List<String> sites = draft.getMetadata().listSites();
        if (site != null && !sites.contains(site)) {
            return CommandResult.createRefusal(
                    "no node is in site '" + site + "'; the sites are " + String.join(", ", sites));
        }
        draft.preferredSite = site;
        return CommandResult.ACCEPTED;
    }

    CommandResult setPreferredLeader(SetPreferredLeader command) {
        RangePlacement placement = findPlacement(command.range());
        if (placement == null || !placement.getViewReplicas().contains(command.nodeId())) {
            return STALE_PLACEMENT;
        }
        return setPlacement(command.range(), placement.withPreferredLeader(command.nodeId()));
    }

    CommandResult reorderSlots(ReorderSlots command) {
        RangePlacement placement = findPlacement(command.range(), command.expectedVersion());
        // A rebuild visits each slot once, so it would skip a replica that changes its slot.
        if (placement == null || placement.move() != null || draft.getMetadata().hasUnfinishedJob(JobKind.REBUILD)) {
            return STALE_PLACEMENT;
        }
        return setPlacement(
                command.range(),
                new RangePlacement(
                        placement.version() + 1,
                        placement.epoch(),
                        command.replicas(),
                        placement.witnesses(),
                        placement.founders(),
                        null,
                        placement.preferredLeaderId(),
                        placement.requiresIntactFounder()));
    }

    CommandResult overrideRange(OverrideRange command) {
        return overrideRange(command, false);
    }

    CommandResult overrideRange(OverrideRange command, boolean requiresIntactFounder) {
        int range = command.range();
        long survivorId = command.survivorId();
        RangePlacement placement = findPlacement(range);
        if (placement == null) {
            return CommandResult.createRefusal(
                    "range must be from 0 to " + (draft.ranges.size() - 1) + ", got " + range);
        }
        if (placement.epoch() != command.expectedEpoch()) {
            return CommandResult.createRefusal(
                    "range " + range + " is in epoch " + placement.epoch() + ", expected " + command.expectedEpoch());
        }
        if (!command.isForced() && placement.hasLiveMajority(draft::isReachable)) {
            return CommandResult.createRefusal("range " + range + " has a reachable majority and needs no override");
        }
        ReplicaMove move = placement.move();
        boolean isCopying = move != null
                && move.step() == ReplicaMove.Step.COPYING
                && !placement.replicas().contains(survivorId);
        boolean mayStartEmpty = command.isForced()
                && draft.formatVersion >= 2
                && isActiveMember(survivorId)
                && !hasOtherReachableCopy(placement, survivorId);
        if (((!placement.isHeldBy(survivorId) || isCopying) && !mayStartEmpty) || !draft.isReachable(survivorId)) {
            return CommandResult.createRefusal("node " + survivorId + " is not a reachable replica of range " + range);
        }
        new RestoreTransitions(draft).failLoadedRestores(range);
        List<Long> replicas = List.of(survivorId);
        return setPlacement(
                range,
                new RangePlacement(
                        placement.version() + 1,
                        placement.epoch() + 1,
                        replicas,
                        List.of(),
                        replicas,
                        null,
                        survivorId,
                        requiresIntactFounder));
    }

    /** A rebuild visits each slot once, so it can skip a replica whose slot has changed. */
    private void repeatUnfinishedRebuilds() {
        BitSet ranges = new BitSet();
        draft.jobs.stream()
                .filter(job -> job.getKind() == JobKind.REBUILD && !job.state().isTerminal())
                .forEach(job -> ranges.or(job.specification().getRanges()));
        if (!ranges.isEmpty()) {
            new JobScheduler(draft).startAutomaticRebuild(ranges);
        }
    }

    /** A new replica copies its views from peers that a running repair may not have reached yet. */
    private void requireScan(ReplicaMove move, int range) {
        if (!move.addsWitness()) {
            new JobScheduler(draft).requireScan(move.targetId(), range);
        }
    }

    private boolean hasOtherReachableCopy(RangePlacement placement, long nodeId) {
        ReplicaMove move = placement.move();
        return placement.replicas().stream().anyMatch(draft::isReachable)
                || (move != null
                        && !move.addsWitness()
                        && move.targetId() != nodeId
                        && draft.isReachable(move.targetId()));
    }

    private boolean isActiveMember(long nodeId) {
        Member member = draft.getMetadata().findMember(nodeId);
        return member != null && member.isActive();
    }

    private @Nullable RangePlacement findPlacement(int range) {
        return range >= 0 && range < draft.ranges.size() ? draft.ranges.get(range) : null;
    }

    private @Nullable RangePlacement findPlacement(int range, long expectedVersion) {
        RangePlacement placement = findPlacement(range);
        return placement != null && placement.version() == expectedVersion ? placement : null;
    }

    private CommandResult setPlacement(int range, RangePlacement placement) {
        draft.ranges = MetadataDraft.replace(draft.ranges, range, placement);
        return CommandResult.ACCEPTED;
    }
}
