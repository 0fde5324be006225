package io.rangeview.cluster.placement;

import io.rangeview.cluster.Member;
import io.rangeview.cluster.ReplicaLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A mutable assignment of ranges to nodes, with the searches that improve it. The criteria are, in order: few
 * conflicts (two replicas in one site, on one machine or in one rack), equal replica counts, and few distinct peers for each node.
 *
 * <p>Five replicas in three racks so come as 2, 2 and 1. A conflict between view slots counts twice, which gives each rack one of those.
 * View slots are balanced among themselves, and the other slots then even out the totals.
 *
 * <p>With a <em>majority site</em>, the conflict between sites is instead a deviation from its share: two view slots, and one further slot. It then
 * has a majority of the voters and two replicas, which a write needs, and the other site keeps a copy.
 */
final class PlacementModel {
    private static final int MACHINE_CONFLICT_COST = 3;
    private static final int RACK_CONFLICT_COST = 1;

    /** Exceeds all machine and rack conflicts of one replica together. */
    private static final int SITE_CONFLICT_COST = 32;

    private static final int MAJORITY_SITE_VIEW_SLOT_COUNT = 2;
    private static final int MAJORITY_SITE_FURTHER_SLOT_COUNT = 1;

    /** A member and its load. */
    static final class Node {
        final Member member;
        private final int index;
        private final int siteIndex;
        private final int rackIndex;
        private final int machineIndex;
        private final int[] sharedRangeCounts;
        private int replicaCount;
        private int viewReplicaCount;

        private Node(Member member, int index, int siteIndex, int rackIndex, int machineIndex, int nodeCount) {
            this.member = member;
            this.index = index;
            this.siteIndex = siteIndex;
            this.rackIndex = rackIndex;
            this.machineIndex = machineIndex;
            this.sharedRangeCounts = new int[nodeCount];
        }

        long getId() {
            return member.getId();
        }

        int getReplicaCount() {
            return replicaCount;
        }

        /** Returns the count that the holders of view slots, or of the others, keep equal. */
        int getLoad(boolean isViewSlot) {
            return isViewSlot ? viewReplicaCount : replicaCount;
        }
    }

    /** The replacement of {@code source} by {@code target} in one range; a null {@code source} adds a replica. */
    record Transfer(int range, @Nullable Node source, Node target) {}

    private record Candidate(Node node, int cost) {
        static final Comparator<Candidate> COST_ORDER = Comparator.comparingInt(Candidate::cost);
    }

    private final Map<Long, Node> nodesById = new HashMap<>();
    private final List<Node> activeNodes = new ArrayList<>();
    private final List<List<Node>> replicasByRange = new ArrayList<>();
    private final boolean spreadsOverSites;
    private final @Nullable String majoritySite;

    PlacementModel(List<Member> members, int rangeCount, @Nullable String majoritySite) {
        this.majoritySite = majoritySite;
        Map<String, Integer> siteIndexes = new HashMap<>();
        Map<String, Integer> rackIndexes = new HashMap<>();
        Map<String, Integer> machineIndexes = new HashMap<>();
        for (Member member : members) {
            int index = nodesById.size();
            int siteIndex = siteIndexes.computeIfAbsent(member.info().site(), _ -> index);
            int rackIndex = rackIndexes.computeIfAbsent(member.info().getQualifiedRack(), _ -> index);
            int machineIndex = machineIndexes.computeIfAbsent(member.info().machine(), _ -> index);
            Node node = new Node(member, index, siteIndex, rackIndex, machineIndex, members.size());
            nodesById.put(member.getId(), node);
            if (member.isActive()) {
                activeNodes.add(node);
            }
        }
        spreadsOverSites = siteIndexes.size() > 1 && majoritySite == null;
        for (int range = 0; range < rangeCount; range++) {
            replicasByRange.add(new ArrayList<>());
        }
    }

    Node getNode(long nodeId) {
        return Objects.requireNonNull(nodesById.get(nodeId), () -> "node " + nodeId + " is not a member");
    }

    List<Node> getActiveNodes() {
        return activeNodes;
    }

    List<Node> getReplicas(int range) {
        return replicasByRange.get(range);
    }

    void addReplica(int range, Node node) {
        insertReplica(range, getReplicas(range).size(), node);
    }

