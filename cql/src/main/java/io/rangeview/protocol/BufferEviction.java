package io.rangeview.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Frees one kind of a node's connection buffers, by closing the connections that have made no progress for longest. Thread-safe. */
final class BufferEviction {
    private final long limitBytes;
    private final long minStallNanos;
    private final Set<Buffer> buffers = ConcurrentHashMap.newKeySet();

    /** The bytes of one connection. Any thread may call its functions. */
    final class Buffer {
        private final LongSupplier byteCount;
        private final BooleanSupplier awaitsClient;
        private final Runnable closer;
        private volatile long progressNanos = System.nanoTime();

        private Buffer(LongSupplier byteCount, BooleanSupplier awaitsClient, Runnable closer) {
            this.byteCount = byteCount;
            this.awaitsClient = awaitsClient;
            this.closer = closer;
        }

        void recordProgress() {
            progressNanos = System.nanoTime();
        }

        void unregisterBuffer() {
            buffers.remove(this);
        }
    }

    private record Sample(Buffer buffer, long byteCount, long stallNanos) {}

    BufferEviction(long limitBytes, long minStallNanos) {
        this.limitBytes = limitBytes;
        this.minStallNanos = minStallNanos;
    }

    /** {@code closer} runs at most once, and only after {@code awaitsClient} has returned true. */
    Buffer registerBuffer(LongSupplier byteCount, BooleanSupplier awaitsClient, Runnable closer) {
        Buffer buffer = new Buffer(byteCount, awaitsClient, closer);
        buffers.add(buffer);
        return buffer;
    }

    /** Closes connections until the others hold at most {@code limitBytes}. Returns false, and closes none, if too few have stalled for that. */
    synchronized boolean tryEvictBuffers() {
        long nowNanos = System.nanoTime();
        List<Sample> samples = buffers.stream()
                .map(buffer ->
                        new Sample(buffer, buffer.byteCount.getAsLong(), Math.max(0, nowNanos - buffer.progressNanos)))
                .filter(sample -> sample.byteCount() > 0)
                .toList();
        List<Sample> candidates = samples.stream()
                .filter(sample -> sample.stallNanos() >= minStallNanos
                        && sample.buffer().awaitsClient.getAsBoolean())
                .sorted(Comparator.comparingLong(Sample::stallNanos).reversed())
                .toList();
        long excessBytes = sumBytes(samples) - limitBytes;
        if (sumBytes(candidates) < excessBytes) {
            return false;
        }
        for (int index = 0; excessBytes > 0; index++) {
            Sample sample = candidates.get(index);
            excessBytes -= sample.byteCount();
            sample.buffer().unregisterBuffer();
            sample.buffer().closer.run();
        }
        return true;
    }

    private static long sumBytes(List<Sample> samples) {
        return samples.stream().mapToLong(Sample::byteCount).sum();
    }
}
