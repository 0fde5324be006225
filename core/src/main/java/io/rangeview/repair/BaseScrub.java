package io.rangeview.repair;

import io.rangeview.metrics.PartitionSizeCollector;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.apply.Command;
import io.rangeview.table.apply.RangeSchema;
import io.rangeview.table.apply.RangeState;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewRow;
import io.rangeview.table.snapshot.RangeScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a base replica's stored rows. They are clean if they match the replica's table digests and its delta
 * chain, which covers every change of those digests, matches another voter's. The scan also yields the segment digests,
 * and on the leader it proposes the purge of expired tombstones.
 */
final class BaseScrub {
    private final ShardContext context;
    private final ShardRuntime runtime;
    private final BaseReplica replica;
    private final ScrubOptions options;
    private final Consumer<Result> callback;
    private final List<byte[]> expiredKeys = new ArrayList<>();
    private final PartitionSizeCollector partitionSizes = new PartitionSizeCollector();

    /**
     * The end of a scrub.
     *
     * @param digests null if the rows have drifted or could not be confirmed
     */
    record Result(boolean isDrifted, @Nullable SegmentDigests digests, long scannedBytes) {
        static final Result UNAVAILABLE = new Result(false, null, 0);
    }

    BaseScrub(ShardContext context, BaseReplica replica, ScrubOptions options, Consumer<Result> callback) {
        this.context = context;
        this.runtime = context.getRuntime();
        this.replica = replica;
        this.options = options;
        this.callback = callback;
    }

    void start() {
        runtime.backgroundWorkers().submit(() -> RangeScan.open(replica.getStore(), replica.getKeyspace()), scan -> {
            if (scan.isEmpty()) {
                callback.accept(Result.UNAVAILABLE);
                return;
            }
            RangeState state = scan.get().getState();
            List<Table> views = state.getSchema().getSchema().getViews();
            readChunk(
                    scan.get(),
                    new SegmentDigests(
                            state.getPosition().index(),
                            views,
                            replica.getKeyspace().layout()));
        });
    }

    private void readChunk(RangeScan scan, SegmentDigests digests) {
        long nowMicros = runtime.clusterClock().getTimeMicros();
        RangeScan.RowVisitor visitor = (key, record, row, loader) -> {
            if (row.isLive()) {
                partitionSizes.addRow(key, key.length + row.getValueBytes());
                addViewRows(scan.getState().getSchema(), key, row, loader, digests);
            } else if (expiredKeys.size() < Command.MAX_PURGED_KEYS && hasExpiredTombstone(key, record, nowMicros)) {
                expiredKeys.add(key);
            }
        };
        runtime.backgroundWorkers()
                .submit(() -> CheckedRead.run(() -> scan.scanChunk(ScrubOptions.CHUNK_BYTES, visitor)), hasMore -> {
                    purgeTombstones();
                    if (Boolean.TRUE.equals(hasMore.value()) && !replica.isClosed()) {
                        options.scheduleNextChunk(context, () -> readChunk(scan, digests));
                    } else {
                        scan.close();
                        finishScan(scan, digests, hasMore.driftCause());
                    }
                });
    }

    private void addViewRows(RangeSchema schema, byte[] key, BaseRow row, ValueLoader loader, SegmentDigests digests) {
        for (ViewFunction view : schema.getViewsOf(RowKeys.getTableId(key))) {
            ViewRow viewRow = view.deriveRow(key, row, loader);
            if (viewRow != null) {
                digests.add(
                        view.getView().id(),
                        viewRow.getViewRange(replica.getKeyspace().layout()),
                        viewRow.computeHash());
            }
        }
    }

    private static boolean hasExpiredTombstone(byte[] key, byte[] record, long nowMicros) {
        if (InternalTables.isInternal(RowKeys.getTableId(key))) {
            return false;
        }
        if (RowKeys.isPartitionHeaderKey(key)) {
            return PartitionHeader.decode(record).tombstones().stream()
                    .anyMatch(tombstone -> tombstone.stamp().isExpired(nowMicros));
        }
        BaseRow row = BaseRow.decode(record);
        return (row.deletion() != null && row.deletion().isExpired(nowMicros))
                || row.cells().stream().anyMatch(cell -> cell.stamp().isExpired(nowMicros));
    }

    private void purgeTombstones() {
        if (!expiredKeys.isEmpty() && !options.isDryRun()) {
            replica.getProposer().proposePurge(expiredKeys);
        }
        expiredKeys.clear();
    }

    private void finishScan(RangeScan scan, SegmentDigests digests, @Nullable String driftCause) {
        if (driftCause == null) {
            List<Integer> tableIds = scan.getState().getSchema().listBaseTableIds();
            context.getStatistics().getLargestPartitions().recordScan(replica.getRange(), tableIds, partitionSizes);
            replica.getVerifier()
                    .awaitVerified(
                            scan.getState().getPosition().index(),
                            isVerified -> callback.accept(
                                    new Result(false, isVerified ? digests : null, scan.getScannedBytes())));
            return;
        }
        if (!options.isDryRun()) {
            replica.reportDrift(driftCause);
        }
        callback.accept(new Result(true, null, scan.getScannedBytes()));
    }
}
