package io.rangeview.view.source;

import io.rangeview.view.stream.FrameBuilder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * The {@link FrameBuilder}s of one shard. Users hold their ids, because storing a reference in a long-lived object costs a memory fence. The last
 * builder returned is the first taken, because its buffers are in the CPU's cache.
 */
final class FrameBuilderPool {
    private static final long MAX_IDLE_BYTES = 512 << 10;

    /** A builder of at most this size is always kept. There are no more than the feeds of one base range. */
    private static final long MAX_SMALL_BUILDER_BYTES = 4 << 10;

    private final List<FrameBuilder> builders = new ArrayList<>();
    private final IntArrayList idleIds = new IntArrayList();
    private long idleBytes;

    /** Returns the id of a builder without rows. */
    int takeBuilder() {
        if (idleIds.isEmpty()) {
            builders.add(new FrameBuilder());
            return builders.size() - 1;
        }
        int id = idleIds.removeAt(idleIds.size() - 1);
        idleBytes -= getBuilder(id).getCapacityBytes();
        return id;
    }

    FrameBuilder getBuilder(int id) {
        return builders.get(id);
    }

    void returnBuilder(int id) {
        long capacityBytes = getBuilder(id).getCapacityBytes();
        if (capacityBytes > MAX_SMALL_BUILDER_BYTES && idleBytes + capacityBytes > MAX_IDLE_BYTES) {
            builders.set(id, new FrameBuilder());
        }
        getBuilder(id).clearRows();
        idleBytes += getBuilder(id).getCapacityBytes();
        idleIds.addInt(id);
    }
}
