package io.rangeview.storage.buffer;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sorted writes of one period of a {@link BufferedStore}. They hide the records of older layers. Thread-safe.
 *
 * <p>Each {@link #write} has a sequence number, and a reader sees the versions at or below the one that it has pinned.
 * Invariant: a version is overwritten in place only if no pinned reader can see it. So readers need the lock only to
 * find a version, and a busy key takes no more space than an idle one.
 *
 * <p>A range deletion hides only older layers. It deletes this buffer's own keys one by one.
 */
final class WriteBuffer {
    /** The sequence for reading the newest versions without a pin. */
    static final long LATEST = Long.MAX_VALUE;

    /** One entry can write a thousand full records of images. */
    private static final int MIN_ADOPTED_RECORD_BYTES = 64 << 10;

    private static final int SCAN_ADDRESS_COUNT = 256;
    private static final int MAX_INFERRED_RANGE_DELETION_COUNT = 64;
    private static final int RANGE_DELETION_OVERHEAD_BYTES = 96;

    /** The keys of empty intervals do not count toward the buffer's size. */
    private static final int MAX_INTERVAL_KEY_BYTES = 32 << 10;

    /** The deletion of the keys in {@code [start, end)} of all older layers. */
    record RangeDeletion(byte[] start, byte[] end, long sequence) {
        boolean covers(byte[] key) {
            return Arrays.compareUnsigned(start, key) <= 0 && Arrays.compareUnsigned(key, end) < 0;
        }
    }

    /** What the buffer holds for one key. A null {@code value} is a deletion. */
    record Lookup(byte @Nullable [] value) {}

    private record FamilyWrites(KeyTree keys, List<RangeDeletion> rangeDeletions, EmptyIntervals emptyIntervals) {}

    private final StampedLock lock = new StampedLock();
    private final Arena arena;
    private final Versions versions;
    private final KeyFilter rowFilter;
    private final FamilyWrites[] families = new FamilyWrites[Family.values().length];
    private final List<KeyRange> bypassingKeys = new ArrayList<>();
    private final AtomicInteger pinCount = new AtomicInteger();
    private volatile long lastPinnedSequence;
    private volatile long byteCount;
    private long lastSequence;
    private long rangeDeletionBytes;
    private int inferredRangeDeletionCount;
    private volatile boolean isFlushRequested;
    private volatile boolean hasDeletedRowRange;
    private volatile boolean isReleased;
    private volatile boolean isRetired;
    private boolean isRecycled;

    WriteBuffer(ChunkPool pool) {
        this(pool, 0);
    }

    /** A filter of {@code rowFilterBytes} lets {@link #findKey} skip the search for most absent keys of {@link Family#ROWS}. */
    WriteBuffer(ChunkPool pool, long rowFilterBytes) {
        rowFilter = new KeyFilter(rowFilterBytes);
        arena = new Arena(pool);
        versions = new Versions(arena);
        Arrays.setAll(
                families, _ -> new FamilyWrites(new KeyTree(arena, versions), new ArrayList<>(), new EmptyIntervals()));
    }

    void write(WriteSet writes) {
        long stamp = lock.writeLock();
        try {
            lastSequence++;
            for (int index = 0; index < writes.getOperationCount(); index++) {
                switch (writes.copyOperation(index)) {
                    case WriteSet.Put put -> putVersion(put.family(), put.key(), put.value());
                    case WriteSet.Delete delete -> putVersion(delete.family(), delete.key(), null);
                    case WriteSet.DeleteRange range -> deleteRange(range);
                }
            }
            byteCount = arena.getByteCount() + rangeDeletionBytes;
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** Keeps the current versions readable until {@link #unpin}, and returns their sequence. */
    long pin() {
        long stamp = lock.readLock();
        try {
            pinCount.incrementAndGet();
            lastPinnedSequence = lastSequence;
            return lastSequence;
        } finally {
            lock.unlockRead(stamp);
        }
    }

    /** Adds a pin of a sequence that the caller has already pinned. */
    void repeatPin() {
        pinCount.incrementAndGet();
    }

    void unpin() {
        if (pinCount.decrementAndGet() == 0 && isReleased) {
            recycleIfUnpinned();
        }
    }

    /** Recycles the memory once nothing is pinned. A later {@link #findKey} finds nothing, and a later pin is invalid. */
    void release() {
        isReleased = true;
        recycleIfUnpinned();
    }

    /** Marks a copied buffer as oversized or older than the store's two, so that a pin holds memory beyond their budget. */
    void retire() {
        isRetired = true;
    }

    /** Returns false only if this buffer has not changed {@code key} of {@link Family#ROWS}. Never blocks. */
    boolean mayContainRow(byte[] key) {
        return rowFilter.mayContainKey(key);
    }

    /** Returns the state of {@code key} at {@code sequence}, or null if an older layer decides it. */
    @Nullable
    Lookup findKey(Family family, byte[] key, long sequence) {
        if (family == Family.ROWS && !mayContainRow(key)) {
            return null;
        }
        FamilyWrites writes = families[family.ordinal()];
        long stamp = lock.readLock();
        try {
            if (isRecycled) {
                return null;
            }
            long address = versions.findVersion(writes.keys().findVersion(key), sequence);
            if (address != Arena.NULL_ADDRESS) {
                return new Lookup(versions.isDeletion(address) ? null : versions.copyValue(address));
            }
            for (RangeDeletion deletion : writes.rangeDeletions()) {
                if (deletion.sequence() <= sequence && deletion.covers(key)) {
                    return new Lookup(null);
                }
            }
            return null;
        } finally {
            lock.unlockRead(stamp);
        }
    }

    /**
     * Records an interval in which a reader has found no record, and adds a range deletion for it. That changes no
     * answer, but later readers skip the interval, and RocksDB gets the range deletion instead of one tombstone per key.
     */
    void addEmptyInterval(Family family, EmptyIntervals.Interval interval) {
        FamilyWrites writes = families[family.ordinal()];
        byte[] start = interval.keys().start();
        byte[] end = interval.keys().end();
        if (start.length + end.length > MAX_INTERVAL_KEY_BYTES) {
            return;
        }
        long stamp = lock.writeLock();
        try {
            if (bypassingKeys.stream()
                    .anyMatch(keys -> !keys.intersect(interval.keys()).isEmpty())) {
                return;
            }
            boolean isKnown = writes.rangeDeletions().stream()
                    .anyMatch(deletion -> deletion.covers(start) && Arrays.compareUnsigned(end, deletion.end()) <= 0);
            if (!isKnown && inferredRangeDeletionCount < MAX_INFERRED_RANGE_DELETION_COUNT) {
                inferredRangeDeletionCount++;
                writes.rangeDeletions().add(new RangeDeletion(start, end, interval.sequence()));
            }
            if (isStillEmpty(writes, interval)) {
                writes.emptyIntervals().addInterval(interval);
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    /** Returns intervals in which no layer has a record at the pinned {@code sequence}. Never blocks. */
    List<EmptyIntervals.Interval> listEmptyIntervals(Family family, long sequence) {
        return families[family.ordinal()].emptyIntervals().listIntervals(sequence);
    }

    /** Asks for an early flush, because readers spend their time on this buffer's deletions. */
    void requestFlush() {
        isFlushRequested = true;
    }

    /** Returns whether a write has deleted a range of {@link Family#ROWS}, whose space only the flush frees. */
    boolean hasDeletedRowRange() {
        return hasDeletedRowRange;
    }

    boolean isRetired() {
        return isRetired;
    }

    boolean isFlushRequested() {
        return isFlushRequested;
    }

    /** Returns the range deletions at or below {@code sequence}. */
    List<RangeDeletion> listRangeDeletions(Family family, long sequence) {
        long stamp = lock.readLock();
        try {
            List<RangeDeletion> deletions = families[family.ordinal()].rangeDeletions();
            return deletions.isEmpty()
                    ? List.of()
                    : deletions.stream()
                            .filter(deletion -> deletion.sequence() <= sequence)
                            .toList();
        } finally {
            lock.unlockRead(stamp);
        }
    }

    /**
     * Fills {@code output} with the versions at {@code sequence} of the first keys of {@code scan}, or the null address for a key that had none yet.
     */
    VersionPage readVersions(Family family, Scan scan, long sequence, long[] output) {
        KeyTree keys = families[family.ordinal()].keys();
        long stamp = lock.readLock();
        try {
            int count = scan.isReversed()
                    ? keys.copyDescending(scan.start(), scan.end(), output)
                    : keys.copyAscending(scan.start(), scan.end(), output);
            Scan remainder = count < output.length ? null : scan.continueAfter(versions.copyKey(output[count - 1]));
            for (int index = 0; index < count; index++) {
                output[index] = versions.findVersion(output[index], sequence);
            }
            return new VersionPage(count, remainder);
        } finally {
            lock.unlockRead(stamp);
        }
    }

    /** The number of versions that {@link #readVersions} found, and the scan that continues after them, if any. */
    record VersionPage(int count, @Nullable Scan remainder) {}

    Versions getVersions() {
        return versions;
    }

    /** Makes {@link #addEmptyInterval} ignore intervals that overlap {@code keys}, where the older layers may get records that do not pass through this buffer. */
    void disableEmptyIntervals(KeyRange keys) {
        long stamp = lock.writeLock();
        bypassingKeys.add(keys);
        lock.unlockWrite(stamp);
    }

    /** Returns whether a range deletion or an empty interval would hide a row that the older layers get in {@code keys}. */
    boolean hidesRows(KeyRange keys) {
        return Stream.concat(
                        listRangeDeletions(Family.ROWS, LATEST).stream()
                                .map(deletion -> new KeyRange(deletion.start(), deletion.end())),
                        EmptyIntervals.listKeyRanges(listEmptyIntervals(Family.ROWS, LATEST)).stream())
                .anyMatch(hiddenKeys -> !hiddenKeys.intersect(keys).isEmpty());
    }

    boolean isEmpty() {
        return byteCount == 0;
    }

    /** Returns the approximate heap size. Never blocks. */
    long getByteCount() {
        return byteCount;
    }

    private void putVersion(Family family, byte[] key, byte @Nullable [] value) {
        if (family == Family.ROWS) {
            rowFilter.addKey(key);
        }
        if (value != null) {
            families[family.ordinal()].emptyIntervals().removeIntervalsContaining(key);
        }
        long field = families[family.ordinal()].keys().findOrInsert(key);
        long address = arena.readLong(field);
        if (address != Arena.NULL_ADDRESS && isUnpinned(address) && versions.hasCapacity(address, value)) {
            versions.overwriteVersion(address, lastSequence, value);
        } else if (value != null && isAdopted(family, value)) {
            arena.writeLong(field, versions.appendAdoptedVersion(lastSequence, address, key, value));
        } else {
            arena.writeLong(field, versions.appendVersion(lastSequence, address, key, value));
        }
    }

    private boolean isAdopted(Family family, byte[] value) {
        return arena.exceedsChunk(value.length)
                || (family == Family.CHANGE_LOG && value.length >= MIN_ADOPTED_RECORD_BYTES);
    }

    /** Returns false if a write after the sequence of {@code interval} may have put a record into it. */
    private boolean isStillEmpty(FamilyWrites writes, EmptyIntervals.Interval interval) {
        List<KeyRange> emptyRanges =
                EmptyIntervals.listKeyRanges(writes.emptyIntervals().listIntervals(interval.sequence()));
        Scan scan = new Scan(interval.keys().start(), interval.keys().end(), false, false);
        LongSummaryStatistics sequences = new LongSummaryStatistics();
        for (Scan part : scan.subtractRanges(emptyRanges)) {
            forEachAddress(
                    writes.keys(),
                    part.start(),
                    part.end(),
                    address -> sequences.accept(versions.getSequence(address)));
        }
        return sequences.getMax() <= interval.sequence();
    }

    private void recycleIfUnpinned() {
        long stamp = lock.writeLock();
        try {
            if (pinCount.get() == 0 && !isRecycled) {
                isRecycled = true;
                arena.recycle();
            }
        } finally {
            lock.unlockWrite(stamp);
        }
    }

    private boolean isUnpinned(long address) {
        return pinCount.get() == 0 || versions.getSequence(address) > lastPinnedSequence;
    }

    private void deleteRange(WriteSet.DeleteRange range) {
        if (range.family() == Family.ROWS) {
            rowFilter.addAllKeys();
            hasDeletedRowRange = true;
        }
        FamilyWrites writes = families[range.family().ordinal()];
        forEachAddress(writes.keys(), range.start(), range.end(), address -> {
            if (!versions.isDeletion(address)) {
                putVersion(range.family(), versions.copyKey(address), null);
            }
        });
        writes.rangeDeletions().add(new RangeDeletion(range.start(), range.end(), lastSequence));
        rangeDeletionBytes += range.start().length + range.end().length + RANGE_DELETION_OVERHEAD_BYTES;
    }

    private void forEachAddress(KeyTree keys, byte[] start, byte @Nullable [] end, LongConsumer action) {
        long[] addresses = new long[SCAN_ADDRESS_COUNT];
        byte[] nextStart = start;
        while (true) {
            int count = keys.copyAscending(nextStart, end, addresses);
            for (int index = 0; index < count; index++) {
                action.accept(addresses[index]);
            }
            if (count < addresses.length) {
                return;
            }
            nextStart = KeyRange.getSuccessor(versions.copyKey(addresses[count - 1]));
        }
    }
}
