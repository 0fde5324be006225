package io.rangeview.metrics;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyFormatter;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.ViewBuckets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names a partition, or one bucket of a view's partition, in bounded memory. Two ids are equal if their table and token
 * are.
 *
 * @param keyPrefix at most {@link #MAX_KEY_BYTES} of a stored key in the partition
 */
public record PartitionId(int tableId, long token, byte[] keyPrefix) {
    static final int MAX_KEY_BYTES = 1024;

    public static PartitionId fromPartitionKey(int tableId, List<byte[]> partitionKey) {
        byte[] serializedKey = Tokens.serializePartitionKey(partitionKey);
        long token = Tokens.computeToken(serializedKey);
        byte[] key = new ByteWriter()
                .writeRaw(RowKeys.getTokenKeyRange(tableId, token, token).start())
                .writeBytes(serializedKey)
                .toByteArray();
        return new PartitionId(tableId, token, truncateKey(key));
    }

    /** Returns the partition of a stored key, or null if {@code key} is too short to name one. */
    public static @Nullable PartitionId fromRowKey(byte[] key) {
        return key.length <= RowKeys.TOKEN_PREFIX_BYTES
                ? null
                : new PartitionId(RowKeys.getTableId(key), RowKeys.getToken(key), truncateKey(key));
    }

    /** Returns a restriction that selects the partition, such as {@code depot = 7}, or its token if the key is long. */
    public String formatKey(Table table) {
        long plainToken = token;
        try {
            byte[] plainKey = ViewBuckets.findBuckets(table) == null ? keyPrefix : ViewBuckets.toPlainKey(keyPrefix);
            plainToken = RowKeys.getToken(plainKey);
            if (table.isIndex()) {
                return "hash of the value = " + plainToken;
            }
            ByteReader reader = new ByteReader(plainKey);
            reader.skip(RowKeys.TOKEN_PREFIX_BYTES);
            return KeyFormatter.formatPartitionKey(table, reader.readBytes());
        } catch (RuntimeException _) {
            // The key was truncated. A damaged one must not fail the status either, which runs on the event loop.
            List<String> columnNames =
                    table.partitionKey().stream().map(Column::name).toList();
            return "token(" + String.join(", ", columnNames) + ") = " + plainToken;
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof PartitionId id && tableId == id.tableId && token == id.token;
    }

    @Override
    public int hashCode() {
        return 31 * tableId + Long.hashCode(token);
    }

    private static byte[] truncateKey(byte[] key) {
        return Arrays.copyOf(key, Math.min(key.length, MAX_KEY_BYTES));
    }
}
