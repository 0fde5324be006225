package io.rangeview.query.read;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.restriction.Equality;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.Operator;
import io.rangeview.table.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A {@code SELECT} from a {@link VirtualTable}. It filters all rows by {@code =} and {@code IN}, and pages by offset. */
public final class VirtualSelectPlan implements Plan {
    private static final byte[] NO_RESUME_KEY = {};

    private final VirtualTable virtualTable;
    private final Selection selection;
    private final List<String> inputNames = new ArrayList<>();
    private final List<Equality> equalities = new ArrayList<>();
    private final RowLimit limit;
    private final List<ColumnSpecification> variables;

    public VirtualSelectPlan(Statement.Select statement, VirtualTable virtualTable) {
        if (!statement.orderings().isEmpty()) {
            throw QueryException.createUnsupported("ORDER BY on a system table");
        }
        TermCompiler compiler = new TermCompiler(virtualTable.getTable());
        this.virtualTable = virtualTable;
        this.selection = SelectionCompiler.compileSelectors(statement.selectors(), compiler, false);
        for (ReadRequest.Selector input : selection.inputs()) {
            inputNames.add(Objects.requireNonNull(compiler.getTable().findColumn(input.columnId()))
                    .name());
        }
        for (Relation relation : statement.relations()) {
            boolean isEquality = relation.operator() == Operator.EQUAL || relation.operator() == Operator.IN;
            if (relation.kind() != Relation.Kind.COLUMN || !isEquality) {
                throw QueryException.createUnsupported("restrictions other than = and IN on a system table");
            }
            Column column = compiler.getColumn(relation.columnNames().getFirst());
            equalities.add(Equality.compileRelation(relation, List.of(column), compiler));
        }
        this.limit = RowLimit.compileLimit(statement.limit(), compiler);
        this.variables = compiler.getVariables();
    }

    @Override
    public List<ColumnSpecification> getVariables() {
        return variables;
    }

    @Override
    public List<ColumnSpecification> getResultColumns() {
        return selection.columns();
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        return virtualTable.refresh().thenApply(_ -> buildPage(execution.scope(), execution.options()));
    }

    private QueryResult buildPage(Scope scope, QueryOptions options) {
        List<Map<String, byte[]>> rows = readMatchingRows(scope);
        int startIndex = 0;
        int endIndex = rows.size();
        long rowLimit = limit.evaluateLimit(scope);
        byte[] nextState = null;
        if (!selection.isAggregate()) {
            endIndex = (int) Math.min(endIndex, rowLimit);
            byte[] state = options.pagingState();
            if (state != null) {
                startIndex = (int) Math.min(PagingState.decodeState(state).returnedRowCount(), endIndex);
            }
            if (options.pageSize() > 0 && options.pageSize() < endIndex - startIndex) {
                endIndex = startIndex + options.pageSize();
                nextState = new PagingState(endIndex, 0, NO_RESUME_KEY).encodeState();
            }
        }
        ResultBuilder builder = new ResultBuilder(selection, scope);
        for (Map<String, byte[]> row : rows.subList(startIndex, endIndex)) {
            List<byte @Nullable []> inputs = new ArrayList<>(inputNames.size());
            for (String name : inputNames) {
                inputs.add(row.get(name));
            }
            builder.addRow(inputs);
        }
        return builder.buildResult(nextState);
    }

    private List<Map<String, byte[]>> readMatchingRows(Scope scope) {
        List<Map<String, byte[]>> rows = new ArrayList<>(virtualTable.readRows());
        for (Equality equality : equalities) {
            Column column = equality.columns().getFirst();
            List<byte[]> operands =
                    equality.evaluateTuples(scope).stream().map(List::getFirst).toList();
            ColumnFilter filter = new ColumnFilter(column.id(), column.type(), Operator.IN, operands);
            rows.removeIf(row -> !filter.matches(row.get(column.name())));
        }
        return rows;
    }
}
