package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Json;
import io.rangeview.schema.Schema;
import io.rangeview.table.PartitionWrite;
import io.rangeview.table.changelog.WriteId;
import java.util.List;

/**
 * The payload of a command entry in a range's Raft log: a tag byte, the leader's wall clock (8 bytes), and the fields.
 * Apply never reads another clock.
 */
public sealed interface Command {
    int WRITE_TAG = 1;
    int SET_SCHEMA_TAG = 2;
    int CONTINUE_DELETE_TAG = 3;
    int PURGE_TAG = 4;
    int MAX_HEADER_BYTES = 48;

    long leaderTimeMicros();

    /** A client's write. */
    record Write(long leaderTimeMicros, WriteId id, PartitionWrite write) implements Command {}

    /** Makes {@code schema} the range's schema from this index on, unless it already has a later one. */
    record SetSchema(long leaderTimeMicros, Schema schema) implements Command {}

    /** The next step of the oldest unfinished range delete. */
    record ContinueDelete(long leaderTimeMicros) implements Command {}

    /** Removes the expired tombstones of the records at {@code keys}. */
    record PurgeTombstones(long leaderTimeMicros, List<byte[]> keys) implements Command {}

    /** Encodes a {@link Write} whose {@link PartitionWrite} is already encoded. */
    static byte[] encodeWrite(long leaderTimeMicros, WriteId id, byte[] encodedWrite) {
        ByteWriter writer = new ByteWriter(MAX_HEADER_BYTES + encodedWrite.length);
        id.writeTo(writer.writeByte(WRITE_TAG).writeLong(leaderTimeMicros));
        return writer.writeRaw(encodedWrite).toByteArray();
    }

    static byte[] encodeSetSchema(long leaderTimeMicros, Schema schema) {
        return startCommand(SET_SCHEMA_TAG, leaderTimeMicros)
                .writeBytes(Json.encode(schema))
                .toByteArray();
    }

    static byte[] encodeContinueDelete(long leaderTimeMicros) {
        return startCommand(CONTINUE_DELETE_TAG, leaderTimeMicros).toByteArray();
    }

    static byte[] encodePurgeTombstones(long leaderTimeMicros, List<byte[]> keys) {
        return startCommand(PURGE_TAG, leaderTimeMicros)
                .writeList(keys, (key, output) -> output.writeBytes(key))
                .toByteArray();
    }

    static Command decode(byte[] payload) {
        ByteReader reader = new ByteReader(payload);
        int tag = reader.readByte();
        long leaderTimeMicros = reader.readLong();
        return switch (tag) {
            case WRITE_TAG -> new Write(leaderTimeMicros, WriteId.readFrom(reader), PartitionWrite.readFrom(reader));
            case SET_SCHEMA_TAG -> new SetSchema(leaderTimeMicros, Json.decode(reader.readBytes(), Schema.class));
            case CONTINUE_DELETE_TAG -> new ContinueDelete(leaderTimeMicros);
            case PURGE_TAG -> new PurgeTombstones(leaderTimeMicros, reader.readList(ByteReader::readBytes));
            default -> throw new DecodingException("unknown command tag " + tag);
        };
    }

    private static ByteWriter startCommand(int tag, long leaderTimeMicros) {
        return new ByteWriter().writeByte(tag).writeLong(leaderTimeMicros);
    }
}
