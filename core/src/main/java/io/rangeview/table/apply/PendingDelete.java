package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.WriteId;
import java.util.List;

/**
 * A range delete whose tombstone is written and whose rows in {@code remainingKeys} are not yet removed. The leader
 * proposes steps until it is finished, even if its coordinator is gone.
 *
 * @param remainingKeys not empty, and all in one partition
 */
record PendingDelete(WriteId id, WriteOrder order, List<KeyRange> remainingKeys) implements Encodable {
    byte[] getPartitionPrefix() {
        return RowKeys.getPartitionPrefix(remainingKeys.getFirst().start());
    }

    boolean hasId(WriteId otherId) {
        return id.sessionId() == otherId.sessionId() && id.sequence() == otherId.sequence();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        id.writeTo(writer);
        order.writeTo(writer);
        writer.writeList(remainingKeys, KeyRange::writeTo);
    }

    static PendingDelete readFrom(ByteReader reader) {
        return new PendingDelete(
                WriteId.readFrom(reader), WriteOrder.readFrom(reader), reader.readList(KeyRange::readFrom));
    }
}
