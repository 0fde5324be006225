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
 */
public record ChangeCursor(
        int clusterHash, int streamId, long firstToken, long lastToken, int epoch, long index, int ordinal)
        implements Encodable {
    /** Stands for the point before the oldest retained change. */
    public static final long EARLIEST_INDEX = -1;

    /** Stands for the point after every acknowledged write. */
    public static final long LATEST_INDEX = -2;

    /** With an index, stands for the point before the oldest retained change, and requires all changes after that entry. No image has it. */
    public static final int EARLIEST_ORDINAL = Integer.MAX_VALUE - 1;

    private static final int TEXT_FORMAT_VERSION = 1;

    public ChangeCursor withPosition(int newEpoch, long newIndex, int newOrdinal) {
        return new ChangeCursor(clusterHash, streamId, firstToken, lastToken, newEpoch, newIndex, newOrdinal);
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
        writer.writeVarLong(epoch).writeVarLong(index).writeVarLong(ordinal);
    }

    public static ChangeCursor readFrom(ByteReader reader) {
        return new ChangeCursor(
                reader.readInt(),
                reader.readVarInt(),
                reader.readLong(),
                reader.readLong(),
                reader.readVarInt(),
                reader.readVarLong(),
                reader.readVarInt());
    }
}
