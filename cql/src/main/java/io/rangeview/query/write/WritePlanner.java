package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.Statement.ColumnValue;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.query.restriction.KeyRestrictions;
import io.rangeview.query.restriction.RestrictionCompiler;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.query.write.WritePlan.CellUpdate;
import io.rangeview.query.write.WritePlan.OperationKind;
import io.rangeview.schema.Column;
import io.rangeview.schema.Operator;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks an {@code INSERT}, {@code UPDATE} or {@code DELETE} against a schema. */
public final class WritePlanner {
    private static final Expression NULL_LITERAL = new Expression.Literal(Expression.LiteralKind.NULL, "null");

    private final Schema schema;
    private final Statement.Write statement;
    private final Table table;
    private final TermCompiler compiler;

    private WritePlanner(Statement.Write statement, Schema schema) {
        this.schema = schema;
        this.statement = statement;
        this.table = SchemaLookup.getTable(schema, statement.table());
        this.compiler = new TermCompiler(table);
    }

    public static Plan planWrite(Statement.Write statement, Schema schema) {
        WritePlanner planner = new WritePlanner(statement, schema);
        if (planner.table.isView()) {
            throw createInvalid("cannot modify materialized view " + statement.table() + "; modify its base table");
        }
        return switch (statement) {
            case Statement.Insert insert -> planner.planInsert(insert);
            case Statement.Update update ->
                planner.createPlan(OperationKind.UPDATE, update.assignments(), update.relations());
            case Statement.Delete delete -> planner.planDelete(delete);
        };
    }

    private Plan planInsert(Statement.Insert insert) {
        List<ColumnValue> assignments = new ArrayList<>();
        List<Relation> relations = new ArrayList<>();
        for (ColumnValue value : insert.values()) {
            if (compiler.getColumn(value.columnName()).isPrimaryKey()) {
                relations.add(
                        new Relation(Relation.Kind.COLUMN, List.of(value.columnName()), Operator.EQUAL, value.value()));
            } else {
                assignments.add(value);
            }
        }
        Set<String> names = collectDistinctNames(insert.values());
        for (Column column : table.getPrimaryKey()) {
            if (!names.contains(column.name())) {
                throw createInvalid("INSERT has no value for primary key column " + column.name());
            }
        }
        return createPlan(OperationKind.INSERT, assignments, relations);
    }

    private Plan planDelete(Statement.Delete delete) {
        List<ColumnValue> assignments = new ArrayList<>();
        for (String name : delete.columnNames()) {
            assignments.add(new ColumnValue(name, NULL_LITERAL));
        }
        OperationKind kind = assignments.isEmpty() ? OperationKind.DELETE_ROWS : OperationKind.UPDATE;
        return createPlan(kind, assignments, delete.relations());
    }

    private Plan createPlan(OperationKind kind, List<ColumnValue> assignments, List<Relation> relations) {
        collectDistinctNames(assignments);
        List<CellUpdate> updates = new ArrayList<>(assignments.size());
        for (ColumnValue assignment : assignments) {
            updates.add(compileUpdate(assignment));
        }
        KeyRestrictions restrictions = RestrictionCompiler.compileForWrite(relations, compiler);
        int prefixLength = restrictions.getClusteringPrefixLength();
        boolean isRange = prefixLength < table.clusteringKey().size();
        if (isRange && kind != OperationKind.DELETE_ROWS) {
            String name = table.clusteringKey().get(prefixLength).name();
            throw createInvalid("clustering column " + name + " must be restricted by = or IN to set or delete cells");
        }
        Expression timestamp = statement.timestamp();
        Term timestampTerm =
                timestamp == null ? null : compiler.compileTerm(timestamp, ScalarType.BIGINT, "[timestamp]");
        return new WritePlan(
                table,
                isRange ? OperationKind.DELETE_RANGES : kind,
                updates,
                restrictions,
                timestampTerm,
                compiler.getVariables());
    }

    private CellUpdate compileUpdate(ColumnValue assignment) {
        Column column = compiler.getColumn(assignment.columnName());
        if (column.isPrimaryKey()) {
            throw createInvalid("primary key column " + column.name() + " cannot be set or deleted");
        }
        Term value = compiler.compileTerm(assignment.value(), column.type(), column.name());
        return new CellUpdate(column, value, isInViewKey(column));
    }

    private boolean isInViewKey(Column column) {
        for (Table view : schema.getViewsOf(table.id())) {
            Column viewColumn = view.findColumn(column.id());
            if (viewColumn != null && viewColumn.isPrimaryKey()) {
                return true;
            }
        }
        return false;
    }

    private static Set<String> collectDistinctNames(List<ColumnValue> values) {
        Set<String> names = new HashSet<>();
        for (ColumnValue value : values) {
            if (!names.add(value.columnName())) {
                throw createInvalid("column " + value.columnName() + " is given more than once");
            }
        }
        return names;
    }
}
