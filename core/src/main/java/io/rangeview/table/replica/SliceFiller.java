package io.rangeview.table.replica;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.state.SliceDigests;
import io.rangeview.transport.transfer.ChunkSource;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Gives a replica's large tables their {@link SliceDigests}, by one paced scan of their small cells. The replica's state collects the deltas of
 * the entries that it applies meanwhile. Any failure leaves a table as it was, and the next scrub tries again.
 */
final class SliceFiller {
    /** A sole survivor reads a smaller table whole. */
    private static final int MIN_TABLE_BYTES = 16 << 20;

    private static final int SLICE_BYTES = 256 << 10;

    /** A table gets new slices once it has grown by this factor. */
    private static final int REFILL_GROWTH_FACTOR = 4;

    private final ReplicaEnvironment environment;
    private final BaseReplica replica;
    private final RangeState state;
    private final SliceDigests laterDeltas;

    /** The digests at {@link #startIndex}, once the scan has ended. */
    private final SliceDigests startDigests;

    private final long startIndex;

    private SliceFiller(
            ReplicaEnvironment environment, BaseReplica replica, RangeState state, Map<Integer, Integer> sliceCounts) {
        this.environment = environment;
        this.replica = replica;
        this.state = state;
        this.laterDeltas = new SliceDigests(state.getKeyspace(), sliceCounts);
        this.startDigests = new SliceDigests(state.getKeyspace(), sliceCounts);
        this.startIndex = state.getPosition().index();
    }

    /** Fills the tables that need it, in the background. {@code bytesByTableId} has the sizes of their keys and records. */
    static void fillTables(
            ReplicaEnvironment environment, BaseReplica replica, RangeState state, Map<Integer, Long> bytesByTableId) {
        Map<Integer, Integer> sliceCounts = new TreeMap<>();
        bytesByTableId.forEach((tableId, byteCount) -> {
            if (!InternalTables.isInternal(tableId)
                    && byteCount >= environment.faults().getChunkSize(MIN_TABLE_BYTES)) {
                long sliceCount =
                        Long.highestOneBit(byteCount / environment.faults().getChunkSize(SLICE_BYTES));
                sliceCounts.put(tableId, Math.clamp(sliceCount, 2, SliceDigests.MAX_SLICE_COUNT));
            }
        });
        if (sliceCounts.isEmpty() || environment.getMetadata().features().activeVersion() < FeatureVersions.DATA_PATH) {
            return;
        }
        // No thread applies entries to the state while the barrier is idle.
        replica.getMember().getBarrier().runWhenIdle(() -> {
            SliceDigests current = state.getSliceDigests();
            sliceCounts
                    .entrySet()
                    .removeIf(table -> current != null
                            && table.getValue() < REFILL_GROWTH_FACTOR * current.getSliceCount(table.getKey()));
            if (!sliceCounts.isEmpty() && !replica.isClosed() && !state.isFillingSlices()) {
                new SliceFiller(environment, replica, state, sliceCounts).startScan();
            }
        });
    }

    private void startScan() {
        state.startSliceFill(laterDeltas);
        environment.runtime().backgroundWorkers().submit(() -> CheckedRead.run(this::openScan), opened -> {
            RangeScan scan = opened.value() == null ? null : opened.value().orElse(null);
            if (scan == null) {
                finishFill(false);
            } else {
                continueScan(scan);
            }
        });
    }

    /** The snapshot may have entries after {@link #startIndex}, which {@link #laterDeltas} has too. */
    private Optional<RangeScan> openScan() {
        Optional<RangeScan> opened = RangeScan.open(replica.getStore(), replica.getKeyspace());
        try {
            opened.ifPresent(scan -> scan.skipLargeCells()
                    .limitToTables(startDigests.listTableIds())
                    .getChangeLog()
                    .visitEntries(startIndex, (_, changes) -> {
                        changes.rowChanges()
                                .forEach(change -> startDigests.addDelta(change.rowKey(), -change.digestDelta()));
                        return true;
                    }));
            return opened;
        } catch (RuntimeException failure) {
            opened.ifPresent(RangeScan::close);
            throw failure;
        }
    }

    private void continueScan(RangeScan scan) {
        long startBytes = scan.getScannedBytes();
        RangeScan.RowVisitor visitor = (key, record, _, _) -> startDigests.addDelta(key, Hashes.hashRow(key, record));
        environment
                .runtime()
                .backgroundWorkers()
                .submit(() -> CheckedRead.run(() -> scan.scanChunk(ChunkSource.CHUNK_BYTES, visitor)), hasMore -> {
                    if (Boolean.TRUE.equals(hasMore.value()) && !replica.isClosed()) {
                        long byteCount = scan.getScannedBytes() - startBytes;
                        environment
                                .maintenanceBudget()
                                .paceRead(MaintenancePriority.SCRUB, byteCount, 0, () -> continueScan(scan));
                    } else {
                        scan.close();
                        finishFill(Boolean.FALSE.equals(hasMore.value()));
                    }
                });
    }

    private void finishFill(boolean isComplete) {
        replica.getMember().getBarrier().runWhenIdle(() -> state.finishSliceFill(isComplete ? startDigests : null));
    }
}
