package io.rangeview.flow;

import io.rangeview.runtime.ShardRuntime;
import java.util.function.LongConsumer;

/**
 * Measures how long a Raft message or a proof waits for an event loop: that of this shard, or that of the faster of two peers, which
 * completes a majority. Only the shard's event loop calls it. See journal/design/dispatch-window.md.
 */
public final class LoopDelayMeter {
    private final ShardRuntime runtime;
    private LongConsumer listener = _ -> {};
    private boolean isProbeRunning;
    private long latestSampleNanos;
    private long previousSampleNanos;
    private long peerDelayNanos;
    private long overduePingNanos;

    LoopDelayMeter(ShardRuntime runtime) {
        this.runtime = runtime;
    }

    /** After each sample, {@code newListener} gets the higher of this shard's delay and the faster peer's. */
    public void setListener(LongConsumer newListener) {
        listener = newListener;
    }

    /** Sends an empty task through one poll of the sockets and the task queue, and repeats that while it is slow. */
    public void takeSample() {
        if (!isProbeRunning) {
            isProbeRunning = true;
            long startNanos = runtime.getNowNanos();
            runtime.loop().schedule(0, () -> runtime.loop().execute(() -> finishSample(startNanos)));
        }
    }

    /** Returns the lower of two samples, because a single one also shows a pause of the process. */
    public long getLocalDelayNanos() {
        return Math.min(latestSampleNanos, previousSampleNanos);
    }

    /** Records the {@link #getLocalDelayNanos} of the peer that was the first to answer a round of pings. */
    void recordPeerDelay(long delayNanos) {
        peerDelayNanos = delayNanos;
        overduePingNanos = 0;
    }

    /** Records by how much the answers of all peers are overdue. A peer's own report waits in the queue that it describes. */
    void recordOverduePing(long overdueNanos) {
        overduePingNanos = overdueNanos;
    }

    private void finishSample(long startNanos) {
        isProbeRunning = false;
        previousSampleNanos = latestSampleNanos;
        latestSampleNanos = runtime.getNowNanos() - startNanos;
        if (latestSampleNanos >= ServiceLimits.WRITE_LATENCY_NANOS) {
            takeSample();
        }
        listener.accept(Math.max(getLocalDelayNanos(), Math.max(peerDelayNanos, overduePingNanos)));
    }
}
