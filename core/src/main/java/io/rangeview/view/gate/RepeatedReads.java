package io.rangeview.view.gate;

import io.rangeview.request.ReadRequest;
import io.rangeview.table.row.Hashes;

/** Recognizes the busiest partitions among the last few hundred reads. Not thread-safe. */
final class RepeatedReads {
    private static final int SLOT_COUNT = 256;

    private final long[] keyHashes = new long[SLOT_COUNT];

    /** Records {@code request}, and returns whether a recent one has started at the same key. */
    boolean recordRead(ReadRequest request) {
        long hash = Hashes.hashBytes(
                request.isReversed() ? request.keys().end() : request.keys().start());
        int slot = Math.floorMod(hash, SLOT_COUNT);
        boolean isRepeated = keyHashes[slot] == hash;
        keyHashes[slot] = hash;
        return isRepeated;
    }
}