    void applyTransfer(Transfer transfer) {
        int slot = getSlot(transfer.range(), transfer.source());
        if (transfer.source() != null) {
            updateCounts(transfer.range(), slot, getReplicas(transfer.range()).remove(slot), -1);
        }
        insertReplica(transfer.range(), slot, transfer.target());
    }

    /** Orders the nodes by their load as replacements of {@code source}, or as a further replica if that is null. */
    Comparator<Node> createLoadOrder(int range, @Nullable Node source) {
        boolean isViewSlot = ReplicaLayout.isViewSlot(getSlot(range, source));
        return Comparator.<Node>comparingInt(node -> node.getLoad(isViewSlot)).thenComparingInt(Node::getReplicaCount);
    }

    /**
     * Returns the best node to replace {@code source}, or null. If the nodes with the fewest conflicts are not
     * receivers now, the result is null and not a node in another rack.
     */
    @Nullable
    Node findTarget(int range, @Nullable Node source, Predicate<Node> isReceiver) {
        return findTarget(range, source, isReceiver, _ -> false, _ -> 0);
    }

    /**
     * Like {@link #findTarget(int, Node, Predicate)}, but does not wait for the nodes that satisfy {@code isIgnored}.
     *
     * @param queueLength the copies that a node has to finish first, which count before its replicas
     */
    @Nullable
    Node findTarget(
            int range,
            @Nullable Node source,
            Predicate<Node> isReceiver,
            Predicate<Node> isIgnored,
            ToIntFunction<Node> queueLength) {
        Comparator<Node> order = Comparator.comparingInt(queueLength)
                .thenComparing(createLoadOrder(range, source))
                .thenComparingInt(node -> countNewPeers(range, source, node));
        return listCandidates(range, source, isIgnored).stream()
                .filter(isReceiver)
                .min(order)
                .orElse(null);
    }

    /** Returns the active nodes outside the range that have the fewest conflicts as a replacement of {@code source}. */
    List<Node> listCandidates(int range, @Nullable Node source) {
        return listCandidates(range, source, _ -> false);
    }

    private List<Node> listCandidates(int range, @Nullable Node source, Predicate<Node> isIgnored) {
        List<Node> candidates = new ArrayList<>();
        int lowestCost = Integer.MAX_VALUE;
        for (Node node : activeNodes) {
            int cost = getConflictCost(range, source, node);
            if (cost > lowestCost || getReplicas(range).contains(node) || isIgnored.test(node)) {
                continue;
            }
            if (cost < lowestCost) {
                lowestCost = cost;
                candidates.clear();
            }
            candidates.add(node);
        }
        return candidates;
    }

    /** Returns a transfer that spreads the range over more machines or racks, or null. */
    @Nullable
    Transfer findSpreadingTransfer(int range, Predicate<Node> isReceiver) {
        Transfer transfer = findConflictReducingTransfer(range, isReceiver);
        return transfer != null ? transfer : findEnablingTransfer(range, isReceiver);
    }

    /**
     * Returns a transfer of a further slot that adds no conflict, and after which another transfer removes one, or null. View slots in sites
     * a, a and b beside witnesses in c and c need it: a view slot that moved first would give c a majority.
     */
    private @Nullable Transfer findEnablingTransfer(int range, Predicate<Node> isReceiver) {
        for (int slot = ReplicaLayout.VIEW_SLOT_COUNT; slot < getReplicas(range).size(); slot++) {
            Node source = getReplicas(range).get(slot);
            if (!wouldSpreadViewSlots(range, source)) {
                continue;
            }
            List<Node> receivers = activeNodes.stream()
                    .filter(node ->
                            (node.equals(source) || !getReplicas(range).contains(node)) && isReceiver.test(node))
                    .toList();
            List<Node> targets = receivers.stream()
                    .filter(createEnablingFilter(range, source, receivers))
                    .filter(node -> canReplace(range, source, node))
                    .sorted(createLoadOrder(range, source))
                    .toList();
            for (Node target : targets) {
                var transfer = new Transfer(range, source, target);
                applyTransfer(transfer);
                boolean isEnabling = findConflictReducingTransfer(range, isReceiver) != null;
                applyTransfer(new Transfer(range, target, source));
                if (isEnabling) {
                    return transfer;
                }
            }
        }
        return null;
    }

