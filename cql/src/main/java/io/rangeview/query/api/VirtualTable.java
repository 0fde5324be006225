package io.rangeview.query.api;

import io.rangeview.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A read-only table that a node computes for each query. Every role can read it, and its keyspace name is reserved.
 * Implementations are thread-safe and do not block.
 */
public interface VirtualTable {
    /** Returns the constant definition. Its id is ignored, and its column ids must be distinct. */
    Table getTable();

    /**
     * Returns the rows in a stable order. Each maps column names to valid values, and omits its null columns.
     *
     * @param equalities the values that the query requires, by column name. Rows with other values may be left out
     */
    CompletableFuture<List<Map<String, byte[]>>> fetchRows(Map<String, byte[]> equalities);
}
