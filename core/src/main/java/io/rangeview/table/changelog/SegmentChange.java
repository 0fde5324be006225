package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one base row change on one segment. A row that changes its view key has two: a delete, then an insert.
 *
 * @param removedKey the deleted view key if {@code kind} is {@code DELETE}, and otherwise null. It is empty if it must be derived from {@link
 *     RowChange#oldKeyValues}. For an index it is the 8 bytes of the term's hash
 */
public record SegmentChange(int viewId, int viewRange, long digestDelta, Kind kind, byte @Nullable [] removedKey)
        implements Encodable {
    private static final Kind[] KINDS = Kind.values();

    /** What happened under one view key. The ordinals are stored. */
    public enum Kind {
        INSERT,
        /** In format 1, which has no column masks, this also stands for an insert. */
        UPDATE,
        DELETE
    }

    public SegmentChange withDerivedKey() {
        return new SegmentChange(viewId, viewRange, digestDelta, kind, new byte[0]);
    }

    public boolean hasDerivedKey() {
        return removedKey != null && removedKey.length == 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(viewId)
                .writeVarLong(viewRange)
                .writeLong(digestDelta)
                .writeEnum(kind);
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
            return new SegmentChange(viewId, viewRange, digestDelta, kind, removedKey);
        }
        Kind kind = reader.readEnum(KINDS);
        return new SegmentChange(viewId, viewRange, digestDelta, kind, kind == Kind.DELETE ? reader.readBytes() : null);
    }
}
