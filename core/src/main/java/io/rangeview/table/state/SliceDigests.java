package io.rangeview.table.state;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.DecodingException;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.RangeKeyspace;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The digests of some large tables of one range, divided by token into equal <em>slices</em>. A sole survivor then checks only the slices
 * that its unconfirmed entries have changed. See journal/design/slice-digests.md. Not thread-safe.
 *
 * <p>Invariant: a slice's digest is that of a scan that matched the table's digest, plus the digest deltas of all later entries in the slice. So the
 * slices of a table add up to its digest. They decide no outcome, and replicas may differ in them.
 */
public final class SliceDigests {
    /** Each checkpoint of the range stores 8 bytes for each. */
    public static final int MAX_SLICE_COUNT = 4096;

    private final RangeKeyspace keyspace;
    private final Int2ObjectHashMap<long[]> digestsByTableId = new Int2ObjectHashMap<>();

    /** The stored form of one table's slices, in token order. */
    record TableSlices(int tableId, long[] digests) implements ProtobufMessage {}

    /** Creates digests of zero. Each slice count is a power of two from 2 to {@link #MAX_SLICE_COUNT}. */
    public SliceDigests(RangeKeyspace keyspace, Map<Integer, Integer> sliceCountsByTableId) {
        this.keyspace = keyspace;
        sliceCountsByTableId.forEach((tableId, sliceCount) -> putTable(new TableSlices(tableId, new long[sliceCount])));
    }

    /** Returns the ids of the tables that have slices, in ascending order. */
    public List<Integer> listTableIds() {
        return digestsByTableId.keySet().stream().sorted().toList();
    }

    /** Returns 0 if the table has no slices. */
    public int getSliceCount(int tableId) {
        long[] digests = digestsByTableId.get(tableId);
        return digests == null ? 0 : digests.length;
    }

    /** Requires that the table of {@code rowKey} has slices, like the next two methods. */
    public int getSliceIndex(byte[] rowKey) {
        int tableId = RowKeys.getTableId(rowKey);
        long tokenOffset = RowKeys.getToken(rowKey) - getFirstToken();
        return (int) (tokenOffset >>> getWidthBitCount(tableId)) & (getSliceCount(tableId) - 1);
    }

    public KeyRange getKeys(int tableId, int sliceIndex) {
        int widthBitCount = getWidthBitCount(tableId);
        long firstToken = getFirstToken() + ((long) sliceIndex << widthBitCount);
        return RowKeys.getTokenKeyRange(tableId, firstToken, firstToken + (1L << widthBitCount) - 1);
    }

    public long getDigest(int tableId, int sliceIndex) {
        return getDigests(tableId)[sliceIndex];
    }

    /** Returns the digest of the whole table that its slices imply. */
    public long sumDigests(int tableId) {
        return Arrays.stream(getDigests(tableId)).sum();
    }

    /** Does nothing unless the table of {@code rowKey} has slices. */
    public void addDelta(byte[] rowKey, long digestDelta) {
        long[] digests = digestsByTableId.get(RowKeys.getTableId(rowKey));
        if (digests != null) {
            digests[getSliceIndex(rowKey)] += digestDelta;
        }
    }

    /** Returns the sum of a table's digests here and in {@code other}, which has as many slices of it. */
    TableSlices addTable(int tableId, SliceDigests other) {
        long[] digests = getDigests(tableId).clone();
        Arrays.setAll(digests, index -> digests[index] + other.getDigest(tableId, index));
        return new TableSlices(tableId, digests);
    }

    void putTable(TableSlices table) {
        int sliceCount = table.digests().length;
        if (sliceCount < 2 || sliceCount > MAX_SLICE_COUNT || Integer.bitCount(sliceCount) != 1) {
            throw new DecodingException("the slice count of table " + table.tableId()
                    + " must be a power of two from 2 to " + MAX_SLICE_COUNT + ", got " + sliceCount);
        }
        digestsByTableId.put(table.tableId(), table.digests());
    }

    void removeTables(IntPredicate tableIdPredicate) {
        listTableIds().stream().filter(tableIdPredicate::test).forEach(digestsByTableId::remove);
    }

    List<TableSlices> listTables() {
        return listTableIds().stream()
                .map(tableId -> new TableSlices(tableId, getDigests(tableId)))
                .toList();
    }

    private long[] getDigests(int tableId) {
        return requireNonNull(digestsByTableId.get(tableId));
    }

    private long getFirstToken() {
        return keyspace.layout().getFirstToken(keyspace.range());
    }

    /** Returns the base-2 logarithm of the number of tokens in one slice. */
    private int getWidthBitCount(int tableId) {
        return Long.SIZE
                - Integer.numberOfTrailingZeros(keyspace.layout().rangeCount())
                - Integer.numberOfTrailingZeros(getSliceCount(tableId));
    }
}
