package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of one family, which partition all keys. It splits, compacts and merges them. Thread-safe.
 *
 * <p>Latches are taken in this order: a leaf, its right neighbour, the directory. A leaf's bounds change only while both the leaf and the
 * directory are latched. So a search under a valid stamp of the directory has found the right leaf, without a look at its bounds.
 */
final class LeafTree {
    /** Which records stay after their checkpoint. */
    enum CachePolicy {
        NONE,
        /** Those that were read or written. */
        BY_KEY,
        /** Those that were read, and those within their gaps. */
        BY_SCAN
    }

    private static final int MAX_INLINE_KEY_BYTES = 512;

    /** Large cells are written once and then swept, so compactions and splits should not copy them. */
    private static final int MAX_INLINE_CELL_BYTES = 256;

    /** For a record that has outgrown its capacity. */
    static final int SPARE_BYTES = 16;

    private final Family family;
    private final CachePolicy policy;
    private final PagePool pool;
    private final StoreHealth health;
    private final LeafDirectory directory;
    private final int maxInlineBytes;
    private final int maxInlineKeyBytes;
    private final OverflowPages overflow;
    private final VersionLog versions;
    private final SlotHints hints;
    private final PageAllocator allocator;
    private final AtomicLong mergeCount = new AtomicLong();

    LeafTree(
            Family family,
            CachePolicy policy,
            PagePool pool,
            SlotHints hints,
            Epochs epochs,
            StoreHealth health,
            long checkpointBytes) {
        this.family = family;
        this.policy = policy;
        this.pool = pool;
        this.allocator = pool.getAllocator();
        this.hints = hints;
        this.health = health;
        // Any two records fit into a page, so a leaf without room can be split.
        this.maxInlineBytes = pool.getPageBytes() / 2 - Leaf.SLOT_BYTES - RecordFormat.HEADER_BYTES - SPARE_BYTES;
        this.maxInlineKeyBytes = Math.min(MAX_INLINE_KEY_BYTES, maxInlineBytes - RecordFormat.LOCATION_BYTES);
        this.overflow = new OverflowPages(pool);
        this.versions = new VersionLog(pool, overflow, epochs, checkpointBytes, policy != CachePolicy.NONE);
        var firstLeaf = new Leaf(this, RecordFormat.NO_BYTES, null);
        firstLeaf.registerPage();
        firstLeaf.unlatch();
        this.directory = new LeafDirectory(firstLeaf);
    }

    PagePool getPool() {
        return pool;
    }

    OverflowPages getOverflow() {
        return overflow;
    }

    VersionLog getVersions() {
        return versions;
    }

    SlotHints getHints() {
        return hints;
    }

    /** The keys of the change log that share their first 8 bytes ascend, so they share the hint of the last one. */
    long computeHintHash(ByteSlice key) {
        return family == Family.CHANGE_LOG
                ? RecordFormat.hashKey(key, Math.min(key.getLength(), Long.BYTES))
                : RecordFormat.hashKey(key, key.getLength());
    }

    /** Returns the leaf of the page in {@code hint}, which may belong to another tree. It does not read that leaf. */
    @Nullable
    Leaf findHintedLeaf(long hint) {
        int pageIndex = SlotHints.getPageIndex(hint);
        return hint != SlotHints.NO_HINT && allocator.isValidPage(pageIndex) ? allocator.findLeaf(pageIndex) : null;
    }

    /** Adds the slot of {@code hint}, and {@code recordBytes} of its record. A change log record is followed by one below it. */
    void addHintedLines(long hint, int recordBytes, LineBatch lines) {
        int pageIndex = SlotHints.getPageIndex(hint);
        if (hint == SlotHints.NO_HINT || !allocator.isValidPage(pageIndex)) {
            return;
        }
        long address = allocator.getAddress(pageIndex);
        int offset = SlotHints.getRecordOffset(hint) & (pool.getPageBytes() - 1);
        lines.addLine(address + Math.min(offset, SlotHints.getSlotIndex(hint) * Leaf.SLOT_BYTES));
        if (family == Family.CHANGE_LOG) {
            lines.addLines(
                    address + Math.max(0, offset - recordBytes),
                    Math.min(offset, recordBytes) + RecordFormat.HEADER_BYTES);
        } else {
            lines.addLines(address + offset, Math.min(recordBytes, pool.getPageBytes() - offset));
        }
    }

    /** Loads the slot of {@code hint}, which has a leaf, and the start of its record. */
    long prefetchHintedRecord(long hint) {
        long address = allocator.getAddress(SlotHints.getPageIndex(hint));
        int offset = SlotHints.getRecordOffset(hint) & (pool.getPageBytes() - 1);
        return (long) NativeMemory.getByte(address + Math.min(offset, SlotHints.getSlotIndex(hint) * Leaf.SLOT_BYTES))
                + NativeMemory.getByte(address + offset);
    }

