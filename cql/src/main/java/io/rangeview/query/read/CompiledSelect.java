package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.restriction.ReadRestrictions;
import io.rangeview.query.restriction.ReadRestrictions.Filtering;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.table.row.ViewFunction;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The clauses of a {@code SELECT}, checked against one table. Thread-safe. */
final class CompiledSelect {
    final Table table;

    /** Null unless {@link #table} is a view. */
    final @Nullable Table baseTable;

    /** Whether {@link #table} is a view with a clustering column outside the primary key of its base table. */
    final boolean hasMutableClustering;

    /** Whether {@link #table} is a view with a partition key column outside the primary key of its base table. */
    final boolean hasMutablePartitionKey;

    final RowLayout layout;
    final Selection selection;
    final ReadRestrictions restrictions;
    final Grouping grouping;
    final RowOrder order;
    final RowLimit partitionLimit;
    final RowLimit limit;
    final boolean isDistinct;
    final boolean allowsFiltering;
    final List<ColumnSpecification> variables;

    /** Whether every row that is read is one result row, so that reads can have exact limits and need no keys. */
    final boolean keepsEveryRow;

    /** Whether the rows that are read are also encoded as the result rows, so that they need no decoding. */
    final boolean isPassThrough;

    final boolean isComputeBound;

    /** Null unless the statement uses an index. This is the only state that an execution changes. */
    final @Nullable FallbackScans fallbackScans;

    /** As in Cassandra, a restriction of a clustering column excludes partitions that have only static values. */
    final boolean includesStaticOnlyRows;

    /** Null if the statement never has to tell rows apart. */
    final @Nullable RowKeyLayout keyLayout;

    /** The indexes of the {@code ORDER BY} columns if the rows of several partitions may need sorting, otherwise empty. */
    final int[] sortIndexes;

    /** For a view with {@link #sortIndexes}, the indexes of all clustering columns up to the last of those, otherwise empty. */
    final int[] sortPrefixIndexes;

    CompiledSelect(Statement.Select statement, Schema schema, Table table, boolean isStored) {
        if (!isStored && !statement.orderings().isEmpty()) {
            throw createUnsupported("ORDER BY on a system table");
        }
        TermCompiler compiler = new TermCompiler(schema, table);
        Filtering filtering = statement.allowsFiltering() ? Filtering.ALLOWED : Filtering.REFUSED;
        this.table = table;
        ViewDefinition view = table.view();
        baseTable = view == null ? null : schema.findTable(view.baseTableId());
        hasMutableClustering = baseTable != null && ViewFunction.hasMutableClustering(baseTable, table);
        hasMutablePartitionKey = baseTable != null && ViewFunction.hasMutablePartitionKey(baseTable, table);
        layout = new RowLayout(isStored && !table.isView());
        selection = SelectionCompiler.compileSelectors(statement, compiler, layout);
        List<Column> selectedColumns = List.copyOf(layout.getColumns());
        restrictions = ReadRestrictions.compileRelations(
                statement.relations(),
                isStored ? filtering : Filtering.ONLY,
                schema.listIndexesOf(table.id()),
                compiler,
                compiler.withRowSource(layout));
        grouping = Grouping.compileGroupBy(statement.groupBy(), selection, restrictions, compiler);
        order = RowOrder.compileOrderings(statement.orderings(), restrictions, compiler);
        partitionLimit = RowLimit.compileLimit(statement.partitionLimit(), "PER PARTITION LIMIT", compiler);
        limit = RowLimit.compileLimit(statement.limit(), "LIMIT", compiler);
        isDistinct = statement.isDistinct();
        allowsFiltering = statement.allowsFiltering();
        fallbackScans = restrictions.usesIndex() ? new FallbackScans() : null;
        variables = compiler.getVariables();
        includesStaticOnlyRows = table.hasStaticColumns() && !restrictions.restrictsColumnOfKind(ColumnKind.CLUSTERING);
        keepsEveryRow =
                restrictions.filters().isEmpty() && grouping.kind() == Grouping.Kind.NONE && !limitsPartitions();
        boolean mayNeedSorting = grouping.kind() != Grouping.Kind.ALL_ROWS
                && !isDistinct
                && !restrictions.singleValuedColumns().containsAll(table.partitionKey());
        sortIndexes = layout.addColumns(mayNeedSorting ? order.columns() : List.of());
        sortPrefixIndexes = layout.addColumns(
                view == null || sortIndexes.length == 0
                        ? List.of()
                        : table.clusteringKey()
                                .subList(
                                        0,
                                        table.clusteringKey()
                                                        .indexOf(order.columns().getLast())
                                                + 1));
        isComputeBound = selection.isComputeBound();
        isPassThrough =
                keepsEveryRow && selection.isPassThrough(layout.getSelectors().size());
        keyLayout = createKeyLayout(statement, baseTable, table, grouping, keepsEveryRow, layout);
        checkCombinations(selectedColumns);
    }

    boolean limitsPartitions() {
        return isDistinct || partitionLimit.term() != null;
    }

    private static @Nullable RowKeyLayout createKeyLayout(
            Statement.Select statement,
            @Nullable Table baseTable,
            Table table,
            Grouping grouping,
            boolean keepsEveryRow,
            RowLayout layout) {
        if (statement.isDistinct()) {
            return new RowKeyLayout(null, table, 0, layout);
        }
        boolean needsKeys = !keepsEveryRow && grouping.kind() != Grouping.Kind.ALL_ROWS;
        return needsKeys
                ? new RowKeyLayout(baseTable, table, table.clusteringKey().size(), layout)
                : null;
    }

    private void checkCombinations(List<Column> selectedColumns) {
        if (partitionLimit.term() != null && (isDistinct || grouping.kind() == Grouping.Kind.ALL_ROWS)) {
            throw createInvalid(
                    "PER PARTITION LIMIT cannot be used with DISTINCT, or with an aggregate without GROUP BY");
        }
        if (!isDistinct) {
            return;
        }
        if (restrictions.restrictsColumnOfKind(ColumnKind.CLUSTERING)
                || restrictions.restrictsColumnOfKind(ColumnKind.REGULAR)
                || grouping.clusteringCount() > 0) {
            throw createInvalid("DISTINCT can restrict and group by only partition key and static columns");
        }
        for (Column column : selectedColumns) {
            if (column.kind() != ColumnKind.PARTITION_KEY && !column.isStatic()) {
                throw createInvalid("DISTINCT can select only partition key and static columns, got " + column.name());
            }
        }
        if (!restrictions.keys().hasPartitionKey() && !selectedColumns.containsAll(table.partitionKey())) {
            throw createInvalid("DISTINCT must select the whole partition key, or restrict it by = or IN");
        }
    }

    /** Returns where the rows are processed. Functions must not occupy the event loop that completes a read. */
    Executor getRowExecutor(Execution execution) {
        return isComputeBound ? execution.functionExecutor() : Runnable::run;
    }
}
