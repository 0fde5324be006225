package io.rangeview.query.read;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.plan.ResultMemory;
import io.rangeview.schema.KeyRange;
import java.util.Collection;
import java.util.List;

/** Counts in the {@link ResultMemory} what a scan holds between its reads besides its page. Calls must not overlap. */
final class ScanMemory {
    private static final int KEY_RANGE_OVERHEAD_BYTES = 64;

    private final ResultMemory.Reservation reservation;
    private long groupBytes;
    private long candidateBytes;

    ScanMemory(ResultMemory memory) {
        this.reservation = memory.createScanReservation();
    }

    /** Counts {@code ranges}, and with several buckets the copy that each bucket's read gets. */
    void addKeyRanges(List<KeyRange> ranges, int bucketCount) {
        long totalBytes = 0;
        long maxBytes = 0;
        for (KeyRange keys : ranges) {
            int byteCount = keys.start().length + keys.end().length;
            totalBytes += byteCount;
            maxBytes = Math.max(maxBytes, byteCount);
        }
        long copiedBytes = (bucketCount - 1) * Math.min(totalBytes, RangeScanner.MAX_WINDOW_SIZE * maxBytes);
        reservation.addBytes(totalBytes + copiedBytes + (long) KEY_RANGE_OVERHEAD_BYTES * ranges.size());
        checkLimit();
    }

    /** Counts the decoded operands of the scan's filters, which can take several times the size of the request. */
    void addFilterBytes(long byteCount) {
        reservation.addBytes(byteCount);
        checkLimit();
    }

    /** Takes the current size of the open group. The greatest size stays counted. With {@code isAdmitted}, it is not refused. */
    void setGroupBytes(long byteCount, boolean isAdmitted) {
        if (byteCount > groupBytes) {
            reservation.addBytes(byteCount - groupBytes);
            groupBytes = byteCount;
            if (!isAdmitted) {
                checkLimit();
            }
        }
    }

    /** Takes the current candidates of an index. The greatest size stays counted. */
    void setCandidateKeys(Collection<byte[]> keys) {
        long byteCount = keys.stream()
                .mapToLong(key -> key.length + KEY_RANGE_OVERHEAD_BYTES)
                .sum();
        if (byteCount > candidateBytes) {
            reservation.addBytes(byteCount - candidateBytes);
            candidateBytes = byteCount;
            checkLimit();
        }
    }

    void releaseBytes() {
        reservation.releaseBytes();
    }

    private void checkLimit() {
        if (reservation.exceedsHardLimit()) {
            try {
                reservation.checkNodeLimit("the keys, filters and aggregated values of the read");
            } finally {
                releaseBytes();
            }
            throw new QueryException(
                    QueryException.Kind.OVERLOADED,
                    "the node has no memory left for the large keys, filters or aggregated values of a read");
        }
    }
}
