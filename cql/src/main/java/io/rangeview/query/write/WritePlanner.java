package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.query.restriction.KeyRestrictions;
import io.rangeview.query.restriction.RestrictionCompiler;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.query.write.CompiledWrite.OperationKind;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks an {@code INSERT}, {@code UPDATE} or {@code DELETE} against a schema. */
public final class WritePlanner {
    private final WriteStatement statement;
    private final Table table;
    private final TermCompiler compiler;
    private final CellUpdateCompiler updateCompiler;

    private WritePlanner(WriteStatement statement, Schema schema, TermCompiler compiler) {
        this.statement = statement;
        this.table = compiler.getTable();
        this.compiler = compiler;
        this.updateCompiler = new CellUpdateCompiler(compiler, schema.getViewsOf(table.id()));
    }

    public static WritePlan planWrite(WriteStatement statement, Schema schema, JsonColumnsCache jsonColumns) {
        TermCompiler compiler = new TermCompiler(schema, SchemaLookup.getTable(schema, statement.table()));
        return new WritePlan(compileWrite(statement, schema, compiler, jsonColumns), compiler.getVariables());
    }

    /** {@code compiler} is for the table of {@code statement}. */
    static CompiledWrite compileWrite(
            WriteStatement statement, Schema schema, TermCompiler compiler, JsonColumnsCache jsonColumns) {
        if (compiler.getTable().isView()) {
            throw createInvalid("cannot modify materialized view " + statement.table() + "; modify its base table");
        }
        CounterRules.checkStatement(statement, compiler.getTable());
        WritePlanner planner = new WritePlanner(statement, schema, compiler);
        return switch (statement) {
            case WriteStatement.Insert insert -> planner.compileInsert(insert.columnNames(), insert.values());
            case WriteStatement.InsertJson insert ->
                planner.compileInsertJson(insert, jsonColumns.getColumns(schema, planner.table));
            case WriteStatement.Update update ->
                planner.createWrite(
                        OperationKind.UPDATE,
                        planner.updateCompiler.compileAssignments(update.assignments()),
                        update.relations());
            case WriteStatement.Merge merge -> planner.compileMerge(merge);
            case WriteStatement.Delete delete -> {
                OperationKind kind = delete.targets().isEmpty() ? OperationKind.DELETE_ROWS : OperationKind.UPDATE;
                yield planner.createWrite(
                        kind, planner.updateCompiler.compileDeletions(delete.targets()), delete.relations());
            }
        };
    }

    private CompiledWrite compileInsertJson(WriteStatement.InsertJson insert, JsonColumns columns) {
        JsonRow json = new JsonRow(
                compiler.compileTerm(insert.json(), ScalarType.TEXT, "[json]"),
                columns.columns(),
                insert.isDefaultUnset());
        ConditionClause condition = compileCondition();
        if (condition != null) {
            checkConditionalWrite(List.of());
        }
        return new CompiledWrite(
                table,
                OperationKind.INSERT,
                columns.staticUpdates(),
                columns.rowUpdates(),
                columns.restrictions(),
                condition,
                UsingClause.compileClause(statement.using(), compiler),
                json,
                null);
    }

    private CompiledWrite compileMerge(WriteStatement.Merge merge) {
        Term copy = compiler.compileTerm(merge.copy(), ScalarType.BLOB, "[copy]");
        KeyRestrictions restrictions = RestrictionCompiler.compileForWrite(merge.relations(), compiler);
        if (merge.relations().stream().anyMatch(relation -> relation.operator() != Operator.EQUAL)
                || (restrictsClustering(merge.relations())
                        && restrictions.getClusteringPrefixLength()
                                < table.clusteringKey().size())) {
            throw createInvalid("MERGE must restrict the primary key, or for static cells the partition key, by =");
        }
        CellUpdates noUpdates = CellUpdates.selectUpdates(List.of(), false);
        return new CompiledWrite(
                table, OperationKind.UPDATE, noUpdates, noUpdates, restrictions, null, UsingClause.NONE, null, copy);
    }

