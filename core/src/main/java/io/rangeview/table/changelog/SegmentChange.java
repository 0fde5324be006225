package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one base row change on one segment. A row that changes its view key has two: a delete, then an insert.
 *
 * @param removedKey the deleted view key if {@code kind} is {@code DELETE}, and otherwise null. It is empty if it must be derived from {@link
 *     RowChange#oldKeyValues}. For an index it is the 8 bytes of the term's hash
 * @param tokenPrefix the {@link #TOKEN_PREFIX_BIT_COUNT} high bits of the view key's token, with the sign bit inverted. They name its segment
 *     for any number of ranges. {@link #NO_TOKEN_PREFIX} before entry format 8
 */
public record SegmentChange(
        int viewId, int viewRange, long digestDelta, Kind kind, byte @Nullable [] removedKey, int tokenPrefix)
        implements Encodable {
    public static final int TOKEN_PREFIX_BIT_COUNT = 14;
    public static final int NO_TOKEN_PREFIX = -1;

    /** In the byte of the kind. Two bytes with the prefix then follow it. */
    private static final int TOKEN_PREFIX_FLAG = 0x80;

    private static final Kind[] KINDS = Kind.values();

    /** What happened under one view key. The ordinals are stored. */
    public enum Kind {
        INSERT,
        /** In format 1, which has no column masks, this also stands for an insert. */
        UPDATE,
        DELETE
    }

    public static int getTokenPrefix(long token) {
        return (int) ((token ^ Long.MIN_VALUE) >>> (Long.SIZE - TOKEN_PREFIX_BIT_COUNT));
    }

    public SegmentChange withDerivedKey() {
        return new SegmentChange(viewId, viewRange, digestDelta, kind, new byte[0], tokenPrefix);
    }

    public boolean hasDerivedKey() {
        return removedKey != null && removedKey.length == 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(viewId).writeVarLong(viewRange).writeLong(digestDelta);
        if (tokenPrefix == NO_TOKEN_PREFIX) {
            writer.writeEnum(kind);
        } else {
            writer.writeByte(TOKEN_PREFIX_FLAG | kind.ordinal())
                    .writeByte(tokenPrefix >>> Byte.SIZE)
                    .writeByte(tokenPrefix);
        }
        if (removedKey != null) {
            writer.writeBytes(removedKey);
        }
    }

    static SegmentChange readFrom(ByteReader reader, int formatVersion) {
        int viewId = reader.readVarInt();
        int viewRange = reader.readVarInt();
        long digestDelta = reader.readLong();
        if (formatVersion == 1) {
            byte[] removedKey = reader.readNullableBytes();
            Kind kind = removedKey == null ? Kind.UPDATE : Kind.DELETE;
            return new SegmentChange(viewId, viewRange, digestDelta, kind, removedKey, NO_TOKEN_PREFIX);
        }
        int kindByte = reader.readByte();
        int ordinal = kindByte & ~TOKEN_PREFIX_FLAG;
        if (ordinal >= KINDS.length) {
            throw new DecodingException(
                    "the kind of a segment change must be below " + KINDS.length + ", got " + ordinal);
        }
        int tokenPrefix = kindByte == ordinal ? NO_TOKEN_PREFIX : reader.readByte() << Byte.SIZE | reader.readByte();
        byte[] removedKey = KINDS[ordinal] == Kind.DELETE ? reader.readBytes() : null;
        return new SegmentChange(viewId, viewRange, digestDelta, KINDS[ordinal], removedKey, tokenPrefix);
    }
}
