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

    private Node root = new Node();

    /** Its first key is the lowest one of its subtree. A head is the 8 bytes of a key after the prefix that all of its keys share. */
    private static final class Node {
        final long[] heads = new long[NODE_CAPACITY];
        final @Nullable Object[] children = new Object[NODE_CAPACITY];
        final byte[][] keys = new byte[NODE_CAPACITY][];
        byte[] prefix = Attachment.NO_BYTES;
        int childCount;

        /** Returns the last index whose key is below {@code key}, or equal if {@code isInclusive}. It returns 0 if there is none. */
        @SuppressWarnings("ConstantValue") // A search can see a field before its initialization.
        int findChild(ByteSlice key, boolean isInclusive) {
            byte[] sharedPrefix = prefix;
            int highIndex = childCount;
            if (sharedPrefix == null || highIndex == 0) {
                return 0;
            }
            byte[] array = key.getArray();
            int offset = key.getOffset();
            int comparedLength = Math.min(sharedPrefix.length, key.getLength());
            int prefixOrder = Arrays.compareUnsigned(
                    sharedPrefix, 0, sharedPrefix.length, array, offset, offset + comparedLength);
            if (prefixOrder != 0) {
                return prefixOrder < 0 ? highIndex - 1 : 0;
            }
            long head = computeHead(array, offset + comparedLength, key.getLength() - comparedLength);
            int lowIndex = 1;
            while (lowIndex < highIndex) {
                int index = (lowIndex + highIndex) >>> 1;
                int order = Long.compareUnsigned(heads[index], head);
                if (order == 0) {
                    byte[] childKey = keys[index];
                    order = childKey == null ? 1 : Leaf.compareBound(childKey, key);
                }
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
            var right = new Node();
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
        Object child = root;
        while (child instanceof Node node) {
            child = node.children[node.findChild(key, isInclusive)];
        }
        return (Leaf) child;
    }

    void addLeaf(Leaf leaf) {
        Node right = addLeaf(root, leaf, new ByteSlice(leaf.getLowKey()));
        if (right != null) {
            var newRoot = new Node();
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

    private static long computeHead(byte[] array, int offset, int length) {
        if (length >= Long.BYTES) {
            return ByteReader.getLong(array, offset);
        }
        long head = 0;
        for (int position = 0; position < length; position++) {
            head |= (array[offset + position] & 0xFFL) << (Long.SIZE - Byte.SIZE * (position + 1));
        }
        return head;
    }
}
