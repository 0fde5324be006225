package io.rangeview.storage.resident;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteSlice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A B+ tree from the low keys of leaves to the leaves. Changes need its latch, and are made in place. A search takes no latch, so its result
 * is only a guess unless the directory's stamp is still valid. A node is removed when it is empty, and not merged.
 */
final class LeafDirectory extends LeafLatch {
    private static final int NODE_CAPACITY = 64;
    private static final int HEADS_PER_CACHE_LINE = Prefetch.CACHE_LINE_BYTES / Long.BYTES;

    private Node root = new Node(0);

    /** Its first key is the lowest one of its subtree. A head is the 63 bits of a key after the prefix that all of its keys share. */
    static final class Node {
        final long[] heads = new long[NODE_CAPACITY];

        /** It is a {@code Leaf[]} or a {@code Node[]}, so that a search need not load a child to check its class. */
        final @Nullable Object[] children;

        final byte[][] keys = new byte[NODE_CAPACITY][];
        byte[] prefix = RecordFormat.NO_BYTES;
        int childCount;

        /** It is 0 if the children are leaves. */
        final int height;

        Node(int height) {
            this.height = height;
            this.children = height == 0 ? new Leaf[NODE_CAPACITY] : new Node[NODE_CAPACITY];
        }

        /** Returns the last index whose key is below {@code key}, or equal if {@code isInclusive}. It returns 0 if there is none. */
        int findChild(ByteSlice key, boolean isInclusive) {
            return selectChild(findCandidates(key), key, isInclusive);
        }

        @Nullable
        Node findNode(int index) {
            return children instanceof Node[] nodes ? nodes[index] : null;
        }

        @Nullable
        Leaf findLeaf(int index) {
            return children instanceof Leaf[] leaves ? leaves[index] : null;
        }

        long prefetchEntries() {
            long sum = 0;
            for (int index = childCount; index > 0; index -= 2 * HEADS_PER_CACHE_LINE) {
                sum += heads[index - 1] + heads[Math.max(0, index - 1 - HEADS_PER_CACHE_LINE)];
                sum += children[index - 1] == null ? 1 : 0;
            }
            return sum;
        }

        /** Returns the {@linkplain Prefetch candidates} for {@code key}, which exclude the first child. */
        @SuppressWarnings("ConstantValue") // A search can see a field before its initialization.
        int findCandidates(ByteSlice key) {
            byte[] sharedPrefix = prefix;
            int count = childCount;
            if (sharedPrefix == null || count == 0) {
                return Prefetch.packCandidates(1, 1);
            }
            byte[] array = key.getArray();
            int offset = key.getOffset();
            int comparedLength = Math.min(sharedPrefix.length, key.getLength());
            int prefixOrder = comparePrefix(sharedPrefix, array, offset, comparedLength);
            if (prefixOrder != 0) {
                int index = prefixOrder < 0 ? count : 1;
                return Prefetch.packCandidates(index, index);
            }
            long head = computeHead(array, offset + comparedLength, key.getLength() - comparedLength);
            int startIndex = Math.max(1, countHeadsBelow(head, count));
            int endIndex = startIndex;
            while (endIndex < count && heads[endIndex] == head) {
                endIndex++;
            }
            return Prefetch.packCandidates(startIndex, endIndex);
        }

        long prefetchCandidates(int candidates) {
            int startIndex = Prefetch.getStartIndex(candidates);
            int endIndex = Prefetch.getEndIndex(candidates);
            long sum = 0;
            for (int index = startIndex;
                    index < endIndex;
                    index += 1 + (endIndex - startIndex) / (Prefetch.PIVOT_COUNT + 1)) {
                byte[] key = keys[index];
                sum += key == null || key.length == 0 ? 0 : key[key.length - 1];
            }
            return sum;
        }

        int selectChild(int candidates, ByteSlice key, boolean isInclusive) {
            int lowIndex = Prefetch.getStartIndex(candidates);
            int highIndex = Prefetch.getEndIndex(candidates);
            while (lowIndex < highIndex) {
                int index = (lowIndex + highIndex) >>> 1;
                byte[] childKey = keys[index];
                int order = childKey == null ? 1 : Leaf.compareBound(childKey, key);
                if (order < 0 || (order == 0 && isInclusive)) {
                    lowIndex = index + 1;
                } else {
                    highIndex = index;
                }
            }
            return lowIndex - 1;
        }

        void insertChild(int index, byte[] key, Object child) {
            moveChildren(index, this, index + 1, childCount - index);
            children[index] = child;
            childCount++;
            setKey(index, key);
        }

        void removeChild(int index) {
            childCount--;
            moveChildren(index + 1, this, index, childCount - index);
            clearChildren(childCount, childCount + 1);
        }

        void setKey(int index, byte[] key) {
            keys[index] = key;
            heads[index] = computeHead(key, prefix.length, key.length - prefix.length);
            if (index == 0 || index == childCount - 1) {
                updatePrefix();
            }
        }

        /** Moves the upper half of the children to a new node. */
        Node splitNode() {
            var right = new Node(height);
            int leftCount = childCount / 2;
            right.childCount = childCount - leftCount;
            right.prefix = prefix;
            moveChildren(leftCount, right, 0, right.childCount);
            right.updatePrefix();
            clearChildren(leftCount, childCount);
            childCount = leftCount;
            updatePrefix();
            return right;
        }

