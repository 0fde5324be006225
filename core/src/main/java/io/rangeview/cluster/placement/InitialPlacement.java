package io.rangeview.cluster.placement;

import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Function;

/**
 * Computes the first range map. Each node belongs to about eight copysets (sets of nodes that hold the same ranges), so
 * with three replicas it has about 16 peers: enough sources to restore it in parallel, and few enough that two dead nodes often share no
 * range. See {@code journal/design/placement.md}.
 */
public final class InitialPlacement {
    private static final int COPYSETS_PER_NODE = 8;
    private static final long TIE_BREAK_SEED = 1;

    private InitialPlacement() {}

    /** Places {@code rangeCount} ranges on the active {@code members}, of which there must be at least one. */
    public static List<RangePlacement> placeRanges(List<Member> members, int rangeCount, ReplicaLayout layout) {
        PlacementModel model = new PlacementModel(members, rangeCount, null);
        int nodeCount = model.getActiveNodes().size();
        int replicaCount = Math.min(layout.getVoterCount(), nodeCount);
        int copysetCount = Math.min(rangeCount, nodeCount * COPYSETS_PER_NODE / replicaCount);
        Random random = new Random(TIE_BREAK_SEED);
        for (int copyset = 0; copyset < copysetCount; copyset++) {
            chooseCopyset(model, copyset, replicaCount, random);
        }
        for (int range = copysetCount; range < rangeCount; range++) {
            for (PlacementModel.Node node : model.getReplicas(range % copysetCount)) {
                model.addReplica(range, node);
            }
        }
        for (int range = 0; range < rangeCount; range++) {
            PlacementModel.Transfer transfer = model.findSpreadingTransfer(range, _ -> true);
            if (transfer != null) {
                model.applyTransfer(transfer);
            }
        }
        model.balanceReplicas(_ -> true, _ -> true, model::applyTransfer);
        return createPlacements(model, members, rangeCount, layout);
    }

    /** Returns {@code replicas} with the view slots in the order of their racks' names. No replica gains or loses a view slot. */
    static List<Long> orderViewSlots(List<Long> replicas, Function<Long, String> getRack) {
        List<Long> ordered = new ArrayList<>(replicas);
        ordered.subList(0, Math.min(replicas.size(), ReplicaLayout.VIEW_SLOT_COUNT))
                .sort(Comparator.comparing(getRack));
        return ordered;
    }

    private static void chooseCopyset(PlacementModel model, int range, int replicaCount, Random random) {
        for (int slot = 0; slot < replicaCount; slot++) {
            Comparator<PlacementModel.Node> order = model.createLoadOrder(range, null)
                    .thenComparingInt(node -> -model.countNewPeers(range, null, node));
            // In list order, the same nodes would come last in every round and so always share a copyset.
            List<PlacementModel.Node> candidates = model.listCandidates(range, null);
            Collections.shuffle(candidates, random);
            model.addReplica(range, Collections.min(candidates, order));
        }
    }

    private static List<RangePlacement> createPlacements(
            PlacementModel model, List<Member> members, int rangeCount, ReplicaLayout layout) {
        List<RangePlacement> placements = new ArrayList<>();
        for (int range = 0; range < rangeCount; range++) {
            List<Long> replicas = orderViewSlots(
                    model.getReplicas(range).stream()
                            .map(PlacementModel.Node::getId)
                            .toList(),
                    nodeId -> model.getNode(nodeId).member.info().getQualifiedRack());
            long leaderId = replicas.get(range % Math.min(replicas.size(), ReplicaLayout.VIEW_SLOT_COUNT));
            placements.add(new RangePlacement(1, 0, replicas, replicas, null, leaderId));
        }
        List<Long> leaderIds = LeaderBalancer.selectLeaders(members, placements, null, true);
        for (int range = 0; range < rangeCount; range++) {
            List<Long> voters = placements.get(range).replicas();
            int replicaCount = Math.min(voters.size(), layout.replicaCount());
            Long leaderId = leaderIds.get(range);
            // The first founder campaigns first.
            List<Long> founders = new ArrayList<>(voters);
            Collections.swap(founders, 0, founders.indexOf(leaderId));
            placements.set(
                    range,
                    new RangePlacement(
                            1,
                            0,
                            voters.subList(0, replicaCount),
                            voters.subList(replicaCount, voters.size()),
                            founders,
                            null,
                            leaderId,
                            false));
        }
        return placements;
    }
}
