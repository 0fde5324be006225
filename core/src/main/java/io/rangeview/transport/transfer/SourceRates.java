package io.rangeview.transport.transfer;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/**
 * How fast each source has lately served one of a shard's incoming transfers. A restore ends with its slowest transfer, so one that
 * can resume elsewhere leaves a source that is far slower than the others. Only the shard's event loop calls it. See
 * journal/bulk-transfer.md.
 */
final class SourceRates {
    /** Resuming costs a scan of the small records, and rates vary with the number of transfers that share a source. */
    private static final int MIN_SPEEDUP = 3;

    private final Map<Long, Long> sampleBytesBySourceId = new HashMap<>();

    /** Records the bytes that one transfer has received in one sampling interval. */
    void addSample(long sourceId, long byteCount) {
        sampleBytesBySourceId.put(sourceId, byteCount);
    }

    /** Compares with a sampled {@code sourceId}. An alternative without a sample is expected to be as fast as the fastest source. */
    boolean isMuchFaster(long alternativeId, long sourceId) {
        long alternativeBytes =
                sampleBytesBySourceId.getOrDefault(alternativeId, Collections.max(sampleBytesBySourceId.values()));
        return alternativeBytes > MIN_SPEEDUP * sampleBytesBySourceId.getOrDefault(sourceId, alternativeBytes);
    }

    void clearSamples() {
        sampleBytesBySourceId.clear();
    }
}
