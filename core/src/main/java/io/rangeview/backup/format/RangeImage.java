package io.rangeview.backup.format;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The rows of one base range at one index of its log. The latest image of each range is also stored by itself, as the
 * checkpoint from which the same or a later backup continues.
 *
 * @param chain the delta chain at {@code index}
 * @param tableDigests by the id of each base table
 * @param pendingDeletes the range deletes that had not reached all their rows, which a restore finishes
 * @param layers oldest first. A row's record is that of its newest layer, and a large cell is in the newest that has it
 * @param isChecked whether every layer was checked against the digests. It is absent, and so false, in format 1
 */
public record RangeImage(
        int epoch,
        long index,
        long chain,
        long schemaVersion,
        Map<Integer, Long> tableDigests,
        byte[] pendingDeletes,
        List<Layer> layers,
        boolean isChecked) {
    public RangeImage {
        tableDigests = new CompactDigestMap(tableDigests);
    }

    public static String getDirectory(UUID clusterId, int range) {
        return "data/" + clusterId + "/" + range;
    }

    /** Returns the image of only those tables that are in {@code tableIds}. */
    public RangeImage selectTables(Collection<Integer> tableIds) {
        Map<Integer, Long> digests = new TreeMap<>(tableDigests);
        digests.keySet().retainAll(tableIds);
        return withContent(digests, pendingDeletes, layers);
    }

    /** As {@link #selectTables}, and a table that the image lacks is empty. */
    public RangeImage selectOrAddTables(Collection<Integer> tableIds) {
        return withContent(
                tableIds.stream().collect(Collectors.toMap(id -> id, id -> tableDigests.getOrDefault(id, 0L))),
                pendingDeletes,
                layers);
    }

    public RangeImage withContent(Map<Integer, Long> newDigests, byte[] newPendingDeletes, List<Layer> newLayers) {
        return new RangeImage(epoch, index, chain, schemaVersion, newDigests, newPendingDeletes, newLayers, isChecked);
    }

    /** Returns whether the listing of the range's directory has every file. */
    public boolean isListed(Map<String, Long> sizesByName) {
        return layers.stream().allMatch(layer -> layer.isListed(sizesByName));
    }
}
