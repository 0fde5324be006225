package io.rangeview.table.drift;

import io.rangeview.runtime.ShardRuntime;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** What one replica's {@link DriftDetector} has learned about the rows of its peers, and so which of them can replace damaged ones. */
public final class PeerDamage {
    private final long nodeId;

    /** The damaged tables in the latest report of each peer. */
    private final Map<Long, DamagedTables> damageByNodeId = new HashMap<>();

    /** The voters, this one included, whose chain differs from a majority's, and has not matched since. */
    private final Set<Long> outvotedIds = new HashSet<>();

    // Two peers whose latest report named no damage. Nearly every report repeats that, and need not touch the map.
    private long firstIntactId;
    private long secondIntactId;

    PeerDamage(long nodeId) {
        this.nodeId = nodeId;
    }

    /** Returns {@link DamagedTables#NONE} for a peer that has not reported. */
    public DamagedTables getTables(long peerId) {
        return damageByNodeId.getOrDefault(peerId, DamagedTables.NONE);
    }

    public boolean hasUndamagedPeer() {
        return damageByNodeId.containsValue(DamagedTables.NONE);
    }

    /** Returns whether each of {@code nodeIds} but this node has reported damage. */
    public boolean areAllDamaged(Collection<Long> nodeIds) {
        return nodeIds.stream()
                .allMatch(peerId -> peerId == nodeId || !getTables(peerId).isEmpty());
    }

    /** Returns whether some peer has reported its damaged tables, and none has named {@code tableId}. */
    public boolean isTableIntact(int tableId) {
        return !damageByNodeId.isEmpty()
                && damageByNodeId.values().stream().noneMatch(tables -> tables.containsTable(tableId));
    }

    /**
     * Returns the damage of a peer from which this replica should now copy the other tables: none of {@code ownDamage} is damaged there.
     * Of all replicas that have such a peer only one copies, so that the others can confirm each other's chain: one that they have
     * outvoted, or else the one with the lowest id.
     */
    public Optional<DamagedTables> findSourceDamage(DamagedTables ownDamage, LongPredicate isReachableReplica) {
        NavigableMap<Long, DamagedTables> damageInCopyOrder = new TreeMap<>(
                Comparator.comparing((Long id) -> !outvotedIds.contains(id)).thenComparing(Comparator.naturalOrder()));
        damageInCopyOrder.putAll(damageByNodeId);
        damageInCopyOrder.keySet().removeIf(peerId -> !isReachableReplica.test(peerId));
        damageInCopyOrder.put(nodeId, ownDamage);
        boolean isPeerFirst = damageInCopyOrder.headMap(nodeId).values().stream()
                .anyMatch(
                        tables -> findDisjointDamage(tables, damageInCopyOrder).isPresent());
        return isPeerFirst ? Optional.empty() : findDisjointDamage(ownDamage, damageInCopyOrder);
    }

    void recordTables(long peerId, DamagedTables tables) {
        if (tables.isEmpty() && (peerId == firstIntactId || peerId == secondIntactId)) {
            return;
        }
        damageByNodeId.put(peerId, tables);
        secondIntactId = tables.isEmpty() ? firstIntactId : ShardRuntime.NO_NODE;
        firstIntactId = tables.isEmpty() ? peerId : ShardRuntime.NO_NODE;
    }

    void markOutvoted(long voterId) {
        outvotedIds.add(voterId);
    }

    void recordMatch(long voterId) {
        if (!outvotedIds.isEmpty()) {
            outvotedIds.remove(voterId);
            outvotedIds.remove(nodeId);
        }
    }

    private Optional<DamagedTables> findDisjointDamage(DamagedTables tables, Map<Long, DamagedTables> candidates) {
        return candidates.entrySet().stream()
                .filter(candidate -> !outvotedIds.contains(candidate.getKey()))
                .map(Map.Entry::getValue)
                .filter(other -> Collections.disjoint(tables.tableIds(), other.tableIds()))
                .findFirst();
    }
}
