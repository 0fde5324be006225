package io.rangeview.storage.buffer;

import static io.rangeview.storage.buffer.Arena.NULL_ADDRESS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree from keys, in unsigned byte order, to their newest {@link Versions}. Keys are never removed. A search
 * touches one memory page per level, and reads a version's key only if the prefixes are equal. Not thread-safe.
 *
 * <pre>
 * node          slot count (4 bytes), slot size (4), previous leaf (8), next leaf (8), slots in key order
 * leaf slot     the key's first 40 bytes, padded with zeros, as five numbers; its newest version (8)
 * inner slot    a copy of the child's first slot when it was split off; the child (8). Slot 0 has no key
 * </pre>
 */
final class KeyTree {
    private static final VarHandle BIG_ENDIAN_LONGS =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int SLOT_SIZE_OFFSET = 4;
    private static final int PREVIOUS_LEAF_OFFSET = 8;
    private static final int NEXT_LEAF_OFFSET = 16;
    private static final int SLOTS_OFFSET = 24;
    private static final int NODE_CAPACITY = 32;
    private static final int PREFIX_WORD_COUNT = 5;
    private static final int VERSION_OFFSET = PREFIX_WORD_COUNT * Long.BYTES;
    private static final int LEAF_SLOT_BYTES = VERSION_OFFSET + Long.BYTES;
    private static final int CHILD_OFFSET = LEAF_SLOT_BYTES;
    private static final int INNER_SLOT_BYTES = CHILD_OFFSET + Long.BYTES;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int PREFETCH_BYTES = 20 * CACHE_LINE_BYTES;

    private final Arena arena;
    private final Versions versions;
    private final SearchKey insertedKey = new SearchKey(new byte[0]);
    private long root = NULL_ADDRESS;
    private int innerLevelCount;

    private static final class SearchKey {
        private byte[] bytes;
        private final long[] prefix = new long[PREFIX_WORD_COUNT];

        SearchKey(byte[] key) {
            setKey(key);
        }

        void setKey(byte[] key) {
            bytes = key;
            for (int index = 0; index < PREFIX_WORD_COUNT; index++) {
                prefix[index] = readPaddedWord(index * Long.BYTES);
            }
        }

        private long readPaddedWord(int offset) {
            if (offset + Long.BYTES <= bytes.length) {
                return (long) BIG_ENDIAN_LONGS.get(bytes, offset);
            }
            long word = 0;
            for (int index = offset; index < bytes.length; index++) {
                word |= Byte.toUnsignedLong(bytes[index]) << (Long.SIZE - Byte.SIZE * (index - offset + 1));
            }
            return word;
        }
    }

    KeyTree(Arena arena, Versions versions) {
        this.arena = arena;
        this.versions = versions;
    }

    /** Returns the newest version of {@code key}, or the null address. */
    long findVersion(byte[] key) {
        if (root == NULL_ADDRESS) {
            return NULL_ADDRESS;
        }
        SearchKey searchKey = new SearchKey(key);
        long leaf = findLeaf(searchKey);
        int index = search(leaf, 0, LEAF_SLOT_BYTES, searchKey);
        return index < 0 ? NULL_ADDRESS : getVersion(leaf, index);
    }

    /**
     * Returns the address of the field that names the newest version of {@code key}. For a new key it holds the null
     * address, which the caller must replace before any other call.
     */
    long findOrInsert(byte[] key) {
        insertedKey.setKey(key);
        long leaf = findLeafWithSpace(insertedKey);
        int index = search(leaf, 0, LEAF_SLOT_BYTES, insertedKey);
        if (index >= 0) {
            return getSlot(leaf, index, LEAF_SLOT_BYTES) + VERSION_OFFSET;
        }
        long slot = insertSlot(leaf, -index - 1, LEAF_SLOT_BYTES);
        for (int wordIndex = 0; wordIndex < PREFIX_WORD_COUNT; wordIndex++) {
            arena.writeLong(slot + (long) wordIndex * Long.BYTES, insertedKey.prefix[wordIndex]);
        }
        arena.writeLong(slot + VERSION_OFFSET, NULL_ADDRESS);
        return slot + VERSION_OFFSET;
    }

