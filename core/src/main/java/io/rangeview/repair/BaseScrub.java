package io.rangeview.repair;

import io.rangeview.metrics.LargestPartitions;
import io.rangeview.metrics.PartitionSizeCollector;
import io.rangeview.repair.digest.ReplicaDigests;
import io.rangeview.repair.digest.SegmentDigests;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.CheckedRead;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.row.ViewFunction;
import io.rangeview.table.row.ViewRow;
import io.rangeview.table.snapshot.RangeScan;
import io.rangeview.table.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One scan of a base replica's stored rows. They are clean if they match the replica's table digests and its delta
 * chain, which covers every change of those digests, matches another voter's. The scan also yields the segment digests,
 * and on the leader it proposes the purge of expired tombstones. It reads the change log too, so that a
 * snapshot is not the first to meet its damage.
 */
final class BaseScrub {
    private static final Logger LOGGER = LoggerFactory.getLogger(BaseScrub.class);

    private final ShardRuntime runtime;
    private final ScrubPacer pacer;
    private final LargestPartitions largestPartitions;
    private final BaseReplica replica;
    private final ReplicaDigests replicaDigests;
    private final boolean isDryRun;
    private final List<byte[]> expiredKeys = new ArrayList<>();
    private final Set<Integer> driftedTableIds = new TreeSet<>();
    private final PartitionSizeCollector partitionSizes = new PartitionSizeCollector();

    enum Outcome {
        /** The replica now has digests. */
        CLEAN,
        /** After a dry run, the replica may still have digests for the views of its other tables. */
        DRIFTED,
        /** The rows match the replica's own digests, but no other voter has confirmed its delta chain. */
        UNCONFIRMED,
        /** The replicas agree on partial rows that differ from their base rows. Unless it is a dry run, the leader replaces them. */
        WRONG_PARTIAL_ROWS,
        NOT_SERVING
    }

    /** @param unreplacedDamage null, or the known damage of a drifted replica that has found no source */
    record Result(
            Outcome outcome, long scannedBytes, @Nullable String unreplacedDamage) {
        Result(Outcome outcome, long scannedBytes) {
            this(outcome, scannedBytes, null);
        }
    }

    BaseScrub(
            ShardRuntime runtime,
            ScrubPacer pacer,
            LargestPartitions largestPartitions,
            BaseReplica replica,
            ReplicaDigests replicaDigests,
            boolean isDryRun) {
        this.runtime = runtime;
        this.pacer = pacer;
        this.largestPartitions = largestPartitions;
        this.replica = replica;
        this.replicaDigests = replicaDigests;
        this.isDryRun = isDryRun;
    }

    void start(Consumer<Result> callback) {
        if (replica.isDamaged()) {
            Result result = new Result(Outcome.DRIFTED, 0, replica.describeDamage());
            runtime.loop().execute(() -> callback.accept(result));
            return;
        }
        runtime.backgroundWorkers().submit(() -> RangeScan.open(replica.getStore(), replica.getKeyspace()), scan -> {
            if (scan.isEmpty()) {
                callback.accept(new Result(Outcome.NOT_SERVING, 0));
            } else {
                startScan(scan.get(), callback);
            }
        });
    }

    private void startScan(RangeScan scan, Consumer<Result> callback) {
        List<Table> views = scan.getState().getSchema().getSchema().getViews();
        RangeLayout layout = replica.getKeyspace().layout();
        ReplicaDigests.Tracker tracker =
                replicaDigests.startTracking(scan.getState().getPosition().index(), new SegmentDigests(views, layout));
        if (tracker == null) {
            scan.close();
            start(callback);
            return;
        }
        SegmentDigests digests = new SegmentDigests(views, layout);
        PartialRowAudit audit = new PartialRowAudit(scan.getState());
        readChunk(scan, digests, audit, scanOutcome -> {
            Outcome outcome =
                    scanOutcome == Outcome.CLEAN && driftedTableIds.isEmpty() ? finishAudit(audit) : scanOutcome;
            for (int tableId : driftedTableIds) {
                RangeSchema schema = scan.getState().getSchema();
                Stream.concat(schema.getViewsOf(tableId).stream(), schema.getViewsDerivedFrom(tableId).stream())
                        .distinct()
                        .forEach(view -> digests.removeView(view.getView().id()));
            }
            replicaDigests.finishTracking(tracker, outcome == Outcome.CLEAN ? digests : null);
            boolean hasDriftMarks = !driftedTableIds.isEmpty() && outcome != Outcome.NOT_SERVING;
            callback.accept(new Result(hasDriftMarks ? Outcome.DRIFTED : outcome, scan.getScannedBytes()));
        });
    }

