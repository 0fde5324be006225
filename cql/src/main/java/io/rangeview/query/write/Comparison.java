package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.query.term.ValuePart;
import io.rangeview.request.Condition;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One comparison of an {@code IF} clause.
 *
 * @param part the compared element or field, or null for the whole column
 * @param operands with {@code isListMarker}, the marker of {@code IN ?}
 */
record Comparison(
        Column column, @Nullable ValuePart part, Operator operator, List<Term> operands, boolean isListMarker) {
    static Comparison compileRelation(Relation relation, TermCompiler compiler) {
        Operator operator = relation.operator();
        if (relation.kind() == Relation.Kind.TOKEN
                || relation.kind() == Relation.Kind.COLUMN_TUPLE
                || operator.isNullTest()) {
            throw new QueryException(
                    QueryException.Kind.SYNTAX,
                    "IF compares one column, element or field with a value, as in column != null");
        }
        if (operator == Operator.NOT_IN) {
            throw QueryException.createUnsupported("NOT IN in an IF clause; use != for each value");
        }
        Expression partSyntax = relation.part();
        Column column = partSyntax == null
                ? compiler.getColumn(relation.columnNames().getFirst())
                : ValuePart.getColumn(partSyntax, compiler);
        if (column.isPrimaryKey()) {
            throw createInvalid("primary key column " + column.name() + " cannot have an IF condition");
        }
        ValuePart part = partSyntax == null ? null : ValuePart.compilePart(partSyntax, column.type(), compiler);
        if (part != null && column.type() instanceof CollectionType type && type.kind() == CollectionType.Kind.SET) {
            throw createInvalid("IF cannot compare an element of set " + column.name() + "; use CONTAINS");
        }
        String subject = part == null ? column.name() : part.name();
        CqlType type = getOperandType(part == null ? column.type() : part.type(), operator, subject);
        if (operator == Operator.IN && relation.operand() instanceof Expression.Marker marker) {
            Term list = compiler.compileTerm(marker, CollectionType.ofList(type), "in(" + subject + ")");
            return new Comparison(column, part, operator, List.of(list), true);
        }
        List<Term> operands = listOperands(relation).stream()
                .map(operand -> compiler.compileTerm(operand, type, getOperandName(operator, subject)))
                .toList();
        return new Comparison(column, part, operator, operands, false);
    }

    Condition evaluateCondition(Scope scope, List<byte[]> clustering) {
        List<byte @Nullable []> values = new ArrayList<>(operands.size());
        for (Term operand : operands) {
            if (isListMarker) {
                CollectionType listType = (CollectionType) operand.type();
                values.addAll(
                        listType.decodeNullableElements(operand.evaluateRequired(scope, "IN on " + column.name())));
            } else {
                values.add(operand.evaluate(scope));
            }
        }
        if (operator == Operator.IN) {
            values.removeIf(QueryOptions::isUnset);
        }
        values.forEach(this::checkOperand);
        return new Condition.ColumnMatches(
                column.isStatic() ? List.of() : clustering, column.id(), evaluateKey(scope), operator, values);
    }

    private void checkOperand(byte @Nullable [] value) {
        if (QueryOptions.isUnset(value) || (value == null && !acceptsNull())) {
            throw createInvalid("invalid " + (value == null ? "null" : "unset") + " value for IF " + column.name() + " "
                    + operator.getSymbol());
        }
    }

    private byte @Nullable [] evaluateKey(Scope scope) {
        if (part == null) {
            return null;
        }
        String subject = "the key or index of " + column.name();
        if (!(column.type() instanceof CollectionType type) || type.kind() != CollectionType.Kind.LIST) {
            return part.key().evaluateRequired(scope, subject);
        }
        int index = (int) part.key().evaluateInteger(scope, subject);
        if (index < 0) {
            throw createInvalid("the index of list " + column.name() + " must not be negative, got " + index);
        }
        return Values.encodeInt(index);
    }

    private boolean acceptsNull() {
        return operator == Operator.EQUAL || operator == Operator.NOT_EQUAL || operator == Operator.IN;
    }

    private static List<Expression> listOperands(Relation relation) {
        if (relation.operator() != Operator.IN) {
            return List.of(relation.operand());
        }
        if (!(relation.operand() instanceof Expression.Tuple list)) {
            throw createInvalid("IN on " + relation.columnNames().getFirst() + " needs (values) or a bind marker");
        }
        return list.elements();
    }

    private static String getOperandName(Operator operator, String subject) {
        return switch (operator) {
            case CONTAINS -> "value(" + subject + ")";
            case CONTAINS_KEY -> "key(" + subject + ")";
            default -> subject;
        };
    }

    private static CqlType getOperandType(CqlType type, Operator operator, String subject) {
        if (operator.isSlice() && !type.isOrdered()) {
            throw createInvalid(subject + " holds a duration, which has no order");
        }
        if (operator != Operator.CONTAINS && operator != Operator.CONTAINS_KEY) {
            return type;
        }
        if (!(type instanceof CollectionType collection)
                || (operator == Operator.CONTAINS_KEY && collection.kind() != CollectionType.Kind.MAP)) {
            throw createInvalid(operator.getSymbol() + " cannot test " + subject + " of type " + type.getCqlName());
        }
        return operator == Operator.CONTAINS ? collection.getValueType() : collection.getKeyType();
    }
}
