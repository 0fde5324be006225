package io.rangeview.table.apply;

import io.rangeview.schema.Schema;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Lets ranges share one {@link RangeSchema} for each schema. Apply moves from range to range, so a copy for each would
 * never be in the CPU's cache. A new schema is also encoded and decoded only once. Thread-safe.
 */
public final class SchemaCache {
    private static final int MAX_SCHEMA_COUNT = 4;

    private final ArrayDeque<RangeSchema> recentSchemas = new ArrayDeque<>();

    public RangeSchema getRangeSchema(Schema schema) {
        return findOrAdd(candidate -> candidate.getSchema().equals(schema), () -> new RangeSchema(schema));
    }

    /** Decodes {@code encodedSchema}, unless another range has just done so. */
    RangeSchema decodeSchema(byte[] encodedSchema) {
        return findOrAdd(
                candidate -> Arrays.equals(candidate.getEncodedSchema(), encodedSchema),
                () -> RangeSchema.decodeSchema(encodedSchema));
    }

    private synchronized RangeSchema findOrAdd(Predicate<RangeSchema> isMatch, Supplier<RangeSchema> factory) {
        for (RangeSchema candidate : recentSchemas) {
            if (isMatch.test(candidate)) {
                return candidate;
            }
        }
        recentSchemas.addFirst(factory.get());
        if (recentSchemas.size() > MAX_SCHEMA_COUNT) {
            recentSchemas.removeLast();
        }
        return recentSchemas.getFirst();
    }
}
