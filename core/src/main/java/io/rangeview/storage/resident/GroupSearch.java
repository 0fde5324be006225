package io.rangeview.storage.resident;

import io.rangeview.codec.ByteSlice;
import io.rangeview.storage.Family;
import io.rangeview.storage.KeyBatch;
import io.rangeview.storage.resident.LeafDirectory.Node;
import org.jspecify.annotations.Nullable;

/**
 * Finds the leaves of several keys, and brings their records into the processor's cache. It takes each step for all keys in a short loop, so
 * that their cache misses overlap. It tries a key's {@linkplain SlotHints hint}, then the hinted leaf's bounds, and then the directory. It
 * takes no latch, so its results are guesses. One thread uses it at a time.
 */
final class GroupSearch {
    static final int MAX_KEY_COUNT = 64;

    /** Larger records stream from memory. */
    private static final int MAX_PREFETCHED_BYTES = 640;

    private static final int TYPICAL_RECORD_BYTES = 384;
    private static final int LINES_PER_KEY = 10;

    /** The search of one key. */
    static final class Probe {
        final LeafTree tree;
        final ByteSlice key;
        final long hash;
        private final int recordBytes;
        private long hint;
        private @Nullable Leaf leaf;
        private @Nullable Node node;
        private long directoryStamp = LeafLatch.NO_STAMP;
        private int candidates;

        /** The probable index of the key in {@code leaf}, or a negative number. */
        private int slotIndex = -1;

        private Probe(LeafTree tree, ByteSlice key, int recordBytes) {
            this.tree = tree;
            this.key = key;
            this.recordBytes = Math.min(recordBytes, MAX_PREFETCHED_BYTES);
            this.hash = tree.computeHintHash(key);
        }

        /** Returns the search of a single key, which starts at its hinted leaf. */
        static Probe followHint(LeafTree tree, ByteSlice key) {
            var probe = new Probe(tree, key, 0);
            probe.hint = tree.getHints().findHint(probe.hash);
            Leaf leaf = tree.findHintedLeaf(probe.hint);
            probe.leaf = leaf != null && leaf.isReadableIn(tree) ? leaf : null;
            return probe;
        }

        /** Returns the search of a nearby key, which starts at this one's leaf. */
        Probe continueWith(ByteSlice nextKey) {
            var probe = new Probe(tree, nextKey, 0);
            probe.leaf = leaf;
            return probe;
        }

        /** Latches and returns the leaf that contains the key. {@link #getPosition} then has the key's position. */
        Leaf latchLeaf() {
            Leaf guess = leaf;
            if (guess != null && guess.tryLatch()) {
                if (slotIndex >= 0 && guess.hasKeyAt(slotIndex, key)) {
                    return guess;
                }
                if (tree.getDirectory().validateRead(directoryStamp) || guess.containsKey(key)) {
                    slotIndex = isAppended() ? guess.findAppendedKey(key) : guess.findPrefetchedKey(key);
                    return guess;
                }
                guess.unlatch();
            }
            Leaf foundLeaf = tree.latchLeaf(key);
            slotIndex = foundLeaf.findKey(key);
            leaf = foundLeaf;
            directoryStamp = LeafLatch.NO_STAMP;
            return foundLeaf;
        }

        /** See {@link Leaf#findKey}. */
        int getPosition() {
            return slotIndex;
        }

        void updateHint(Leaf keyLeaf, int keyIndex) {
            tree.getHints().updateHint(hash, hint, keyLeaf, keyIndex);
        }

        private boolean isAppended() {
            return tree.getFamily() == Family.CHANGE_LOG;
        }
    }

    private final Probe[] probes;
    private final Probe[] openProbes;
    private final @Nullable Leaf[] leaves;
    private final LineBatch lines;
    private int keyCount;

    GroupSearch(int capacity) {
        probes = new Probe[capacity];
        openProbes = new Probe[capacity];
        leaves = new Leaf[capacity];
        lines = new LineBatch(LINES_PER_KEY * capacity);
    }

    /** Loads the records of {@code keys}, or the slots that show their absence. A single key would gain nothing. */
    static void prefetchRecords(LeafTree tree, KeyBatch keys) {
        int keyCount = keys.getKeyCount();
        for (int firstIndex = 0; firstIndex + 1 < keyCount; firstIndex += MAX_KEY_COUNT) {
            var search = new GroupSearch(Math.min(keyCount - firstIndex, MAX_KEY_COUNT));
            for (int index = firstIndex; index < firstIndex + search.probes.length; index++) {
                search.addKey(tree, keys.getKey(index, new ByteSlice()), TYPICAL_RECORD_BYTES);
            }
            search.findLeaves();
        }
    }

    /** {@code recordBytes} is the size of the record that the caller will read or write. */
    void addKey(LeafTree tree, ByteSlice key, int recordBytes) {
        probes[keyCount++] = new Probe(tree, key, recordBytes);
    }

