package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of one family, which partition all keys. It splits, compacts and merges them, each time into new pages. Thread-safe.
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

    /** A longer key could be a leaf's bound, which is on the heap. */
    private static final int MAX_INLINE_KEY_BYTES = 512;

    /** For a record that has outgrown its capacity. */
    static final int SPARE_BYTES = 16;

    private final Family family;
    private final CachePolicy policy;
    private final PagePool pool;
    private final StoreHealth health;
    private final LeafDirectory directory;
    private final int maxInlineBytes;
    private final Queue<Leaf> cleanupQueue = new ConcurrentLinkedQueue<>();
    private final AtomicLong externalBytes = new AtomicLong();

    LeafTree(Family family, CachePolicy policy, PagePool pool, StoreHealth health) {
        this.family = family;
        this.policy = policy;
        this.pool = pool;
        this.health = health;
        // Any two records fit into a page, so a leaf without room can be split.
        this.maxInlineBytes = pool.getPageBytes() / 2 - Leaf.SLOT_BYTES - RecordFormat.HEADER_BYTES - SPARE_BYTES;
        var firstLeaf = new Leaf();
        firstLeaf.resetPage(pool, Attachment.NO_BYTES, null);
        firstLeaf.unlatch();
        this.directory = new LeafDirectory(firstLeaf);
    }

    Family getFamily() {
        return family;
    }

    CachePolicy getPolicy() {
        return policy;
    }

    LeafDirectory getDirectory() {
        return directory;
    }

    /** Large cells are always external, because their arrays are adopted. */
    boolean isExternal(int keyLength, int valueLength) {
        return keyLength > MAX_INLINE_KEY_BYTES
                || keyLength + valueLength > maxInlineBytes
                || (family == Family.LARGE_CELLS && valueLength > 0);
    }

    /** Returns the heap that the keys and current values of external records take. */
    long getExternalBytes() {
        return externalBytes.get();
    }

    /** Latches and returns the leaf that contains {@code key}. */
    Leaf latchLeaf(ByteSlice key) {
        return latchLeaf(key, true);
    }

    /** Latches {@code leaf}, which a search of the directory has found after {@code directoryStamp}, if it is the right one and free. */
    boolean tryLatchLeaf(Leaf leaf, long directoryStamp, ByteSlice key, boolean isInclusive) {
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

    void unlatchLeaf(Leaf leaf) {
        if (leaf.mayHaveAttachments() && !leaf.isQueuedForCleanup) {
            leaf.isQueuedForCleanup = true;
            cleanupQueue.add(leaf);
        }
        leaf.unlatch();
    }

    /** Passes each leaf that overlaps {@code keys} to {@code change}, latched and in key order, and merges those that it has left sparse. */
    void changeLeaves(KeyRange keys, Consumer<Leaf> change) {
        var position = new ByteSlice(keys.start());
        while (true) {
            Leaf leaf = latchLeaf(position);
            int previousBytes = leaf.getUsedBytes();
            change.accept(leaf);
            byte[] lowKey = leaf.getLowKey();
            byte[] highKey = leaf.getHighKey();
            int usedBytes = leaf.getUsedBytes();
            unlatchLeaf(leaf);
            if (usedBytes == 0 || (usedBytes < previousBytes && usedBytes <= pool.getPageBytes() / 2)) {
                repackLeaves(lowKey, -1, usedBytes == 0 ? pool.getPageBytes() : pool.getPageBytes() * 3 / 4);
            }
            if (highKey == null || Arrays.compareUnsigned(highKey, keys.end()) >= 0) {
                return;
            }
            position.setBytes(highKey, 0, highKey.length);
        }
    }

    /** Counts the leaves that may have attachments. */
    int countQueuedLeaves() {
        return cleanupQueue.size();
    }

    /** Latches and returns the next leaf that may have attachments, if any. {@link #unlatchLeaf} queues it again if it keeps some. */
    @Nullable
    Leaf latchQueuedLeaf() {
        Leaf leaf = cleanupQueue.poll();
        for (int attempt = 0; leaf != null && !leaf.tryLatch(); attempt++) {
            if (leaf.isRetired()) {
                return null;
            }
            health.backOff(attempt);
        }
        if (leaf != null) {
            leaf.isQueuedForCleanup = false;
        }
        return leaf;
    }

    /** Replaces the attachment of a record, and counts its external bytes. */
    void setAttachment(Leaf leaf, int index, @Nullable Attachment attachment) {
        Attachment previous = leaf.getAttachment(index);
        int addedBytes = (attachment == null ? 0 : attachment.getExternalBytes())
                - (previous == null ? 0 : previous.getExternalBytes());
        if (addedBytes != 0) {
            externalBytes.addAndGet(addedBytes);
        }
        leaf.setAttachment(index, attachment);
    }

    /** Moves the records of the latched {@code leaf} to a new page, in which all free bytes are contiguous. */
    void compactLeaf(Leaf leaf) {
        Leaf source = leaf.detachPage();
        leaf.resetPage(pool, source.getLowKey(), source.getHighKey());
        leaf.appendRecords(source, 0, source.getRecordCount());
        pool.freePage(source.getPageIndex());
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
        Leaf source = leaf.detachPage();
        var right = new Leaf();
        right.resetPage(pool, separator, source.getHighKey());
        right.setGapBefore(0, source.hasGapBefore(splitIndex));
        right.appendRecords(source, splitIndex, recordCount);
        right.nextLeaf = leaf.nextLeaf;
        right.lastInsertIndex = -1;
        leaf.resetPage(pool, source.getLowKey(), separator);
        leaf.appendRecords(source, 0, splitIndex);
        leaf.nextLeaf = right;
        waitForLatch(directory);
        directory.addLeaf(right);
        directory.unlatch();
        unlatchLeaf(right);
        pool.freePage(source.getPageIndex());
    }

    /**
     * Moves records over the leaf boundary at or above {@code boundary} to the left, if that leaf has at most {@code maxLeftBytes} and then at
     * most {@code targetBytes}. A right leaf that would become empty is removed. The caller holds no latch.
     */
    void repackLeaves(byte[] boundary, int maxLeftBytes, int targetBytes) {
        if (boundary.length == 0) {
            return;
        }
        Leaf left = latchLeaf(new ByteSlice(boundary), false);
        Leaf right = left.nextLeaf;
        if (right != null) {
            waitForLatch(right);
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
        unlatchLeaf(left);
    }

    /** Releases the latch of {@code right}. */
    private void moveRecords(Leaf left, Leaf right, int movedCount, byte @Nullable [] newBoundary) {
        Leaf leftSource = left.detachPage();
        Leaf rightSource = right.detachPage();
        int leftCount = leftSource.getRecordCount();
        left.resetPage(pool, leftSource.getLowKey(), newBoundary);
        left.appendRecords(leftSource, 0, leftCount);
        left.setGapBefore(leftCount, leftSource.hasGapBefore(leftCount) && rightSource.hasGapBefore(0));
        left.appendRecords(rightSource, 0, movedCount);
        boolean keepsRight = newBoundary != null && movedCount < rightSource.getRecordCount();
        if (newBoundary != null && keepsRight) {
            right.resetPage(pool, newBoundary, rightSource.getHighKey());
            right.setGapBefore(0, rightSource.hasGapBefore(movedCount));
            right.appendRecords(rightSource, movedCount, rightSource.getRecordCount());
        } else {
            left.nextLeaf = right.nextLeaf;
        }
        waitForLatch(directory);
        directory.removeLeaf(rightSource.getLowKey());
        if (keepsRight) {
            directory.addLeaf(right);
        }
        directory.unlatch();
        if (keepsRight) {
            unlatchLeaf(right);
        } else {
            right.retire();
        }
        pool.freePage(leftSource.getPageIndex());
        pool.freePage(rightSource.getPageIndex());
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
