package io.rangeview.table;

import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Faults that tests and drills ask one node to simulate. None is active by default. Thread-safe. */
public final class FaultInjector {
    private final AtomicInteger skippedWriteCount = new AtomicInteger();
    private final AtomicIntegerArray droppedMessageCounts = new AtomicIntegerArray(Channel.values().length);
    private volatile long copyChunkDelayNanos;
    private volatile int chunkDivisor = 1;
    private volatile boolean areCopiesChecked = true;

    /** Makes this node's base replicas apply the next {@code writeCount} writes as if they changed nothing. */
    public void skipWrites(int writeCount) {
        skippedWriteCount.set(writeCount);
    }

    /** Discards the next {@code messageCount} messages that this node receives on {@code channel}. */
    public void dropMessages(Channel channel, int messageCount) {
        droppedMessageCounts.set(channel.ordinal(), messageCount);
    }

    /** Delays each chunk of each rebuild task that this node serves. */
    public void setCopyChunkDelay(Duration delay) {
        copyChunkDelayNanos = delay.toNanos();
    }

    /** Divides the chunk sizes of copies, catch-ups, snapshots and scans, and the checkpoint interval, so that a few rows take many of each. */
    public void setChunkDivisor(int divisor) {
        if (divisor < 1) {
            throw new IllegalArgumentException("divisor must be positive, got " + divisor);
        }
        chunkDivisor = divisor;
    }

    /** Returns the size of a chunk whose size is normally {@code defaultSize}. */
    public int getChunkSize(int defaultSize) {
        return Math.ceilDiv(defaultSize, chunkDivisor);
    }

    /** With false, views accept the drifted rows that they copy from this node, as they did up to release 0.2.0. */
    public void setCopiesChecked(boolean areChecked) {
        areCopiesChecked = areChecked;
    }

    public boolean areCopiesChecked() {
        return areCopiesChecked;
    }

    public long getCopyChunkDelayNanos() {
        return copyChunkDelayNanos;
    }

    /** Returns whether the caller must skip one write. */
    public boolean consumeSkippedWrite() {
        return skippedWriteCount.get() > 0 && skippedWriteCount.getAndDecrement() > 0;
    }

    /** Returns whether the caller must discard one message of {@code channel}. */
    public boolean consumeDroppedMessage(Channel channel) {
        int index = channel.ordinal();
        return droppedMessageCounts.get(index) > 0 && droppedMessageCounts.getAndDecrement(index) > 0;
    }
}
