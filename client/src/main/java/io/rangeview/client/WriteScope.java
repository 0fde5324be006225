package io.rangeview.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * What a statement may write: partitions, and whole tables where its partitions are unknown. A scope may be too wide, which
 * only costs concurrency. So a table is its name without the keyspace, and a partition is a hash of its key.
 */
final class WriteScope {
    final Map<String, Set<Long>> partitionsByTable = new HashMap<>();
    final Set<String> wholeTables = new HashSet<>();

    WriteScope addPartition(String table, long keyHash) {
        partitionsByTable.computeIfAbsent(table, name -> new HashSet<>()).add(keyHash);
        return this;
    }

    WriteScope addTable(String table) {
        wholeTables.add(table);
        return this;
    }

    /** Returns true for a statement that writes no rows, such as {@code ALTER TABLE} or {@code USE}. */
    boolean isEmpty() {
        return partitionsByTable.isEmpty() && wholeTables.isEmpty();
    }
}
