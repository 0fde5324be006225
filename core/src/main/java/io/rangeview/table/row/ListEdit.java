package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.List;

/**
 * What a list retains of a write that assigned it, removed values from it or named an index.
 *
 * <pre>
 * stamp, flags (1 byte), hash (4)
 * with an index flag: whether there is a barrier (1 byte), and then its distance below the timestamp (varint)
 * with REMOVES_VALUES: count (varint) and hashes (8 each)
 * </pre>
 *
 * @param stamp has the write's driver timestamp, writer and log time
 * @param hash of its operations on the list, except appends
 * @param barrierMicros an append of its writer with a lower timestamp would precede an element that it has named by index
 * @param removedHashes of the values that it removed. With {@link #REMOVES_VALUES}, an empty list stands for every value
 */
public record ListEdit(Stamp stamp, int flags, int hash, long barrierMicros, List<Long> removedHashes) {
    public static final int ASSIGNS = 1;
    public static final int SETS_INDEX = 1 << 1;
    public static final int DELETES_INDEX = 1 << 2;
    public static final int REMOVES_VALUES = 1 << 3;

    /** A driver may send the write again, so an equal write with its timestamp may be another attempt. */
    public static final int IS_IDEMPOTENT = 1 << 4;

    /** It stands for several edits. The stamp and the hash are those of the latest, and the flags those of all. */
    public static final int IS_SUMMARY = 1 << 5;

    public static final int USES_INDEX = SETS_INDEX | DELETES_INDEX;
    public static final long NO_BARRIER = Long.MIN_VALUE;

    public boolean hasAnyFlag(int mask) {
        return (flags & mask) != 0;
    }

    public ListEdit withFlags(int newFlags) {
        return new ListEdit(stamp, newFlags, hash, barrierMicros, removedHashes);
    }

    void writeTo(StampWriter stamps, ByteWriter writer) {
        stamps.writeStamp(stamp, writer);
        writer.writeByte(flags).writeInt(hash);
        if (hasAnyFlag(USES_INDEX)) {
            writer.writeBoolean(barrierMicros != NO_BARRIER);
            if (barrierMicros != NO_BARRIER) {
                writer.writeVarLong(stamp.micros() - barrierMicros);
            }
        }
        if (hasAnyFlag(REMOVES_VALUES)) {
            writer.writeList(removedHashes, (removedHash, output) -> output.writeLong(removedHash));
        }
    }

    static ListEdit readFrom(StampTable stamps, ByteReader reader) {
        Stamp stamp = stamps.readStamp(reader);
        int flags = reader.readByte();
        int hash = reader.readInt();
        boolean hasBarrier = (flags & USES_INDEX) != 0 && reader.readBoolean();
        return new ListEdit(
                stamp,
                flags,
                hash,
                hasBarrier ? stamp.micros() - reader.readVarLong() : NO_BARRIER,
                (flags & REMOVES_VALUES) == 0 ? List.of() : reader.readList(ByteReader::readLong));
    }
}
