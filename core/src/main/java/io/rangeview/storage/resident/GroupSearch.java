package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.resident.LeafDirectory.Node;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leaves of several keys, and brings their records into the processor's cache. It takes each step for all keys in a short loop, so
 * that their cache misses overlap. It takes no latch, and its leaves are guesses. One thread uses it at a time.
 */
final class GroupSearch {
    static final int MAX_KEY_COUNT = 32;

    private final ByteSlice[] keys = new ByteSlice[MAX_KEY_COUNT];
    private final long[] directoryStamps = new long[MAX_KEY_COUNT];

    /** A node, a leaf, or null if the search has met a change. */
    private final @Nullable Object[] positions = new Object[MAX_KEY_COUNT];

    private final int[] candidates = new int[MAX_KEY_COUNT];
    private int keyCount;

    GroupSearch() {
        Arrays.setAll(keys, _ -> new ByteSlice(Attachment.NO_BYTES));
    }

    /** Adds a key, and returns the slice that the caller must make refer to it. */
    ByteSlice addKey(LeafTree tree) {
        directoryStamps[keyCount] = tree.getDirectory().tryStartRead();
        positions[keyCount] = tree.getDirectory().getRoot();
        return keys[keyCount++];
    }

    void findLeaves() {
        boolean hasNodes = true;
        while (hasNodes) {
            hasNodes = descendOneLevel();
        }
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

    /** Lets go of the keys' arrays. */
    void clearKeys() {
        for (int index = 0; index < keyCount; index++) {
            keys[index].setBytes(Attachment.NO_BYTES, 0, 0);
        }
        keyCount = 0;
    }

    /** Returns whether any position is still a node. */
    private boolean descendOneLevel() {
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
        boolean hasNodes = false;
        for (int index = 0; index < keyCount; index++) {
            hasNodes |= positions[index] instanceof Node;
        }
        Prefetch.keepLoads(sum);
        return hasNodes;
    }
}
