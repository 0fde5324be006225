package io.rangeview.view.gate;

import io.rangeview.table.row.Hashes;
import java.util.Arrays;

/**
 * The times at which rows have left their view partitions, in a set-associative table of 4 MiB. A bucket keeps the latest time that it
 * has evicted, so a lookup never understates a time. The latest 130,000 or so departures are exact. Not thread-safe.
 */
final class DepartedRows {
    private static final int BUCKET_COUNT = 4096;
    private static final int BUCKET_SIZE = 64;

    private final int[] rowFingerprints = new int[BUCKET_COUNT * BUCKET_SIZE];
    private final int[] keyFingerprints = new int[BUCKET_COUNT * BUCKET_SIZE];
    private final long[] departureMicros = new long[BUCKET_COUNT * BUCKET_SIZE];
    private final long[] evictedMicrosByBucket = new long[BUCKET_COUNT];
    private final int[] nextOffsetsByBucket = new int[BUCKET_COUNT];

    DepartedRows() {
        Arrays.fill(departureMicros, Long.MIN_VALUE);
        Arrays.fill(evictedMicrosByBucket, Long.MIN_VALUE);
    }

    /** @param rowHash identifies the base row and the view partition */
    void addDeparture(long rowHash, byte[] key, long timeMicros) {
        int bucket = Math.floorMod(rowHash, BUCKET_COUNT);
        int index = bucket * BUCKET_SIZE + nextOffsetsByBucket[bucket];
        nextOffsetsByBucket[bucket] = (nextOffsetsByBucket[bucket] + 1) % BUCKET_SIZE;
        evictedMicrosByBucket[bucket] = Math.max(evictedMicrosByBucket[bucket], departureMicros[index]);
        rowFingerprints[index] = getFingerprint(rowHash);
        keyFingerprints[index] = getFingerprint(Hashes.hashBytes(key));
        departureMicros[index] = timeMicros;
    }

    /** Returns the latest time at which the row may have left another key than {@code key}, or {@link Long#MIN_VALUE}. */
    long findDepartureMicros(long rowHash, byte[] key) {
        int bucket = Math.floorMod(rowHash, BUCKET_COUNT);
        long timeMicros = evictedMicrosByBucket[bucket];
        for (int index = bucket * BUCKET_SIZE; index < (bucket + 1) * BUCKET_SIZE; index++) {
            if (rowFingerprints[index] == getFingerprint(rowHash)
                    && keyFingerprints[index] != getFingerprint(Hashes.hashBytes(key))) {
                timeMicros = Math.max(timeMicros, departureMicros[index]);
            }
        }
        return timeMicros;
    }

    private static int getFingerprint(long hash) {
        return (int) (hash >>> Integer.SIZE);
    }
}
