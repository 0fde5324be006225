package io.rangeview.replication;

/**
 * Bounds the entries that one shard's sole survivors propose while their replacements have no rows. The witnesses and the replacement must keep
 * all of them, whatever the size of their logs.
 */
final class ReplacementLogLimit {
    private final long maxBytes;
    private long totalBytes;

    ReplacementLogLimit(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** The part of one group. */
    final class Share {
        private long groupBytes;
        private boolean isCounting;

        /** Counts from now on, or releases what was counted. */
        void setCounting(boolean isNowCounting) {
            isCounting = isNowCounting;
            if (!isCounting) {
                totalBytes -= groupBytes;
                groupBytes = 0;
            }
        }

        void addEntry(int byteCount) {
            if (isCounting) {
                groupBytes += byteCount;
                totalBytes += byteCount;
            }
        }

        boolean hasRoom() {
            return totalBytes < maxBytes;
        }
    }
}
