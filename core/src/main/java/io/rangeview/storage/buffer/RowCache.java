package io.rangeview.storage.buffer;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.runtime.NativeRegion;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.Family;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The records of {@link Family#ROWS} that have been written, in native memory, as far as that allows. Every write first reads its row, and a
 * block cache serves that badly: each flush and compaction moves the busy rows to new blocks. A full cache compresses the rows that are
 * seldom written, then grows, and last evicts them. Thread-safe. See journal/design/resident-rows.md.
 *
 * <p>The memory is a sequence of <em>stripes</em>, each with one chunk of every shard. So the cache grows and shrinks at the end of its region.
 *
 * <p>Invariant: a cached value is the last one that a flush has written. Only flushes and the {@link RowCacheLoader} add records, in turns, so a slow reader cannot
 * add an outdated one.
 */
final class RowCache implements AutoCloseable {
    private static final long MAX_SHARD_BYTES = (long) RowCacheShard.MAX_CHUNK_COUNT * RowCacheShard.CHUNK_BYTES;
    private static final long MIN_TRAINING_INTERVAL_BYTES = 64 << 20;

    /** Bounds the time that range deletions add to a flush. */
    private static final int MAX_SWEPT_SHARD_COUNT = 64;

    /** Shrinking loses rows, so a short dip in the other uses of memory must not cause growth. */
    private static final int ADJUSTMENTS_BETWEEN_SHRINK_AND_GROWTH = 150;

    /** After a burst, the allocator keeps memory that it no longer needs. */
    private static final int ADJUSTMENTS_BETWEEN_TRIMS = 100;

    /** Flushes take a part of the trimmed memory back. */
    private static final int ADJUSTMENTS_BETWEEN_TRIM_AND_GROWTH = 50;

    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private final NativeRegion region;
    private final RowCompressor compressor;
    private final List<RowCacheShard> shards = new ArrayList<>();
    private final LongAdder hitCount = new LongAdder();
    private final LongAdder missCount = new LongAdder();
    private final long stripeBytes;
    private final int minChunkLimit;
    private final int maxChunkLimit;
    private int chunkLimit;
    private int adjustmentsUntilGrowth;
    private int adjustmentsUntilTrim;
    private int nextSweptShardIndex;

    /** A {@code capacityBytes} of 0 caches nothing. */
    RowCache(long capacityBytes) {
        this(capacityBytes, capacityBytes);
    }

    /** The capacity starts at {@code minBytes}. See {@link #adjustCapacity}. */
    RowCache(long minBytes, long maxBytes) {
        long shardCount = Math.ceilDiv(maxBytes, MAX_SHARD_BYTES);
        stripeBytes = Math.max(1, shardCount) * RowCacheShard.CHUNK_BYTES;
        // The first stripe holds the buckets.
        minChunkLimit = (int) Math.max(1, minBytes / stripeBytes - 1);
        maxChunkLimit = (int) Math.max(1, maxBytes / stripeBytes - 1);
        region = new NativeRegion((maxChunkLimit + 1) * stripeBytes);
        compressor = new RowCompressor(Math.max(maxBytes, MIN_TRAINING_INTERVAL_BYTES));
        for (long index = 0; index < shardCount; index++) {
            shards.add(new RowCacheShard(
                    region.getMemory().asSlice(index * RowCacheShard.CHUNK_BYTES),
                    stripeBytes,
                    minChunkLimit,
                    compressor));
        }
        chunkLimit = minChunkLimit;
    }

    /** Returns the value of {@code key}, or null if it is not cached or its checksum is wrong. */
    byte @Nullable [] findValue(Family family, byte[] key) {
        if (!isCached(family)) {
            return null;
        }
        long hash = HASHER.hashBytesToLong(key);
        byte[] value = getShard(hash).findValue((int) hash, key);
        (value == null ? missCount : hitCount).increment();
        return value;
    }

    /** Predicts whether {@link #findValue} finds {@code key}, without reading its value. Never blocks. */
    boolean mayContainRow(byte[] key) {
        long hash = HASHER.hashBytesToLong(key);
        return isCached(Family.ROWS) && getShard(hash).mayContainHash((int) hash);
    }

    /** Hides the rows that {@code deletions} cover at once. A large cache frees them over several calls, also those without deletions. */
    void removeRanges(List<WriteBuffer.RangeDeletion> deletions) {
        if (!deletions.isEmpty()) {
            KeyIntervals intervals = new KeyIntervals(deletions);
            shards.forEach(shard -> shard.hideRecords(intervals));
        }
        for (int count = Math.min(shards.size(), MAX_SWEPT_SHARD_COUNT); count > 0; count--) {
            shards.get(nextSweptShardIndex).removeHiddenRecords();
            nextSweptShardIndex = (nextSweptShardIndex + 1) % shards.size();
        }
    }

    /** Returns false if {@link #adjustCapacity} would change nothing, whatever its argument. */
    boolean isAdjustable() {
        return chunkLimit > minChunkLimit || needsMoreMemory();
    }

    /**
     * Grows by one stripe if the cache is full and {@code spareBytes} allows that. A negative {@code spareBytes} makes it return as much
     * to the operating system. One thread calls this, at intervals.
     */
    void adjustCapacity(long spareBytes) {
        if (spareBytes < 0 && chunkLimit > minChunkLimit) {
            setChunkLimit((int) Math.max(minChunkLimit, chunkLimit + Math.floorDiv(spareBytes, stripeBytes)));
            region.releasePagesFrom((chunkLimit + 1) * stripeBytes);
            adjustmentsUntilGrowth = ADJUSTMENTS_BETWEEN_SHRINK_AND_GROWTH;
        } else if (adjustmentsUntilGrowth > 0) {
            adjustmentsUntilGrowth--;
        } else if (spareBytes >= 2 * stripeBytes && needsMoreMemory()) { // The last stripe may not be resident yet.
            setChunkLimit(chunkLimit + 1);
        } else if (needsMoreMemory() && --adjustmentsUntilTrim < 0) {
            NativeRegion.trimAllocator();
            adjustmentsUntilTrim = ADJUSTMENTS_BETWEEN_TRIMS;
            adjustmentsUntilGrowth = ADJUSTMENTS_BETWEEN_TRIM_AND_GROWTH;
        }
    }

    /** Adds a flushed row. No flush may have run since the caller has read it, or run meanwhile. */
    void addRowIfAbsent(byte[] key, byte[] value) {
        long hash = HASHER.hashBytesToLong(key);
        getShard(hash).putRecordIfAbsent((int) hash, key, value);
    }

    /** Returns a number that changes when a row is evicted. */
    int getEvictionCount() {
        return shards.stream().mapToInt(RowCacheShard::getEvictionCount).sum();
    }

    long getStripeBytes() {
        return stripeBytes;
    }

    long getMaxBytes() {
        return region.getMemory().byteSize();
    }

    CacheUsage getUsage() {
        return new CacheUsage(
                hitCount.sum(),
                missCount.sum(),
                shards.stream().mapToLong(RowCacheShard::getLiveBytes).sum());
    }

    /** Takes a row that a flush writes, or its deletion if {@code value} is null. Only for a cache that {@linkplain #isCached holds rows}. */
    void writeRow(byte[] key, byte @Nullable [] value) {
        long hash = HASHER.hashBytesToLong(key);
        if (value == null) {
            getShard(hash).removeRecord((int) hash);
        } else {
            getShard(hash).putRecord((int) hash, key, value);
        }
    }

    /** Frees the memory. No sink may be used afterwards, and {@link #findValue} finds nothing. */
    @Override
    public void close() {
        shards.forEach(RowCacheShard::markClosed);
        region.close();
        compressor.close();
    }

    boolean isCached(Family family) {
        return family == Family.ROWS && !shards.isEmpty();
    }

    private boolean needsMoreMemory() {
        return chunkLimit < maxChunkLimit && shards.getFirst().needsMoreChunks();
    }

    private void setChunkLimit(int limit) {
        chunkLimit = limit;
        shards.forEach(shard -> shard.setChunkLimit(limit));
    }

    private RowCacheShard getShard(long hash) {
        return shards.get((int) Math.unsignedMultiplyHigh(hash, shards.size()));
    }
}
