package io.rangeview.admin.service;

import io.rangeview.backup.format.BackupException;
import io.rangeview.codec.Json;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;

/** Applies the limits of schema statements to the schema that a restore would leave. */
public final class RestoreLimits {
    private RestoreLimits() {}

    /** Throws a {@link BackupException} if {@code schema}, which succeeds {@code oldSchema}, exceeds a limit. Retained tables do not count. */
    public static void checkLimits(Schema oldSchema, Schema schema) {
        try {
            checkCounts(oldSchema, schema.replaceRemovals(List.of()));
        } catch (QueryException exception) {
            throw BackupException.createInvalid(String.valueOf(exception.getMessage()));
        }
    }

    private static void checkCounts(Schema oldSchema, Schema schema) {
        QueryLimits.checkLimit("the number of keyspaces", schema.keyspaces().size(), QueryLimits.MAX_KEYSPACE_COUNT);
        for (Keyspace keyspace : schema.keyspaces()) {
            QueryLimits.checkLimit(
                    "the number of types in keyspace " + keyspace.name(),
                    keyspace.userTypes().size(),
                    QueryLimits.MAX_USER_TYPE_COUNT);
        }
        for (Table view : schema.getViews()) {
            if (oldSchema.findTable(view.id()) == null) {
                QueryLimits.checkLimit(
                        "the length of the view name " + view.name(),
                        (view.isIndex() ? view.getIndex().name() : view.name()).length(),
                        QueryLimits.MAX_TABLE_NAME_LENGTH);
            }
        }
        int byteCount = Json.encode(schema).length;
        if (schema.tables().size() > QueryLimits.MAX_TABLE_COUNT || byteCount > QueryLimits.MAX_SCHEMA_BYTES) {
            throw BackupException.createInvalid(
                    "the schema would have %d tables and views in %d bytes, and the limits are %d and %d"
                            .formatted(
                                    schema.tables().size(),
                                    byteCount,
                                    QueryLimits.MAX_TABLE_COUNT,
                                    QueryLimits.MAX_SCHEMA_BYTES));
        }
    }
}
