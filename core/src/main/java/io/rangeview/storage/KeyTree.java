package io.rangeview.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree from keys, in unsigned byte order, to addresses. Keys are never removed. A node holds its keys in one array,
 * so a search touches a few adjacent cache lines per level and the garbage collector sees few objects. Not thread-safe.
 */
final class KeyTree {
    static final long ABSENT = -1;

    private static final int NODE_CAPACITY = 32;
    private static final int INITIAL_KEY_BYTES = 28 * NODE_CAPACITY;
    private static final int NODE_OVERHEAD_BYTES = 12 * NODE_CAPACITY + 96;

    private Node root = new Node(true, INITIAL_KEY_BYTES);
    private long byteCount;

    /** The entry of one key. It is valid until the next {@link #findOrInsert}. */
    record Slot(long[] addresses, int index) {
        long getAddress() {
            return addresses[index];
        }

        void setAddress(long address) {
            addresses[index] = address;
        }
    }

    /** Returns the address of {@code key}, or {@link #ABSENT}. */
    long getAddress(byte[] key) {
        Node leaf = findLeaf(key);
        int index = leaf.search(key);
        return index < 0 ? ABSENT : leaf.addresses[index];
    }

    /** Returns the slot of {@code key}. A new slot holds {@link #ABSENT}. */
    Slot findOrInsert(byte[] key) {
        if (root.isFull()) {
            Node oldRoot = root;
            root = new Node(false, INITIAL_KEY_BYTES);
            root.children[0] = oldRoot;
        }
        Node node = root;
        while (!node.isLeaf()) {
            int childIndex = node.findChildIndex(key);
            if (node.children[childIndex].isFull()) {
                splitChild(node, childIndex);
                childIndex = node.findChildIndex(key);
            }
            node = node.children[childIndex];
        }
        int index = node.search(key);
        if (index < 0) {
            index = -index - 1;
            System.arraycopy(node.addresses, index, node.addresses, index + 1, node.keyCount - index);
            node.addresses[index] = ABSENT;
            byteCount += node.insertKey(index, key);
        }
        return new Slot(node.addresses, index);
    }

    /**
     * Copies the addresses of the lowest keys in {@code [start, end)}, ascending, and returns their count, which is below
     * {@code output.length} only if there are no more. A null {@code end} is unbounded.
     */
    int copyAscending(byte[] start, byte @Nullable [] end, long[] output) {
        int count = 0;
        Node leaf = findLeaf(start);
        int index = leaf.findLowerBound(start);
        while (leaf != null && count < output.length) {
            int endIndex = end == null ? leaf.keyCount : leaf.findLowerBound(end);
            for (; index < endIndex && count < output.length; index++) {
                output[count++] = leaf.addresses[index];
            }
            leaf = endIndex < leaf.keyCount ? null : leaf.nextLeaf;
            index = 0;
        }
        return count;
    }

    /** As {@link #copyAscending}, for the highest keys in descending order. */
    int copyDescending(byte[] start, byte[] end, long[] output) {
        int count = 0;
        Node leaf = findLeaf(end);
        while (leaf != null && count < output.length) {
            int startIndex = leaf.findLowerBound(start);
            for (int index = leaf.findLowerBound(end) - 1; index >= startIndex && count < output.length; index--) {
                output[count++] = leaf.addresses[index];
            }
            leaf = startIndex > 0 ? null : leaf.previousLeaf;
        }
        return count;
    }

    /** Returns the approximate heap size of the nodes. */
    long getByteCount() {
        return byteCount;
    }

    private Node findLeaf(byte[] key) {
        Node node = root;
        while (!node.isLeaf()) {
            node = node.children[node.findChildIndex(key)];
        }
        return node;
    }