    /**
     * Copies the newest versions of the lowest keys in {@code [start, end)}, ascending, and returns their count, which
     * is below {@code output.length} only if there are no more. A null {@code end} is unbounded.
     */
    int copyAscending(byte[] start, byte @Nullable [] end, long[] output) {
        if (root == NULL_ADDRESS) {
            return 0;
        }
        SearchKey startKey = new SearchKey(start);
        SearchKey endKey = end == null ? null : new SearchKey(end);
        long leaf = findLeaf(startKey);
        int index = findLowerBound(leaf, startKey);
        int count = 0;
        while (leaf != NULL_ADDRESS && count < output.length) {
            int endIndex = endKey == null ? getSlotCount(leaf) : findLowerBound(leaf, endKey);
            for (; index < endIndex && count < output.length; index++) {
                output[count++] = getVersion(leaf, index);
            }
            leaf = endIndex < getSlotCount(leaf) ? NULL_ADDRESS : arena.readLong(leaf + NEXT_LEAF_OFFSET);
            index = 0;
        }
        return count;
    }

    /** As {@link #copyAscending}, for the highest keys in descending order. */
    int copyDescending(byte[] start, byte[] end, long[] output) {
        if (root == NULL_ADDRESS) {
            return 0;
        }
        SearchKey startKey = new SearchKey(start);
        SearchKey endKey = new SearchKey(end);
        long leaf = findLeaf(endKey);
        int count = 0;
        while (leaf != NULL_ADDRESS && count < output.length) {
            int startIndex = findLowerBound(leaf, startKey);
            for (int index = findLowerBound(leaf, endKey) - 1; index >= startIndex && count < output.length; index--) {
                output[count++] = getVersion(leaf, index);
            }
            leaf = startIndex > 0 ? NULL_ADDRESS : arena.readLong(leaf + PREVIOUS_LEAF_OFFSET);
        }
        return count;
    }

    private long findLeaf(SearchKey key) {
        long node = root;
        for (int level = innerLevelCount; level > 0; level--) {
            node = getChild(node, findChildIndex(node, key));
            prefetchIfLow(node, level - 1);
        }
        return node;
    }

    /** Loads the cache lines of a node in the two lowest levels at once. A binary search would wait for one after another. */
    private void prefetchIfLow(long node, int level) {
        if (level > 1) {
            return;
        }
        byte[] chunk = arena.getChunk(node);
        long sum = 0;
        for (int offset = 0; offset < PREFETCH_BYTES; offset += CACHE_LINE_BYTES) {
            sum += (long) Arena.LONGS.get(chunk, (int) node + offset);
        }
        // Java has no prefetch instruction, and the compiler removes loads whose result has no effect.
        if (sum == Long.MIN_VALUE) {
            Thread.onSpinWait();
        }
    }

    /** Splits the full nodes on the way down, so that every parent has space for a new child. */
    private long findLeafWithSpace(SearchKey key) {
        if (root == NULL_ADDRESS) {
            root = createNode(LEAF_SLOT_BYTES);
        } else if (getSlotCount(root) == NODE_CAPACITY) {
            long newRoot = createNode(INNER_SLOT_BYTES);
            arena.writeLong(insertSlot(newRoot, 0, INNER_SLOT_BYTES) + CHILD_OFFSET, root);
            root = newRoot;
            innerLevelCount++;
        }
        long node = root;
        for (int level = innerLevelCount; level > 0; level--) {
            int childIndex = findChildIndex(node, key);
            long child = getChild(node, childIndex);
            prefetchIfLow(child, level - 1);
            if (getSlotCount(child) == NODE_CAPACITY) {
                splitChild(node, childIndex);
                child = getChild(node, findChildIndex(node, key));
            }
            node = child;
        }
        return node;
    }

