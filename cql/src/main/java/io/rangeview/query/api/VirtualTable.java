package io.rangeview.query.api;

import io.rangeview.schema.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A read-only table that one node computes from memory. Every role can read it, and its keyspace name is reserved.
 * Implementations are thread-safe and do not block.
 */
public interface VirtualTable {
    /** Returns the constant definition. Its id is ignored, and its column ids must be distinct. */
    Table getTable();

    /** Brings the source of the rows up to date. A query calls {@link #readRows} once this has completed. */
    default CompletableFuture<Void> refresh() {
        return CompletableFuture.completedFuture(null);
    }

    /** Returns all rows in a stable order. Each maps column names to valid values, and omits its null columns. */
    List<Map<String, byte[]>> readRows();
}
