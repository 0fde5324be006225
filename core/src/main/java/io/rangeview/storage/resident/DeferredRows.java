package io.rangeview.storage.resident;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.resident.StoreState.Bypass;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * The {@linkplain WriteSet#markDeferrable deferrable} rows of one flush period, appended to pages in {@link RecordFormat}. No reader sees them.
 * Their checkpoint merges them with its other records ({@link MergedCheckpoint}), so they are durable atomically with those. Thread-safe.
 *
 * <p>Invariant: a {@link Bypass} covers each row from its write on. So no gap flag or cached absence outlasts its checkpoint.
 */
final class DeferredRows {
    /** A bypass covers whole intervals of keys that share this prefix: a table id, and the first byte of a token. */
    private static final int PREFIX_BYTES = Integer.BYTES + 1;

    /** For its address, which the sort copies, and for its entry there. */
    private static final int HEAP_BYTES_PER_ROW = 3 * Long.BYTES;

    private static final int MIN_ROWS_PER_PAGE = 4;

    private final ResidentMemory memory;
    private final PagePool pool;
    private final IntArrayList pageIndexes = new IntArrayList();

    private final Map<Integer, PrefixInterval> intervalsByTableId = new TreeMap<>();
    private final LongArrayList addresses = new LongArrayList();
    private long freeAddress;
    private int freeBytes;

    private record PrefixInterval(long firstPrefix, long lastPrefix, Bypass bypass) {
        static PrefixInterval createInterval(long firstPrefix, long lastPrefix) {
            var keys = new KeyRange(encodePrefix(firstPrefix), encodePrefix(lastPrefix + 1));
            return new PrefixInterval(firstPrefix, lastPrefix, new Bypass(keys, RangeBounds.ALL_TOKENS));
        }

        private static byte[] encodePrefix(long prefix) {
            return new ByteWriter(PREFIX_BYTES)
                    .writeInt((int) (prefix >>> Byte.SIZE))
                    .writeByte((int) prefix & 0xFF)
                    .finishArray();
        }
    }

    /** The operations before {@code endIndex} were taken, and add {@code byteCount} to their flush period. */
    record Run(int endIndex, long byteCount) {}

    DeferredRows(ResidentMemory memory) {
        this.memory = memory;
        this.pool = memory.pool();
    }

    /**
     * Takes the consecutive deferrable rows from {@code startIndex} on that fit a page and have one table id. It takes none if the period has
     * deleted a range of that table, because its checkpoint applies every such deletion to these rows.
     */
    synchronized Run addRows(WriteSet writes, int startIndex, StoreState.FlushPeriod period) {
        var key = new ByteSlice();
        var value = new ByteSlice();
        long byteCount = 0;
        long minPrefix = Long.MAX_VALUE;
        long maxPrefix = 0;
        int index = startIndex;
        for (; index < writes.getOperationCount() && writes.isDeferrable(index); index++) {
            int recordBytes = RecordFormat.HEADER_BYTES
                    + writes.getKey(index, key).getLength()
                    + writes.getValue(index, value).getLength();
            if (key.getLength() < PREFIX_BYTES || recordBytes > pool.getPageBytes() / MIN_ROWS_PER_PAGE) {
                break;
            }
            long prefix = readPrefix(key);
            if (index == startIndex ? hasRangeDeletion(prefix, period) : getTableId(prefix) != getTableId(minPrefix)) {
                break;
            }
            minPrefix = Math.min(minPrefix, prefix);
            maxPrefix = Math.max(maxPrefix, prefix);
            byteCount += appendRecord(key, value, recordBytes) + HEAP_BYTES_PER_ROW;
        }
        if (index > startIndex) {
            widenBypass(minPrefix, maxPrefix);
        }
        return new Run(index, byteCount);
    }

    /** Returns the addresses of the rows by ascending key. They are valid until {@link #releasePages}. */
    synchronized long[] sortRows() {
        return RecordSorter.sortRecords(addresses.toLongArray());
    }

    synchronized void releasePages() {
        pageIndexes.forEachInt(pool::freePage);
        pageIndexes.clear();
    }

    synchronized List<Bypass> listBypasses() {
        return intervalsByTableId.values().stream().map(PrefixInterval::bypass).toList();
    }

    /** Returns the bytes of the page that it has allocated, or 0. */
    private int appendRecord(ByteSlice key, ByteSlice value, int recordBytes) {
        int allocatedBytes = 0;
        if (recordBytes > freeBytes) {
            pageIndexes.addInt(pool.allocatePage());
            freeAddress = pool.getAllocator().getAddress(pageIndexes.getInt(pageIndexes.size() - 1));
            freeBytes = pool.getPageBytes() - RecordSorter.OVERREAD_BYTES;
            allocatedBytes = pool.getPageBytes();
        }
        NativeMemory.setBigEndianLong(freeAddress, RecordFormat.createHeader(key, value));
        NativeMemory.writeBytes(freeAddress + RecordFormat.HEADER_BYTES, key);
        NativeMemory.writeBytes(freeAddress + RecordFormat.HEADER_BYTES + key.getLength(), value);
        addresses.addLong(freeAddress);
        freeAddress += recordBytes;
        freeBytes -= recordBytes;
        return allocatedBytes;
    }

    private boolean hasRangeDeletion(long prefix, StoreState.FlushPeriod period) {
        KeyRange tableKeys = PrefixInterval.createInterval(prefix & ~0xFFL, prefix | 0xFF)
                .bypass()
                .keys();
        return !memory.getState()
                .listDeletedRanges(Family.ROWS, tableKeys, period.startEpoch(), ReadView.LATEST_EPOCH)
                .isEmpty();
    }

    private void widenBypass(long minPrefix, long maxPrefix) {
        PrefixInterval old = intervalsByTableId.get(getTableId(minPrefix));
        if (old != null && old.firstPrefix() <= minPrefix && old.lastPrefix() >= maxPrefix) {
            return;
        }
        PrefixInterval interval = old == null
                ? PrefixInterval.createInterval(minPrefix, maxPrefix)
                : PrefixInterval.createInterval(
                        Math.min(minPrefix, old.firstPrefix()), Math.max(maxPrefix, old.lastPrefix()));
        intervalsByTableId.put(getTableId(minPrefix), interval);
        memory.epochs().addBypass(interval.bypass());
        if (old != null) {
            memory.epochs().removeBypass(old.bypass(), Long.MIN_VALUE);
        }
    }

    private static long readPrefix(ByteSlice key) {
        return Integer.toUnsignedLong(ByteReader.getInt(key.getArray(), key.getOffset())) << Byte.SIZE
                | Byte.toUnsignedInt(key.getArray()[key.getOffset() + Integer.BYTES]);
    }

    private static int getTableId(long prefix) {
        return (int) (prefix >>> Byte.SIZE);
    }
}
