package io.rangeview.query.read;

import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.ViewCut;
import io.rangeview.query.plan.Execution;
import io.rangeview.request.KeyPlacement;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadRequest.Selector.Kind;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sums the hashes of the base primary keys of a view partition's rows, in one snapshot for each bucket. If a new snapshot has the
 * sum of the earlier pages before their end, it has exactly their rows there, so the next page can use it.
 */
final class PartitionDigester {

    /** Bounds the time for which one result occupies an event loop. */
    private static final int ROW_LIMIT = 32_768;

    private final Execution execution;
    private final @Nullable KeyPlacement placement;
    private final Table view;
    private final Table baseTable;
    private final List<Column> baseKey;

    PartitionDigester(PageAttempt attempt, Table view, Table baseTable) {
        this.execution = attempt.execution();
        this.placement = attempt.placement();
        this.view = view;
        this.baseTable = baseTable;
        this.baseKey = baseTable.getPrimaryKey();
    }

    /** Adds the rows of {@code ranges} to {@code cursor}, from its snapshots or, if it has none, from new ones. */
    CompletableFuture<PartitionCursor> addRanges(
            PartitionCursor cursor, List<KeyRange> ranges, SnapshotRetention retention) {
        CompletableFuture<PartitionCursor> result = CompletableFuture.completedFuture(cursor);
        for (KeyRange keys : ranges) {
            result = result.thenCompose(previous -> addRange(previous, keys, retention));
        }
        return result;
    }

    private CompletableFuture<PartitionCursor> addRange(
            PartitionCursor cursor, KeyRange keys, SnapshotRetention retention) {
        ReadRequest request = createRequest(keys, Kind.VALUE).withSnapshots(retention, cursor.snapshotIds());
        return execution.database().read(request).thenCompose(result -> {
            PartitionCursor next = new PartitionCursor(result.snapshotIds(), cursor.rowDigest() + sumRowHashes(result));
            KeyRange remainingKeys = result.remainingKeys();
            return remainingKeys == null
                    ? CompletableFuture.completedFuture(next)
                    : addRange(next, remainingKeys, retention);
        });
    }

    /**
     * Passes the {@link RowMutation#getRowId} of each row of {@code ranges} in {@code cut} to {@code visitor}. See {@link UnorderedScan#scanRanges} for the result.
     * Like a {@link KeyChangeCheck}, it includes the stored rows that an expiry hides, because they can become visible without a key change.
     */
    CompletableFuture<Long> visitRowHashes(ViewCut cut, List<KeyRange> ranges, long maxRowCount, LongConsumer visitor) {
        return new UnorderedScan(
                        ranges,
                        keys -> cut.read(createRequest(keys, Kind.STORED_KEY)),
                        result -> visitRowIds(result, visitor),
                        maxRowCount)
                .scanRanges();
    }

    private ReadRequest createRequest(KeyRange keys, Kind kind) {
        List<ReadRequest.Selector> selectors = baseKey.stream()
                .map(column -> new ReadRequest.Selector(column.id(), kind, false))
                .toList();
        return new ReadRequest(
                        view.id(),
                        execution.schemaVersion(),
                        keys,
                        false,
                        selectors,
                        ROW_LIMIT,
                        execution.options().isSerial())
                .withPlacement(placement)
                .withSuspectedPause(execution.client().origin().suspectedPauseMicros());
    }

    private void visitRowIds(ReadResult result, LongConsumer visitor) {
        ByteReader reader = new ByteReader(result.rows());
        int partitionKeySize = baseTable.partitionKey().size();
        for (int rowIndex = 0; rowIndex < result.rowCount(); rowIndex++) {
            List<byte[]> values = new ArrayList<>(baseKey.size());
            baseKey.forEach(_ -> values.add(reader.readRaw(Math.max(0, reader.readInt()))));
            visitor.accept(RowMutation.computeRowId(RowKeys.encodeRowKey(
                    baseTable, values.subList(0, partitionKeySize), values.subList(partitionKeySize, values.size()))));
        }
    }

    private long sumRowHashes(ReadResult result) {
        ByteReader reader = new ByteReader(result.rows());
        long sum = 0;
        for (int rowIndex = 0; rowIndex < result.rowCount(); rowIndex++) {
            int rowOffset = reader.getPosition();
            baseKey.forEach(_ -> reader.skip(Math.max(0, reader.readInt())));
            sum += Hashes.hashBytes(Arrays.copyOfRange(result.rows(), rowOffset, reader.getPosition()));
        }
        return sum;
    }
}
