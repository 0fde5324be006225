package io.rangeview.node;

import io.rangeview.memory.MemoryAccounts;
import java.time.Duration;

/**
 * The settings of a node's data path.
 *
 * @param requestTimeout how long a coordinator retries one request
 * @param changeLogRetention how long an outage of a view replica the change log can bridge
 * @param changeLogMaxBytes the most change log that this node keeps, whatever its age
 * @param imageLogMaxBytes the most images that this node keeps for change streams and the archive
 * @param memoryBytesPerShard the root of the {@link MemoryAccounts}, divided by the shard count
 * @param undropRetention how long the rows of a dropped or truncated table stay
 */
public record NodeOptions(
        Duration requestTimeout,
        Duration changeLogRetention,
        long changeLogMaxBytes,
        long imageLogMaxBytes,
        long memoryBytesPerShard,
        Duration undropRetention) {
    /** The request timeout is below the Java driver's 2 s, so that its users see the server's error. */
    public static final NodeOptions DEFAULT = new NodeOptions(
            Duration.ofMillis(1800), Duration.ofHours(3), 16L << 30, 256L << 30, MemoryAccounts.FULL_QUEUE_SHARD_BYTES);

    public NodeOptions(
            Duration requestTimeout,
            Duration changeLogRetention,
            long changeLogMaxBytes,
            long imageLogMaxBytes,
            long memoryBytesPerShard) {
        this(
                requestTimeout,
                changeLogRetention,
                changeLogMaxBytes,
                imageLogMaxBytes,
                memoryBytesPerShard,
                Duration.ofDays(1));
    }

    /** Returns the maximum of a shard's ordinary queues. */
    public long queueBytes() {
        return MemoryAccounts.computeQueueBytes(memoryBytesPerShard);
    }
}
