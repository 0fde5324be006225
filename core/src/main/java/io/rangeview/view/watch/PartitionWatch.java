package io.rangeview.view.watch;

import io.rangeview.memory.MemoryAccount;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The changed keys and the future expiries of one stored view partition, which all its subscribers share. A key has one entry, however often it
 * changes. A change that the watch drops makes it refuse earlier positions. An expiry that it drops for lack of memory is found again by an
 * {@link ExpirySearch}. Keys are suffixes after {@link #getPrefix}. Thread-safe.
 */
final class PartitionWatch {
    static final int OVERHEAD_BYTES = 1536;
    private static final int ENTRY_OVERHEAD_BYTES = 160;
    private static final int ACCOUNT_SHARE_DIVISOR = 4;

    /** So many expiries are kept even while the account {@link #isMemoryScarce}. */
    private static final int MIN_EXPIRY_COUNT = 4;

    /** A change, and a watch without reads, is kept for so many calls of {@link #advanceAge}. */
    private static final int RETENTION_INTERVAL_COUNT = 15;

    /** Bounds the time for which {@link #dropAgedChanges} holds the lock. */
    private static final int MAX_DROPPED_COUNT = 2000;

    private final long id;
    private final byte[] prefix;
    private final int trailerBytes;
    private final MemoryAccount memory;
    private final Map<Integer, List<byte[]>> pendingKeysByShard = new HashMap<>();
    private final Map<byte[], Expiry> expiriesByKey = new TreeMap<>(Arrays::compareUnsigned);
    private final NavigableSet<Expiry> expiries = new TreeSet<>(
            Comparator.comparingLong(Expiry::seconds).thenComparing(Expiry::key, Arrays::compareUnsigned));

    private ChangedKeys changedKeys;
    private volatile long sequence;
    private volatile long @Nullable [] initialWriteNumbers;
    private long minSequence;
    private long agedSequence;

    /** The sequence at the end of each recent interval. */
    private final LongArrayQueue intervalSequences = new LongArrayQueue(-1L);

    /** The lowest sequence that a read has needed in this interval, and in the previous one. */
    private long minReadSequence;

    private long previousMinReadSequence;
    private int idleIntervalCount;
    private @Nullable ExpirySearch search;
    private boolean isSearchClaimed;
    private long firstDroppedSeconds = Long.MAX_VALUE;
    private long closeCount;
    private long maxProvenSeconds;
    private long changeBytes;
    private long expiryBytes;
    private boolean isClosed;

    /** The next second at which {@code key} changes without a write. */
    record Expiry(byte[] key, long seconds) {}

    /** @param sequence {@link Long#MAX_VALUE} while the write of {@code key} is unfinished */
    record Change(byte[] key, long sequence) {}

    /** The stored keys from {@code startKey} on may have expiries after {@code afterSeconds} that the watch has dropped. */
    record ExpirySearch(byte[] startKey, long afterSeconds) {}

    /**
     * @param sequence the number of a change that the next snapshot includes with all earlier ones
     * @param search null, or one that the next snapshot can advance
     */
    record ReadStart(long sequence, @Nullable ExpirySearch search) {}

    /** @param hasAllExpiries whether no expiry is due that is not yet a change */
    record ChangeList(List<Change> changes, boolean hasAllExpiries) {}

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
        this.changedKeys = new ChangedKeys(id);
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
     * Call it while the gate is open, before a snapshot opens. It numbers only as many due expiries as the read can send, so that a mass expiry advances with
     * the fastest subscriber, and displaces no change.
     *
     * @param hasBuildStartedSince tests a close count of the gate
     * @param startSequence as in {@link #listChanges}, or {@link Long#MAX_VALUE} for a read without a position
     */
    synchronized ReadStart prepareRead(
            long newCloseCount,
            LongPredicate hasBuildStartedSince,
            long startSequence,
            long lastSeconds,
            int maxCount) {
        idleIntervalCount = 0;
        minReadSequence = Math.min(minReadSequence, startSequence);
        if (newCloseCount > closeCount) {
            if (hasBuildStartedSince.test(closeCount)) {
                invalidatePositions();
            }
            closeCount = newCloseCount;
        }
        if (search == null && firstDroppedSeconds <= lastSeconds) {
            search = new ExpirySearch(prefix, firstDroppedSeconds - 1);
            firstDroppedSeconds = Long.MAX_VALUE;
        }
        if (hasDueExpiry(lastSeconds) && startSequence != Long.MAX_VALUE) {
            int count = changedKeys.listChanges(startSequence, maxCount).size();
            for (; count < maxCount && hasDueExpiry(lastSeconds); count++) {
                addChange(expiries.getFirst().key());
            }
        }
        return new ReadStart(sequence, search);
    }

    /** Returns the highest of all {@code provenSeconds} so far. It holds for each later snapshot, although a later status of the gate may give a lower one. */
    synchronized long advanceProvenSeconds(long provenSeconds) {
        maxProvenSeconds = Math.max(maxProvenSeconds, provenSeconds);
        return maxProvenSeconds;
    }

    /** Returns the first {@code maxCount} changes after {@code startSequence}, or null if some are lost. Call it after the snapshot has opened. */
    synchronized @Nullable ChangeList listChanges(long startSequence, long lastSeconds, int maxCount) {
        if (isClosed || startSequence < minSequence) {
            return null;
        }
        List<Change> changes = changedKeys.listChanges(startSequence, maxCount);
        pendingKeysByShard.values().stream()
                .flatMap(List::stream)
                .limit(maxCount - changes.size())
                .forEach(key -> changes.add(new Change(key, Long.MAX_VALUE)));
        return new ChangeList(
                changes, search == null && firstDroppedSeconds > lastSeconds && !hasDueExpiry(lastSeconds));
    }

    /** Returns whether the caller alone may now advance {@code expectedSearch}. It must then call {@link #releaseSearch}. */
    @SuppressWarnings("ReferenceEquality")
    synchronized boolean tryClaimSearch(ExpirySearch expectedSearch) {
        boolean isFree = search == expectedSearch && !isSearchClaimed;
        isSearchClaimed |= isFree;
        return isFree;
    }

    /** @param remainingSearch null after the partition's last key */
    @SuppressWarnings("ReferenceEquality")
    synchronized void releaseSearch(ExpirySearch claimedSearch, @Nullable ExpirySearch remainingSearch) {
        isSearchClaimed = false;
        search = search == claimedSearch ? remainingSearch : search;
    }

    /** Makes each subscriber read {@code key} again. */
    synchronized void addExpiredKey(byte[] key) {
        addChange(key);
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
        while ((expiries.size() >= MIN_EXPIRY_COUNT && isMemoryScarce())
                || !tryReserveEntry(countEntryBytes(expiry.key()), expiryBytes)) {
            if (expiries.isEmpty() || expiries.getLast().seconds() <= expiry.seconds()) {
                firstDroppedSeconds = Math.min(firstDroppedSeconds, expiry.seconds());
                return;
            }
            dropLastExpiry();
            if (tryReserveEntry(countEntryBytes(expiry.key()), expiryBytes)) {
                break;
            }
        }
        expiryBytes += countEntryBytes(expiry.key());
        expiriesByKey.put(expiry.key(), expiry);
        expiries.add(expiry);
    }

    /**
     * Ends an interval. While memory is scarce, only the changes that recent reads have needed remain. After too many intervals without a read, it
     * closes the watch and returns false.
     */
    synchronized boolean advanceAge() {
        if (++idleIntervalCount > RETENTION_INTERVAL_COUNT) {
            isClosed = true;
            invalidatePositions();
            memory.releaseBytes(OVERHEAD_BYTES + (long) prefix.length);
            return false;
        }
        intervalSequences.addLong(sequence);
        if (intervalSequences.size() > RETENTION_INTERVAL_COUNT) {
            agedSequence = Math.max(agedSequence, intervalSequences.pollLong());
        }
        if (isMemoryScarce()) {
            agedSequence = Math.max(agedSequence, Math.min(minReadSequence, previousMinReadSequence));
        }
        previousMinReadSequence = minReadSequence;
        minReadSequence = sequence;
        return true;
    }

    /** Drops some of the changes that {@link #advanceAge} has given up, and returns whether others remain. */
    synchronized boolean dropAgedChanges() {
        for (int count = 0; !changedKeys.isEmpty() && changedKeys.getFirstSequence() <= agedSequence; count++) {
            if (count == MAX_DROPPED_COUNT) {
                return true;
            }
            dropFirstChange();
        }
        return false;
    }

    /** The other half of the account is for new watches, and for changes that subscribers still need. */
    private boolean isMemoryScarce() {
        return memory.getUsedBytes() > memory.getLimitBytes() / 2;
    }

    private boolean hasDueExpiry(long lastSeconds) {
        return !expiries.isEmpty() && expiries.getFirst().seconds() <= lastSeconds;
    }

    private void addChange(byte[] key) {
        removeExpiry(key);
        long newSequence = sequence + 1;
        sequence = newSequence;
        if (changedKeys.containsKey(key) || tryReserveChange(key)) {
            changedKeys.putKey(key, newSequence);
        } else {
            minSequence = newSequence;
        }
    }

    private boolean tryReserveChange(byte[] key) {
        long entryBytes = countChangeBytes(key.length);
        while (!tryReserveEntry(entryBytes, changeBytes)) {
            if (changedKeys.isEmpty()) {
                return false;
            }
            dropFirstChange();
        }
        changeBytes += entryBytes;
        return true;
    }

    private boolean tryReserveEntry(long entryBytes, long usedBytes) {
        return !isClosed
                && usedBytes + entryBytes <= memory.getMaxBytes() / ACCOUNT_SHARE_DIVISOR
                && memory.tryReserveBytes(entryBytes);
    }

    private void dropFirstChange() {
        minSequence = changedKeys.getFirstSequence();
        long entryBytes = countChangeBytes(changedKeys.removeFirstKey());
        changeBytes -= entryBytes;
        memory.releaseBytes(entryBytes);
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
        changedKeys = new ChangedKeys(id);
        expiries.clear();
        expiriesByKey.clear();
        firstDroppedSeconds = Long.MAX_VALUE;
        search = null;
        maxProvenSeconds = 0;
        memory.releaseBytes(changeBytes + expiryBytes);
        changeBytes = 0;
        expiryBytes = 0;
    }

    /** A short key counts as much as its expiry, which also limits the time of a copy of {@link ChangedKeys} under the lock. */
    private static long countChangeBytes(int keyLength) {
        return Math.max(ENTRY_OVERHEAD_BYTES + (long) keyLength, ChangedKeys.countMaxBytes(keyLength));
    }

    private static long countEntryBytes(byte[] key) {
        return ENTRY_OVERHEAD_BYTES + (long) key.length;
    }
}
