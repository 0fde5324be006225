package io.rangeview.table.apply;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.KeyVersions;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reusable reference to one view row write: to its bytes in the encoding of {@link RowMutation#writeToFeed}, or to a {@link RowMutation}.
 * Not thread-safe.
 *
 * <p>A row is <em>plain</em> if it is small and changes no large cell. Plain rows are copied from buffer to buffer, which costs less than the cache
 * misses of their objects. All others stay objects, whose arrays the views and the store share.
 */
public final class FeedRow {
    public static final int MAX_PLAIN_BYTES = 16 << 10;

    private final ByteSlice key = new ByteSlice();
    private final ByteSlice record = new ByteSlice();
    private @Nullable RowMutation mutation;
    private boolean isDelete;
    private long baseKeyHash;

    static boolean isPlain(RowMutation mutation) {
        return !mutation.changesLargeCells() && mutation.getByteCount() <= MAX_PLAIN_BYTES;
    }

    /** Encodes a plain row. {@code record} is null for a delete. */
    public static void writePlainRow(ByteSlice key, @Nullable ByteSlice record, long baseKeyHash, ByteWriter writer) {
        writer.writeVarLong(key.getLength()).writeRaw(key.getArray(), key.getOffset(), key.getLength());
        if (record == null) {
            writer.writeByte(0);
        } else {
            writer.writeVarLong(record.getLength() + 1L)
                    .writeRaw(record.getArray(), record.getOffset(), record.getLength());
        }
        writer.writeByte(0).writeByte(0).writeVarLong(baseKeyHash);
    }

    /** Refers to the row at {@code reader}, and advances past it. If that is not plain, it returns false, and both positions are undefined. */
    public boolean tryReadPlainRow(ByteReader reader) {
        mutation = null;
        int keyLength = reader.readVarInt();
        key.setBytes(reader.getArray(), reader.skip(keyLength), keyLength);
        int recordLengthPlusOne = reader.readVarInt();
        isDelete = recordLengthPlusOne == 0;
        int recordLength = isDelete ? 0 : recordLengthPlusOne - 1;
        record.setBytes(reader.getArray(), reader.skip(recordLength), recordLength);
        boolean hasLargeValues = reader.readVarInt() != 0;
        if (hasLargeValues || reader.readVarInt() != 0) {
            return false;
        }
        baseKeyHash = reader.readVarLong();
        return keyLength + recordLength <= MAX_PLAIN_BYTES;
    }

    /** Refers to {@code newMutation}, and returns this row. */
    public FeedRow setMutation(RowMutation newMutation) {
        mutation = newMutation;
        key.setBytes(newMutation.key(), 0, newMutation.key().length);
        isDelete = newMutation.record() == null;
        baseKeyHash = newMutation.baseKeyHash();
        return this;
    }

    public ByteSlice getKey() {
        return key;
    }

    public boolean isDelete() {
        return isDelete;
    }

    /** As {@link KeyVersions#hasOtherVersions}, for a row that is no delete. */
    public boolean hasOtherVersions() {
        return KeyVersions.hasOtherVersions(
                mutation == null
                        ? new ByteReader(record.getArray(), record.getOffset(), record.getLength())
                        : new ByteReader(Objects.requireNonNull(mutation.record())));
    }

    /** See {@link RowMutation#baseKeyHash}. */
    public long getBaseKeyHash() {
        return baseKeyHash;
    }

    /** See {@link RowMutation#getByteCount}. */
    public int getByteCount() {
        return mutation == null ? key.getLength() + record.getLength() : mutation.getByteCount();
    }

    public RowMutation toMutation() {
        return mutation == null ? createMutation(key, isDelete ? null : record, baseKeyHash) : mutation;
    }

    static RowMutation createMutation(ByteSlice key, @Nullable ByteSlice record, long baseKeyHash) {
        return new RowMutation(
                key.toByteArray(), record == null ? null : record.toByteArray(), List.of(), List.of(), baseKeyHash);
    }

    /** The array of a plain row must not change while {@code writes} has the row. */
    public void addTo(WriteSet writes) {
        if (mutation != null) {
            mutation.addTo(writes);
        } else if (isDelete) {
            writes.delete(Family.ROWS, key);
        } else {
            writes.putSharedRow(key, record);
        }
    }
}
