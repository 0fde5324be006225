package io.rangeview.query.read;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A {@code SELECT} from a base table, a view or a {@link VirtualTable}. */
public final class SelectPlan implements Plan {
    private final CompiledSelect select;
    private final Plan reader;
    private final Map<Integer, FormerView> formerViewsById;

    /** @param view with its current name */
    private record FormerView(Table view, StoredTableReader reader) {}

    public SelectPlan(Statement.Select statement, Schema schema, Table table) {
        select = new CompiledSelect(statement, schema, table, true);
        reader = new StoredTableReader(select)::readPage;
        formerViewsById = planFormerViews(statement, schema, select);
    }

    public SelectPlan(Statement.Select statement, VirtualTable table) {
        select = new CompiledSelect(statement, Schema.EMPTY, table.getTable(), false);
        reader = new VirtualTableReader(select, table)::readPage;
        formerViewsById = Map.of();
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        if (execution.options().isSerial()
                && execution.database().getMetadata().schema().isStandby()) {
            throw QueryException.createInvalid(
                    "A standby lacks its primary's latest writes, and serves no read at SERIAL, LOCAL_SERIAL or ALL");
        }
        FormerView former = findPagedView(execution.options());
        return former == null
                ? reader.executeStatement(execution)
                : former.reader().readPage(execution);
    }

    @Override
    public @Nullable Table findFormerView(QueryOptions options) {
        FormerView former = findPagedView(options);
        return former == null ? null : former.view();
    }

    private @Nullable FormerView findPagedView(QueryOptions options) {
        byte[] state = formerViewsById.isEmpty() ? null : options.pagingState();
        return state == null ? null : formerViewsById.get(PagingState.peekTableId(state));
    }

    @Override
    public List<ColumnSpecification> getVariables() {
        return select.variables;
    }

    @Override
    public List<Integer> getPartitionKeyIndexes() {
        return select.restrictions.keys().getPartitionKeyIndexes();
    }

    @Override
    public List<ColumnSpecification> getResultColumns() {
        return select.selection.columns();
    }

    @Override
    public int countColumns() {
        return select.selection.outputs().size();
    }

    /**
     * Returns, by view id, the readers of the views that had the statement's view's name. A position means nothing
     * in another view, so a paged read ends in the view where it began. Its client may decode rows by the current result columns.
     */
    private static Map<Integer, FormerView> planFormerViews(
            Statement.Select statement, Schema schema, CompiledSelect select) {
        if (select.baseTable == null) {
            return Map.of();
        }
        Map<Integer, FormerView> readers = new HashMap<>();
        for (Table view : schema.getViewsOf(select.baseTable.id())) {
            if (mayHaveHadName(view, select.table)) {
                try {
                    CompiledSelect formerSelect = new CompiledSelect(
                            statement, schema, view.withName(view.keyspace(), select.table.name()), true);
                    if (formerSelect.selection.columns().equals(select.selection.columns())) {
                        readers.put(view.id(), new FormerView(view, new StoredTableReader(formerSelect)));
                    }
                } catch (QueryException _) {
                    // The statement is invalid on that view, so no paged read of it began there.
                }
            }
        }
        return Map.copyOf(readers);
    }

    /** A view that is renamed after its swap with {@code namedView} has the same former name as that. */
    private static boolean mayHaveHadName(Table view, Table namedView) {
        String formerName = Objects.requireNonNull(view.view()).formerName();
        return formerName != null
                && view.id() != namedView.id()
                && (formerName.equals(namedView.name())
                        || formerName.equals(
                                Objects.requireNonNull(namedView.view()).formerName()));
    }
}