    private void splitChild(long parent, int childIndex) {
        long left = getChild(parent, childIndex);
        int slotBytes = arena.readInt(left + SLOT_SIZE_OFFSET);
        int halfCount = NODE_CAPACITY / 2;
        long right = createNode(slotBytes);
        arena.copyBytes(getSlot(left, halfCount, slotBytes), right + SLOTS_OFFSET, halfCount * slotBytes);
        arena.writeInt(left, halfCount);
        arena.writeInt(right, halfCount);
        if (slotBytes == LEAF_SLOT_BYTES) {
            linkLeaves(right, arena.readLong(left + NEXT_LEAF_OFFSET));
            linkLeaves(left, right);
        }
        long slot = insertSlot(parent, childIndex + 1, INNER_SLOT_BYTES);
        arena.copyBytes(right + SLOTS_OFFSET, slot, LEAF_SLOT_BYTES);
        arena.writeLong(slot + CHILD_OFFSET, right);
    }

    private void linkLeaves(long left, long right) {
        arena.writeLong(left + NEXT_LEAF_OFFSET, right);
        if (right != NULL_ADDRESS) {
            arena.writeLong(right + PREVIOUS_LEAF_OFFSET, left);
        }
    }

    private long createNode(int slotBytes) {
        long node = arena.allocate(SLOTS_OFFSET + NODE_CAPACITY * slotBytes);
        arena.writeInt(node, 0);
        arena.writeInt(node + SLOT_SIZE_OFFSET, slotBytes);
        arena.writeLong(node + PREVIOUS_LEAF_OFFSET, NULL_ADDRESS);
        arena.writeLong(node + NEXT_LEAF_OFFSET, NULL_ADDRESS);
        return node;
    }

    private long insertSlot(long node, int index, int slotBytes) {
        int slotCount = getSlotCount(node);
        long slot = getSlot(node, index, slotBytes);
        arena.copyBytes(slot, slot + slotBytes, (slotCount - index) * slotBytes);
        arena.writeInt(node, slotCount + 1);
        return slot;
    }

    private int findChildIndex(long node, SearchKey key) {
        int index = search(node, 1, INNER_SLOT_BYTES, key);
        return index < 0 ? -index - 2 : index;
    }

    private int findLowerBound(long leaf, SearchKey key) {
        int index = search(leaf, 0, LEAF_SLOT_BYTES, key);
        return index < 0 ? -index - 1 : index;
    }

    /** Returns the index of {@code key} among the slots from {@code firstIndex}, or {@code -insertionIndex - 1}. */
    private int search(long node, int firstIndex, int slotBytes, SearchKey key) {
        byte[] chunk = arena.getChunk(node);
        int low = firstIndex;
        int high = getSlotCount(node) - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int order = compareSlot(chunk, (int) getSlot(node, middle, slotBytes), key);
            if (order < 0) {
                low = middle + 1;
            } else if (order > 0) {
                high = middle - 1;
            } else {
                return middle;
            }
        }
        return -low - 1;
    }

    private int compareSlot(byte[] chunk, int slotOffset, SearchKey key) {
        for (int index = 0; index < PREFIX_WORD_COUNT; index++) {
            long word = (long) Arena.LONGS.get(chunk, slotOffset + index * Long.BYTES);
            if (word != key.prefix[index]) {
                return Long.compareUnsigned(word, key.prefix[index]);
            }
        }
        return versions.compareKey((long) Arena.LONGS.get(chunk, slotOffset + VERSION_OFFSET), key.bytes);
    }

    private int getSlotCount(long node) {
        return arena.readInt(node);
    }

    private long getVersion(long leaf, int index) {
        return arena.readLong(getSlot(leaf, index, LEAF_SLOT_BYTES) + VERSION_OFFSET);
    }

    private long getChild(long node, int index) {
        return arena.readLong(getSlot(node, index, INNER_SLOT_BYTES) + CHILD_OFFSET);
    }

    private static long getSlot(long node, int index, int slotBytes) {
        return node + SLOTS_OFFSET + (long) index * slotBytes;
    }
}
