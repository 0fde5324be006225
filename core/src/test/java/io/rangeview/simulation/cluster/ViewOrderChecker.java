package io.rangeview.simulation.cluster;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.codec.ByteReader;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.simulation.model.ModelRow;
import io.rangeview.simulation.model.ModelWrite;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.ViewRow;
import io.rangeview.view.segment.FeedGenerations;
import io.rangeview.view.segment.GenerationTag;
import io.rangeview.view.segment.ViewGenerations;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.subscriber.IncomingFeed;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Watches one process's view store for P4 and I6: the row under a key never goes back to an older version, even if it
 * was deleted in between. A range deletion drops a whole replica, so what follows it is a new one. It also reports
 * segments that are catching up, so that clients can aim reads at them.
 */
final class ViewOrderChecker {
    private final SimulatedCluster cluster;
    private final Machine machine;
    private final NavigableMap<byte[], ModelWrite> lastWritesByKey = new TreeMap<>(Arrays::compareUnsigned);

    ViewOrderChecker(SimulatedCluster cluster, Machine machine) {
        this.cluster = cluster;
        this.machine = machine;
    }

    void checkWrites(WriteSet writes) {
        if (cluster.wasDamagedSince(cluster.getSimulator().getNowNanos())) {
            lastWritesByKey.clear();
            return;
        }
        for (WriteSet.Operation operation : writes.getOperations()) {
            if (operation instanceof WriteSet.DeleteRange range && range.family() == Family.ROWS) {
                lastWritesByKey.subMap(range.start(), range.end()).clear();
            } else if (operation instanceof WriteSet.Put put && put.family() == Family.ROWS) {
                checkRow(put.key(), put.value());
            } else if (operation instanceof WriteSet.Put put
                    && put.family() == Family.STATE
                    && put.key().length == IncomingFeed.KEY_BYTES) {
                reportInexactSegment(put);
            }
        }
    }

    /** A catch-up lasts milliseconds, so random reads would rarely meet one. */
    private void reportInexactSegment(WriteSet.Put feedRecord) {
        ClusterMetadata metadata = machine.getMetadata();
        IncomingFeed feed = IncomingFeed.decode(feedRecord.key(), feedRecord.value(), metadata.getLayout());
        Table view = metadata.schema().findTable(feed.getViewId());
        int viewRange =
                cluster.getSimulator().getRandom().nextInt(metadata.identity().rangeCount());
        FeedPosition position = feed.findPosition(viewRange);
        if (isModelled(view) && position != null && position.state() == SegmentState.COMPLETE && !position.isExact()) {
            cluster.getCatchUpListener().handleInexactSegment(machine, view, viewRange);
        }
    }

    private static boolean isModelled(Table view) {
        return view != null && view.keyspace().equals(Shipments.KEYSPACE);
    }

    /** Returns the store with the rows of the record's generation, even if the same write has cleared its segment. */
    private StoreReader showGeneration(byte[] storedRecord) {
        RangeLayout layout = machine.getMetadata().getLayout();
        BitSet viewRanges = new BitSet();
        viewRanges.set(0, layout.rangeCount());
        long generation = GenerationTag.readGeneration(new ByteReader(storedRecord));
        int baseRange = layout.getRange(ViewRow.getBaseToken(storedRecord));
        return ViewGenerations.NONE
                .withFeed(layout, baseRange, FeedGenerations.NONE.withGeneration(viewRanges, generation))
                .maskHiddenRows(machine.getDisk().getViewStore());
    }

    private void checkRow(byte[] key, byte[] storedRecord) {
        Table view = machine.getMetadata().schema().findTable(RowKeys.getTableId(key));
        if (!isModelled(view)) {
            return;
        }
        KeyRange keys = new KeyRange(key, KeyRange.getSuccessor(key));
        ReadRequest request = ModelRow.createRequest(view, 0, keys, false, 1, false);
        // Only the version matters here, so any value stands for a referenced manifest.
        ReadResult result = StoredRows.readRows(
                showGeneration(storedRecord), machine.getMetadata().schema(), request, _ -> new byte[0]);
        for (ModelRow row : ModelRow.decodeRows(view, result)) {
            ModelWrite write = cluster.getHistory(view).findWrite(row.values().getOrDefault(Shipments.VERSION, -1));
            if (write == null) {
                throw new AssertionError(machine + " stored " + row + " in " + view.name() + ", which nobody wrote");
            }
            ModelWrite replaced = lastWritesByKey.put(key, write);
            if (replaced != null
                    && write.precedes(replaced)
                    && !cluster.getHistory(view).mayBeLost(replaced)) {
                throw new AssertionError(machine + " replaced " + replaced + " with the older " + write + " in "
                        + view.name() + ": " + row);
            }
        }
    }
}
