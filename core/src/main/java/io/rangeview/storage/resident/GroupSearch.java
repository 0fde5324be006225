package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.resident.LeafDirectory.Node;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leaves of several keys, and brings their records into the processor's cache. It takes each step for all keys in a short loop, so
 * that their cache misses overlap. It takes no latch, and its leaves are guesses. One thread uses it at a time.
 */
final class GroupSearch {
    static final int MAX_KEY_COUNT = 32;

    private final ByteSlice[] keys;
    private final long[] directoryStamps;

    /** A lowest node, then a leaf, or null if the search has met a change. */
    private final @Nullable Object[] positions;

    private final int[] candidates;
    private int keyCount;

    GroupSearch(int capacity) {
        keys = new ByteSlice[capacity];
        directoryStamps = new long[capacity];
        positions = new Object[capacity];
        candidates = new int[capacity];
    }

    /** The upper nodes are probably in the processor's cache, so it searches those at once. */
    void addKey(LeafTree tree, ByteSlice key) {
        keys[keyCount] = key;
        directoryStamps[keyCount] = tree.getDirectory().tryStartRead();
        positions[keyCount++] = tree.getDirectory().findLowestNode(key, true);
    }

    void findLeaves() {
        searchLowestNodes();
        long sum = 0;
        for (int index = 0; index < keyCount; index++) {
            if (positions[index] instanceof Leaf leaf && leaf.tryStartRead() == LeafLatch.NO_STAMP) {
                positions[index] = null;
            }
        }
        for (int index = 0; index < keyCount; index++) {
            sum += positions[index] instanceof Leaf leaf ? leaf.prefetchSlots() : 0;
        }
        for (int index = 0; index < keyCount; index++) {
            candidates[index] = positions[index] instanceof Leaf leaf ? leaf.findCandidates(keys[index]) : 0;
        }
        for (int index = 0; index < keyCount; index++) {
            sum += positions[index] instanceof Leaf leaf ? leaf.prefetchCandidates(candidates[index]) : 0;
        }
        Prefetch.keepLoads(sum);
    }

    ByteSlice getKey(int index) {
        return keys[index];
    }

    /** Latches and returns the leaf that contains the key at {@code index}. */
    Leaf latchLeaf(LeafTree tree, int index) {
        return positions[index] instanceof Leaf leaf
                        && tree.tryLatchLeaf(leaf, directoryStamps[index], keys[index], true)
                ? leaf
                : tree.latchLeaf(keys[index]);
    }

    void clearKeys() {
        keyCount = 0;
    }

    private void searchLowestNodes() {
        long sum = 0;
        for (int index = 0; index < keyCount; index++) {
            sum += positions[index] instanceof Node node ? node.prefetchEntries() : 0;
        }
        for (int index = 0; index < keyCount; index++) {
            candidates[index] = positions[index] instanceof Node node ? node.findCandidates(keys[index]) : 0;
        }
        for (int index = 0; index < keyCount; index++) {
            sum += positions[index] instanceof Node node ? node.prefetchCandidates(candidates[index]) : 0;
        }
        for (int index = 0; index < keyCount; index++) {
            if (positions[index] instanceof Node node) {
                positions[index] = node.getChild(node.selectChild(candidates[index], keys[index], true));
            }
        }
        Prefetch.keepLoads(sum);
    }
}