    private Outcome finishAudit(PartialRowAudit audit) {
        List<Integer> viewIds = audit.listWrongViewIds();
        for (int viewId : viewIds) {
            LOGGER.warn(
                    "In range {}, the partial rows of view {} differ from the rows of its table",
                    replica.getRange(),
                    viewId);
            if (!isDryRun) {
                replica.getProposer().proposeSweepRestart(viewId);
            }
        }
        return viewIds.isEmpty() ? Outcome.CLEAN : Outcome.WRONG_PARTIAL_ROWS;
    }

    /** {@code callback} gets the outcome for everything but {@link #driftedTableIds}. */
    private void readChunk(RangeScan scan, SegmentDigests digests, PartialRowAudit audit, Consumer<Outcome> callback) {
        long nowMicros = runtime.clusterClock().getTimeMicros();
        RangeScan.RowVisitor visitor = (key, record, row, loader) -> {
            if (row.isLive()) {
                if (!InternalTables.isInternal(RowKeys.getTableId(key))) {
                    partitionSizes.addRow(key, key.length + row.getValueBytes());
                }
                addViewRows(scan.getState().getSchema(), key, row, loader, digests);
                audit.addRow(key, row, loader);
            } else if (expiredKeys.size() < Command.MAX_PURGED_KEYS && hasExpiredTombstone(key, record, nowMicros)) {
                expiredKeys.add(key);
            }
        };
        long startBytes = scan.getScannedBytes();
        int chunkBytes = pacer.getChunkBytes();
        runtime.backgroundWorkers()
                .submit(
                        () -> CheckedRead.run(
                                () -> scan.scanChunk(chunkBytes, visitor) || scan.scanChangeLog(chunkBytes)),
                        hasMore -> {
                            purgeTombstones();
                            pacer.paceChunk(scan.getScannedBytes() - startBytes, () -> {
                                if (Boolean.TRUE.equals(hasMore.value()) && !replica.isClosed()) {
                                    readChunk(scan, digests, audit, callback);
                                } else if (isDryRun && scan.hasRemainingTables() && !replica.isClosed()) {
                                    driftedTableIds.add(scan.skipTable());
                                    // The later tables keep their marks until the scan has passed them.
                                    Set<Integer> markedTableIds = new TreeSet<>(driftedTableIds);
                                    scan.getState().getSchema().listBaseTableIds().stream()
                                            .filter(replica::isMarkedAsDrifted)
                                            .forEach(markedTableIds::add);
                                    replica.storeDriftMarks(
                                            markedTableIds, () -> readChunk(scan, digests, audit, callback));
                                } else {
                                    scan.close();
                                    finishScan(scan.getState(), hasMore.driftCause(), callback);
                                }
                            });
                        });
    }

    private void addViewRows(RangeSchema schema, byte[] key, BaseRow row, ValueLoader loader, SegmentDigests digests) {
        for (ViewFunction view : schema.getViewsDerivedFrom(RowKeys.getTableId(key))) {
            for (ViewRow viewRow : view.deriveRows(key, row, loader)) {
                digests.addDelta(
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
        if (!expiredKeys.isEmpty() && !isDryRun) {
            replica.getProposer().proposePurge(expiredKeys);
        }
        expiredKeys.clear();
    }

    private void finishScan(RangeState state, @Nullable String driftCause, Consumer<Outcome> callback) {
        if (driftCause != null) {
            if (!isDryRun) {
                replica.reportDrift(driftCause);
            }
            callback.accept(Outcome.DRIFTED);
        } else if (replica.isClosed()) {
            callback.accept(Outcome.NOT_SERVING);
        } else {
            if (driftedTableIds.isEmpty()) {
                largestPartitions.recordScan(
                        replica.getRange(), state.getSchema().listBaseTableIds(), partitionSizes);
            }
            replica.storeDriftMarks(
                    driftedTableIds,
                    () -> replica.getVerifier()
                            .awaitVerified(
                                    state.getPosition().index(),
                                    isVerified -> callback.accept(isVerified ? Outcome.CLEAN : Outcome.UNCONFIRMED)));
        }
    }
}