    Family getFamily() {
        return family;
    }

    CachePolicy getPolicy() {
        return policy;
    }

    boolean hasRowsReadByKey() {
        return family == Family.ROWS && policy == CachePolicy.BY_KEY;
    }

    LeafDirectory getDirectory() {
        return directory;
    }

    /** Returns how many leaves {@link #repackLeaves} has removed. */
    long getMergeCount() {
        return mergeCount.get();
    }

    /** Returns whether such a record must be {@linkplain Tags#EXTERNAL external}. */
    boolean isExternal(int keyLength, int valueLength) {
        return !isKeyInline(keyLength)
                || keyLength + valueLength > maxInlineBytes
                || (family == Family.LARGE_CELLS && valueLength > MAX_INLINE_CELL_BYTES);
    }

    /** Returns the {@linkplain RecordFormat stored key} of a record with {@code key}. */
    ByteSlice getStoredKey(ByteSlice key) {
        return isKeyInline(key.getLength()) ? key : new ByteSlice();
    }

    /** Stores the overflow record of an external record, and returns the stored value that refers to it. */
    ByteSlice storeOverflowRecord(ByteSlice key, ByteSlice value) {
        return RecordFormat.encodeLocation(
                overflow.storeRecord(isKeyInline(key.getLength()) ? new ByteSlice() : key, value));
    }

    /** Latches and returns the leaf that contains {@code key}. */
    Leaf latchLeaf(ByteSlice key) {
        return latchLeaf(key, true);
    }

    /** Latches {@code leaf}, which a search of the directory has found after {@code directoryStamp}, if it is the right one and free. */
    private boolean tryLatchLeaf(Leaf leaf, long directoryStamp, ByteSlice key, boolean isInclusive) {
        if (!leaf.tryLatch()) {
            return false;
        }
        if (directory.validateRead(directoryStamp)
                || (isInclusive ? leaf.containsKey(key) : leaf.containsPredecessor(key))) {
            return true;
        }
        leaf.unlatch();
        return false;
    }

    /** Passes each leaf that overlaps {@code keys} to {@code change}, latched and in key order, and merges those that it has left sparse. */
    void changeLeaves(KeyRange keys, Consumer<Leaf> change) {
        var position = new ByteSlice(keys.start());
        Leaf nextLeaf = null;
        while (true) {
            Leaf leaf = nextLeaf != null && tryLatchLeaf(nextLeaf, LeafLatch.NO_STAMP, position, true)
                    ? nextLeaf
                    : latchLeaf(position);
            nextLeaf = leaf.nextLeaf;
            int previousBytes = leaf.getUsedBytes();
            change.accept(leaf);
            byte[] lowKey = leaf.getLowKey();
            byte[] highKey = leaf.getHighKey();
            int usedBytes = leaf.getUsedBytes();
            leaf.unlatch();
            if (usedBytes == 0 || (usedBytes < previousBytes && usedBytes <= pool.getPageBytes() / 2)) {
                repackLeaves(lowKey, -1, usedBytes == 0 ? pool.getPageBytes() : pool.getPageBytes() * 3 / 4);
            }
            if (highKey == null || Arrays.compareUnsigned(highKey, keys.end()) >= 0) {
                return;
            }
            position.setBytes(highKey, 0, highKey.length);
        }
    }

    /** Makes all free bytes of the latched {@code leaf} contiguous. */
    void compactLeaf(Leaf leaf) {
        Leaf source = leaf.copyLeaf();
        leaf.clearRecords(source.getLowKey(), source.getHighKey());
        leaf.appendRecords(source, 0, source.getRecordCount());
        source.freePage();
    }

    /** Splits the latched {@code leaf}, which has at least two records and no room for {@code key}. It stays latched. */
    void splitLeaf(Leaf leaf, ByteSlice key) {
        int recordCount = leaf.getRecordCount();
        int keyIndex = ~leaf.findKey(key);
        int splitIndex;
        byte[] separator;
        if (keyIndex > 0 && keyIndex == leaf.lastInsertIndex + 1) {
            // The keys probably ascend, so the records before this one stay together.
            splitIndex = keyIndex;
            separator = keyIndex == recordCount
                    ? createSeparator(leaf.getKey(keyIndex - 1), key.toByteArray())
                    : createSeparator(key.toByteArray(), leaf.getKey(keyIndex));
        } else {
            splitIndex = Math.clamp(countFittingRecords(leaf, leaf.getUsedBytes() / 2), 1, recordCount - 1);
            separator = createSeparator(leaf.getKey(splitIndex - 1), leaf.getKey(splitIndex));
        }
        leaf.foldUseMask();
        var right = new Leaf(this, separator, leaf.getHighKey());
        right.registerPage();
        right.setGapBefore(0, leaf.hasGapBefore(splitIndex));
        right.appendRecords(leaf, splitIndex, recordCount);
        right.setNextLeaf(leaf.nextLeaf);
        right.lastInsertIndex = -1;

        leaf.truncateRecords(splitIndex, separator);
        // A full leaf of the change log is neither written nor searched again.
        if (family != Family.CHANGE_LOG || splitIndex < recordCount) {
            compactLeaf(leaf);
        }
        leaf.setNextLeaf(right);
        waitForLatch(directory);
        directory.addLeaf(right);
        directory.unlatch();
        right.unlatch();
    }

