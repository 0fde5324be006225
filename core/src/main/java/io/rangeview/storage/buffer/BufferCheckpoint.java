package io.rangeview.storage.buffer;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CheckpointSource;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The final state of a {@link WriteBuffer} that nobody writes any more. Its cursors write the rows that they pass through to the {@link RowCache}. */
final class BufferCheckpoint implements CheckpointSource {
    private static final int PAGE_VERSION_COUNT = 256;

    private final WriteBuffer buffer;
    private final long flushNumber;
    private final RowCache rowCache;

    /** Read once, because a scan may still add the range deletion of an empty interval. */
    private final List<List<WriteBuffer.RangeDeletion>> deletionsByFamily;

    private final List<KeyIntervals> deletedKeysByFamily;

    BufferCheckpoint(WriteBuffer buffer, long flushNumber, RowCache rowCache) {
        this.buffer = buffer;
        this.flushNumber = flushNumber;
        this.rowCache = rowCache;
        this.deletionsByFamily = Arrays.stream(Family.values())
                .map(family -> buffer.listRangeDeletions(family, WriteBuffer.LATEST))
                .toList();
        this.deletedKeysByFamily =
                deletionsByFamily.stream().map(KeyIntervals::new).toList();
    }

    /** Call it before a tier reads the records. */
    void removeDeletedRowsFromCache() {
        rowCache.removeRanges(deletionsByFamily.get(Family.ROWS.ordinal()));
    }

    @Override
    public long getFlushNumber() {
        return flushNumber;
    }

    @Override
    public long getEpoch() {
        return flushNumber;
    }

    @Override
    public long estimateByteCount() {
        return buffer.getByteCount();
    }

    @Override
    public List<KeyRange> listRangeDeletions(Family family) {
        return getDeletedKeys(family).listIntervals();
    }

    @Override
    public RecordCursor openChangedRecords(Family family, KeyRange keys) {
        return new Cursor(family, new Scan(keys.start(), keys.end(), false, true));
    }

    private KeyIntervals getDeletedKeys(Family family) {
        return deletedKeysByFamily.get(family.ordinal());
    }

    private final class Cursor implements RecordCursor {
        private final Family family;
        private final KeyIntervals deletedKeys;
        private final Versions versions = buffer.getVersions();
        private final long[] addresses = new long[PAGE_VERSION_COUNT];
        private final ByteSlice key = new ByteSlice();
        private final ByteSlice value = new ByteSlice();
        private @Nullable Scan remainder;
        private int addressCount;
        private int nextIndex;
        private long address = Arena.NULL_ADDRESS;

        Cursor(Family family, Scan scan) {
            this.family = family;
            this.deletedKeys = getDeletedKeys(family);
            this.remainder = scan.isEmpty() ? null : scan;
        }

        /** A record enters the cache when the cursor leaves it, so that a search for the first key does not count as a use. */
        @Override
        public boolean next() {
            if (address != Arena.NULL_ADDRESS && rowCache.isCached(family)) {
                rowCache.writeRow(versions.copyKey(address), isDeletion() ? null : versions.shareValue(address));
            }
            do {
                address = readNextAddress();
            } while (address != Arena.NULL_ADDRESS
                    && isDeletion()
                    && deletedKeys.containsKey(versions.copyKey(address)));
            return address != Arena.NULL_ADDRESS;
        }

        @Override
        public ByteSlice getKey() {
            return versions.borrowKey(address, key);
        }

        @Override
        public boolean isDeletion() {
            return versions.isDeletion(address);
        }

        @Override
        public ByteSlice getValue() {
            ByteReader reader = versions.borrowValue(address);
            return value.setBytes(reader.getArray(), reader.getPosition(), reader.getRemaining());
        }

        @Override
        public void close() {}

        private long readNextAddress() {
            if (nextIndex == addressCount && remainder != null) {
                WriteBuffer.VersionPage page = buffer.readVersions(family, remainder, WriteBuffer.LATEST, addresses);
                remainder = page.remainder();
                addressCount = page.count();
                nextIndex = 0;
            }
            return nextIndex < addressCount ? addresses[nextIndex++] : Arena.NULL_ADDRESS;
        }
    }
}
