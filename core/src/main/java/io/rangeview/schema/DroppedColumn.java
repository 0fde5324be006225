package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonCreator;
import org.jspecify.annotations.Nullable;

/**
 * What a table remembers of a dropped column.
 *
 * @param typeName the CQL name of its type
 * @param kind null if unknown
 * @param droppedAtMillis the cluster time, which the check for late writes compares with its log; 0 if unknown
 */
public record DroppedColumn(String typeName, @Nullable ColumnKind kind, long droppedAtMillis) {
    /** Reads the JSON of release 0.1.0, which has only the type. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static DroppedColumn fromTypeName(String typeName) {
        return new DroppedColumn(typeName, null, 0);
    }
}
