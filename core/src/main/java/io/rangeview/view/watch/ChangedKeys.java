package io.rangeview.view.watch;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.BitUtil;

/**
 * The latest sequence number of each changed key of a {@link PartitionWatch}, in ascending order. Not thread-safe.
 *
 * <p>Entries outlive many young collections, so they are appended to primitive arrays, which the collector need not trace. A removed entry is only
 * marked, until {@link #resizeArrays} copies the others. Invariant: the arrays hold at most {@link #MAX_SLACK_FACTOR} times the remaining entries and
 * their key bytes, beyond a minimum that {@link PartitionWatch#OVERHEAD_BYTES} covers.
 */
final class ChangedKeys {
    private static final int MAX_SLACK_FACTOR = 3;
    private static final int MIN_ENTRY_CAPACITY = 4;
    private static final int MIN_KEY_CAPACITY = 64;

    /** A sequence number, a key offset, a hash, and up to four slots. */
    private static final int ARRAY_BYTES_PER_ENTRY = Long.BYTES + 6 * Integer.BYTES;

    private final Hasher64 hasher;
    private long[] sequences = new long[0];
    private int[] hashes = new int[0];

    /** An entry's key ends at the next offset. */
    private int[] keyOffsets = new int[1];

    private byte[] keyBytes = new byte[0];
    private BitSet presentIndexes = new BitSet(0);

    /** A hash table with linear probing, at most half full. It has 1 plus the index of the latest entry of each key, even if that is removed. */
    private int[] slots = new int[1];

    private int firstIndex;
    private int endIndex;
    private int presentCount;
    private int presentKeyBytes;

    /** @param hashSeed a random number, so that the stored keys do not decide which of them collide */
    ChangedKeys(long hashSeed) {
        this.hasher = Hashing.komihash5_0(hashSeed);
    }

    /** Returns the most memory that a key of {@code keyLength} bytes takes. */
    static long countMaxBytes(int keyLength) {
        return MAX_SLACK_FACTOR * (ARRAY_BYTES_PER_ENTRY + (long) keyLength);
    }

    boolean isEmpty() {
        return presentCount == 0;
    }

    boolean containsKey(byte[] key) {
        int index = slots[findSlot(key, hasher.hashBytesToInt(key))] - 1;
        return index >= 0 && presentIndexes.get(index);
    }

    /** Replaces any entry of {@code key}. {@code sequence} exceeds all earlier ones. */
    void putKey(byte[] key, long sequence) {
        if (endIndex == sequences.length || key.length > keyBytes.length - keyOffsets[endIndex]) {
            resizeArrays(key.length);
        }
        int hash = hasher.hashBytesToInt(key);
        int slot = findSlot(key, hash);
        int oldIndex = slots[slot] - 1;
        slots[slot] = appendEntry(key, 0, key.length, hash, sequence) + 1;
        if (oldIndex >= 0 && presentIndexes.get(oldIndex)) {
            removeEntry(oldIndex);
        }
    }

    /** The log must not be empty. */
    long getFirstSequence() {
        return sequences[firstIndex];
    }

    /** Returns the length of the removed key. The log must not be empty. */
    int removeFirstKey() {
        int keyLength = getKeyLength(firstIndex);
        removeEntry(firstIndex);
        if (sequences.length > MAX_SLACK_FACTOR * (presentCount + MIN_ENTRY_CAPACITY)
                || keyBytes.length > MAX_SLACK_FACTOR * ((long) presentKeyBytes + MIN_KEY_CAPACITY)) {
            resizeArrays(0);
        }
        return keyLength;
    }

    /** Returns the first {@code maxCount} entries after {@code startSequence}, in a new list. */
    List<PartitionWatch.Change> listChanges(long startSequence, int maxCount) {
        List<PartitionWatch.Change> changes = new ArrayList<>();
        int position = Arrays.binarySearch(sequences, firstIndex, endIndex, startSequence);
        for (int index = presentIndexes.nextSetBit(position >= 0 ? position + 1 : -position - 1);
                index >= 0 && changes.size() < maxCount;
                index = presentIndexes.nextSetBit(index + 1)) {
            changes.add(new PartitionWatch.Change(
                    Arrays.copyOfRange(keyBytes, keyOffsets[index], keyOffsets[index + 1]), sequences[index]));
        }
        return changes;
    }

    /** Returns the size of the arrays. */
    long countArrayBytes() {
        return (long) Long.BYTES * sequences.length
                + (long) Integer.BYTES * (hashes.length + keyOffsets.length + slots.length)
                + keyBytes.length;
    }

    /** Returns the slot of {@code key}, or the free one at which its search ends. */
    private int findSlot(byte[] key, int hash) {
        for (int slot = hash & (slots.length - 1); ; slot = (slot + 1) & (slots.length - 1)) {
            int index = slots[slot] - 1;
            if (index < 0
                    || (hashes[index] == hash
                            && Arrays.equals(keyBytes, keyOffsets[index], keyOffsets[index + 1], key, 0, key.length))) {
                return slot;
            }
        }
    }

    /** Returns the index of the new entry. */
    private int appendEntry(byte[] source, int keyOffset, int keyLength, int hash, long sequence) {
        System.arraycopy(source, keyOffset, keyBytes, keyOffsets[endIndex], keyLength);
        keyOffsets[endIndex + 1] = keyOffsets[endIndex] + keyLength;
        sequences[endIndex] = sequence;
        hashes[endIndex] = hash;
        presentIndexes.set(endIndex);
        presentCount++;
        presentKeyBytes += keyLength;
        return endIndex++;
    }

    private void removeEntry(int index) {
        presentIndexes.clear(index);
        presentCount--;
        presentKeyBytes -= getKeyLength(index);
        firstIndex = presentCount == 0 ? endIndex : presentIndexes.nextSetBit(firstIndex);
    }

    private int getKeyLength(int index) {
        return keyOffsets[index + 1] - keyOffsets[index];
    }

    /** Copies the entries into arrays of twice their size, with room for a further key of {@code newKeyLength} bytes. */
    private void resizeArrays(int newKeyLength) {
        long[] oldSequences = sequences;
        int[] oldHashes = hashes;
        int[] oldOffsets = keyOffsets;
        byte[] oldKeyBytes = keyBytes;
        BitSet oldIndexes = presentIndexes;
        int capacity = 2 * presentCount + MIN_ENTRY_CAPACITY;
        sequences = new long[capacity];
        hashes = new int[capacity];
        keyOffsets = new int[capacity + 1];
        keyBytes = new byte[Math.toIntExact(2L * presentKeyBytes + newKeyLength + MIN_KEY_CAPACITY)];
        presentIndexes = new BitSet(capacity);
        slots = new int[BitUtil.findNextPositivePowerOfTwo(2 * capacity)];
        firstIndex = 0;
        endIndex = 0;
        presentCount = 0;
        presentKeyBytes = 0;
        for (int index = oldIndexes.nextSetBit(0); index >= 0; index = oldIndexes.nextSetBit(index + 1)) {
            int slot = oldHashes[index] & (slots.length - 1);
            while (slots[slot] != 0) {
                slot = (slot + 1) & (slots.length - 1);
            }
            int keyLength = oldOffsets[index + 1] - oldOffsets[index];
            slots[slot] =
                    appendEntry(oldKeyBytes, oldOffsets[index], keyLength, oldHashes[index], oldSequences[index]) + 1;
        }
    }
}
