package io.rangeview.storage.buffer;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A part of a {@link RowCache}: a chained hash table of {@link CachedRow}s in a ring of chunks, with CLOCK eviction. Keys with equal
 * hashes replace each other. Thread-safe. To make space it compacts the next chunk, which lowers each record's use count:
 *
 * <pre>
 * 4 .. 1 -> one less   each write of a cached row has raised it
 * 0      -> COLD       the value is compressed, if the shard is crowded
 * COLD   -> REMOVED    only if the shard is full of live records
 * </pre>
 *
 * <p>A shard is <em>crowded</em> once its live records nearly fill its guaranteed chunks. It then also compresses a value as it is written, unless
 * its row is hot. It does so even if it has further chunks, because it loses their rows whenever the process needs that memory.
 *
 * <p>A record's address is 1 plus its offset in the concatenated chunks, so zeroed memory is an empty table.
 */
final class RowCacheShard {
    static final int CHUNK_BYTES = 64 << 10;
    static final int MAX_CHUNK_COUNT = 64;

    private static final int BUCKET_COUNT = CHUNK_BYTES / Integer.BYTES;
    private static final int MAX_RECORD_BYTES = CHUNK_BYTES / 8;
    private static final int MAX_USE_COUNT = 4;
    private static final int MIN_HOT_USE_COUNT = 2;
    private static final int MIN_LIVE_BYTES_PER_HOT_BYTE = 5;
    private static final int COLD = -1;
    private static final int REMOVED = -2;
    private static final int NO_ADDRESS = 0;

    /** An unused chunk is not resident yet, so the process still counts it as spare memory. */
    private static final int MAX_UNUSED_CHUNK_COUNT = 2;

    /** Bounds the bytes that compactions move for each byte that they free. */
    private static final int MAX_LIVE_BYTES_PER_CHUNK = CHUNK_BYTES - CHUNK_BYTES / 16;

    /** The margin to {@link #MAX_LIVE_BYTES_PER_CHUNK} takes the new rows until the shard has grown. */
    private static final int GROWTH_LIVE_BYTES_PER_CHUNK = CHUNK_BYTES - CHUNK_BYTES / 8;

    private static final int CROWDED_LIVE_BYTES_PER_CHUNK = CHUNK_BYTES - CHUNK_BYTES / 4;

    /** After this many compactions for one record, the free space is too fragmented for it. */
    private static final int MAX_COMPACTIONS_WITHOUT_EVICTION = 4;

    /** Compression pauses after this many evictions without a hit, as in a bulk load. */
    private static final int MAX_EVICTIONS_WITHOUT_HIT = 4096;

    /** Lets a value that grows a little be overwritten in place. */
    private static final int SPARE_BYTES = 8;

    private final ReentrantLock lock = new ReentrantLock();
    private final MemorySegment memory;
    private final long chunkStrideBytes;
    private final int guaranteedChunkCount;
    private final RowCompressor compressor;
    private final int[] usedBytesByChunk = new int[MAX_CHUNK_COUNT];
    private final List<KeyIntervals> hiddenKeys = new ArrayList<>();
    private int chunkLimit;
    private int openChunkIndex;
    private int compactedChunkIndex = -1;

    /** The size of the records with at least {@link #MIN_HOT_USE_COUNT}. */
    private int hotBytes;

    /** The compactions that reach every record which was written without an attempt to compress it. They evict nothing. */
    private int compactionsUntilCompressed;

    private long evictionsSinceHit;
    private boolean isClosed;

    // The getters read these without the lock, and may return outdated values.
    private int chunkCount;
    private int liveBytes;
    private int evictionCount;

    /** {@code memory} starts with a zeroed chunk for the buckets. The chunks of records follow at multiples of {@code chunkStrideBytes}. */
    RowCacheShard(MemorySegment memory, long chunkStrideBytes, int guaranteedChunkCount, RowCompressor compressor) {
        this.memory = memory;
        this.chunkStrideBytes = chunkStrideBytes;
        this.guaranteedChunkCount = guaranteedChunkCount;
        this.chunkLimit = guaranteedChunkCount;
        this.compressor = compressor;
    }

    /** Reports a miss instead of waiting for the lock, because the flush that holds it has a low priority. */
    byte @Nullable [] findValue(int hash, byte[] key) {
        if (!lock.tryLock()) {
            return null;
        }
        CachedRow.StoredValue value;
        try {
            CachedRow row = findRow(hash);
            if (row == null || !row.hasKey(key) || isHidden(key)) {
                return null;
            }
            evictionsSinceHit = 0;
            value = row.copyValue();
        } finally {
            lock.unlock();
        }
        return value.decodeValue(compressor);
    }

