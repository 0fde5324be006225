package io.rangeview.table;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One operation of a {@link PartitionWrite}. {@code clustering} holds a valid value for every clustering column. */
public sealed interface RowOperation extends Encodable {
    int UPSERT_TAG = 0;
    int DELETE_ROW_TAG = 1;
    int DELETE_RANGE_TAG = 2;

    /** A new value of a regular column. A null {@code value} deletes the cell. */
    record Assignment(int columnId, byte @Nullable [] value) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(columnId).writeNullableBytes(value);
        }

        static Assignment readFrom(ByteReader reader) {
            return new Assignment(reader.readVarInt(), reader.readNullableBytes());
        }
    }

    /** Sets cells. With {@code isInsert}, the row stays live while all its regular columns are null. */
    record Upsert(List<byte[]> clustering, boolean isInsert, List<Assignment> assignments) implements RowOperation {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(UPSERT_TAG).writeList(clustering, (value, output) -> output.writeBytes(value));
            writer.writeBoolean(isInsert).writeList(assignments, Assignment::writeTo);
        }
    }

    /** Deletes one row. In a table without clustering columns, this is also how a partition is deleted. */
    record DeleteRow(List<byte[]> clustering) implements RowOperation {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(DELETE_ROW_TAG).writeList(clustering, (value, output) -> output.writeBytes(value));
        }
    }

    /** Deletes the partition's rows whose keys are in {@code keys}. Only for tables with clustering columns. */
    record DeleteRange(KeyRange keys) implements RowOperation {
        @Override
        public void writeTo(ByteWriter writer) {
            keys.writeTo(writer.writeByte(DELETE_RANGE_TAG));
        }
    }

    static RowOperation readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case UPSERT_TAG ->
                new Upsert(
                        reader.readList(ByteReader::readBytes),
                        reader.readBoolean(),
                        reader.readList(Assignment::readFrom));
            case DELETE_ROW_TAG -> new DeleteRow(reader.readList(ByteReader::readBytes));
            case DELETE_RANGE_TAG -> new DeleteRange(KeyRange.readFrom(reader));
            default -> throw new DecodingException("unknown row operation tag " + tag);
        };
    }
}