    private CompiledWrite compileInsert(List<String> names, List<Expression> values) {
        List<CellUpdate> updates = new ArrayList<>(names.size());
        List<Relation> relations = new ArrayList<>();
        BitSet columnIds = new BitSet();
        for (int index = 0; index < names.size(); index++) {
            Column column = compiler.getColumn(names.get(index));
            if (columnIds.get(column.id())) {
                throw createInvalid("column " + column.name() + " is given more than once");
            }
            columnIds.set(column.id());
            if (column.isPrimaryKey()) {
                relations.add(
                        new Relation(Relation.Kind.COLUMN, List.of(column.name()), Operator.EQUAL, values.get(index)));
            } else {
                updates.add(updateCompiler.compileValue(column, values.get(index)));
            }
        }
        boolean isStaticOnly = isStaticOnly(updates, null) && !restrictsClustering(relations);
        for (Column column : isStaticOnly ? table.partitionKey() : table.getPrimaryKey()) {
            if (!columnIds.get(column.id())) {
                throw createInvalid("INSERT has no value for primary key column " + column.name());
            }
        }
        return createWrite(OperationKind.INSERT, updates, relations);
    }

    private CompiledWrite createWrite(OperationKind kind, List<CellUpdate> updates, List<Relation> relations) {
        KeyRestrictions restrictions = RestrictionCompiler.compileForWrite(relations, compiler);
        ConditionClause condition = compileCondition();
        boolean isStaticOnly = kind != OperationKind.DELETE_ROWS && isStaticOnly(updates, condition);
        if (isStaticOnly && kind != OperationKind.INSERT && restrictsClustering(relations)) {
            throw createInvalid("a statement on only static columns cannot restrict clustering columns");
        }
        int prefixLength = restrictions.getClusteringPrefixLength();
        boolean isRange = prefixLength < table.clusteringKey().size() && !isStaticOnly;
        if (isRange && (kind != OperationKind.DELETE_ROWS || condition != null)) {
            String name = table.clusteringKey().get(prefixLength).name();
            throw createInvalid(
                    "clustering column " + name + " must be restricted by = or IN to set, delete or test cells");
        }
        if (condition != null) {
            checkConditionalWrite(relations);
        }
        return new CompiledWrite(
                table,
                isRange && restrictsClustering(relations) ? OperationKind.DELETE_RANGES : kind,
                CellUpdates.selectUpdates(updates, true),
                CellUpdates.selectUpdates(updates, false),
                restrictions,
                condition,
                UsingClause.compileClause(statement.using(), compiler),
                null,
                null);
    }

    private @Nullable ConditionClause compileCondition() {
        WriteStatement.Condition syntax = statement.condition();
        return syntax == null ? null : ConditionClause.compileClause(syntax, compiler);
    }

    private void checkConditionalWrite(List<Relation> relations) {
        if (statement.using().timestamp() != null) {
            throw createInvalid("a write with an IF condition cannot have USING TIMESTAMP");
        }
        for (Relation relation : relations) {
            boolean isSingleValued = relation.operand() instanceof Expression.Tuple list
                    && list.elements().size() == 1;
            if (relation.operator() == Operator.IN && !isSingleValued) {
                throw createInvalid("a write with an IF condition cannot restrict "
                        + relation.columnNames().getFirst() + " by IN");
            }
        }
    }

    /** Returns whether the statement writes or tests a static column, and no regular one. */
    private boolean isStaticOnly(List<CellUpdate> updates, @Nullable ConditionClause condition) {
        if (!table.hasStaticColumns()) {
            return false;
        }
        List<Column> columns = new ArrayList<>(condition == null ? List.of() : condition.getColumns());
        updates.forEach(update -> columns.add(update.column()));
        return !columns.isEmpty() && columns.stream().allMatch(Column::isStatic);
    }

    private boolean restrictsClustering(List<Relation> relations) {
        return relations.stream()
                .anyMatch(relation ->
                        compiler.getColumn(relation.columnNames().getFirst()).kind() == ColumnKind.CLUSTERING);
    }
}
