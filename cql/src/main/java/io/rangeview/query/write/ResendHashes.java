package io.rangeview.query.write;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.codec.ByteWriter;
import io.rangeview.query.plan.Execution;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the writes of a driver that resends them after a broken connection, by the client's host, the driver's
 * timestamp and the content. Two processes of one host can send the same write in the same microsecond, and the second
 * then counts as a resend. So only idempotent writes get a hash: no conditional write, and no change to a part of a list.
 */
final class ResendHashes {
    private ResendHashes() {}

    /** Returns {@code writes} itself for a client that does not resend. */
    static List<PartitionWrite> addHashes(List<PartitionWrite> writes, Execution execution) {
        long hostHash = execution.client().resendingHostHash();
        if (hostHash == 0) {
            return writes;
        }
        return writes.stream()
                .map(write -> {
                    Table table = execution.database().getMetadata().schema().findTable(write.tableId());
                    boolean isIdentifiable = write.timestamp().source() == WriteTimestamp.Source.DRIVER
                            && write.operations().stream().allMatch(operation -> isIdempotent(operation, table));
                    return isIdentifiable ? write.withResendHash(computeHash(write, hostHash)) : write;
                })
                .toList();
    }

    /** Omits the schema version and the writer id, which differ between nodes and connections. */
    private static long computeHash(PartitionWrite write, long hostHash) {
        byte[] content = new ByteWriter()
                .writeLong(write.timestamp().micros())
                .writeVarLong(write.tableId())
                .writeList(write.partitionKey(), (value, output) -> output.writeBytes(value))
                .writeList(write.operations(), RowOperation::writeTo)
                .toByteArray();
        return Hashing.komihash5_0(hostHash).hashBytesToLong(content);
    }

    private static boolean isIdempotent(RowOperation operation, @Nullable Table table) {
        return switch (operation) {
            case RowOperation.Timestamped timestamped -> isIdempotent(timestamped.operation(), table);
            case RowOperation.Upsert upsert ->
                upsert.elementUpdates().stream()
                        .noneMatch(update -> mayBeList(table == null ? null : table.findColumn(update.columnId())));
            case RowOperation.DeleteRow _, RowOperation.DeleteRange _ -> true;
        };
    }

    private static boolean mayBeList(@Nullable Column column) {
        return column == null
                || (column.type() instanceof CollectionType type && type.kind() == CollectionType.Kind.LIST);
    }
}
