package io.rangeview.request.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A point in the change stream of one token range, which every replica of the range can continue.
 *
 * @param clusterHash tells the cursors of different clusters apart
 * @param epoch of the range. A recovery starts another, in which the same index can have other changes
 * @param index with {@code ordinal}, the position of the last change that was read; or {@link #EARLIEST_INDEX} or {@link #LATEST_INDEX}
 * @param changeMicros the time of that change, or 0. After an earlier copy has replaced the cluster, the position can have another change or none
 */
public record ChangeCursor(
        int clusterHash,
        int streamId,
        long firstToken,
        long lastToken,
        int epoch,
        long index,
        int ordinal,
        long changeMicros)
        implements Encodable {
    /** Stands for the point before the oldest retained change. */
    public static final long EARLIEST_INDEX = -1;

    /** Stands for the point after every acknowledged write. */
    public static final long LATEST_INDEX = -2;

    /** With an index, stands for the point before the oldest retained change, and requires all changes after that entry. No image has it. */
    public static final int EARLIEST_ORDINAL = Integer.MAX_VALUE - 1;

    private static final int TEXT_FORMAT_VERSION = 1;

    /** Added to the encoded ordinal if {@code changeMicros} follows, which needs feature version 7. */
    private static final long TIME_FLAG = 1L << 31;

    public ChangeCursor withPosition(int newEpoch, long newIndex, int newOrdinal, long newChangeMicros) {
        return new ChangeCursor(
                clusterHash, streamId, firstToken, lastToken, newEpoch, newIndex, newOrdinal, newChangeMicros);
    }

    public boolean hasPosition() {
        return index >= 0;
    }

    /** Returns the text that clients store: a version, the fields and their CRC, in Base64. */
    public byte[] encodeText() {
        ByteWriter writer = new ByteWriter().writeByte(TEXT_FORMAT_VERSION);
        writeTo(writer);
        CRC32C checksum = new CRC32C();
        checksum.update(writer.getArray(), 0, writer.getLength());
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encode(writer.writeInt((int) checksum.getValue()).toByteArray());
    }

    /** Returns null unless {@code text} is a result of {@link #encodeText}. */
    public static @Nullable ChangeCursor parseText(byte[] text) {
        try {
            ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text));
            reader.readByte();
            ChangeCursor cursor = readFrom(reader);
            return cursor.index >= LATEST_INDEX && Arrays.equals(cursor.encodeText(), text) ? cursor : null;
        } catch (IllegalArgumentException | DecodingException _) {
            return null;
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeInt(clusterHash)
                .writeVarLong(streamId)
                .writeLong(firstToken)
                .writeLong(lastToken);
        writer.writeVarLong(epoch).writeVarLong(index);
        if (changeMicros == 0) {
            writer.writeVarLong(ordinal);
        } else {
            writer.writeVarLong(ordinal + TIME_FLAG).writeVarLong(changeMicros);
        }
    }

    public static ChangeCursor readFrom(ByteReader reader) {
        int clusterHash = reader.readInt();
        int streamId = reader.readVarInt();
        long firstToken = reader.readLong();
        long lastToken = reader.readLong();
        int epoch = reader.readVarInt();
        long index = reader.readVarLong();
        long flaggedOrdinal = reader.readVarLong();
        if (flaggedOrdinal < 0 || flaggedOrdinal >= 2 * TIME_FLAG) {
            throw new DecodingException("a cursor has the ordinal " + flaggedOrdinal);
        }
        long changeMicros = flaggedOrdinal < TIME_FLAG ? 0 : reader.readVarLong();
        return new ChangeCursor(
                clusterHash,
                streamId,
                firstToken,
                lastToken,
                epoch,
                index,
                (int) (flaggedOrdinal % TIME_FLAG),
                changeMicros);
    }
}
