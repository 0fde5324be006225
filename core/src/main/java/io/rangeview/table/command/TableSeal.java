package io.rangeview.table.command;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.protobuf.ProtobufMessage;
import java.util.List;

/**
 * What a bulk load has stored in the staged tables of one range. Its log entry makes those rows count; see {@link io.rangeview.table.load}.
 *
 * @param tables by ascending id; not empty
 * @param firstExpirySeconds the earliest entry of the expiry indexes, or {@link Long#MAX_VALUE}
 * @param rowBounds the encoded {@code RowBounds} of the rows. Replicas may compute different ones
 * @param hasOmittedRows whether the load has left rows to the log, because they need an edit
 */
public record TableSeal(
        List<SealedTable> tables,
        long firstExpirySeconds,
        byte[] rowBounds,
        long rowCount,
        long byteCount,
        boolean hasOmittedRows)
        implements ProtobufMessage {
    /** The digests of one table and of its expiry index. */
    public record SealedTable(int tableId, long digest, long expiryDigest, List<Integer> largeColumnIds)
            implements ProtobufMessage {}

    public static TableSeal readFrom(ByteReader reader) {
        TableSeal seal = ProtobufMessage.readMessage(reader, TableSeal.class);
        if (seal.tables().isEmpty()) {
            throw new DecodingException("a seal must have a table");
        }
        return seal;
    }

    public List<Integer> listTableIds() {
        return tables.stream().map(SealedTable::tableId).toList();
    }
}
