package io.rangeview.table.read;

import io.rangeview.request.ReadRequest;
import io.rangeview.table.row.Hashes;

/**
 * The hashes of recent reads that exceeded the budget of a short read. Their repetitions start as scans, and so take nothing from the share of
 * short reads. A wrong entry only chooses another queue, for one read. Not thread-safe.
 */
final class LongReads {
    private static final int SLOT_COUNT = 1024;
    private static final long NO_HASH = 0;

    private final long[] hashes = new long[SLOT_COUNT];

    static long hashRequest(ReadRequest request) {
        long keyHash = Hashes.combine(
                Hashes.hashBytes(request.keys().start()),
                Hashes.hashBytes(request.keys().end()));
        return Hashes.combine(keyHash, request.isReversed() ? -request.rowLimit() : request.rowLimit())
                | Long.MIN_VALUE;
    }

    boolean containsRead(long hash) {
        return hashes[getSlot(hash)] == hash;
    }

    void recordRead(long hash, boolean isLong) {
        if (isLong) {
            hashes[getSlot(hash)] = hash;
        } else if (containsRead(hash)) {
            hashes[getSlot(hash)] = NO_HASH;
        }
    }

    private static int getSlot(long hash) {
        return Math.floorMod(hash, SLOT_COUNT);
    }
}