    /**
     * Returns a necessary condition for a target in the further slot of {@code source} to let another replica move to one of {@code receivers}
     * with fewer conflicts. It ignores only a conflict of machines between the two targets. Trying each target would take quadratic time in the node count.
     */
    private Predicate<Node> createEnablingFilter(int range, Node source, List<Node> receivers) {
        Predicate<Node> filter = _ -> false;
        for (Node replica : getReplicas(range)) {
            if (replica.equals(source)) {
                continue;
            }
            ToIntFunction<Node> getCost = node -> getConflictCost(range, replica, node) - getPairCost(source, node);
            int currentCost = getCost.applyAsInt(replica);
            for (Candidate candidate : listLowestCostCandidates(receivers, getCost)) {
                filter = filter.or(target -> candidate.cost() + getSiteAndRackCost(target, candidate.node())
                        < currentCost + getPairCost(target, replica));
            }
        }
        return filter;
    }

    /** Returns the node with the lowest cost in each of the two best racks of each site. Any other node shares a rack with at most one of the two. */
    private static List<Candidate> listLowestCostCandidates(List<Node> nodes, ToIntFunction<Node> getCost) {
        Map<Integer, Candidate> candidatesByRack = new HashMap<>();
        for (Node node : nodes) {
            candidatesByRack.merge(
                    node.rackIndex,
                    new Candidate(node, getCost.applyAsInt(node)),
                    BinaryOperator.minBy(Candidate.COST_ORDER));
        }
        Map<Integer, Integer> countsBySite = new HashMap<>();
        List<Candidate> candidates = new ArrayList<>();
        for (Candidate candidate :
                candidatesByRack.values().stream().sorted(Candidate.COST_ORDER).toList()) {
            if (countsBySite.merge(candidate.node().siteIndex, 1, Integer::sum) <= 2) {
                candidates.add(candidate);
            }
        }
        return candidates;
    }

    /** Returns whether the view slots would have fewer conflicts among themselves with {@code node} in one of them. */
    private boolean wouldSpreadViewSlots(int range, Node node) {
        List<Node> viewReplicas = getReplicas(range).subList(0, ReplicaLayout.VIEW_SLOT_COUNT);
        for (Node source : viewReplicas) {
            int costChange = 0;
            for (Node other : viewReplicas) {
                costChange += other.equals(source) ? 0 : getPairCost(other, node) - getPairCost(other, source);
            }
            if (costChange < 0) {
                return true;
            }
        }
        return false;
    }

    private @Nullable Transfer findConflictReducingTransfer(int range, Predicate<Node> isReceiver) {
        List<Node> sources = new ArrayList<>(getReplicas(range));
        sources.sort(Comparator.comparingInt(Node::getReplicaCount).reversed());
        for (Node source : sources) {
            int cost = getConflictCost(range, source, source);
            Node target = cost == 0 ? null : findTarget(range, source, isReceiver);
            if (target != null && getConflictCost(range, source, target) < cost) {
                return new Transfer(range, source, target);
            }
        }
        return null;
    }

    /**
     * Finds transfers to the least loaded receivers until no transfer evens out the load without adding a conflict.
     *
     * @param transferHandler must call {@link #applyTransfer}
     */
    void balanceReplicas(IntPredicate isMovable, Predicate<Node> isReceiver, Consumer<Transfer> transferHandler) {
        balanceSlots(true, isMovable, isReceiver, transferHandler);
        if (replicasByRange.stream().anyMatch(replicas -> replicas.size() > ReplicaLayout.VIEW_SLOT_COUNT)) {
            balanceSlots(false, isMovable, isReceiver, transferHandler);
        }
    }

    private void balanceSlots(
            boolean isViewSlot,
            IntPredicate isMovable,
            Predicate<Node> isReceiver,
            Consumer<Transfer> transferHandler) {
        List<Node> targets = new ArrayList<>(activeNodes);
        while (!targets.isEmpty()) {
            Node target = Collections.min(targets, Comparator.comparingInt(node -> node.getLoad(isViewSlot)));
            Transfer transfer = isReceiver.test(target) ? findBalancingTransfer(target, isViewSlot, isMovable) : null;
            if (transfer == null) {
                targets.remove(target);
            } else {
                transferHandler.accept(transfer);
            }
        }
    }

    /** Returns how many replicas of the range, other than {@code source}, share no range with {@code target}. */
    int countNewPeers(int range, @Nullable Node source, Node target) {
        int newPeerCount = 0;
        for (Node replica : getReplicas(range)) {
            if (!replica.equals(source) && target.sharedRangeCounts[replica.index] == 0) {
                newPeerCount++;
            }
        }
        return newPeerCount;
    }

