package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.Family;
import io.rangeview.storage.StorageException;
import java.util.List;

/** A checkpoint with the {@link DeferredRows} of its period. Its own records and range deletions are the later writes, and replace those. */
final class MergedCheckpoint implements CheckpointSource {
    /** The cache misses of this many rows overlap. */
    private static final int PREFETCHED_ROW_COUNT = 16;

    private static final int CACHE_LINE_BYTES = 64;

    private final CheckpointSource source;
    private final ResidentMemory memory;
    private final long[] addresses;
    private int rowCount;

    /** Takes over {@code sortedAddresses}. */
    MergedCheckpoint(CheckpointSource source, long[] sortedAddresses, ResidentMemory memory) {
        this.source = source;
        this.memory = memory;
        this.addresses = sortedAddresses;
        this.rowCount = sortedAddresses.length;
        for (KeyRange keys : source.listRangeDeletions(Family.ROWS)) {
            int startIndex = findLowerBound(keys.start());
            int endIndex = findLowerBound(keys.end());
            System.arraycopy(addresses, endIndex, addresses, startIndex, rowCount - endIndex);
            rowCount -= endIndex - startIndex;
        }
    }

    @Override
    public long getFlushNumber() {
        return source.getFlushNumber();
    }

    @Override
    public long getEpoch() {
        return source.getEpoch();
    }

    @Override
    public long estimateByteCount() {
        return source.estimateByteCount();
    }

    @Override
    public void markReadable() {
        source.markReadable();
    }

    @Override
    public List<KeyRange> listRangeDeletions(Family family) {
        return source.listRangeDeletions(family);
    }

    @Override
    public RecordCursor openChangedRecords(Family family, KeyRange keys) {
        RecordCursor records = source.openChangedRecords(family, keys);
        return family == Family.ROWS
                ? new MergingCursor(records, findLowerBound(keys.start()), findLowerBound(keys.end()))
                : records;
    }

    private int findLowerBound(byte[] key) {
        var keySlice = new ByteSlice(key);
        int lowIndex = 0;
        int highIndex = rowCount;
        while (lowIndex < highIndex) {
            int index = (lowIndex + highIndex) >>> 1;
            if (compareKey(index, keySlice) < 0) {
                lowIndex = index + 1;
            } else {
                highIndex = index;
            }
        }
        return lowIndex;
    }

    private int compareKey(int rowIndex, ByteSlice key) {
        return RecordFormat.compareKey(addresses[rowIndex], key, 0, memory.excerptPages());
    }

    private final class MergingCursor implements RecordCursor {
        private final RecordCursor records;
        private final int endIndex;
        private final byte[] buffer = new byte[memory.pool().getPageBytes()];
        private final ByteSlice key = new ByteSlice(buffer);
        private final ByteSlice value = new ByteSlice(buffer);
        private int nextIndex;
        private boolean hasRecord;

        /** True at first, so that the first step advances {@code records}. */
        private boolean isAtRecord = true;

        MergingCursor(RecordCursor records, int startIndex, int endIndex) {
            this.records = records;
            this.nextIndex = startIndex;
            this.endIndex = endIndex;
        }

        @Override
        public boolean next() {
            hasRecord = isAtRecord ? records.next() : hasRecord;
            if (nextIndex >= endIndex) {
                isAtRecord = hasRecord;
                return hasRecord;
            }
            if (nextIndex % PREFETCHED_ROW_COUNT == 0) {
                prefetchRows(nextIndex, Math.min(endIndex, nextIndex + PREFETCHED_ROW_COUNT));
            }
            int order = hasRecord ? compareKey(nextIndex, records.getKey()) : -1;
            isAtRecord = order >= 0;
            if (order < 0) {
                copyRow(addresses[nextIndex]);
            }
            nextIndex += order <= 0 ? 1 : 0;
            return true;
        }

        @Override
        public ByteSlice getKey() {
            return isAtRecord ? records.getKey() : key;
        }

        @Override
        public boolean isDeletion() {
            return isAtRecord && records.isDeletion();
        }

        @Override
        public ByteSlice getValue() {
            return isAtRecord ? records.getValue() : value;
        }

        @Override
        public void close() {
            records.close();
        }

        private void copyRow(long address) {
            NativeMemory.readBytes(
                    address,
                    buffer,
                    0,
                    Math.min(buffer.length, RecordFormat.getSize(RecordFormat.readHeader(address))));
            if (!RecordFormat.isIntact(buffer, 0)) {
                throw new StorageException("an unflushed row in memory does not match its checksum");
            }
            RecordFormat.getStoredKey(buffer, 0, key);
            RecordFormat.getStoredValue(buffer, 0, value);
        }

        private void prefetchRows(int startIndex, int limitIndex) {
            int sum = 0;
            for (int index = startIndex; index < limitIndex; index++) {
                sum += NativeMemory.getByte(addresses[index]);
            }
            for (int index = startIndex; index < limitIndex; index++) {
                int recordBytes = RecordFormat.getSize(RecordFormat.readHeader(addresses[index]));
                for (int offset = recordBytes - 1; offset > 0; offset -= CACHE_LINE_BYTES) {
                    sum += NativeMemory.getByte(addresses[index] + offset);
                }
            }
            Prefetch.keepLoads(sum);
        }
    }
}
