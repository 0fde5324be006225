package io.rangeview.table.statistics;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.schema.KeyFormatter;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Tokens;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names a partition in bounded memory.
 *
 * @param hexKey the serialized partition key, or the empty string if it exceeds {@link #MAX_KEY_BYTES}
 */
public record PartitionId(int tableId, long token, String hexKey) {
    static final int MAX_KEY_BYTES = 256;

    public static PartitionId fromPartitionKey(int tableId, List<byte[]> partitionKey) {
        byte[] serializedKey = Tokens.serializePartitionKey(partitionKey);
        return new PartitionId(tableId, Tokens.computeToken(serializedKey), encodeKey(serializedKey));
    }

    /** Returns the partition of a key in the format of {@link RowKeys}, or null if {@code key} names none. */
    public static @Nullable PartitionId fromRowKey(byte[] key) {
        if (key.length <= RowKeys.TOKEN_PREFIX_BYTES) {
            return null;
        }
        try {
            ByteReader reader = new ByteReader(key);
            reader.skip(RowKeys.TOKEN_PREFIX_BYTES);
            return new PartitionId(RowKeys.getTableId(key), RowKeys.getToken(key), encodeKey(reader.readBytes()));
        } catch (DecodingException _) {
            return null;
        }
    }

    /** Returns a restriction that selects the partition, such as {@code depot = 7}. */
    public String formatKey(Table table) {
        if (!hexKey.isEmpty()) {
            try {
                return KeyFormatter.formatPartitionKey(table, HexFormat.of().parseHex(hexKey));
            } catch (RuntimeException _) {
                // A damaged key must not fail the status request, which runs on the event loop.
            }
        }
        return "token = " + token;
    }

    private static String encodeKey(byte[] serializedKey) {
        return serializedKey.length > MAX_KEY_BYTES ? "" : HexFormat.of().formatHex(serializedKey);
    }
}
