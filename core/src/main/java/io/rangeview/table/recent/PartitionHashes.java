package io.rangeview.table.recent;

import io.rangeview.schema.Table;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.row.Hashes;

/**
 * Identifies a partition in {@link RecentWrites} by the hash of its table's name and its key, plus its table's id. A truncation, or a drop
 * and a creation, gives the name a higher id, and so raises the sum by the difference of the ids.
 */
public final class PartitionHashes {
    private PartitionHashes() {}

    public static long hashPartition(BaseTable table, byte[] partitionPrefix) {
        long keyHash = Hashes.hashBytes(partitionPrefix, Integer.BYTES, partitionPrefix.length - Integer.BYTES);
        return Hashes.combine(table.getNameHash(), keyHash) + table.getTable().id();
    }

    /** Returns whether {@code otherHash} has the key of {@code partitionHash}, in an earlier table with the name of {@code table}. */
    public static boolean isOfReplacedTable(long otherHash, Table table, long partitionHash) {
        long idDifference = partitionHash - otherHash;
        return idDifference > 0 && idDifference <= table.id();
    }
}