    boolean mayContainHash(int hash) {
        if (!lock.tryLock()) {
            return true;
        }
        try {
            return findRow(hash) != null;
        } finally {
            lock.unlock();
        }
    }

    /** Only one thread at a time may call this on the shards that share a {@link RowCompressor}. */
    void putRecord(int hash, byte[] key, byte[] value) {
        if (CachedRow.HEADER_BYTES + key.length + value.length > MAX_RECORD_BYTES) {
            removeRecord(hash);
            return;
        }
        runLocked(() -> {
            CachedRow row = findRow(hash);
            int oldUseCount = row == null ? COLD : row.getUseCount();
            // With uniform keys, most rows would become hot in time.
            boolean isHot = oldUseCount >= MIN_HOT_USE_COUNT
                    || (oldUseCount + 1 == MIN_HOT_USE_COUNT && hotBytes < liveBytes / MIN_LIVE_BYTES_PER_HOT_BYTE);
            byte[] compressedValue = isHot || !shouldCompress() ? null : compressor.compressValue(value);
            if (!shouldCompress()) {
                compactionsUntilCompressed = chunkLimit;
            }
            int requiredBytes =
                    CachedRow.HEADER_BYTES + key.length + (compressedValue == null ? value : compressedValue).length;
            if (row == null
                    || row.getSize() < requiredBytes
                    || (compressedValue != null && !row.isCompressed())
                    || !row.hasKey(key)) {
                removeRow(row);
                row = appendRow(hash, key, requiredBytes + (compressedValue == null ? SPARE_BYTES : 0));
            }
            setUseCount(row, isHot ? MAX_USE_COUNT : Math.min(oldUseCount + 1, MIN_HOT_USE_COUNT - 1));
            row.writeValue(value, compressedValue, compressor.getDictionaryId());
        });
    }

    void putRecordIfAbsent(int hash, byte[] key, byte[] value) {
        runLocked(() -> {
            if (findRow(hash) == null) {
                putRecord(hash, key, value);
            }
        });
    }

    void removeRecord(int hash) {
        runLocked(() -> removeRow(findRow(hash)));
    }

    /** Makes {@code keys} miss until {@link #removeHiddenRecords}, even if they are written again. */
    void hideRecords(KeyIntervals keys) {
        runLocked(() -> hiddenKeys.add(keys));
    }

    void removeHiddenRecords() {
        runLocked(() -> {
            for (int index = 0; index < chunkCount && !hiddenKeys.isEmpty(); index++) {
                removeChunkRows(index, row -> isHidden(row.copyKey()));
            }
            hiddenKeys.clear();
        });
    }

    /** Sets the number of usable chunks, which is at least 1, and removes the records of the others. */
    void setChunkLimit(int limit) {
        runLocked(() -> {
            if (compactionsUntilCompressed > 0) {
                compactionsUntilCompressed += Math.max(0, limit - chunkLimit);
            }
            chunkLimit = limit;
            while (chunkCount > limit) {
                removeChunkRows(--chunkCount, _ -> true);
                usedBytesByChunk[chunkCount] = 0;
            }
            openChunkIndex = Math.min(openChunkIndex, limit - 1);
        });
    }

    boolean needsMoreChunks() {
        return liveBytes > chunkLimit * GROWTH_LIVE_BYTES_PER_CHUNK && chunkCount + MAX_UNUSED_CHUNK_COUNT > chunkLimit;
    }

    /** The count wraps around. */
    int getEvictionCount() {
        return evictionCount;
    }

    int getLiveBytes() {
        return liveBytes;
    }

    /** Makes all later lookups miss without an access to the memory. */
    void markClosed() {
        runLocked(() -> isClosed = true);
    }

    private void runLocked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    private boolean isHidden(byte[] key) {
        for (int index = 0; index < hiddenKeys.size(); index++) {
            if (hiddenKeys.get(index).containsKey(key)) {
                return true;
            }
        }
        return false;
    }

    private @Nullable CachedRow findRow(int hash) {
        return isClosed ? null : followLink(findLink(hash));
    }

    /** Returns the offset of the link to the record with {@code hash}, or else of the empty link that ends its chain. */
    private long findLink(int hash) {
        long linkOffset = (long) (hash & (BUCKET_COUNT - 1)) * Integer.BYTES;
        for (CachedRow row = followLink(linkOffset);
                row != null && row.getHash() != hash;
                row = followLink(linkOffset)) {
            linkOffset = row.getLinkOffset();
        }
        return linkOffset;
    }

