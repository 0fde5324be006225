package io.rangeview.storage.resident;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Immutable records of any size, appended to chained pages. A page is freed with the last record that has bytes in it. Thread-safe.
 *
 * <pre>
 * page     index of the next page (4 bytes), record count (4), parts of records
 * record   key length (4), value length or -1 for a deletion (4), CRC-32C of the key and the value (4), key, value
 * </pre>
 *
 * A <em>location</em> is a record's page index and offset. A reader that does not own the record takes the {@linkplain #getFreeCount free
 * count}, then confirms that the record is still in use, and then reads it. The read fails if a page has been freed since.
 */
final class OverflowPages {
    /** The free count of a reader that keeps the record from being released. */
    static final long OWNED = Long.MAX_VALUE;

    private static final int RECORD_COUNT_OFFSET = 4;
    private static final int PAGE_HEADER_BYTES = 8;
    private static final int VALUE_LENGTH_OFFSET = 4;
    private static final int CHECKSUM_OFFSET = 8;
    private static final int RECORD_HEADER_BYTES = 12;
    private static final int NO_PAGE = -1;

    /** A copy of a record, whose {@code value} is null for a deletion. */
    @SuppressWarnings("ArrayRecordComponent")
    record Content(byte[] key, byte @Nullable [] value, boolean isIntact) {}

    private final PagePool pool;
    private final PageAllocator allocator;
    private final int pageBytes;
    private int tailPageIndex = NO_PAGE;
    private int tailOffset;

    OverflowPages(PagePool pool) {
        this.pool = pool;
        this.allocator = pool.getAllocator();
        this.pageBytes = pool.getPageBytes();
    }

    /** Returns the location of a new record, which is a deletion if {@code value} is null. */
    long storeRecord(ByteSlice key, @Nullable ByteSlice value) {
        ByteSlice valueBytes = value == null ? new ByteSlice() : value;
        byte[] header = new ByteWriter(RECORD_HEADER_BYTES)
                .writeInt(key.getLength())
                .writeInt(value == null ? -1 : value.getLength())
                .writeInt(RecordFormat.computeChecksum(key, valueBytes))
                .finishArray();
        long location = reserveBytes((long) RECORD_HEADER_BYTES + key.getLength() + valueBytes.getLength());
        writeBytes(writeBytes(writeBytes(location, new ByteSlice(header)), key), valueBytes);
        return location;
    }

    /** Returns the size of a record that the caller owns. */
    long getByteCount(long location) {
        byte[] header = new byte[RECORD_HEADER_BYTES];
        readBytes(location, header, OWNED);
        return (long) RECORD_HEADER_BYTES
                + ByteReader.getInt(header, 0)
                + Math.max(0, ByteReader.getInt(header, VALUE_LENGTH_OFFSET));
    }

    synchronized void releaseRecord(long location) {
        long remainingBytes = getByteCount(location) - (pageBytes - getOffset(location));
        for (int pageIndex = getPageIndex(location); ; remainingBytes -= pageBytes - PAGE_HEADER_BYTES) {
            int nextPageIndex = NativeMemory.getInt(allocator.getAddress(pageIndex));
            if (addRecordCount(pageIndex, -1) == 0) {
                tailPageIndex = tailPageIndex == pageIndex ? NO_PAGE : tailPageIndex;
                pool.freePage(pageIndex);
            }
            if (remainingBytes <= 0) {
                return;
            }
            pageIndex = nextPageIndex;
        }
    }

    long getFreeCount() {
        return allocator.getFreeCount();
    }

    /** Returns at most {@code maxLength} bytes of a key. For an arbitrary {@code location} it returns arbitrary bytes. */
    byte[] readKey(long location, int maxLength) {
        byte[] header = new byte[RECORD_HEADER_BYTES];
        long keyLocation = readBytes(location, header, OWNED);
        byte[] key = new byte[Math.clamp(ByteReader.getInt(header, 0), 0, maxLength)];
        readBytes(keyLocation, key, OWNED);
        return key;
    }

