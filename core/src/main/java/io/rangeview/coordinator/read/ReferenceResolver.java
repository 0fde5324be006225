package io.rangeview.coordinator.read;

import static java.util.Objects.requireNonNull;

import io.rangeview.coordinator.message.RangeRequest;
import io.rangeview.coordinator.trace.TraceRecorder;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.SnapshotRetention;
import io.rangeview.runtime.EventLoop;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.table.read.ReferencedCell;
import io.rangeview.table.read.ReferencingResult;
import io.rangeview.table.read.ReferencingRow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Performs one read of a view that references large cells. It resolves them on the loop of the shard that read the view.
 *
 * <ol>
 *   <li>It fetches the referenced values by their hashes, with one request to each node. That needs no Raft read index, and
 *       gives exactly the rows that a view with copies would hold.
 *   <li>If a value is gone, its row is derived again from a linearizable read of the base row. That read starts after the view
 *       row was read, so it is never the older of the two.
 *   <li>If newer rows have left the result, so that it is short of {@code rowLimit}, the read starts again with twice as many view
 *       rows. Continuing in a later snapshot of the view instead could return a moved row twice, or miss it. With a retained
 *       snapshot, the caller continues in that.
 * </ol>
 *
 * <p>A request of step 1 belongs to the range of its first cell. If it is repeated on another replica of that range, the cells
 * that this node does not hold go to step 2, as do those that a lagging replica lacks. Step 2 returns such values, and keeps their view row.
 */
public final class ReferenceResolver {
    /** Bounds the concurrent requests of step 2. */
    private static final int MAX_CURRENT_ROW_READS = 32;

    /** Current rows can be of any size. Those after the first share this, and one above its share is read again in the next round. */
    private static final int MAX_CURRENT_ROW_BYTES = 4 << 20;

    private final EventLoop loop;
    private final Executor executor;
    private final NodeSelector nodeSelector;
    private final RangeReader rangeReader;
    private final ReferenceMemory memory;
    private final ReadRequest request;
    private final Table baseTable;
    private final RangeLayout layout;

    /** Sends a request to the replicas of a range. */
    @FunctionalInterface
    public interface RangeReader {
        CompletableFuture<@Nullable ReadResult> startRead(int range, RangeRequest request);
    }

    /** See {@link ReplicaSelector#chooseNode}. */
    @FunctionalInterface
    public interface NodeSelector {
        long chooseNode(int range, Set<Long> chosenNodeIds);
    }

    private record PendingCell(ReferencingRow row, ReferencedCell cell) {}

    public ReferenceResolver(
            EventLoop loop,
            NodeSelector nodeSelector,
            RangeReader rangeReader,
            ReferenceMemory memory,
            RangeLayout layout,
            Table baseTable,
            ReadRequest request) {
        this.loop = loop;
        this.executor = TraceRecorder.bindExecutor(loop);
        this.nodeSelector = nodeSelector;
        this.rangeReader = rangeReader;
        this.memory = memory;
        this.layout = layout;
        this.baseTable = baseTable;
        this.request = request;
    }

    /** Returns the result of the request, without base references. Any thread may call this. */
    public CompletableFuture<@Nullable ReadResult> readRows() {
        return readView(request.rowLimit());
    }

    /** Performs only steps 1 and 2, for a {@code viewResult} without remaining keys that the caller has read. Any thread may call this. */
    public CompletableFuture<@Nullable ReadResult> resolveResult(ReadResult viewResult) {
        return handleViewResult(viewResult, request.rowLimit());
    }

    private CompletableFuture<@Nullable ReadResult> readView(int viewRowLimit) {
        int viewRange = layout.getRange(RowKeys.getToken(request.keys().start()));
        ReadRequest viewRead = viewRowLimit == request.rowLimit()
                ? request
                : request.withRowLimit(viewRowLimit).withSnapshots(SnapshotRetention.NEVER, List.of());
        return rangeReader
                .startRead(viewRange, new RangeRequest.ViewRead(viewRead, false))
                .thenCompose(viewResult -> handleViewResult(requireNonNull(viewResult), viewRowLimit));
    }

    private CompletableFuture<@Nullable ReadResult> handleViewResult(ReadResult viewResult, int viewRowLimit) {
        if (viewResult.hasBaseReferences()) {
            return CompletableFuture.completedFuture(viewResult)
                    .thenComposeAsync(result -> reserveAndResolveRows(result, viewRowLimit), executor);
        }
        // In step 3, the view may have lost its references meanwhile. Such a result has no keys at which to truncate
        // it.
        return viewResult.rowCount() > request.rowLimit() ? readRows() : CompletableFuture.completedFuture(viewResult);
    }

    private CompletableFuture<@Nullable ReadResult> reserveAndResolveRows(ReadResult viewResult, int viewRowLimit) {
        ReferencingResult result = new ReferencingResult(baseTable, request, viewResult);
        long valueBytes = ReferenceMemory.computeReservedBytes(result.getRows().stream()
                .mapToLong(ReferenceResolver::countValueBytes)
                .sum());
        if (memory.tryReserveBytes(valueBytes)) {
            return resolveRows(result, viewResult, viewRowLimit, valueBytes);
        }
        // Decoded rows take several times the size of viewResult, so a waiting read does not keep them.
        return memory.awaitReservation(valueBytes, viewResult.rows().length, loop)
                .thenComposeAsync(
                        _ -> resolveRows(
                                new ReferencingResult(baseTable, request, viewResult),
                                viewResult,
                                viewRowLimit,
                                valueBytes),
                        executor);
    }

