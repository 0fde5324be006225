package io.rangeview.storage.buffer;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A part of a {@link RowCache}: a ring of chunks, with CLOCK eviction. To make space it compacts the next chunk, which drops
 * the records whose use count is 0 and decrements the others. Keys with equal hashes replace each other. Thread-safe.
 *
 * <pre>
 * record    key hash (8 bytes), record size (2), key length (2), value length (2), use count (1), key, value, spare bytes
 * </pre>
 */
final class RowCacheShard {
    private static final int SIZE_OFFSET = 8;
    private static final int KEY_LENGTH_OFFSET = 10;
    private static final int VALUE_LENGTH_OFFSET = 12;
    private static final int USE_COUNT_OFFSET = 14;
    private static final int KEY_OFFSET = 15;

    private static final int CHUNK_BYTES = 64 << 10;
    private static final int MAX_RECORD_BYTES = CHUNK_BYTES / 8;
    private static final int MAX_USE_COUNT = 3;
    private static final long NO_ADDRESS = -1;

    /** Bounds the index, which is on the heap, at an eighth of the capacity. */
    private static final int MIN_RECORD_BYTES = 200;

    /** Lets a value that grows a little be overwritten in place. */
    private static final int SPARE_BYTES = 16;

    private static final class Chunk {
        private final MemorySegment memory;
        private int usedBytes;

        Chunk(MemorySegment memory) {
            this.memory = memory;
        }
    }

    private final ReentrantLock lock = new ReentrantLock();
    private final SegmentAllocator allocator;
    private final long maxChunkCount;
    private final List<Chunk> chunks = new ArrayList<>();
    private final Long2LongHashMap addressesByHash = new Long2LongHashMap(NO_ADDRESS);
    private int openChunkIndex = -1;

    RowCacheShard(SegmentAllocator allocator, long capacityBytes) {
        this.allocator = allocator;
        this.maxChunkCount = Math.ceilDiv(capacityBytes, CHUNK_BYTES);
    }

    /** Reports a miss instead of waiting for the lock, because the flush that holds it has a low priority. */
    byte @Nullable [] findValue(long hash, byte[] key) {
        if (!lock.tryLock()) {
            return null;
        }
        try {
            MemorySegment record = findRecord(hash);
            if (record == null || !hasKey(record, key)) {
                return null;
            }
            return record.asSlice(KEY_OFFSET + key.length, record.get(JAVA_SHORT_UNALIGNED, VALUE_LENGTH_OFFSET))
                    .toArray(JAVA_BYTE);
        } finally {
            lock.unlock();
        }
    }

    boolean mayContainHash(long hash) {
        if (!lock.tryLock()) {
            return true;
        }
        try {
            return addressesByHash.containsKey(hash);
        } finally {
            lock.unlock();
        }
    }

    void putRecord(long hash, byte[] key, byte[] value) {
        int requiredBytes = KEY_OFFSET + key.length + value.length;
        if (requiredBytes > MAX_RECORD_BYTES) {
            removeRecord(hash);
            return;
        }
        runLocked(() -> {
            MemorySegment record = findRecord(hash);
            int useCount = record == null ? 0 : Math.min(record.get(JAVA_BYTE, USE_COUNT_OFFSET) + 1, MAX_USE_COUNT);
            if (record == null || record.byteSize() < requiredBytes) {
                addressesByHash.remove(hash);
                record = allocateRecord(hash, Math.max(requiredBytes + SPARE_BYTES, MIN_RECORD_BYTES));
            }
            record.set(JAVA_SHORT_UNALIGNED, KEY_LENGTH_OFFSET, (short) key.length);
            record.set(JAVA_SHORT_UNALIGNED, VALUE_LENGTH_OFFSET, (short) value.length);
            record.set(JAVA_BYTE, USE_COUNT_OFFSET, (byte) useCount);
            MemorySegment.copy(key, 0, record, JAVA_BYTE, KEY_OFFSET, key.length);
            MemorySegment.copy(value, 0, record, JAVA_BYTE, KEY_OFFSET + key.length, value.length);
        });
    }

