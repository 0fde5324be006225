package io.rangeview.coordinator;

import static java.util.Objects.requireNonNull;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes one result of a view that references large cells. It runs on the loop of the shard that read the view.
 *
 * <ol>
 *   <li>It fetches the referenced values by their hashes, with one request to each node. That needs no Raft read index, and
 *       gives exactly the rows that a view with copies would hold.
 *   <li>If a value is gone, its row is derived again from a linearizable read of the base row. That read starts after the view
 *       row was read, so it is never the older of the two.
 * </ol>
 *
 * <p>A request of step 1 belongs to the range of its first cell. If it is repeated on another replica of that range, the cells
 * that this node does not hold go to step 2.
 */
final class ReferenceResolver {
    /** Bounds the requests and the memory of step 2. The result ends before any further such row. */
    private static final int MAX_CURRENT_ROW_READS = 32;

    private final ShardCoordinator coordinator;
    private final RangeReader rangeReader;
    private final ReadRequest request;
    private final int baseTableId;
    private final ReferencingResult result;
    private final RangeLayout layout;

    /** Sends a request to the replicas of a range. */
    @FunctionalInterface
    interface RangeReader {
        CompletableFuture<@Nullable ReadResult> startRead(int range, RangeRequest request);
    }

    private record PendingCell(ReferencingRow row, ReferencedCell cell) {}

    private ReferenceResolver(
            ShardCoordinator coordinator,
            RangeReader rangeReader,
            Table baseTable,
            ReadRequest request,
            ReadResult viewResult) {
        this.coordinator = coordinator;
        this.rangeReader = rangeReader;
        this.request = request;
        this.baseTableId = baseTable.id();
        this.result = new ReferencingResult(baseTable, request, viewResult);
        this.layout = coordinator.getEnvironment().metadata().get().getLayout();
    }

    /** Returns {@code viewResult} without base references. Any thread may call this. */
    static CompletableFuture<@Nullable ReadResult> resolveResult(
            ShardCoordinator coordinator,
            RangeReader rangeReader,
            Table baseTable,
            ReadRequest request,
            ReadResult viewResult) {
        if (!viewResult.hasBaseReferences()) {
            return CompletableFuture.completedFuture(viewResult);
        }
        return CompletableFuture.supplyAsync(
                        () -> new ReferenceResolver(coordinator, rangeReader, baseTable, request, viewResult),
                        getLoop(coordinator))
                .thenComposeAsync(ReferenceResolver::resolveRows, getLoop(coordinator));
    }

    private static Executor getLoop(ShardCoordinator coordinator) {
        return coordinator.getEnvironment().runtime().loop();
    }

    private CompletableFuture<@Nullable ReadResult> resolveRows() {
        return fetchValues().thenCompose(_ -> readCurrentRows()).thenApply(_ -> result.buildResult());
    }

    private CompletableFuture<Void> fetchValues() {
        Map<Long, List<PendingCell>> cellsByNodeId = new LinkedHashMap<>();
        for (ReferencingRow row : result.getRows()) {
            for (ReferencedCell cell : row.getCells()) {
                long nodeId = coordinator.getSelector().chooseNode(getBaseRange(row), cellsByNodeId.keySet());
                cellsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(new PendingCell(row, cell));
            }
        }
        return CompletableFuture.allOf(cellsByNodeId.entrySet().stream()
                .map(batch -> fetchBatch(batch.getKey(), batch.getValue()))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> fetchBatch(long nodeId, List<PendingCell> batch) {
        List<ReferencedCell> cells = batch.stream().map(PendingCell::cell).toList();
        return sendRequest(
                batch.getFirst().row(), new RangeRequest.CellRead(baseTableId, request, nodeId, cells), reply -> {
                    List<byte @Nullable []> values = Values.decodeFields(reply.rows());
                    for (int index = 0; index < batch.size(); index++) {
                        batch.get(index).row().setValue(cells.get(index), values.get(index));
                    }
                });
    }

    private CompletableFuture<Void> readCurrentRows() {
        return CompletableFuture.allOf(result.getRows().stream()
                .filter(row -> !row.isResolved())
                .limit(MAX_CURRENT_ROW_READS)
                .map(row -> sendRequest(
                        row,
                        new RangeRequest.CurrentRowRead(baseTableId, request, row.getBaseKey()),
                        row::setCurrentRow))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> sendRequest(
            ReferencingRow row, RangeRequest baseRequest, Consumer<ReadResult> replyHandler) {
        return rangeReader
                .startRead(getBaseRange(row), baseRequest)
                .thenAcceptAsync(reply -> replyHandler.accept(requireNonNull(reply)), getLoop(coordinator));
    }

    private int getBaseRange(ReferencingRow row) {
        return layout.getRange(RowKeys.getToken(row.getBaseKey()));
    }
}