    private CompletableFuture<@Nullable ReadResult> resolveRows(
            ReferencingResult result, ReadResult viewResult, int viewRowLimit, long reservedBytes) {
        boolean endsAtRowLimit = viewResult.rowCount() == viewRowLimit && viewResult.remainingKeys() != null;
        AtomicLong heldBytes = new AtomicLong(reservedBytes);
        // fetchValues runs in a stage, so that the bytes are also released if it throws.
        return CompletableFuture.completedFuture(result)
                .thenCompose(
                        _ -> fetchValues(result, request.withSnapshots(request.retention(), viewResult.snapshotIds())))
                .thenCompose(_ -> readCurrentRows(result, heldBytes))
                .whenComplete((_, _) -> memory.releaseBytes(heldBytes.get()))
                .thenCompose(_ -> {
                    ReadResult resolvedResult = result.buildResult();
                    boolean needsMoreRows = endsAtRowLimit
                            && resolvedResult.rowCount() < request.rowLimit()
                            && result.isResolved()
                            && viewResult.snapshotIds().isEmpty();
                    return needsMoreRows
                            ? readView(2 * viewRowLimit)
                            : CompletableFuture.completedFuture(resolvedResult);
                });
    }

    private CompletableFuture<Void> fetchValues(ReferencingResult result, ReadRequest viewRead) {
        Map<Long, List<PendingCell>> cellsByNodeId = new LinkedHashMap<>();
        for (ReferencingRow row : result.getRows()) {
            for (ReferencedCell cell : row.getCells()) {
                long nodeId = nodeSelector.chooseNode(getBaseRange(row), cellsByNodeId.keySet());
                cellsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(new PendingCell(row, cell));
            }
        }
        return CompletableFuture.allOf(cellsByNodeId.entrySet().stream()
                .map(batch -> fetchBatch(batch.getKey(), batch.getValue(), viewRead))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> fetchBatch(long nodeId, List<PendingCell> batch, ReadRequest viewRead) {
        List<ReferencedCell> cells = batch.stream().map(PendingCell::cell).toList();
        return sendRequest(
                batch.getFirst().row(), new RangeRequest.CellRead(baseTable.id(), viewRead, nodeId, cells), reply -> {
                    List<byte @Nullable []> values = Values.decodeFields(reply.rows());
                    for (int index = 0; index < batch.size(); index++) {
                        batch.get(index).row().setValue(cells.get(index), values.get(index));
                    }
                });
    }

    private CompletableFuture<Void> readCurrentRows(ReferencingResult result, AtomicLong heldBytes) {
        List<ReferencingRow> rows = result.listUnresolvedRows(MAX_CURRENT_ROW_READS);
        if (rows.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        int shareBytes =
                Math.min(request.maxResultBytes(), MAX_CURRENT_ROW_BYTES / request.bucketCount()) / rows.size();
        CompletableFuture<?>[] reads = new CompletableFuture<?>[rows.size()];
        for (int index = 0; index < reads.length; index++) {
            ReadRequest viewRead = result.createCurrentRowRead(rows.get(index));
            reads[index] = readCurrentRow(
                    rows.get(index), index == 0 ? viewRead : viewRead.withMaxResultBytes(shareBytes), heldBytes);
        }
        return CompletableFuture.allOf(reads)
                .thenCompose(_ -> rows.getFirst().isResolved()
                        ? readCurrentRows(result, heldBytes)
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> readCurrentRow(ReferencingRow row, ReadRequest viewRead, AtomicLong heldBytes) {
        return sendRequest(
                row,
                new RangeRequest.CurrentRowRead(baseTable.id(), viewRead, row.getBaseKey(), row.getCells()),
                reply -> {
                    if (reply.hasBaseReferences()) {
                        List<byte @Nullable []> values = Values.decodeFields(reply.rows());
                        for (int index = 0; index < values.size(); index++) {
                            row.setValue(row.getCells().get(index), values.get(index));
                        }
                    } else if (reply.remainingKeys() == null) {
                        long addedBytes = Math.max(0, reply.rows().length - countValueBytes(row));
                        memory.addBytes(addedBytes);
                        heldBytes.addAndGet(addedBytes);
                        row.setCurrentRow(reply);
                    }
                });
    }

    private CompletableFuture<Void> sendRequest(
            ReferencingRow row, RangeRequest baseRequest, Consumer<ReadResult> replyHandler) {
        return rangeReader
                .startRead(getBaseRange(row), baseRequest)
                .thenAcceptAsync(reply -> replyHandler.accept(requireNonNull(reply)), executor);
    }

    private static long countValueBytes(ReferencingRow row) {
        return row.getCells().stream()
                .mapToLong(cell -> cell.cell().getValueLength())
                .sum();
    }

    private int getBaseRange(ReferencingRow row) {
        return layout.getRange(RowKeys.getToken(row.getBaseKey()));
    }
}
