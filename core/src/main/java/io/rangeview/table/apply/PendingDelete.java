package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.WriteId;
import java.util.List;

/**
 * The range deletes of one write whose tombstones are written and whose rows are not all removed yet. The leader proposes
 * steps until it is finished, even if its coordinator is gone.
 *
 * @param remainders not empty, and all in one partition
 */
record PendingDelete(WriteId id, List<Remainder> remainders) implements Encodable {
    /** The keys that one range delete has not reached. */
    record Remainder(KeyRange keys, WriteOrder order) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            keys.writeTo(writer);
            order.writeTo(writer);
        }

        static Remainder readFrom(ByteReader reader) {
            return new Remainder(KeyRange.readFrom(reader), WriteOrder.readFrom(reader));
        }
    }

    byte[] getPartitionPrefix() {
        return RowKeys.getPartitionPrefix(remainders.getFirst().keys().start());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeList(remainders, Remainder::writeTo);
    }

    static PendingDelete readFrom(ByteReader reader) {
        return new PendingDelete(WriteId.readFrom(reader), reader.readList(Remainder::readFrom));
    }
}