    Probe getProbe(int index) {
        return probes[index];
    }

    void clearKeys() {
        keyCount = 0;
    }

    void findLeaves() {
        int openCount = followHints();
        if (openCount > 0) {
            searchDirectories(openCount);
            searchLeaves(openCount);
        }
    }

    /** Returns the number of {@code openProbes}, whose hints are missing or outdated. */
    private int followHints() {
        for (int index = 0; index < keyCount; index++) {
            lines.addLine(probes[index].tree.getHints().getBucketAddress(probes[index].hash));
        }
        lines.loadLines();
        for (int index = 0; index < keyCount; index++) {
            Probe probe = probes[index];
            probe.hint = probe.tree.getHints().findHint(probe.hash);
            probe.tree.addHintedLines(probe.hint, probe.recordBytes, lines);
        }
        for (int index = 0; index < keyCount; index++) {
            leaves[index] = probes[index].tree.findHintedLeaf(probes[index].hint);
        }
        prefetchLeaves(keyCount);
        lines.loadLines();
        int openCount = 0;
        for (int index = 0; index < keyCount; index++) {
            Probe probe = probes[index];
            Leaf leaf = leaves[index];
            if (leaf != null && leaf.isReadableIn(probe.tree)) {
                probe.leaf = leaf;
                probe.slotIndex = probe.isAppended() ? -1 : leaf.findHintedSlot(probe.hint, probe.key);
            }
            if (probe.slotIndex < 0) {
                openProbes[openCount++] = probe;
            }
        }
        return openCount;
    }

    /** Sets the leaf of each open probe whose hinted leaf does not contain its key. */
    private void searchDirectories(int openCount) {
        long sum = 0;
        for (int index = 0; index < openCount; index++) {
            Leaf leaf = openProbes[index].leaf;
            sum += leaf == null ? 0 : leaf.prefetchBounds();
        }
        boolean hasNodes = false;
        for (int index = 0; index < openCount; index++) {
            Probe probe = openProbes[index];
            if (probe.leaf == null || !probe.leaf.containsKey(probe.key)) {
                probe.leaf = null;
                probe.directoryStamp = probe.tree.getDirectory().tryStartRead();
                probe.node = probe.tree.getDirectory().getRoot();
                hasNodes = true;
            }
        }
        while (hasNodes) {
            hasNodes = descendOneLevel(openCount);
        }
        Prefetch.keepLoads(sum);
    }

    /** Returns whether any probe has reached a further node. */
    private boolean descendOneLevel(int openCount) {
        long sum = 0;
        for (int index = 0; index < openCount; index++) {
            Node node = openProbes[index].node;
            sum += node == null ? 0 : node.childCount;
        }
        for (int index = 0; index < openCount; index++) {
            Node node = openProbes[index].node;
            sum += node == null ? 0 : node.prefetchEntries();
        }
        for (int index = 0; index < openCount; index++) {
            Probe probe = openProbes[index];
            probe.candidates = probe.node == null ? 0 : probe.node.findCandidates(probe.key);
        }
        for (int index = 0; index < openCount; index++) {
            Probe probe = openProbes[index];
            sum += probe.node == null ? 0 : probe.node.prefetchCandidates(probe.candidates);
        }
        boolean hasNodes = false;
        for (int index = 0; index < openCount; index++) {
            Probe probe = openProbes[index];
            Node node = probe.node;
            if (node != null) {
                int childIndex = node.selectChild(probe.candidates, probe.key, true);
                probe.node = node.findNode(childIndex);
                probe.leaf = node.findLeaf(childIndex);
                hasNodes |= probe.node != null;
            }
        }
        Prefetch.keepLoads(sum);
        return hasNodes;
    }

    private void searchLeaves(int openCount) {
        for (int index = 0; index < openCount; index++) {
            leaves[index] = openProbes[index].leaf;
        }
        prefetchLeaves(openCount);
        for (int index = 0; index < openCount; index++) {
            Leaf leaf = leaves[index];
            if (leaf != null && leaf.isReadableIn(openProbes[index].tree) && !openProbes[index].isAppended()) {
                leaf.addSlotLines(lines);
            } else {
                leaves[index] = null;
            }
        }
        lines.loadLines();
        for (int index = 0; index < openCount; index++) {
            Leaf leaf = leaves[index];
            if (leaf != null) {
                leaf.addCandidateLines(
                        leaf.findCandidates(openProbes[index].key), openProbes[index].recordBytes, lines);
            }
        }
        lines.loadLines();
    }

    private void prefetchLeaves(int leafCount) {
        long sum = 0;
        for (int index = 0; index < leafCount; index++) {
            Leaf leaf = leaves[index];
            sum += leaf == null ? 0 : leaf.prefetchFields();
        }
        Prefetch.keepLoads(sum);
    }
}