    private @Nullable Transfer findBalancingTransfer(Node target, boolean isViewSlot, IntPredicate isMovable) {
        int minSourceLoad = target.getLoad(isViewSlot) + 2;
        if (activeNodes.stream().noneMatch(node -> node.getLoad(isViewSlot) >= minSourceLoad)) {
            return null;
        }
        Transfer best = null;
        int bestSourceLoad = minSourceLoad;
        int bestNewPeerCount = Integer.MAX_VALUE;
        for (int range = 0; range < replicasByRange.size(); range++) {
            for (int slot = 0; slot < getReplicas(range).size(); slot++) {
                Node source = getReplicas(range).get(slot);
                int sourceLoad = source.getLoad(isViewSlot);
                if (sourceLoad < bestSourceLoad
                        || ReplicaLayout.isViewSlot(slot) != isViewSlot
                        || !canReplace(range, source, target)
                        || !isMovable.test(range)) {
                    continue;
                }
                int newPeerCount = countNewPeers(range, source, target);
                if (sourceLoad > bestSourceLoad || newPeerCount < bestNewPeerCount) {
                    best = new Transfer(range, source, target);
                    bestSourceLoad = sourceLoad;
                    bestNewPeerCount = newPeerCount;
                }
            }
        }
        return best;
    }

    /** Returns whether {@code target} can take the slot of {@code source} without adding a conflict. */
    boolean canReplace(int range, Node source, Node target) {
        return !getReplicas(range).contains(target)
                && getConflictCost(range, source, target) <= getConflictCost(range, source, source);
    }

    private int getConflictCost(int range, @Nullable Node source, Node target) {
        boolean isViewSlot = ReplicaLayout.isViewSlot(getSlot(range, source));
        int cost = 0;
        for (int slot = 0; slot < getReplicas(range).size(); slot++) {
            Node replica = getReplicas(range).get(slot);
            if (!replica.equals(source)) {
                int weight = isViewSlot && ReplicaLayout.isViewSlot(slot) ? 2 : 1;
                cost += weight * getPairCost(replica, target);
            }
        }
        return cost
                + (majoritySite != null && isInMajoritySite(target) != lacksShare(range, source, isViewSlot)
                        ? SITE_CONFLICT_COST
                        : 0);
    }

    /** Returns whether the majority site has less than its share of the view slots, or of the further ones, without {@code source}. */
    private boolean lacksShare(int range, @Nullable Node source, boolean isViewSlot) {
        int slotCount = 0;
        for (int slot = 0; slot < getReplicas(range).size(); slot++) {
            Node replica = getReplicas(range).get(slot);
            if (ReplicaLayout.isViewSlot(slot) == isViewSlot && !replica.equals(source) && isInMajoritySite(replica)) {
                slotCount++;
            }
        }
        return slotCount < (isViewSlot ? MAJORITY_SITE_VIEW_SLOT_COUNT : MAJORITY_SITE_FURTHER_SLOT_COUNT);
    }

    private boolean isInMajoritySite(Node node) {
        return node.member.info().site().equals(majoritySite);
    }

    private int getPairCost(Node first, Node second) {
        return getSiteAndRackCost(first, second)
                + (first.machineIndex == second.machineIndex ? MACHINE_CONFLICT_COST : 0);
    }

    private int getSiteAndRackCost(Node first, Node second) {
        return (spreadsOverSites && first.siteIndex == second.siteIndex ? SITE_CONFLICT_COST : 0)
                + (first.rackIndex == second.rackIndex ? RACK_CONFLICT_COST : 0);
    }

    /** Returns the slot of {@code source}, or the next free one if that is null. */
    private int getSlot(int range, @Nullable Node source) {
        return source == null ? getReplicas(range).size() : getReplicas(range).indexOf(source);
    }

    private void insertReplica(int range, int slot, Node node) {
        updateCounts(range, slot, node, 1);
        getReplicas(range).add(slot, node);
    }

    private void updateCounts(int range, int slot, Node node, int delta) {
        node.replicaCount += delta;
        node.viewReplicaCount += ReplicaLayout.isViewSlot(slot) ? delta : 0;
        for (Node replica : getReplicas(range)) {
            replica.sharedRangeCounts[node.index] += delta;
            node.sharedRangeCounts[replica.index] += delta;
        }
    }
}
