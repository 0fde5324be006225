package io.rangeview.query.ddl;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.CqlFormatter;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.query.restriction.ViewFilterCompiler;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.TupleType;
import io.rangeview.schema.UserType;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@code WHERE} clause of a view, whose terms an earlier release may have evaluated to other values than this one does. */
public final class ViewFilterText {
    private ViewFilterText() {}

    /** Returns the clause of {@code view}, with the stored value in place of each operand that no longer evaluates to it. */
    public static String formatStoredFilters(ViewDefinition view, Schema schema) {
        if (view.filters().stream().allMatch(filter -> filter.operands().isEmpty())) {
            return view.whereClause();
        }
        List<Relation> relations = parseRelations(view);
        boolean isChanged = false;
        for (int index = 0; index < relations.size(); index++) {
            Relation relation = relations.get(index);
            ColumnFilter filter = view.filters().get(index);
            var compiler = new TermCompiler(schema, Objects.requireNonNull(schema.findTable(view.baseTableId())));
            if (!hasStoredOperands(relation, filter, compiler)) {
                isChanged = true;
                relations.set(
                        index,
                        new Relation(
                                relation.kind(),
                                relation.columnNames(),
                                relation.operator(),
                                createOperand(relation, filter)));
            }
        }
        return isChanged ? CqlFormatter.formatRelations(relations) : view.whereClause();
    }

    /** Returns a mutable list with one relation for each filter of {@code view}, which must have one. */
    static List<Relation> parseRelations(ViewDefinition view) {
        String query = "SELECT * FROM k.t WHERE " + view.whereClause();
        return new ArrayList<>(
                ((Statement.Select) StatementParser.parseStatement(query, null).statement()).relations());
    }

    private static boolean hasStoredOperands(Relation relation, ColumnFilter filter, TermCompiler compiler) {
        try {
            List<byte[]> operands =
                    ViewFilterCompiler.compileFilter(relation, compiler).operands();
            CqlType type = getOperandType(filter);
            // A value that was stored before ALTER TYPE ADD lacks the new fields.
            return Arrays.deepEquals(addOmittedFields(type, operands), addOmittedFields(type, filter.operands()));
        } catch (QueryException _) {
            return false;
        }
    }

    private static Object[] addOmittedFields(CqlType type, List<byte[]> values) {
        return values.stream()
                .map(value -> PartitionKeys.addOmittedFields(type, value))
                .toArray();
    }

    private static CqlType getOperandType(ColumnFilter filter) {
        return switch (filter.operator()) {
            case CONTAINS -> ((CollectionType) filter.type()).getValueType();
            case CONTAINS_KEY -> ((CollectionType) filter.type()).getKeyType();
            default -> filter.type();
        };
    }

    private static Expression createOperand(Relation relation, ColumnFilter filter) {
        boolean isSingleColumnTuple = relation.kind() == Relation.Kind.COLUMN_TUPLE && !filter.isMultiColumn();
        List<Expression> constants = filter.operands().stream()
                .map(operand -> createConstant(getOperandType(filter), operand))
                .map(constant -> isSingleColumnTuple ? new Expression.Tuple(List.of(constant)) : constant)
                .toList();
        return filter.operator().takesList() ? new Expression.Tuple(constants) : constants.getFirst();
    }

    /** A scalar is written as its bytes, because no literal gives every value of a type. */
    private static Expression createConstant(CqlType type, byte @Nullable [] value) {
        if (value == null) {
            return new Expression.Literal(Expression.LiteralKind.NULL, "null");
        }
        return switch (type) {
            case ScalarType scalar -> {
                Expression bytes = new Expression.Literal(
                        Expression.LiteralKind.HEX, "0x" + HexFormat.of().formatHex(value));
                yield scalar == ScalarType.BLOB
                        ? bytes
                        : new Expression.FunctionCall("blobas" + scalar.getCqlName(), List.of(bytes));
            }
            case CollectionType collection -> {
                List<Expression> elements =
                        createConstants(collection::getElementType, collection.decodeNullableElements(value));
                yield switch (collection.kind()) {
                    case LIST -> new Expression.ListLiteral(elements);
                    case SET -> new Expression.SetLiteral(elements);
                    case MAP -> new Expression.MapLiteral(elements);
                };
            }
            case TupleType tuple ->
                new Expression.Tuple(createConstants(tuple.fieldTypes()::get, tuple.decodeFields(value)));
            case UserType userType -> {
                List<Expression> fields = createConstants(userType.fieldTypes()::get, userType.decodeFields(value));
                List<Expression> namesAndValues = new ArrayList<>();
                for (int index = 0; index < fields.size(); index++) {
                    namesAndValues.add(
                            new Expression.ColumnName(userType.fieldNames().get(index)));
                    namesAndValues.add(fields.get(index));
                }
                yield new Expression.MapLiteral(namesAndValues);
            }
        };
    }

    private static List<Expression> createConstants(IntFunction<CqlType> types, List<byte @Nullable []> values) {
        return IntStream.range(0, values.size())
                .mapToObj(index -> createConstant(types.apply(index), values.get(index)))
                .toList();
    }
}
