package io.rangeview.coordinator;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.request.EncodedWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.table.changelog.WriteId;

/** What a coordinator asks of one replica of a range. */
sealed interface RangeRequest extends Encodable {
    int WRITE_TAG = 0;
    int BASE_READ_TAG = 1;
    int VIEW_READ_TAG = 2;
    int SCHEMA_BARRIER_TAG = 3;
    int LARGE_COLUMNS_TAG = 9;

    /**
     * A write for the leader.
     *
     * @param messageNumber rises with each write message of a shard, so that a duplicate of a refused one is ignored
     */
    record Write(WriteId id, long messageNumber, EncodedWrite write) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            id.writeTo(writer.writeByte(WRITE_TAG));
            write.writeTo(writer.writeVarLong(messageNumber));
        }
    }

    /** A read that sees every acknowledged write (invariant I2). Any replica serves it. */
    record BaseRead(ReadRequest read) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            read.writeTo(writer.writeByte(BASE_READ_TAG));
        }
    }

    /** A read through the freshness gate. */
    record ViewRead(ReadRequest read, boolean isRecentProofRequired) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            read.writeTo(writer.writeByte(VIEW_READ_TAG));
            writer.writeBoolean(isRecentProofRequired);
        }
    }

    /** Succeeds once the range's log has committed {@code schemaVersion}. */
    record SchemaBarrier(long schemaVersion) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SCHEMA_BARRIER_TAG).writeVarLong(schemaVersion);
        }
    }

    /** Returns one row for each column of the table that has ever held a large cell: the column id as an int. */
    record LargeColumnsRead(int tableId) implements RangeRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(LARGE_COLUMNS_TAG).writeVarLong(tableId);
        }
    }

    static RangeRequest readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case WRITE_TAG -> new Write(WriteId.readFrom(reader), reader.readVarLong(), EncodedWrite.readFrom(reader));
            case BASE_READ_TAG -> new BaseRead(ReadRequest.readFrom(reader));
            case VIEW_READ_TAG -> new ViewRead(ReadRequest.readFrom(reader), reader.readBoolean());
            case SCHEMA_BARRIER_TAG -> new SchemaBarrier(reader.readVarLong());
            case LARGE_COLUMNS_TAG -> new LargeColumnsRead(reader.readVarInt());
            default -> throw new DecodingException("unknown range request tag " + tag);
        };
    }
}
