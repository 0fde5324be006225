package io.rangeview.simulation;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable treap from byte strings to byte strings, so that a snapshot is one reference. Null is the empty tree. */
record PersistentTree(
        byte[] key,
        byte[] value,
        int priority,
        @Nullable PersistentTree left,
        @Nullable PersistentTree right) {

    static @Nullable PersistentTree put(@Nullable PersistentTree tree, byte[] key, byte[] value, int priority) {
        if (tree == null || priority > tree.priority) {
            byte[] successor = Arrays.copyOf(key, key.length + 1);
            return new PersistentTree(key, value, priority, keepBelow(tree, key), keepFrom(tree, successor));
        }
        int order = Arrays.compareUnsigned(key, tree.key);
        if (order == 0) {
            return new PersistentTree(key, value, tree.priority, tree.left, tree.right);
        }
        return order < 0
                ? tree.withChildren(put(tree.left, key, value, priority), tree.right)
                : tree.withChildren(tree.left, put(tree.right, key, value, priority));
    }

    static @Nullable PersistentTree deleteRange(@Nullable PersistentTree tree, byte[] start, byte[] end) {
        return concatenate(keepBelow(tree, start), keepFrom(tree, end));
    }

    /** Returns the node with the lowest key above {@code key}, or equal to it if {@code isInclusive}. */
    static @Nullable PersistentTree findAbove(@Nullable PersistentTree tree, byte[] key, boolean isInclusive) {
        PersistentTree found = null;
        PersistentTree node = tree;
        while (node != null) {
            int order = Arrays.compareUnsigned(node.key, key);
            if (order > 0 || (order == 0 && isInclusive)) {
                found = node;
                node = node.left;
            } else {
                node = node.right;
            }
        }
        return found;
    }

    /** Returns the node with the highest key below {@code key}. */
    static @Nullable PersistentTree findBelow(@Nullable PersistentTree tree, byte[] key) {
        PersistentTree found = null;
        PersistentTree node = tree;
        while (node != null) {
            if (Arrays.compareUnsigned(node.key, key) < 0) {
                found = node;
                node = node.right;
            } else {
                node = node.left;
            }
        }
        return found;
    }

    static long countBytes(@Nullable PersistentTree tree) {
        return tree == null ? 0 : tree.key.length + tree.value.length + countBytes(tree.left) + countBytes(tree.right);
    }

    private static @Nullable PersistentTree keepBelow(@Nullable PersistentTree tree, byte[] key) {
        if (tree == null) {
            return null;
        }
        return Arrays.compareUnsigned(tree.key, key) < 0
                ? tree.withChildren(tree.left, keepBelow(tree.right, key))
                : keepBelow(tree.left, key);
    }

    private static @Nullable PersistentTree keepFrom(@Nullable PersistentTree tree, byte[] key) {
        if (tree == null) {
            return null;
        }
        return Arrays.compareUnsigned(tree.key, key) >= 0
                ? tree.withChildren(keepFrom(tree.left, key), tree.right)
                : keepFrom(tree.right, key);
    }

    private static @Nullable PersistentTree concatenate(@Nullable PersistentTree low, @Nullable PersistentTree high) {
        if (low == null || high == null) {
            return low == null ? high : low;
        }
        return low.priority > high.priority
                ? low.withChildren(low.left, concatenate(low.right, high))
                : high.withChildren(concatenate(low, high.left), high.right);
    }

    private PersistentTree withChildren(@Nullable PersistentTree newLeft, @Nullable PersistentTree newRight) {
        return new PersistentTree(key, value, priority, newLeft, newRight);
    }
}