    /**
     * Moves records over the leaf boundary at or above {@code boundary} to the left, if that leaf has at most {@code maxLeftBytes} and then at
     * most {@code targetBytes}. A right leaf that would become empty is removed. The caller holds no latch.
     *
     * @return the next boundary to visit, or null after the last
     */
    byte @Nullable [] repackLeaves(byte[] boundary, int maxLeftBytes, int targetBytes) {
        Leaf left = latchLeaf(new ByteSlice(boundary), boundary.length == 0);
        Leaf right = boundary.length == 0 ? null : left.nextLeaf;
        byte[] nextBoundary = left.getHighKey();
        if (right != null) {
            waitForLatch(right);
            nextBoundary = right.getHighKey();
            int movedCount = countFittingRecords(right, targetBytes - left.getUsedBytes());
            if (movedCount == right.getRecordCount()) {
                moveRecords(left, right, movedCount, right.getHighKey());
            } else if (movedCount > 0 && left.getUsedBytes() <= maxLeftBytes) {
                moveRecords(
                        left,
                        right,
                        movedCount,
                        createSeparator(right.getKey(movedCount - 1), right.getKey(movedCount)));
            } else {
                right.unlatch();
            }
        }
        left.unlatch();
        return nextBoundary;
    }

    /** Releases the latch of {@code right}. */
    private void moveRecords(Leaf left, Leaf right, int movedCount, byte @Nullable [] newBoundary) {
        Leaf leftSource = left.copyLeaf();
        Leaf rightSource = right.copyLeaf();
        int leftCount = leftSource.getRecordCount();

        left.clearRecords(leftSource.getLowKey(), newBoundary);
        left.appendRecords(leftSource, 0, leftCount);
        left.setGapBefore(leftCount, leftSource.hasGapBefore(leftCount) && rightSource.hasGapBefore(0));
        left.appendRecords(rightSource, 0, movedCount);
        boolean keepsRight = newBoundary != null && movedCount < rightSource.getRecordCount();
        if (newBoundary != null && keepsRight) {
            right.clearRecords(newBoundary, rightSource.getHighKey());
            right.setGapBefore(0, rightSource.hasGapBefore(movedCount));
            right.appendRecords(rightSource, movedCount, rightSource.getRecordCount());
        } else {
            left.setNextLeaf(right.nextLeaf);
            right.setNextLeaf(null);
            right.previousLeaf = null;
        }
        waitForLatch(directory);
        if (keepsRight) {
            directory.replaceLowKey(rightSource.getLowKey(), right.getLowKey());
        } else {
            directory.removeLeaf(rightSource.getLowKey());
        }
        directory.unlatch();
        if (keepsRight) {
            right.unlatch();
        } else {
            mergeCount.incrementAndGet();
            right.retire();
            right.freePage();
        }
        leftSource.freePage();
        rightSource.freePage();
    }

    private Leaf latchLeaf(ByteSlice key, boolean isInclusive) {
        for (int attempt = 0; ; attempt++) {
            long directoryStamp = directory.tryStartRead();
            Leaf leaf = directory.findLeaf(key, isInclusive);
            if (leaf != null && tryLatchLeaf(leaf, directoryStamp, key, isInclusive)) {
                return leaf;
            }
            health.backOff(attempt);
        }
    }

    private boolean isKeyInline(int keyLength) {
        return keyLength > 0 && keyLength <= maxInlineKeyBytes;
    }

    private void waitForLatch(LeafLatch latch) {
        for (int attempt = 0; !latch.tryLatch(); attempt++) {
            health.backOff(attempt);
        }
    }

    /** Returns how many of the first records of {@code leaf} take at most {@code byteCount}. */
    private static int countFittingRecords(Leaf leaf, int byteCount) {
        int remainingBytes = byteCount;
        for (int index = 0; index < leaf.getRecordCount(); index++) {
            remainingBytes -= Leaf.SLOT_BYTES + leaf.getCapacity(index);
            if (remainingBytes < 0) {
                return index;
            }
        }
        return leaf.getRecordCount();
    }

    /** Returns the shortest key in {@code (lowerKey, upperKey]}. */
    private static byte[] createSeparator(byte[] lowerKey, byte[] upperKey) {
        return Arrays.copyOf(upperKey, Arrays.mismatch(lowerKey, upperKey) + 1);
    }
}
