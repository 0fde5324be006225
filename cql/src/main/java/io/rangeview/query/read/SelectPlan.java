package io.rangeview.query.read;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A {@code SELECT} from a base table, a view or a {@link VirtualTable}. */
public final class SelectPlan implements Plan {
    private final CompiledSelect select;
    private final Plan reader;

    public SelectPlan(Statement.Select statement, Schema schema, Table table) {
        select = new CompiledSelect(statement, schema, table, true);
        reader = new StoredTableReader(select)::readPage;
    }

    public SelectPlan(Statement.Select statement, VirtualTable table) {
        select = new CompiledSelect(statement, Schema.EMPTY, table.getTable(), false);
        reader = new VirtualTableReader(select, table)::readPage;
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        return reader.executeStatement(execution);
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
}