    void removeRecord(long hash) {
        runLocked(() -> addressesByHash.remove(hash));
    }

    /** Locks one chunk at a time. Only the thread that adds records may call this. */
    void removeRecords(KeyIntervals intervals) {
        for (Chunk chunk : chunks) {
            runLocked(() -> removeChunkRecords(chunk, intervals));
        }
    }

    void removeAllRecords() {
        runLocked(addressesByHash::clear);
    }

    private void removeChunkRecords(Chunk chunk, KeyIntervals intervals) {
        for (int offset = 0; offset < chunk.usedBytes; ) {
            MemorySegment record = getRecord(chunk, offset);
            if (intervals.containsKey(getKey(record).toArray(JAVA_BYTE))) {
                addressesByHash.remove(record.get(JAVA_LONG_UNALIGNED, 0));
            }
            offset += (int) record.byteSize();
        }
    }

    private void runLocked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    private @Nullable MemorySegment findRecord(long hash) {
        long address = addressesByHash.get(hash);
        return address == NO_ADDRESS
                ? null
                : getRecord(chunks.get((int) (address / CHUNK_BYTES)), (int) (address % CHUNK_BYTES));
    }

    private MemorySegment allocateRecord(long hash, int byteCount) {
        while (chunks.isEmpty() || chunks.get(openChunkIndex).usedBytes + byteCount > CHUNK_BYTES) {
            openChunkIndex = (int) ((openChunkIndex + 1) % maxChunkCount);
            if (openChunkIndex == chunks.size()) {
                chunks.add(new Chunk(allocator.allocate(CHUNK_BYTES)));
            }
            compactOpenChunk();
        }
        MemorySegment record = appendRecord(hash, byteCount);
        record.set(JAVA_LONG_UNALIGNED, 0, hash);
        record.set(JAVA_SHORT_UNALIGNED, SIZE_OFFSET, (short) byteCount);
        return record;
    }

    private void compactOpenChunk() {
        Chunk chunk = chunks.get(openChunkIndex);
        int endOffset = chunk.usedBytes;
        chunk.usedBytes = 0;
        for (int offset = 0; offset < endOffset; ) {
            MemorySegment record = getRecord(chunk, offset);
            long hash = record.get(JAVA_LONG_UNALIGNED, 0);
            int byteCount = (int) record.byteSize();
            int useCount = record.get(JAVA_BYTE, USE_COUNT_OFFSET);
            boolean isCurrent = addressesByHash.get(hash) == getOpenChunkAddress(offset);
            if (isCurrent && useCount > 0) {
                appendRecord(hash, byteCount).copyFrom(record).set(JAVA_BYTE, USE_COUNT_OFFSET, (byte) (useCount - 1));
            } else if (isCurrent) {
                addressesByHash.remove(hash);
            }
            offset += byteCount;
        }
    }

    /** Points {@code hash} to the next {@code byteCount} bytes of the open chunk, and returns them. */
    private MemorySegment appendRecord(long hash, int byteCount) {
        Chunk chunk = chunks.get(openChunkIndex);
        MemorySegment record = chunk.memory.asSlice(chunk.usedBytes, byteCount);
        addressesByHash.put(hash, getOpenChunkAddress(chunk.usedBytes));
        chunk.usedBytes += byteCount;
        return record;
    }

    private long getOpenChunkAddress(int offset) {
        return (long) openChunkIndex * CHUNK_BYTES + offset;
    }

    private static MemorySegment getRecord(Chunk chunk, int offset) {
        return chunk.memory.asSlice(offset, chunk.memory.get(JAVA_SHORT_UNALIGNED, offset + SIZE_OFFSET));
    }

    private static boolean hasKey(MemorySegment record, byte[] key) {
        return getKey(record).mismatch(MemorySegment.ofArray(key)) < 0;
    }

    private static MemorySegment getKey(MemorySegment record) {
        return record.asSlice(KEY_OFFSET, record.get(JAVA_SHORT_UNALIGNED, KEY_LENGTH_OFFSET));
    }
}
