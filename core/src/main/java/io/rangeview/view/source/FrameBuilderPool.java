package io.rangeview.view.source;

import io.rangeview.view.stream.FrameBuilder;
import java.util.ArrayDeque;

/** The idle {@link FrameBuilder}s of one shard. The last one returned is the first taken, because its buffers are in the CPU's cache. */
final class FrameBuilderPool {
    private static final long MAX_IDLE_BYTES = 512 << 10;

    private final ArrayDeque<FrameBuilder> idleBuilders = new ArrayDeque<>();
    private long idleBytes;

    /** Returns a builder without rows. */
    FrameBuilder takeBuilder() {
        FrameBuilder builder = idleBuilders.pollLast();
        if (builder == null) {
            return new FrameBuilder();
        }
        idleBytes -= builder.getCapacityBytes();
        return builder;
    }

    void returnBuilder(FrameBuilder builder) {
        if (idleBytes + builder.getCapacityBytes() <= MAX_IDLE_BYTES) {
            builder.clearRows();
            idleBytes += builder.getCapacityBytes();
            idleBuilders.addLast(builder);
        }
    }
}
