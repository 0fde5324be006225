package io.rangeview.view.watch;

import io.rangeview.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The changed keys and the future expiries of one stored view partition, which all its subscribers share. A key has one entry, however often it
 * changes. What the watch drops for lack of memory makes it refuse positions. Keys are suffixes after {@link #getPrefix}. Thread-safe.
 */
final class PartitionWatch {
    static final int OVERHEAD_BYTES = 1024;
    private static final int ENTRY_OVERHEAD_BYTES = 160;
    private static final int ACCOUNT_SHARE_DIVISOR = 4;

    private final long id;
    private final byte[] prefix;
    private final int trailerBytes;
    private final MemoryAccount memory;
    private final NavigableMap<Long, byte[]> keysBySequence = new TreeMap<>();
    private final Map<byte[], Long> sequencesByKey = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<Integer, List<byte[]>> pendingKeysByShard = new HashMap<>();
    private final Map<byte[], Expiry> expiriesByKey = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableSet<Expiry> expiries = new TreeSet<>(
            Comparator.comparingLong(Expiry::seconds).thenComparing(Expiry::key, Arrays::compareUnsigned));

    private volatile long sequence;
    private volatile long @Nullable [] initialWriteNumbers;
    private long minSequence;
    private long agedSequence;
    private long firstDroppedSeconds = Long.MAX_VALUE;
    private long closeCount;
    private long maxProvenSeconds;
    private long changeBytes;
    private long expiryBytes;
    private boolean isUsed = true;
    private boolean isClosed;

    /** The next second at which {@code key} changes without a write. */
    record Expiry(byte[] key, long seconds) {}

    /** @param sequence {@link Long#MAX_VALUE} while the write of {@code key} is unfinished */
    record Change(byte[] key, long sequence) {}

    /**
     * The caller has reserved {@link #OVERHEAD_BYTES} and the length of {@code prefix}.
     *
     * @param trailerBytes the length of the end of a stored key that does not identify its result row
     */
    PartitionWatch(long id, byte[] prefix, int trailerBytes, MemoryAccount memory) {
        this.id = id;
        this.prefix = prefix;
        this.trailerBytes = trailerBytes;
        this.memory = memory;
    }

    long getId() {
        return id;
    }

    byte[] getPrefix() {
        return prefix;
    }

    long getSequence() {
        return sequence;
    }

    long @Nullable [] getInitialWriteNumbers() {
        return initialWriteNumbers;
    }

    void setInitialWriteNumbers(long[] writeNumbers) {
        initialWriteNumbers = writeNumbers;
    }

    boolean containsKey(byte[] storedKey) {
        return storedKey.length - trailerBytes >= prefix.length
                && Arrays.equals(storedKey, 0, prefix.length, prefix, 0, prefix.length);
    }

    byte[] toSuffix(byte[] storedKey) {
        return Arrays.copyOfRange(storedKey, prefix.length, storedKey.length - trailerBytes);
    }

    /** Lists {@code keys} until the shard's next {@link #finishWrite}. They are bounded by its batch. */
    synchronized void startWrite(int shardIndex, List<byte[]> keys) {
        pendingKeysByShard.put(shardIndex, keys);
    }

    synchronized void finishWrite(int shardIndex, List<byte[]> keys) {
        pendingKeysByShard.remove(shardIndex);
        keys.forEach(this::addChange);
    }

    /**
     * Call it while the gate is open, before a snapshot opens.
     *
     * @param hasBuildStartedSince tests a close count of the gate
     * @return the number of a change that the snapshot includes with all earlier ones
     */
    synchronized long prepareRead(long newCloseCount, LongPredicate hasBuildStartedSince, long lastSeconds) {
        isUsed = true;
        if (newCloseCount > closeCount) {
            if (hasBuildStartedSince.test(closeCount)) {
                invalidatePositions();
            }
            closeCount = newCloseCount;
        }
        addDueChanges(lastSeconds);
        return sequence;
    }

    /** Returns the highest of all {@code provenSeconds} so far. It holds for each later snapshot, although a later status of the gate may give a lower one. */
    synchronized long advanceProvenSeconds(long provenSeconds) {
        maxProvenSeconds = Math.max(maxProvenSeconds, provenSeconds);
        return maxProvenSeconds;
    }

    /**
     * Returns the first {@code maxCount} changes after {@code startSequence}, including the expiries up to {@code lastSeconds}, or null if some are lost.
     * Call it after the snapshot has opened.
     */
    synchronized @Nullable List<Change> listChanges(long startSequence, long lastSeconds, int maxCount) {
        addDueChanges(lastSeconds);
        if (isClosed || startSequence < minSequence) {
            return null;
        }
        List<Change> changes = new ArrayList<>();
        for (Map.Entry<Long, byte[]> entry :
                keysBySequence.tailMap(startSequence, false).entrySet()) {
            if (changes.size() == maxCount) {
                return changes;
            }
            changes.add(new Change(entry.getValue(), entry.getKey()));
        }
        pendingKeysByShard.values().stream()
                .flatMap(List::stream)
                .limit(maxCount - changes.size())
                .forEach(key -> changes.add(new Change(key, Long.MAX_VALUE)));
        return changes;
    }

    /** Only the earliest expiry of a key counts, because each subscriber then reads the key again and reports the next. */
    synchronized void addExpiry(Expiry expiry) {
        Expiry oldExpiry = expiriesByKey.get(expiry.key());
        if (isClosed
                || expiry.seconds() >= firstDroppedSeconds
                || (oldExpiry != null && oldExpiry.seconds() <= expiry.seconds())) {
            return;
        }
        removeExpiry(expiry.key());
        while (!tryReserveEntry(expiry.key(), expiryBytes)) {
            if (expiries.isEmpty() || expiries.getLast().seconds() <= expiry.seconds()) {
                firstDroppedSeconds = Math.min(firstDroppedSeconds, expiry.seconds());
                return;
            }
            dropLastExpiry();
        }
        expiryBytes += countEntryBytes(expiry.key());
        expiriesByKey.put(expiry.key(), expiry);
        expiries.add(expiry);
    }

    /** Drops the changes that precede the previous call. Without a read since then, it closes the watch and returns false. */
    synchronized boolean dropAgedChanges() {
        if (!isUsed) {
            isClosed = true;
            invalidatePositions();
            memory.releaseBytes(OVERHEAD_BYTES + (long) prefix.length);
            return false;
        }
        while (!keysBySequence.isEmpty() && keysBySequence.firstKey() <= agedSequence) {
            dropFirstChange();
        }
        agedSequence = sequence;
        isUsed = false;
        return true;
    }

    private void addDueChanges(long lastSeconds) {
        if (firstDroppedSeconds <= lastSeconds) {
            invalidatePositions();
        }
        while (!expiries.isEmpty() && expiries.getFirst().seconds() <= lastSeconds) {
            addChange(expiries.getFirst().key());
        }
    }

    private void addChange(byte[] key) {
        removeExpiry(key);
        long newSequence = sequence + 1;
        sequence = newSequence;
        Long oldSequence = sequencesByKey.get(key);
        if (oldSequence != null) {
            keysBySequence.remove(oldSequence);
        } else if (!tryReserveChange(key)) {
            minSequence = newSequence;
            return;
        }
        sequencesByKey.put(key, newSequence);
        keysBySequence.put(newSequence, key);
    }

    private boolean tryReserveChange(byte[] key) {
        while (!tryReserveEntry(key, changeBytes)) {
            if (keysBySequence.isEmpty()) {
                return false;
            }
            dropFirstChange();
        }
        changeBytes += countEntryBytes(key);
        return true;
    }

    private boolean tryReserveEntry(byte[] key, long usedBytes) {
        long entryBytes = countEntryBytes(key);
        return !isClosed
                && usedBytes + entryBytes <= memory.getMaxBytes() / ACCOUNT_SHARE_DIVISOR
                && memory.tryReserveBytes(entryBytes);
    }

    private void dropFirstChange() {
        Map.Entry<Long, byte[]> first = keysBySequence.pollFirstEntry();
        sequencesByKey.remove(first.getValue());
        minSequence = first.getKey();
        changeBytes -= countEntryBytes(first.getValue());
        memory.releaseBytes(countEntryBytes(first.getValue()));
    }

    private void dropLastExpiry() {
        firstDroppedSeconds = Math.min(firstDroppedSeconds, expiries.getLast().seconds());
        removeExpiry(expiries.getLast().key());
    }

    private void removeExpiry(byte[] key) {
        Expiry expiry = expiriesByKey.remove(key);
        if (expiry != null) {
            expiries.remove(expiry);
            expiryBytes -= countEntryBytes(key);
            memory.releaseBytes(countEntryBytes(key));
        }
    }

    private void invalidatePositions() {
        minSequence = sequence + 1;
        sequence = minSequence;
        keysBySequence.clear();
        sequencesByKey.clear();
        expiries.clear();
        expiriesByKey.clear();
        firstDroppedSeconds = Long.MAX_VALUE;
        maxProvenSeconds = 0;
        memory.releaseBytes(changeBytes + expiryBytes);
        changeBytes = 0;
        expiryBytes = 0;
    }

    private static long countEntryBytes(byte[] key) {
        return ENTRY_OVERHEAD_BYTES + (long) key.length;
    }
}