        /** The search has no branch that depends on the heads, which have 63 bits. */
        private int countHeadsBelow(long head, int count) {
            int firstIndex = 0;
            for (int remainingCount = count + 1; remainingCount > 1; remainingCount -= remainingCount >>> 1) {
                int step = remainingCount >>> 1;
                firstIndex += step & (int) ((heads[firstIndex + step - 1] - head) >> (Long.SIZE - 1));
            }
            return firstIndex;
        }

        private void moveChildren(int index, Node target, int targetIndex, int count) {
            System.arraycopy(heads, index, target.heads, targetIndex, count);
            System.arraycopy(keys, index, target.keys, targetIndex, count);
            System.arraycopy(children, index, target.children, targetIndex, count);
        }

        private void clearChildren(int startIndex, int endIndex) {
            Arrays.fill(keys, startIndex, endIndex, null);
            Arrays.fill(children, startIndex, endIndex, null);
        }

        private void updatePrefix() {
            int length = Math.max(0, Arrays.mismatch(keys[0], keys[childCount - 1]));
            if (!Arrays.equals(prefix, 0, prefix.length, keys[0], 0, length)) {
                prefix = Arrays.copyOf(keys[0], length);
                for (int index = 0; index < childCount; index++) {
                    heads[index] = computeHead(keys[index], length, keys[index].length - length);
                }
            }
        }
    }

    /** {@code firstLeaf} has the empty low key, and is never removed. */
    LeafDirectory(Leaf firstLeaf) {
        root.insertChild(0, firstLeaf.getLowKey(), firstLeaf);
        unlatch();
    }

    /** Returns the last leaf whose low key is below {@code key}, or equal if {@code isInclusive}. It may return null during a change. */
    @Nullable
    Leaf findLeaf(ByteSlice key, boolean isInclusive) {
        Node node = findLowestNode(key, isInclusive);
        if (node == null) {
            return null;
        }
        Prefetch.keepLoads(node.prefetchEntries());
        int candidates = node.findCandidates(key);
        Prefetch.keepLoads(node.prefetchCandidates(candidates));
        return node.findLeaf(node.selectChild(candidates, key, isInclusive));
    }

    /** Returns the parent of the leaf that {@link #findLeaf} would, without reading it. */
    private @Nullable Node findLowestNode(ByteSlice key, boolean isInclusive) {
        Node node = root;
        for (int height = node.height; height > 0 && node != null; height--) {
            node = node.findNode(node.findChild(key, isInclusive));
        }
        return node;
    }

    Node getRoot() {
        return root;
    }

    void addLeaf(Leaf leaf) {
        Node right = addLeaf(root, leaf, new ByteSlice(leaf.getLowKey()));
        if (right != null) {
            var newRoot = new Node(root.height + 1);
            newRoot.insertChild(0, root.keys[0], root);
            newRoot.insertChild(1, right.keys[0], right);
            root = newRoot;
        }
    }

    void removeLeaf(byte[] lowKey) {
        removeLeaf(root, new ByteSlice(lowKey));
        while (root.childCount == 1 && root.children[0] instanceof Node onlyChild) {
            root = onlyChild;
        }
    }

    /** Gives the leaf at {@code lowKey} the {@code newLowKey}, which lies between the low keys of its neighbours. */
    void replaceLowKey(byte[] lowKey, byte[] newLowKey) {
        replaceLowKey(root, new ByteSlice(lowKey), newLowKey);
    }

    private static void replaceLowKey(Node node, ByteSlice lowKey, byte[] newLowKey) {
        int index = node.findChild(lowKey, true);
        if (node.children[index] instanceof Node child) {
            replaceLowKey(child, lowKey, newLowKey);
        }
        if (Leaf.compareBound(node.keys[index], lowKey) == 0) {
            node.setKey(index, newLowKey);
        }
    }

    /** Returns the new right neighbour of {@code node} if that was split. */
    private static @Nullable Node addLeaf(Node node, Leaf leaf, ByteSlice lowKey) {
        int index = node.findChild(lowKey, true);
        if (node.children[index] instanceof Node child) {
            Node right = addLeaf(child, leaf, lowKey);
            if (right != null) {
                node.insertChild(index + 1, right.keys[0], right);
            }
        } else {
            node.insertChild(index + 1, leaf.getLowKey(), leaf);
        }
        return node.childCount == NODE_CAPACITY ? node.splitNode() : null;
    }

    private static void removeLeaf(Node node, ByteSlice lowKey) {
        int index = node.findChild(lowKey, true);
        if (node.children[index] instanceof Node child) {
            removeLeaf(child, lowKey);
            if (child.childCount > 0) {
                node.setKey(index, child.keys[0]);
                return;
            }
        }
        node.removeChild(index);
    }

    /** Most prefixes are too short to repay the call of a vectorized comparison. */
    private static int comparePrefix(byte[] prefix, byte[] array, int offset, int length) {
        if (length > Long.BYTES) {
            return Arrays.compareUnsigned(prefix, 0, prefix.length, array, offset, offset + length);
        }
        for (int position = 0; position < length; position++) {
            if (prefix[position] != array[offset + position]) {
                return Byte.compareUnsigned(prefix[position], array[offset + position]);
            }
        }
        return prefix.length - length;
    }

    private static long computeHead(byte[] array, int offset, int length) {
        if (length >= Long.BYTES) {
            return ByteReader.getLong(array, offset) >>> 1;
        }
        long head = 0;
        for (int position = 0; position < length; position++) {
            head |= (array[offset + position] & 0xFFL) << (Long.SIZE - Byte.SIZE * (position + 1));
        }
        return head >>> 1;
    }
}
