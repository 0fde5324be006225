package io.rangeview.table.state;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.protobuf.ProtobufMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link RangeState}: {@code [0x80][0x00][version:1][message]}. Each array is one part in its own
 * encoding, most of which the change log shares. An {@link UnversionedCheckpoint} starts with a varint, which never has those two bytes.
 */
record Checkpoint(
        int epoch,
        long index,
        long term,
        byte[] membership,
        long chain,
        long leaderTimeMicros,
        long changeLogBytes,
        byte[] tableDigests,
        byte[] largeColumns,
        byte[] sessions,
        byte[] pendingWork,
        byte[] recentWrites,
        byte[] batchDecisions,
        byte[] rowBounds,
        byte[] attemptMarks,
        byte[] intents,
        List<DeferredColumnDrops.Drop> deferredDrops,
        List<DeferredTruncations.Truncation> deferredTruncations,
        @Nullable Long entryTimestampMicros,
        List<Integer> sealedTableIds,
        @Nullable Long lastSealIndex)
        implements ProtobufMessage {
    /** The entry format that was current when the encoding of a part last changed. A new part needs no new version. */
    static final int VERSION = 6;

    private static final int PREFIX_FIRST_BYTE = 0x80;

    static Checkpoint decodeCheckpoint(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        if (reader.readByte() != PREFIX_FIRST_BYTE || reader.readByte() != 0) {
            return UnversionedCheckpoint.convertCheckpoint(bytes);
        }
        int version = reader.readByte();
        if (version != VERSION) {
            throw new DecodingException("a range checkpoint has version " + version + ", expected " + VERSION);
        }
        Checkpoint checkpoint = ProtobufMessage.readMessage(reader, Checkpoint.class);
        checkEnd(reader);
        return checkpoint;
    }

    static void checkEnd(ByteReader reader) {
        if (reader.hasRemaining()) {
            throw new DecodingException(reader.getRemaining() + " bytes follow a range checkpoint");
        }
    }

    byte[] encodeCheckpoint() {
        ByteWriter writer =
                new ByteWriter().writeByte(PREFIX_FIRST_BYTE).writeByte(0).writeByte(VERSION);
        writeTo(writer);
        return writer.finishArray();
    }
}
