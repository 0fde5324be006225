package io.rangeview.backup.format;

import java.util.Map;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * The archived entries of one range that a restore replays: all up to {@code prefixIndex}, and those at {@code laterIndexes}.
 *
 * @param directory of the segments
 * @param lastSegment no later one has such an entry
 * @param maxTransactionMicros of the transaction parts among those entries, or 0
 * @param schemaVersion the schema that those entries need, or 0 for that of the backup
 * @param schemaFileName the first segment that ends with that version or a later one; null for version 0
 * @param cleanupDigestDeltas by table id: what the omitted cleanup steps have changed in the rows of the later entries
 */
public record RangeCut(
        String directory,
        ArchiveSegment lastSegment,
        long prefixIndex,
        SortedSet<Long> laterIndexes,
        long maxTransactionMicros,
        long schemaVersion,
        @Nullable String schemaFileName,
        Map<Integer, Long> cleanupDigestDeltas) {
    public boolean containsEntry(long index) {
        return index <= prefixIndex || laterIndexes.contains(index);
    }
}
