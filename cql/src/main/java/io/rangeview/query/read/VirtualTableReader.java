package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.term.Scope;
import io.rangeview.schema.Column;
import io.rangeview.schema.Values;
import io.rangeview.table.row.Hashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a {@link VirtualTable}. Every restriction is a filter, with or without {@code ALLOW FILTERING}, and pages are offsets. */
record VirtualTableReader(CompiledSelect select, VirtualTable table) {
    VirtualTableReader {
        if (select.restrictions.keys().hasTokenBounds()) {
            throw createUnsupported("token() restrictions on a system table");
        }
    }

    CompletableFuture<QueryResult> readPage(Execution execution) {
        return table.fetchRows(select.restrictions.evaluateEqualityFilters(execution.scope()))
                .thenApplyAsync(tableRows -> buildPage(execution, tableRows), select.getRowExecutor(execution));
    }

    private QueryResult buildPage(Execution execution, List<Map<String, byte[]>> tableRows) {
        List<List<byte @Nullable []>> rows = selectRows(execution.scope(), tableRows);
        QueryOptions options = execution.options();
        byte[] state = options.pagingState();
        int offset = state == null ? 0 : getOffset(PagingState.decodeState(state, select.table), rows);
        boolean isPaged = options.pageSize() > 0;
        PageBuilder page = new PageBuilder(
                select,
                execution,
                isPaged ? options.pageSize() : RowLimit.NONE,
                isPaged,
                execution.resultMemory().createReservation());
        try {
            while (offset < rows.size() && !page.isFull()) {
                page.addRow(rows.get(offset++));
            }
            return page.buildResult(
                    offset < rows.size()
                            ? PagingState.createAtOffset(select.table, offset, hashRows(rows.subList(0, offset)))
                            : null);
        } finally {
            page.releaseMemory();
        }
    }

    /** An offset would skip or repeat rows if the rows before it have changed, as after a schema change. */
    private int getOffset(PagingState state, List<List<byte @Nullable []>> rows) {
        int offset = (int) Math.min(state.returnedRowCount(), rows.size());
        if (!Arrays.equals(state.resumeKey(), hashRows(rows.subList(0, offset)))) {
            throw QueryException.createInvalid("the paging state is out of date, because "
                    + select.table.getQualifiedName() + " has changed; start from the first page");
        }
        return offset;
    }

    private static byte[] hashRows(List<List<byte @Nullable []>> rows) {
        long hash = 0;
        for (List<byte @Nullable []> row : rows) {
            hash = Hashes.combine(hash, Hashes.hashBytes(Values.encodeFields(row)));
        }
        return Values.encodeBigint(hash);
    }

    /** Returns the rows of all pages. */
    private List<List<byte @Nullable []>> selectRows(Scope scope, List<Map<String, byte[]>> tableRows) {
        RowList output = new RowList(select.limit.evaluateLimit(scope), new ArrayList<>());
        RowProcessor processor = new RowProcessor(select, scope, PartitionProgress.NONE, output);
        List<Map<String, byte[]>> rows = new ArrayList<>(tableRows);
        if (select.limitsPartitions() || select.grouping.kind() == Grouping.Kind.KEY_PREFIX) {
            rows.sort(this::comparePrimaryKeys);
        }
        for (Map<String, byte[]> row : rows) {
            processor.addRow(select.layout.convertRow(row));
        }
        processor.finishRows();
        return output.rows();
    }

    private int comparePrimaryKeys(Map<String, byte[]> left, Map<String, byte[]> right) {
        for (Column column : select.table.getPrimaryKey()) {
            Comparator<byte @Nullable []> order = Comparator.nullsFirst(column.type()::compare);
            int comparison = order.compare(left.get(column.name()), right.get(column.name()));
            if (comparison != 0) {
                return comparison;
            }
        }
        return 0;
    }

    private record RowList(long rowLimit, List<List<byte @Nullable []>> rows) implements RowOutput {
        @Override
        public void addRow(List<byte @Nullable []> row) {
            rows.add(row);
        }

        @Override
        public long getRemainingRowCount() {
            return rowLimit - rows.size();
        }
    }
}
