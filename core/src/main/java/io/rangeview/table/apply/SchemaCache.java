package io.rangeview.table.apply;

import io.rangeview.schema.Schema;
import java.util.ArrayDeque;

/**
 * Lets ranges share one {@link RangeSchema} for each schema. Apply moves from range to range, so a copy for each would
 * never be in the CPU's cache. Thread-safe.
 */
public final class SchemaCache {
    private static final int MAX_SCHEMA_COUNT = 4;

    private final ArrayDeque<RangeSchema> recentSchemas = new ArrayDeque<>();

    synchronized RangeSchema getRangeSchema(Schema schema) {
        for (RangeSchema candidate : recentSchemas) {
            if (candidate.getSchema().equals(schema)) {
                return candidate;
            }
        }
        recentSchemas.addFirst(new RangeSchema(schema));
        if (recentSchemas.size() > MAX_SCHEMA_COUNT) {
            recentSchemas.removeLast();
        }
        return recentSchemas.getFirst();
    }
}
