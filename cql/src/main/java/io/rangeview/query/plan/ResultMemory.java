package io.rangeview.query.plan;

import io.rangeview.request.PendingResultMemory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the heap that a node's unfinished results take together. Each may hold {@link #UNCOUNTED_BYTES} in any case,
 * so small reads touch no shared counter. The bytes of each result up to {@link #MAX_MEDIUM_BYTES}, and those beyond it, have
 * separate limits, so that a few large results cause no refusal of a medium one. Thread-safe.
 */
public final class ResultMemory {
    private static final long UNCOUNTED_BYTES = 8 << 10;
    private static final long MAX_MEDIUM_BYTES = 256 << 10;

    private final long maxBytes;
    private final long hardLimitBytes;
    private final AtomicLong totalMediumBytes = new AtomicLong();
    private final AtomicLong totalLargeBytes = new AtomicLong();
    private final PendingResultMemory readAheadMemory;

    /** {@code maxBytes} is each of the two limits. Results that are read ahead may take a further half of it. */
    public ResultMemory(long maxBytes) {
        this.maxBytes = maxBytes;
        this.hardLimitBytes = maxBytes + maxBytes / 2;
        this.readAheadMemory = new PendingResultMemory(maxBytes / 2);
    }

    public PendingResultMemory getReadAheadMemory() {
        return readAheadMemory;
    }

    /** The bytes of one result. Calls must not overlap. */
    public final class Reservation {
        private final long uncountedBytes;
        private long heldBytes;

        private Reservation(long uncountedBytes) {
            this.uncountedBytes = uncountedBytes;
        }

        public void addBytes(long byteCount) {
            long oldMediumBytes = getMediumBytes();
            long oldLargeBytes = getLargeBytes();
            heldBytes += byteCount;
            if (getMediumBytes() != oldMediumBytes) {
                totalMediumBytes.addAndGet(getMediumBytes() - oldMediumBytes);
            }
            if (getLargeBytes() != oldLargeBytes) {
                totalLargeBytes.addAndGet(getLargeBytes() - oldLargeBytes);
            }
        }

        /** Returns whether this result must stop growing. */
        public boolean isExhausted() {
            return exceedsLargeLimit(maxBytes) || exceedsMediumLimit(maxBytes);
        }

        /** As {@link #isExhausted}, for a result that cannot end early. Medium pages alone do not cause its refusal. */
        public boolean exceedsUnpagedLimit() {
            return exceedsLargeLimit(maxBytes) || exceedsMediumLimit(hardLimitBytes);
        }

        /** As {@link #isExhausted}, for a result that may exceed the limit while it is alone. */
        public boolean isExhaustedByOthers() {
            return exceedsLargeLimit(maxBytes + getLargeBytes()) || exceedsMediumLimit(maxBytes);
        }

        /** Returns whether state that cannot shrink must be refused. Pages stop growing well before, so they alone cause no refusal. */
        public boolean exceedsHardLimit() {
            return exceedsLargeLimit(hardLimitBytes) || exceedsMediumLimit(hardLimitBytes);
        }

        public void releaseBytes() {
            addBytes(-heldBytes);
        }

        private boolean exceedsLargeLimit(long limitBytes) {
            return getLargeBytes() > 0 && totalLargeBytes.get() > limitBytes;
        }

        private boolean exceedsMediumLimit(long limitBytes) {
            return getMediumBytes() > 0 && totalMediumBytes.get() - getMediumBytes() > limitBytes;
        }

        private long getMediumBytes() {
            return Math.clamp(heldBytes, uncountedBytes, MAX_MEDIUM_BYTES) - uncountedBytes;
        }

        private long getLargeBytes() {
            return Math.max(0, heldBytes - MAX_MEDIUM_BYTES);
        }
    }

    /** Counts only the bytes beyond {@link #MAX_MEDIUM_BYTES}. */
    public Reservation createReservation() {
        return new Reservation(MAX_MEDIUM_BYTES);
    }

    /** For what a scan holds between its reads. Thousands of scans can wait for one unavailable range. */
    public Reservation createScanReservation() {
        return new Reservation(UNCOUNTED_BYTES);
    }
}
