package io.rangeview.table.slice;

import io.rangeview.table.edit.ReadPartitions;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayQueue;

/** The {@link ReadPartitions} of a replica's latest batches, in memory. Not thread-safe. */
public final class UnconfirmedReads {
    /** Followers confirm within a second. Beyond this count, an audit reads all tables. */
    static final int MAX_PARTITION_COUNT = 1 << 16;

    private static final int MAX_IDLE_CAPACITY = 1 << 10;

    /** Pairs of a batch's last index and a partition. */
    private LongArrayQueue queue = new LongArrayQueue();

    /** The reads of the entries up to this index are unknown. */
    private long unknownIndex;

    /** The entries up to this index need no check. */
    private long releasedIndex;

    public UnconfirmedReads(long openingIndex) {
        unknownIndex = openingIndex;
    }

    public void addBatch(long lastIndex, ReadPartitions partitions) {
        for (int index = 0; index < partitions.getCount(); index++) {
            if (queue.size() >= 2 * MAX_PARTITION_COUNT) {
                unknownIndex = queue.pollLong();
                queue.pollLong();
            }
            queue.offerLong(lastIndex);
            queue.offerLong(partitions.getPartition(index));
        }
    }

    /** Forgets the batches up to {@code index}, which another replica or an audit has confirmed. */
    public void releaseUpTo(long index) {
        releasedIndex = Math.max(releasedIndex, index);
        while (!queue.isEmpty() && queue.peekLong() <= releasedIndex) {
            queue.pollLong();
            queue.pollLong();
        }
        if (queue.isEmpty() && queue.capacity() > MAX_IDLE_CAPACITY) {
            queue = new LongArrayQueue();
        }
    }

    /** Returns whether {@link #visitPartitions} covers all entries that are not released. */
    public boolean isComplete() {
        return unknownIndex <= releasedIndex;
    }

    /** Passes each partition in the encoding of {@link ReadPartitions}, possibly more than once. */
    public void visitPartitions(LongConsumer visitor) {
        for (LongArrayQueue.LongIterator values = queue.iterator(); values.hasNext(); ) {
            values.nextValue();
            visitor.accept(values.nextValue());
        }
    }
}
