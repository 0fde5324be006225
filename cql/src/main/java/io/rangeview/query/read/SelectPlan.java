package io.rangeview.query.read;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.plan.ResultMemory;
import io.rangeview.query.restriction.KeyRestrictions;
import io.rangeview.query.restriction.RestrictionCompiler;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A {@code SELECT} from a base table or view: a list of key ranges, scanned one page at a time. */
public final class SelectPlan implements Plan {
    private final Table table;
    private final Selection selection;
    private final KeyRestrictions restrictions;
    private final RowOrder order;
    private final RowLimit limit;
    private final List<ColumnSpecification> variables;

    public SelectPlan(Statement.Select statement, Table table) {
        TermCompiler compiler = new TermCompiler(table);
        this.table = table;
        this.selection = SelectionCompiler.compileSelectors(statement.selectors(), compiler, !table.isView());
        this.restrictions = RestrictionCompiler.compileForRead(statement.relations(), compiler);
        this.order = RowOrder.compileOrderings(statement.orderings(), restrictions, compiler);
        this.limit = RowLimit.compileLimit(statement.limit(), compiler);
        this.variables = compiler.getVariables();
    }

    @Override
    public List<ColumnSpecification> getVariables() {
        return variables;
    }

    @Override
    public List<Integer> getPartitionKeyIndexes() {
        return restrictions.getPartitionKeyIndexes();
    }

    @Override
    public List<ColumnSpecification> getResultColumns() {
        return selection.columns();
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        Scope scope = execution.scope();
        long rowLimit = limit.evaluateLimit(scope);
        if (!restrictions.hasPartitionKey()) {
            return readPage(execution, evaluateScanRanges(execution), rowLimit);
        }
        List<List<byte[]>> partitionKeys = restrictions.evaluatePartitionKeys(scope);
        List<KeyRange> ranges = new ArrayList<>(partitionKeys.size());
        for (List<KeyRange> partitionRanges : restrictions.evaluateRowRanges(scope, partitionKeys)) {
            ranges.addAll(order.isReversed() ? partitionRanges.reversed() : partitionRanges);
        }
        if (restrictions.hasTokenBounds()) {
            KeyRange tokenKeys = restrictions.evaluateTokenRange(scope);
            ranges.removeIf(range -> !tokenKeys.contains(range.start()));
        }
        if (partitionKeys.size() > 1 && !order.columns().isEmpty() && !selection.isAggregate()) {
            return new SortingReader(execution, table, selection, order, rowLimit).readRanges(ranges);
        }
        return readPage(execution, ranges, rowLimit);
    }

    /** Splits the selected tokens at the boundaries of token ranges, so that the parts can be read concurrently. */
    private List<KeyRange> evaluateScanRanges(Execution execution) {
        KeyRange keys = restrictions.evaluateTokenRange(execution.scope());
        RangeLayout layout = execution.database().getMetadata().getLayout();
        List<KeyRange> ranges = new ArrayList<>();
        for (int range = layout.getRange(RowKeys.getToken(keys.start())); range < layout.rangeCount(); range++) {
            KeyRange part = RowKeys.getKeyRange(table.id(), layout, range).intersect(keys);
            if (part.isEmpty()) {
                break;
            }
            ranges.add(part);
        }
        return ranges;
    }

    private CompletableFuture<QueryResult> readPage(Execution execution, List<KeyRange> ranges, long rowLimit) {
        ResultBuilder builder = new ResultBuilder(selection, execution.scope());
        if (ranges.isEmpty()) {
            return CompletableFuture.completedFuture(builder.buildResult(null));
        }
        // An aggregate has one result row, so neither LIMIT nor paging ends its scan.
        QueryOptions options = selection.isAggregate() ? QueryOptions.DEFAULT : execution.options();
        long totalRowLimit = selection.isAggregate() ? RangeScanner.NO_ROW_LIMIT : rowLimit;
        byte[] encodedState = options.pagingState();
        PagingState state = encodedState == null ? null : PagingState.decodeState(encodedState);
        long remainingRowCount = state == null ? totalRowLimit : state.getRemainingRowCount(totalRowLimit);
        ScanPosition start =
                state == null ? new ScanPosition(0, ranges.getFirst()) : state.getPosition(ranges, order.isReversed());

        boolean isPaged = options.pageSize() > 0;
        long pageRowLimit = isPaged ? Math.min(remainingRowCount, options.pageSize()) : remainingRowCount;
        ResultMemory.Reservation reservation = execution.resultMemory().createReservation();
        RowSink sink = result -> addToPage(result, builder, reservation, isPaged);
        RangeScanner.Source source = new RangeScanner.Source(
                execution,
                table.id(),
                selection.inputs(),
                order.isReversed(),
                execution.clock().getMonotonicNanos());
        return new RangeScanner(source, ranges, pageRowLimit, sink)
                .scanFrom(start)
                .whenComplete((_, _) -> reservation.releaseBytes())
                .thenApply(end -> {
                    if (end.isEmpty() || builder.getRowCount() == remainingRowCount) {
                        return builder.buildResult(null);
                    }
                    long returnedRowCount = totalRowLimit - remainingRowCount + builder.getRowCount();
                    PagingState nextState = PagingState.createAt(end.get(), order.isReversed(), returnedRowCount);
                    return builder.buildResult(nextState.encodeState());
                });
    }

    /** Returns whether the page can take more rows. */
    private static boolean addToPage(
            ReadResult result, ResultBuilder builder, ResultMemory.Reservation reservation, boolean isPaged) {
        long oldByteCount = builder.getByteCount();
        builder.addResult(result);
        reservation.addBytes(builder.getByteCount() - oldByteCount);
        if (isPaged) {
            return builder.getByteCount() < QueryLimits.PAGE_BYTES && !reservation.isExhausted();
        }
        ResultBuilder.checkMemory(reservation);
        return true;
    }
}
