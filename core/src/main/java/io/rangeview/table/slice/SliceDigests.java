package io.rangeview.table.slice;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.EntryChanges;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.edit.ReadPartitions;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The digests of some tables of one range, divided by token into equal slices. Each has the low 32 bits of the sum of its records' hashes. Not
 * thread-safe.
 *
 * <p>Invariant: a slice's digest is that of a scan that matched the table's digest, plus the digest deltas of all later entries in the slice.
 */
public final class SliceDigests {
    private static final int MAX_SLICE_BIT_COUNT = 20;

    private final RangeKeyspace keyspace;
    private final Int2ObjectHashMap<int[]> digestsByTableId = new Int2ObjectHashMap<>();

    public SliceDigests(RangeKeyspace keyspace) {
        this.keyspace = keyspace;
    }

    /** Returns the highest slice count of a table. {@link ReadPartitions} keeps only the high bits of a token. */
    public static int getMaxSliceCount(RangeKeyspace keyspace) {
        return 1 << Math.min(MAX_SLICE_BIT_COUNT, ReadPartitions.TOKEN_BIT_COUNT - getRangeBitCount(keyspace));
    }

    /** Gives a table digests of zero. {@code sliceCount} is a power of two from 2 to {@link #getMaxSliceCount}. */
    public void addTable(int tableId, int sliceCount) {
        if (sliceCount < 2 || sliceCount > getMaxSliceCount(keyspace) || Integer.bitCount(sliceCount) != 1) {
            throw new DecodingException("the slice count of table " + tableId + " must be a power of two from 2 to "
                    + getMaxSliceCount(keyspace) + ", got " + sliceCount);
        }
        digestsByTableId.put(tableId, new int[sliceCount]);
    }

    public void removeTables(IntPredicate tableIdPredicate) {
        listTableIds().stream().filter(tableIdPredicate::test).forEach(digestsByTableId::remove);
    }

    public boolean isEmpty() {
        return digestsByTableId.isEmpty();
    }

    /** Returns the ids of the tables that have slices, in ascending order. */
    public List<Integer> listTableIds() {
        return digestsByTableId.keySet().stream().sorted().toList();
    }

    /** Returns 0 if the table has no slices. */
    public int getSliceCount(int tableId) {
        int[] digests = digestsByTableId.get(tableId);
        return digests == null ? 0 : digests.length;
    }

    public long countBytes() {
        return digestsByTableId.values().stream()
                .mapToLong(digests -> (long) Integer.BYTES * digests.length)
                .sum();
    }

    /** Requires that the table has slices, like the next three methods. */
    public int getSliceIndex(int tableId, long token) {
        return getSliceIndex(token, getSliceCount(tableId));
    }

    public KeyRange getKeys(int tableId, int sliceIndex) {
        int widthBitCount = getWidthBitCount(getSliceCount(tableId));
        long firstToken = getFirstToken() + ((long) sliceIndex << widthBitCount);
        return RowKeys.getTokenKeyRange(tableId, firstToken, firstToken + (1L << widthBitCount) - 1);
    }

    public int getDigest(int tableId, int sliceIndex) {
        return getDigests(tableId)[sliceIndex];
    }

    /** Returns the low bits of the table's digest that its slices imply. */
    public int sumDigests(int tableId) {
        return Arrays.stream(getDigests(tableId)).sum();
    }

    /** Does nothing unless the table of {@code rowKey} has slices. */
    public void addDelta(byte[] rowKey, long digestDelta) {
        int[] digests = digestsByTableId.get(RowKeys.getTableId(rowKey));
        if (digests != null) {
            digests[getSliceIndex(RowKeys.getToken(rowKey), digests.length)] += (int) digestDelta;
        }
    }

    /** Adds the digest deltas of an entry, multiplied by {@code sign}. */
    public void addEntry(EntryChanges changes, int sign) {
        for (int index = 0; index < changes.rowChanges().size(); index++) {
            RowChange change = changes.rowChanges().get(index);
            addDelta(change.rowKey(), sign * change.digestDelta());
        }
    }

    /** As {@link #addEntry}, for all entries after {@code afterIndex}. It returns false if they are trimmed, and blocks on the disk. */
    public boolean addEntries(ChangeLog changeLog, long afterIndex, int sign) {
        return changeLog.visitEntries(afterIndex, (_, changes) -> {
            addEntry(changes, sign);
            return true;
        });
    }

    /** Replaces the tables of {@code base} by their sums with {@code deltas}. It takes over the arrays of {@code base}. */
    public void putSums(SliceDigests base, SliceDigests deltas) {
        for (int tableId : base.listTableIds()) {
            int[] digests = base.getDigests(tableId);
            int[] addends = deltas.getDigests(tableId);
            Arrays.setAll(digests, index -> digests[index] + addends[index]);
            digestsByTableId.put(tableId, digests);
        }
    }

    public SliceDigests copyDigests() {
        SliceDigests copy = new SliceDigests(keyspace);
        listTableIds()
                .forEach(tableId ->
                        copy.digestsByTableId.put(tableId, getDigests(tableId).clone()));
        return copy;
    }

    /** Returns the same slices with digests of zero. */
    public SliceDigests copyLayout() {
        SliceDigests copy = new SliceDigests(keyspace);
        listTableIds().forEach(tableId -> copy.addTable(tableId, getSliceCount(tableId)));
        return copy;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(digestsByTableId.size());
        for (int tableId : listTableIds()) {
            writer.writeVarLong(tableId).writeVarLong(getSliceCount(tableId));
            for (int digest : getDigests(tableId)) {
                writer.writeInt(digest);
            }
        }
    }

    static SliceDigests readFrom(ByteReader reader, RangeKeyspace keyspace) {
        SliceDigests slices = new SliceDigests(keyspace);
        for (int tableCount = reader.readVarInt(); tableCount > 0; tableCount--) {
            int tableId = reader.readVarInt();
            slices.addTable(tableId, reader.readVarInt());
            Arrays.setAll(slices.getDigests(tableId), _ -> reader.readInt());
        }
        return slices;
    }

    private int[] getDigests(int tableId) {
        return requireNonNull(digestsByTableId.get(tableId));
    }

    private int getSliceIndex(long token, int sliceCount) {
        return (int) ((token - getFirstToken()) >>> getWidthBitCount(sliceCount)) & (sliceCount - 1);
    }

    private long getFirstToken() {
        return keyspace.layout().getFirstToken(keyspace.range());
    }

    /** Returns the base-2 logarithm of the number of tokens in one slice. */
    private int getWidthBitCount(int sliceCount) {
        return Long.SIZE - getRangeBitCount(keyspace) - Integer.numberOfTrailingZeros(sliceCount);
    }

    private static int getRangeBitCount(RangeKeyspace keyspace) {
        return Integer.numberOfTrailingZeros(keyspace.layout().rangeCount());
    }
}