    private void splitChild(Node parent, int childIndex) {
        Node left = parent.children[childIndex];
        Node right = new Node(left.isLeaf(), left.keyOffsets[left.keyCount]);
        int middle = NODE_CAPACITY / 2;
        byte[] separator = Arrays.copyOfRange(left.keyBytes, left.keyOffsets[middle], left.keyOffsets[middle + 1]);
        if (left.isLeaf()) {
            right.copyKeys(left, middle);
            System.arraycopy(left.addresses, middle, right.addresses, 0, right.keyCount);
            right.linkAfter(left);
        } else {
            right.copyKeys(left, middle + 1);
            System.arraycopy(left.children, middle + 1, right.children, 0, right.keyCount + 1);
        }
        left.keyCount = middle;
        System.arraycopy(
                parent.children, childIndex + 1, parent.children, childIndex + 2, parent.keyCount - childIndex);
        parent.children[childIndex + 1] = right;
        byteCount += parent.insertKey(childIndex, separator) + right.keyBytes.length + NODE_OVERHEAD_BYTES;
    }

    /** In an inner node, key i is the lowest key that belongs under child i + 1. */
    private static final class Node {
        private static final long[] NO_ADDRESSES = {};
        private static final Node[] NO_CHILDREN = {};

        /** Key i is {@code keyBytes[keyOffsets[i], keyOffsets[i + 1])}. */
        private final int[] keyOffsets = new int[NODE_CAPACITY + 1];

        private final long[] addresses;
        private final Node[] children;
        private byte[] keyBytes;
        private int keyCount;
        private @Nullable Node previousLeaf;
        private @Nullable Node nextLeaf;

        Node(boolean isLeaf, int keyByteCapacity) {
            addresses = isLeaf ? new long[NODE_CAPACITY] : NO_ADDRESSES;
            children = isLeaf ? NO_CHILDREN : new Node[NODE_CAPACITY + 1];
            keyBytes = new byte[keyByteCapacity];
        }

        boolean isLeaf() {
            return children.length == 0;
        }

        boolean isFull() {
            return keyCount == NODE_CAPACITY;
        }

        /** Returns the index of {@code key}, or {@code -insertionIndex - 1}. */
        int search(byte[] key) {
            int low = 0;
            int high = keyCount - 1;
            while (low <= high) {
                int middle = (low + high) >>> 1;
                int order = Arrays.compareUnsigned(
                        keyBytes, keyOffsets[middle], keyOffsets[middle + 1], key, 0, key.length);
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

        int findLowerBound(byte[] key) {
            int index = search(key);
            return index < 0 ? -index - 1 : index;
        }

        int findChildIndex(byte[] key) {
            int index = search(key);
            return index < 0 ? -index - 1 : index + 1;
        }

        /** Returns by how many bytes the node has grown. */
        int insertKey(int index, byte[] key) {
            int usedBytes = keyOffsets[keyCount];
            int oldCapacity = keyBytes.length;
            if (usedBytes + key.length > oldCapacity) {
                keyBytes = Arrays.copyOf(keyBytes, (usedBytes + key.length) * 3 / 2);
            }
            int offset = keyOffsets[index];
            System.arraycopy(keyBytes, offset, keyBytes, offset + key.length, usedBytes - offset);
            System.arraycopy(key, 0, keyBytes, offset, key.length);
            for (int laterIndex = keyCount; laterIndex >= index; laterIndex--) {
                keyOffsets[laterIndex + 1] = keyOffsets[laterIndex] + key.length;
            }
            keyCount++;
            return keyBytes.length - oldCapacity;
        }

        void copyKeys(Node source, int firstIndex) {
            int firstOffset = source.keyOffsets[firstIndex];
            keyCount = source.keyCount - firstIndex;
            for (int index = 0; index <= keyCount; index++) {
                keyOffsets[index] = source.keyOffsets[firstIndex + index] - firstOffset;
            }
            System.arraycopy(source.keyBytes, firstOffset, keyBytes, 0, keyOffsets[keyCount]);
        }

        void linkAfter(Node left) {
            previousLeaf = left;
            nextLeaf = left.nextLeaf;
            if (nextLeaf != null) {
                nextLeaf.previousLeaf = this;
            }
            left.nextLeaf = this;
        }
    }
}