    private @Nullable CachedRow followLink(long linkOffset) {
        int address = memory.get(JAVA_INT_UNALIGNED, linkOffset);
        return address == NO_ADDRESS ? null : getRow((address - 1) / CHUNK_BYTES, (address - 1) % CHUNK_BYTES);
    }

    private CachedRow getRow(int chunkIndex, int offset) {
        return new CachedRow(memory, (chunkIndex + 1) * chunkStrideBytes + offset);
    }

    private void removeRow(@Nullable CachedRow row) {
        if (row != null) {
            memory.set(
                    JAVA_INT_UNALIGNED, findLink(row.getHash()), memory.get(JAVA_INT_UNALIGNED, row.getLinkOffset()));
            setUseCount(row, REMOVED);
            liveBytes -= row.getSize();
        }
    }

    private void removeChunkRows(int chunkIndex, Predicate<CachedRow> shouldRemove) {
        for (int offset = 0; offset < usedBytesByChunk[chunkIndex]; ) {
            CachedRow row = getRow(chunkIndex, offset);
            if (row.getUseCount() != REMOVED && shouldRemove.test(row)) {
                removeRow(row);
            }
            offset += row.getSize();
        }
    }

    private CachedRow appendRow(int hash, byte[] key, int size) {
        for (int compactionCount = 0; chunkCount == 0 || usedBytesByChunk[openChunkIndex] + size > CHUNK_BYTES; ) {
            if (chunkCount < chunkLimit) {
                openChunkIndex = chunkCount++;
            } else {
                compactNextChunk(++compactionCount > MAX_COMPACTIONS_WITHOUT_EVICTION);
            }
        }
        CachedRow row = allocateRow(findLink(hash), size);
        memory.set(JAVA_INT_UNALIGNED, row.getLinkOffset(), NO_ADDRESS);
        row.initializeRecord(size, hash, key);
        liveBytes += size;
        return row;
    }

    /** Returns the next {@code size} bytes of the open chunk, and stores their address at {@code linkOffset}. */
    private CachedRow allocateRow(long linkOffset, int size) {
        int offset = usedBytesByChunk[openChunkIndex];
        usedBytesByChunk[openChunkIndex] += size;
        memory.set(JAVA_INT_UNALIGNED, linkOffset, openChunkIndex * CHUNK_BYTES + offset + 1);
        return getRow(openChunkIndex, offset);
    }

    private void compactNextChunk(boolean isEvictionForced) {
        compactedChunkIndex = (compactedChunkIndex + 1) % chunkCount;
        openChunkIndex = compactedChunkIndex;
        int endOffset = usedBytesByChunk[openChunkIndex];
        usedBytesByChunk[openChunkIndex] = 0;
        boolean mayEvict = compactionsUntilCompressed == 0 || evictionsSinceHit >= MAX_EVICTIONS_WITHOUT_HIT;
        compactionsUntilCompressed = Math.max(0, compactionsUntilCompressed - 1);
        for (int offset = 0; offset < endOffset; ) {
            CachedRow row = getRow(openChunkIndex, offset);
            offset += row.getSize();
            if (row.getUseCount() != REMOVED) {
                lowerUseCount(row, mayEvict && (isEvictionForced || liveBytes > chunkCount * MAX_LIVE_BYTES_PER_CHUNK));
            }
            if (row.getUseCount() != REMOVED) {
                CachedRow target = allocateRow(findLink(row.getHash()), row.getSize());
                MemorySegment.copy(memory, row.offset(), memory, target.offset(), row.getSize());
            }
        }
    }

    private boolean shouldCompress() {
        return liveBytes > guaranteedChunkCount * CROWDED_LIVE_BYTES_PER_CHUNK
                && evictionsSinceHit < MAX_EVICTIONS_WITHOUT_HIT;
    }

    private void setUseCount(CachedRow row, int useCount) {
        hotBytes += (useCount >= MIN_HOT_USE_COUNT ? row.getSize() : 0)
                - (row.getUseCount() >= MIN_HOT_USE_COUNT ? row.getSize() : 0);
        row.setUseCount(useCount);
    }

    private void lowerUseCount(CachedRow row, boolean isFull) {
        int useCount = row.getUseCount();
        if (useCount > 0) {
            setUseCount(row, useCount - 1);
        } else if (useCount == 0 && shouldCompress()) {
            int uncompressedSize = row.getSize();
            row.compressValue(compressor);
            setUseCount(row, COLD);
            liveBytes -= uncompressedSize - row.getSize();
        } else if (isFull || !row.isDecodable(compressor)) {
            removeRow(row);
            evictionsSinceHit++;
            evictionCount++;
        }
    }
}
