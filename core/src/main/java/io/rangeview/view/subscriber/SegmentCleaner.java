package io.rangeview.view.subscriber;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.flow.MaintenancePriority;
import io.rangeview.metrics.Counters;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.row.ViewRow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Deletes the rows of the segments that are {@code CLEARING}. A segment's rows are scattered over its view range, so one
 * round scans each affected view range once for all of them. Only this class ends that state, so no frame can race with
 * its deletes.
 */
final class SegmentCleaner {
    private static final int MAX_CHUNK_ROWS = 20_000;

    private final ShardContext context;
    private final Store store;
    private final SegmentLifecycle segments;
    private final ViewWriter writer;
    private final Set<SegmentGroup> waitingGroups = new LinkedHashSet<>();
    private Set<ViewRangeId> scannedRanges = new HashSet<>();
    private boolean isRunning;
    private int scannedRowCount;

    /** The part of a view range that is still to be scanned for rows from {@code baseRanges}. */
    private record Scan(KeyRange keys, BitSet baseRanges) {}

    SegmentCleaner(ShardContext context, Store store, SegmentLifecycle segments, ViewWriter writer) {
        this.context = context;
        this.store = store;
        this.segments = segments;
        this.writer = writer;
    }

    void addGroup(SegmentGroup group) {
        waitingGroups.add(group);
        if (!isRunning) {
            isRunning = true;
            context.getRuntime().loop().execute(this::startRound);
        }
    }

    boolean isWaiting(SegmentGroup group) {
        return waitingGroups.contains(group);
    }

    /** Returns whether the current round covers the view range, even if its groups have been removed. */
    boolean isScanning(ViewRangeId id) {
        return scannedRanges.contains(id);
    }

    private void startRound() {
        scannedRanges = new HashSet<>();
        List<SegmentGroup> groups =
                waitingGroups.stream().filter(group -> !group.isRemoved()).toList();
        waitingGroups.clear();
        isRunning = !groups.isEmpty();
        if (isRunning) {
            ArrayDeque<Scan> scans = planScans(groups);
            // The scan must see the groups' last frames.
            writer.runAfterWrite(() -> continueRound(groups, scans));
        }
    }

    private ArrayDeque<Scan> planScans(List<SegmentGroup> groups) {
        Map<ViewRangeId, BitSet> baseRangesByViewRange = new TreeMap<>();
        for (SegmentGroup group : groups) {
            IncomingFeed feed = group.getFeed();
            group.getViewRanges().stream()
                    .forEach(viewRange -> baseRangesByViewRange
                            .computeIfAbsent(new ViewRangeId(feed.getViewId(), viewRange), _ -> new BitSet())
                            .set(feed.getBaseRange()));
        }
        scannedRanges = baseRangesByViewRange.keySet();
        ArrayDeque<Scan> scans = new ArrayDeque<>();
        baseRangesByViewRange.forEach(
                (id, baseRanges) -> scans.add(new Scan(id.getKeys(context.getLayout()), baseRanges)));
        return scans;
    }

    private void continueRound(List<SegmentGroup> groups, ArrayDeque<Scan> scans) {
        if (scans.isEmpty() || groups.stream().allMatch(SegmentGroup::isRemoved)) {
            groups.stream().filter(group -> !group.isRemoved()).forEach(segments::finishClearing);
            startRound();
            return;
        }
        context.getRuntime().backgroundWorkers().submit(() -> findRows(scans), deletes -> {
            context.getCounters().increment(Counters.Counter.RECOVERY_CHUNKS);
            writer.addMutations(deletes);
            writer.runAfterWrite(() -> context.getMaintenanceBudget()
                    .paceWrite(
                            MaintenancePriority.REBUILD,
                            store,
                            0,
                            scannedRowCount,
                            () -> continueRound(groups, scans)));
        });
    }

    /** Advances {@code scans} by one chunk, on a worker. */
    private List<RowMutation> findRows(ArrayDeque<Scan> scans) {
        List<RowMutation> deletes = new ArrayList<>();
        int maxRowCount = context.getFaults().getChunkSize(MAX_CHUNK_ROWS);
        scannedRowCount = 0;
        while (!scans.isEmpty()) {
            Scan scan = scans.removeFirst();
            try (StoreIterator rows = RowStorage.scanRows(store, scan.keys())) {
                while (rows.next()) {
                    if (scannedRowCount++ == maxRowCount) {
                        scans.addFirst(new Scan(scan.keys().withStart(rows.getKey()), scan.baseRanges()));
                        return deletes;
                    }
                    byte[] record = rows.getValue();
                    if (scan.baseRanges().get(context.getLayout().getRange(ViewRow.getBaseToken(record)))) {
                        deletes.add(RowMutation.createDelete(rows.getKey(), listLargeColumnIds(rows.getKey(), record)));
                    }
                }
            }
        }
        return deletes;
    }

    /** Asks the store if the record is malformed. */
    private List<Integer> listLargeColumnIds(byte[] key, byte[] record) {
        try {
            return LargeCells.listColumnIds(ViewRow.decode(key, record).cells());
        } catch (DecodingException _) {
            List<Integer> columnIds = new ArrayList<>();
            KeyRange cellKeys = KeyRange.ofPrefix(key);
            try (StoreIterator cells =
                    store.openIterator(Family.LARGE_CELLS, cellKeys.start(), cellKeys.end(), false, true)) {
                while (cells.next()) {
                    columnIds.add(new ByteReader(cells.getKey(), key.length, Integer.BYTES).readInt());
                }
            }
            return columnIds;
        }
    }
}
