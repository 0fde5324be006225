package io.rangeview.query.api;

import io.rangeview.schema.Table;
import java.util.List;
import java.util.Map;

/**
 * A read-only table that one node computes from memory. Every role can read it, and its keyspace name is reserved.
 * Implementations are thread-safe and do not block.
 */
public interface VirtualTable {
    /** Returns the constant definition. Its id is ignored, and its column ids must be distinct. */
    Table getTable();

    /** Returns all rows in a stable order. Each maps column names to valid values, and omits its null columns. */
    List<Map<String, byte[]>> readRows();
}
