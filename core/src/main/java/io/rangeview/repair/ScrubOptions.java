package io.rangeview.repair;

import io.rangeview.table.replica.ShardContext;
import java.util.concurrent.TimeUnit;

/**
 * How a scrub runs.
 *
 * @param isDryRun whether drift is only reported
 * @param isRateLimited whether it pauses between chunks, to about 100 MB/s
 */
public record ScrubOptions(boolean isDryRun, boolean isRateLimited) {
    public static final int CHUNK_BYTES = 4 << 20;
    private static final long CHUNK_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    void scheduleNextChunk(ShardContext context, Runnable readChunk) {
        Runnable pacedRead = () -> context.getMaintenancePacer().paceRead(CHUNK_BYTES, 0, readChunk);
        if (isRateLimited) {
            context.getRuntime().loop().schedule(CHUNK_PAUSE_NANOS, pacedRead);
        } else {
            pacedRead.run();
        }
    }
}
