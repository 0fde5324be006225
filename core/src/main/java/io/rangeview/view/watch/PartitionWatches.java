package io.rangeview.view.watch;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.request.subscription.WatchPosition;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The watches of one node. Without any, a batch of view rows costs two counter updates. Thread-safe. */
public final class PartitionWatches {
    /** It exceeds the wait of a query, so each active subscriber reads in each interval. */
    private static final long AGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long DROP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Gives each shard's write number a cache line of its own. */
    private static final int NUMBER_STRIDE = 16;

    private final int shardCount;
    private final Map<TokenId, List<PartitionWatch>> watchesByToken = new ConcurrentHashMap<>();
    private final Map<Long, PartitionWatch> watchesById = new ConcurrentHashMap<>();

    /** By shard, a number that is odd during its store write. */
    private final AtomicLongArray writeNumbers;

    private record TokenId(int viewId, long storedToken) {
        static TokenId fromKey(byte[] array, int offset) {
            return new TokenId(ByteReader.getInt(array, offset), ByteReader.getLong(array, offset + Integer.BYTES));
        }
    }

    public PartitionWatches(int shardCount) {
        this.shardCount = shardCount;
        this.writeNumbers = new AtomicLongArray(shardCount * NUMBER_STRIDE);
    }

    /** Call it before the store write of a shard's {@code batch}. */
    public void startWrite(int shardIndex, WriteSet batch) {
        writeNumbers.incrementAndGet(shardIndex * NUMBER_STRIDE);
        if (!watchesByToken.isEmpty()) {
            findWatchedKeys(batch).forEach((watch, keys) -> watch.startWrite(shardIndex, keys));
        }
    }

    /**
     * Call it after that write. It searches {@code batch} again, because a watch may have been created meanwhile. A watch that is created after this
     * search has the write in all its snapshots.
     */
    public void finishWrite(int shardIndex, WriteSet batch) {
        if (!watchesByToken.isEmpty()) {
            findWatchedKeys(batch).forEach((watch, keys) -> watch.finishWrite(shardIndex, keys));
        }
        writeNumbers.incrementAndGet(shardIndex * NUMBER_STRIDE);
    }

    /** Returns whether a read from {@code position} would find a change or a reset. It does not consider expiries. */
    public boolean hasChanges(WatchPosition position) {
        PartitionWatch watch = watchesById.get(position.watchId());
        return watch == null || watch.getSequence() != position.sequence();
    }

    /** Returns null if {@code memory} has no room for a new watch. Call it on the loop of {@code runtime}. */
    synchronized @Nullable PartitionWatch getOrCreateWatch(
            ShardRuntime runtime, byte[] prefix, int trailerBytes, MemoryAccount memory) {
        TokenId tokenId = TokenId.fromKey(prefix, 0);
        List<PartitionWatch> watches = watchesByToken.getOrDefault(tokenId, List.of());
        for (PartitionWatch watch : watches) {
            if (Arrays.equals(watch.getPrefix(), prefix)) {
                return watch;
            }
        }
        if (!memory.tryReserveBytes(PartitionWatch.OVERHEAD_BYTES + (long) prefix.length)) {
            return null;
        }
        PartitionWatch watch = new PartitionWatch(runtime.random().nextLong(), prefix, trailerBytes, memory);
        watchesByToken.put(
                tokenId, Stream.concat(watches.stream(), Stream.of(watch)).toList());
        watchesById.put(watch.getId(), watch);
        watch.setInitialWriteNumbers(
                IntStream.range(0, shardCount).mapToLong(this::getWriteNumber).toArray());
        runtime.loop().schedule(AGE_INTERVAL_NANOS, () -> advanceAge(runtime, watch));
        return watch;
    }

    /** Returns whether every write that started before the creation of {@code watch}, and so may not be listed in it, has finished. */
    boolean listsAllWrites(PartitionWatch watch) {
        long[] numbers = watch.getInitialWriteNumbers();
        return numbers != null
                && IntStream.range(0, shardCount)
                        .allMatch(index -> numbers[index] % 2 == 0 || getWriteNumber(index) != numbers[index]);
    }

    private long getWriteNumber(int shardIndex) {
        return writeNumbers.get(shardIndex * NUMBER_STRIDE);
    }

    private static void dropAgedChanges(ShardRuntime runtime, PartitionWatch watch) {
        if (watch.dropAgedChanges()) {
            runtime.loop().schedule(DROP_DELAY_NANOS, () -> dropAgedChanges(runtime, watch));
        }
    }

    private synchronized void advanceAge(ShardRuntime runtime, PartitionWatch watch) {
        if (watch.advanceAge()) {
            dropAgedChanges(runtime, watch);
            runtime.loop().schedule(AGE_INTERVAL_NANOS, () -> advanceAge(runtime, watch));
            return;
        }
        watchesById.remove(watch.getId());
        watchesByToken.computeIfPresent(
                TokenId.fromKey(watch.getPrefix(), 0),
                (_, watches) -> watches.size() == 1
                        ? null
                        : watches.stream().filter(other -> !other.equals(watch)).toList());
    }

    /** A shard's batch deletes no key ranges, and changes a large cell only together with its row. */
    private Map<PartitionWatch, List<byte[]>> findWatchedKeys(WriteSet batch) {
        Map<PartitionWatch, List<byte[]>> keysByWatch = new LinkedHashMap<>();
        ByteSlice key = new ByteSlice();
        for (int index = 0; index < batch.getOperationCount(); index++) {
            if (batch.getFamily(index) != Family.ROWS
                    || batch.getKey(index, key).getLength() < RowKeys.TOKEN_PREFIX_BYTES) {
                continue;
            }
            for (PartitionWatch watch :
                    watchesByToken.getOrDefault(TokenId.fromKey(key.getArray(), key.getOffset()), List.of())) {
                byte[] storedKey = key.toByteArray();
                if (watch.containsKey(storedKey)) {
                    keysByWatch.computeIfAbsent(watch, _ -> new ArrayList<>()).add(watch.toSuffix(storedKey));
                }
            }
        }
        return keysByWatch;
    }
}
