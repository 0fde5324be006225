package io.rangeview.simulation;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.WriteSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable state of all families of a store. */
final class TreeRecords {
    static final TreeRecords EMPTY = new TreeRecords(new PersistentTree[Family.values().length]);

    private final @Nullable PersistentTree[] trees;

    private TreeRecords(@Nullable PersistentTree[] trees) {
        this.trees = trees;
    }

    TreeRecords applyWrites(WriteSet writes) {
        @Nullable PersistentTree[] updated = trees.clone();
        for (int index = 0; index < writes.getOperationCount(); index++) {
            int ordinal = writes.getFamily(index).ordinal();
            byte[] key = writes.copyKey(index);
            updated[ordinal] = switch (writes.getKind(index)) {
                case PUT ->
                    PersistentTree.put(
                            updated[ordinal], key, writes.shareValue(index).clone(), computePriority(key));
                case DELETE -> PersistentTree.deleteRange(updated[ordinal], key, KeyRange.getSuccessor(key));
                case DELETE_RANGE -> PersistentTree.deleteRange(updated[ordinal], key, writes.shareValue(index));
            };
        }
        return new TreeRecords(updated);
    }

    byte @Nullable [] findValue(Family family, byte[] key) {
        PersistentTree node = PersistentTree.findAbove(trees[family.ordinal()], key, true);
        return node == null || !Arrays.equals(node.key(), key)
                ? null
                : node.value().clone();
    }

    StoreIterator openIterator(Family family, Scan scan) {
        return new TreeIterator(
                trees[family.ordinal()],
                scan.withBounds(scan.start().clone(), scan.end().clone()));
    }

    long countBytes() {
        return Arrays.stream(trees).mapToLong(PersistentTree::countBytes).sum();
    }

    private static int computePriority(byte[] key) {
        long hash = 0;
        for (byte keyByte : key) {
            hash = Long.rotateLeft((hash + keyByte + 1) * 0x9E3779B97F4A7C15L, 29);
        }
        return (int) ((hash * 0x9E3779B97F4A7C15L) >>> 32);
    }

    private static final class TreeIterator implements StoreIterator {
        private final @Nullable PersistentTree tree;
        private final Scan scan;
        private @Nullable PersistentTree current;
        private boolean isExhausted;

        TreeIterator(@Nullable PersistentTree tree, Scan scan) {
            this.tree = tree;
            this.scan = scan;
        }

        @Override
        public boolean next() {
            if (isExhausted) {
                return false;
            }
            current = scan.isReversed()
                    ? PersistentTree.findBelow(tree, current == null ? scan.end() : current.key())
                    : PersistentTree.findAbove(tree, current == null ? scan.start() : current.key(), current == null);
            isExhausted = current == null
                    || Arrays.compareUnsigned(current.key(), scan.start()) < 0
                    || Arrays.compareUnsigned(current.key(), scan.end()) >= 0;
            return !isExhausted;
        }

        @Override
        public byte[] getKey() {
            return getCurrent().key().clone();
        }

        @Override
        public byte[] getValue() {
            return getCurrent().value().clone();
        }

        @Override
        public int getValueLength() {
            return getCurrent().value().length;
        }

        @Override
        public void close() {}

        private PersistentTree getCurrent() {
            if (current == null || isExhausted) {
                throw new IllegalStateException("the iterator is not at a record");
            }
            return current;
        }
    }
}
