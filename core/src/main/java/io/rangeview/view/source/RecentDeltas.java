package io.rangeview.view.source;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.runtime.Clock;
import io.rangeview.table.apply.AppliedBatch;
import io.rangeview.view.stream.StreamEvent;
import io.rangeview.view.stream.StreamTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The view deltas that one shard's base replicas have derived in the last seconds. They wait here for verification, and then
 * move to a {@link DeltaArchive}, from which a feed that comes from another source, or from a catch-up, continues with live
 * frames. All ranges share one size limit. Archived deltas are dropped first, and then the oldest of the others.
 */
final class RecentDeltas {

    private final Clock clock;
    private final long maxBytes;
    private final MemoryAccount unreleasedMemory;
    private final MemoryAccount archiveMemory;
    private final DeltaArchive archive;
    private final Set<RangeDeltas> ranges = new LinkedHashSet<>();

    private record UnreleasedBatch(DeltaBatch batch, int byteCount, long addedNanos) {}

    /** The batches of one replica. */
    final class RangeDeltas {
        private final ArrayDeque<UnreleasedBatch> unreleasedBatches = new ArrayDeque<>();
        private final LongConsumer removalListener = this::recordRemovalUpTo;
        private long lastArchiveAddress = DeltaArchive.NO_ADDRESS;
        private long startIndex;

        private RangeDeltas(long startIndex) {
            this.startIndex = startIndex;
        }

        /** Returns whether every applied delta after {@code cursor} is here. */
        boolean reachesBackTo(long cursor) {
            return startIndex <= cursor;
        }

        /** Adds the replica's next batch, whose keys and values have {@code deltaBytes}. */
        void addBatch(DeltaBatch batch, long deltaBytes) {
            long byteCount = deltaBytes
                    + 2L * StreamEvent.OVERHEAD_BYTES * (batch.deltas().getDeltaCount() + 1);
            if (batch.deltas().isEmpty() || byteCount > Math.min(maxBytes, AppliedBatch.MAX_DELTA_BYTES)) {
                recordRemovalUpTo(batch.end().cursor());
                return;
            }
            unreleasedBatches.addLast(new UnreleasedBatch(batch, (int) byteCount, clock.getMonotonicNanos()));
            unreleasedMemory.addBytes(byteCount);
            enforceLimit();
        }

        /**
         * Passes each unreleased batch that has a delta at or below {@code index} to {@code sender}, and archives those that
         * end there or earlier. So a batch that spans {@code index} is passed again by the next call.
         */
        void releaseBatches(long index, Consumer<DeltaBatch> sender) {
            while (!unreleasedBatches.isEmpty()) {
                UnreleasedBatch first = unreleasedBatches.getFirst();
                boolean isComplete = first.batch().end().cursor() <= index;
                if (isComplete) {
                    // This sequential copy loads the deltas into the CPU's cache faster than the sender's parsing
                    // would.
                    removeFirstBatch();
                    lastArchiveAddress = archive.appendBatch(
                            first.batch(),
                            first.byteCount(),
                            lastArchiveAddress,
                            removalListener,
                            clock.getMonotonicNanos());
                }
                if (first.batch().deltas().getFirstIndex() <= index) {
                    sender.accept(first.batch());
                }
                if (!isComplete) {
                    break;
                }
            }
            enforceLimit();
        }

        List<DeltaBatch> listBatchesAfter(long cursor) {
            List<DeltaBatch> batches = new ArrayList<>(archive.readBatchesAfter(cursor, lastArchiveAddress));
            for (UnreleasedBatch unreleased : unreleasedBatches) {
                if (unreleased.batch().end().cursor() > cursor) {
                    batches.add(unreleased.batch());
                }
            }
            return batches;
        }

        void close() {
            while (!unreleasedBatches.isEmpty()) {
                dropFirstBatch();
            }
            ranges.remove(this);
        }

        private void dropFirstBatch() {
            recordRemovalUpTo(removeFirstBatch().end().cursor());
        }

        private DeltaBatch removeFirstBatch() {
            UnreleasedBatch first = unreleasedBatches.removeFirst();
            unreleasedMemory.releaseBytes(first.byteCount());
            return first.batch();
        }

        private void recordRemovalUpTo(long index) {
            startIndex = Math.max(startIndex, index);
        }
    }

    RecentDeltas(Clock clock, MemoryAccount unreleasedMemory, MemoryAccount archiveMemory) {
        this.clock = clock;
        this.maxBytes = unreleasedMemory.getMaxBytes();
        this.unreleasedMemory = unreleasedMemory;
        this.archiveMemory = archiveMemory;
        this.archive = new DeltaArchive(maxBytes);
    }

    /** Returns the deltas of a replica whose batches after {@code startIndex} will be added. */
    RangeDeltas openRange(long startIndex) {
        RangeDeltas range = new RangeDeltas(startIndex);
        ranges.add(range);
        return range;
    }

    void removeExpiredBatches() {
        archive.removeChunksBefore(clock.getMonotonicNanos() - StreamTiming.DELTA_RETENTION_NANOS);
        enforceLimit();
    }

    private void enforceLimit() {
        long maxArchiveBytes = Math.clamp(maxBytes - unreleasedMemory.getUsedBytes(), 0, archiveMemory.getLimitBytes());
        while (archive.getByteCount() > maxArchiveBytes) {
            archive.removeOldestChunk();
        }
        archiveMemory.setUsedBytes(archive.getByteCount());
        while (!unreleasedMemory.hasRoomFor(0)) {
            findLongestWaitingRange().dropFirstBatch();
        }
    }

    private RangeDeltas findLongestWaitingRange() {
        long nowNanos = clock.getMonotonicNanos();
        return ranges.stream()
                .filter(range -> !range.unreleasedBatches.isEmpty())
                .max(Comparator.comparingLong(
                        range -> nowNanos - range.unreleasedBatches.getFirst().addedNanos()))
                .orElseThrow();
    }
}