    /**
     * Returns null if a page of the record has been freed since {@code freeCount}.
     *
     * @param readsValue if false, the value is empty unless the record is a deletion, and the checksum is not verified
     */
    @Nullable
    Content tryReadRecord(long location, long freeCount, boolean readsValue) {
        byte[] header = new byte[RECORD_HEADER_BYTES];
        long keyLocation = readBytes(location, header, freeCount);
        if (keyLocation < 0) {
            return null;
        }
        int valueLength = ByteReader.getInt(header, VALUE_LENGTH_OFFSET);
        byte[] key = new byte[ByteReader.getInt(header, 0)];
        byte[] value = new byte[readsValue ? Math.max(0, valueLength) : 0];
        if (readBytes(readBytes(keyLocation, key, freeCount), value, freeCount) < 0) {
            return null;
        }
        boolean isIntact = !readsValue
                || RecordFormat.computeChecksum(new ByteSlice(key), new ByteSlice(value))
                        == ByteReader.getInt(header, CHECKSUM_OFFSET);
        return new Content(key, valueLength < 0 ? null : value, isIntact);
    }

    /** As {@link Arrays#compareUnsigned}, with the key at {@code location}, which may be arbitrary, on the left. */
    int compareKey(long location, ByteSlice key) {
        return Leaf.compareBound(readKey(location, key.getLength() + 1), key);
    }

    private synchronized long reserveBytes(long byteCount) {
        if (tailPageIndex == NO_PAGE || tailOffset == pageBytes) {
            startPage();
        }
        long location = createLocation(tailPageIndex, tailOffset);
        for (long remainingBytes = byteCount; ; ) {
            addRecordCount(tailPageIndex, 1);
            int partBytes = (int) Math.min(remainingBytes, pageBytes - tailOffset);
            tailOffset += partBytes;
            remainingBytes -= partBytes;
            if (remainingBytes == 0) {
                return location;
            }
            long previousAddress = allocator.getAddress(tailPageIndex);
            startPage();
            NativeMemory.setInt(previousAddress, tailPageIndex);
        }
    }

    private void startPage() {
        tailPageIndex = pool.allocatePage();
        tailOffset = PAGE_HEADER_BYTES;
        NativeMemory.setLong(allocator.getAddress(tailPageIndex), 0);
    }

    private int addRecordCount(int pageIndex, int addedCount) {
        long address = allocator.getAddress(pageIndex) + RECORD_COUNT_OFFSET;
        int recordCount = NativeMemory.getInt(address) + addedCount;
        NativeMemory.setInt(address, recordCount);
        return recordCount;
    }

    /** Returns the location after the bytes, which may be the end of a page. */
    private long writeBytes(long location, ByteSlice source) {
        int pageIndex = getPageIndex(location);
        int offset = getOffset(location);
        for (int position = 0; position < source.getLength(); ) {
            if (offset == pageBytes) {
                pageIndex = NativeMemory.getInt(allocator.getAddress(pageIndex));
                offset = PAGE_HEADER_BYTES;
            }
            int partBytes = Math.min(source.getLength() - position, pageBytes - offset);
            NativeMemory.writeBytes(
                    allocator.getAddress(pageIndex) + offset,
                    source.getArray(),
                    source.getOffset() + position,
                    partBytes);
            position += partBytes;
            offset += partBytes;
        }
        return createLocation(pageIndex, offset);
    }

    /** Fills {@code target}, and returns the location after it. It returns -1 for an invalid location, or after a freed page. */
    private long readBytes(long location, byte[] target, long freeCount) {
        int pageIndex = getPageIndex(location);
        int offset = getOffset(location);
        for (int position = 0; allocator.isValidPage(pageIndex) && offset <= pageBytes; ) {
            long address = allocator.getAddress(pageIndex);
            int partBytes = Math.min(target.length - position, pageBytes - offset);
            NativeMemory.readBytes(address + offset, target, position, partBytes);
            position += partBytes;
            int nextPageIndex = NativeMemory.getInt(address);
            if (allocator.isFreedSince(pageIndex, freeCount)) {
                break;
            }
            if (position == target.length) {
                return createLocation(pageIndex, offset + partBytes);
            }
            pageIndex = nextPageIndex;
            offset = PAGE_HEADER_BYTES;
        }
        return -1;
    }

    private static long createLocation(int pageIndex, int offset) {
        return (long) pageIndex << Character.SIZE | offset;
    }

    private static int getPageIndex(long location) {
        return (int) (location >> Character.SIZE);
    }

    private static int getOffset(long location) {
        return (char) location;
    }
}
