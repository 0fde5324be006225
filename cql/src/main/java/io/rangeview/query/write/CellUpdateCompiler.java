package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.query.term.Numbers;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.query.term.ValuePart;
import io.rangeview.request.ElementUpdate.Kind;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Compiles the {@code SET} clause of an {@code UPDATE}, the values of an {@code INSERT} and the columns of a {@code
 * DELETE}.
 *
 * @param views the views of the table
 */
record CellUpdateCompiler(TermCompiler compiler, List<Table> views) {
    private static final Expression NULL_LITERAL = new Expression.Literal(Expression.LiteralKind.NULL, "null");

    CellUpdate compileValue(Column column, Expression value) {
        Term term = compiler.compileTerm(value, column.type(), column.name());
        return new CellUpdate(
                column,
                null,
                null,
                column.type().isMultiCell() ? replaceNullByEmptyValue(term) : term,
                isInViewKey(column));
    }

    /** A column whose whole value is set can have no other assignment. */
    List<CellUpdate> compileAssignments(List<WriteStatement.Assignment> assignments) {
        List<CellUpdate> updates = new ArrayList<>(assignments.size());
        BitSet changedColumnIds = new BitSet();
        BitSet replacedColumnIds = new BitSet();
        for (WriteStatement.Assignment assignment : assignments) {
            CellUpdate update = compileAssignment(assignment.target(), assignment.value());
            CounterRules.checkAssignment(update);
            int columnId = update.column().id();
            if ((update.kind() == null ? changedColumnIds : replacedColumnIds).get(columnId)) {
                throw new QueryException(
                        QueryException.Kind.SYNTAX, "column " + update.column().name() + " is given more than once");
            }
            changedColumnIds.set(columnId);
            replacedColumnIds.set(columnId, update.kind() == null);
            updates.add(update);
        }
        return updates;
    }

    List<CellUpdate> compileDeletions(List<Expression> targets) {
        List<CellUpdate> updates = new ArrayList<>(targets.size());
        for (Expression target : targets) {
            Column column = getTargetColumn(target);
            if (target instanceof Expression.ColumnName) {
                updates.add(new CellUpdate(column, null, null, new Term.Constant(column.type(), null), false));
            } else if (target instanceof Expression.Element element && hasKind(column, CollectionType.Kind.SET)) {
                updates.add(compileOperation(column, Kind.REMOVE, new Expression.SetLiteral(List.of(element.key()))));
            } else {
                updates.add(compilePartAssignment(column, target, NULL_LITERAL));
            }
        }
        return updates;
    }

    private CellUpdate compileAssignment(Expression target, Expression value) {
        Column column = getTargetColumn(target);
        if (!(target instanceof Expression.ColumnName)) {
            return compilePartAssignment(column, target, value);
        }
        if (value instanceof Expression.Arithmetic(char operator, Expression left, Expression right)) {
            if (left.equals(target) && (operator == '+' || operator == '-')) {
                return compileOperation(column, operator == '+' ? Kind.ADD : Kind.REMOVE, right);
            }
            if (right.equals(target) && operator == '+') {
                return compileOperation(column, Kind.PREPEND, left);
            }
        }
        return compileValue(column, value);
    }

    private CellUpdate compilePartAssignment(Column column, Expression target, Expression value) {
        ValuePart part = ValuePart.compilePart(target, column.type(), compiler);
        checkMultiCell(column);
        if (hasKind(column, CollectionType.Kind.SET)) {
            throw createInvalid("the elements of set " + column.name() + " cannot be assigned; add or remove them");
        }
        return new CellUpdate(
                column, Kind.SET, part.key(), compiler.compileTerm(value, part.type(), part.name()), false);
    }

    private CellUpdate compileOperation(Column column, Kind kind, Expression operand) {
        if (column.isCounter()) {
            return new CellUpdate(
                    column, kind, null, compiler.compileTerm(operand, column.type(), column.name()), false);
        }
        if (Numbers.isNumeric(column.type())) {
            throw createInvalid("column " + column.name() + " has type "
                    + column.type().getCqlName() + ", and only counters can be incremented");
        }
        if (!(column.type() instanceof CollectionType type)
                || (kind == Kind.PREPEND && type.kind() != CollectionType.Kind.LIST)) {
            throw createInvalid("column " + column.name() + " of type "
                    + column.type().getCqlName() + " is not a " + (kind == Kind.PREPEND ? "list" : "collection")
                    + ", so it cannot be computed from its own value");
        }
        checkMultiCell(column);
        boolean takesKeys = kind == Kind.REMOVE && type.kind() == CollectionType.Kind.MAP;
        CqlType operandType = takesKeys ? CollectionType.ofSet(type.getKeyType()) : type;
        return new CellUpdate(column, kind, null, compiler.compileTerm(operand, operandType, column.name()), false);
    }

    private Column getTargetColumn(Expression target) {
        Column column = target instanceof Expression.ColumnName(String name)
                ? compiler.getColumn(name)
                : ValuePart.getColumn(target, compiler);
        if (column.isPrimaryKey()) {
            throw createInvalid("primary key column " + column.name() + " cannot be set or deleted");
        }
        return column;
    }

    private boolean isInViewKey(Column column) {
        for (Table view : views) {
            Column viewColumn = view.findColumn(column.id());
            if (viewColumn != null && viewColumn.isPrimaryKey()) {
                return true;
            }
        }
        return false;
    }

    /** Unlike {@code DELETE}, the assignment of null spares elements with the same timestamp, as any replacement does. */
    private static Term replaceNullByEmptyValue(Term term) {
        byte[] emptyValue = term.type() instanceof CollectionType
                ? Values.encodeElements(List.of())
                : Values.encodeFields(List.of());
        return new Term.NullDefault(term, emptyValue);
    }

    private static boolean hasKind(Column column, CollectionType.Kind kind) {
        return column.type() instanceof CollectionType type && type.kind() == kind;
    }

    private static void checkMultiCell(Column column) {
        if (!column.type().isMultiCell()) {
            throw createInvalid("column " + column.name() + " is frozen, so it can only be set or deleted whole");
        }
    }
}
