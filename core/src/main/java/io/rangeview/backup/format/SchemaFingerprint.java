package io.rangeview.backup.format;

import io.rangeview.codec.Json;
import io.rangeview.schema.Schema;
import io.rangeview.table.row.Hashes;
import java.util.List;

/**
 * Identifies a schema. The version alone does not, because a cluster that returns to copies of its disks uses versions again.
 *
 * @param contentHash of the keyspaces and tables, or {@link #UNKNOWN_CONTENT}
 */
public record SchemaFingerprint(long version, long contentHash) {
    public static final long UNKNOWN_CONTENT = 0;

    /** Encodes {@code schema}, so call it on a worker. */
    public static SchemaFingerprint fromSchema(Schema schema) {
        return new SchemaFingerprint(
                schema.version(), Hashes.hashBytes(Json.encode(List.of(schema.keyspaces(), schema.tables()))));
    }

    public boolean hasContentHash() {
        return contentHash != UNKNOWN_CONTENT;
    }
}
