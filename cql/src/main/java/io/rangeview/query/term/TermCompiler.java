package io.rangeview.query.term;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.CqlFormatter;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Expression.FunctionCall;
import io.rangeview.query.parse.TypeName;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.TupleType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions of one statement on one table, and records the type of each bind marker. */
public final class TermCompiler {
    /** Provides the values of a row to the selectors of a {@code SELECT}. */
    public interface RowSource {
        /** Returns a term for the value of {@code column}, or for its timestamp or TTL. */
        Term getRowValue(Column column, ReadRequest.Selector.Kind kind);

        /** Returns a term for the result of {@code call} if that is an aggregate, otherwise null. */
        default @Nullable Term compileAggregate(FunctionCall call, String subject) {
            return null;
        }
    }

    private final Schema schema;
    private final Table table;
    private final Map<Integer, ColumnSpecification> variables;
    private final Set<Expression.Cast> redundantCasts;
    private final @Nullable RowSource rowSource;

    public TermCompiler(Schema schema, Table table) {
        this(schema, table, new TreeMap<>(), new HashSet<>(), null);
    }

    private TermCompiler(
            Schema schema,
            Table table,
            Map<Integer, ColumnSpecification> variables,
            Set<Expression.Cast> redundantCasts,
            @Nullable RowSource rowSource) {
        this.schema = schema;
        this.table = table;
        this.variables = variables;
        this.redundantCasts = redundantCasts;
        this.rowSource = rowSource;
    }

    /** Returns a compiler that shares this one's variables and also accepts column names. */
    public TermCompiler withRowSource(RowSource newRowSource) {
        return new TermCompiler(schema, table, variables, redundantCasts, newRowSource);
    }

    /** Returns a compiler for another statement of a batch, which shares this one's variables. */
    public TermCompiler withTable(Table newTable) {
        return new TermCompiler(schema, newTable, variables, new HashSet<>(), null);
    }

    Schema getSchema() {
        return schema;
    }

    public Table getTable() {
        return table;
    }

    /** Returns the variables in the order of their markers, once every expression is compiled. */
    public List<ColumnSpecification> getVariables() {
        return List.copyOf(variables.values());
    }

    /** Returns whether the compiled {@code cast} has the type of its operand. */
    public boolean isRedundant(Expression.Cast cast) {
        return redundantCasts.contains(cast);
    }

    public Column getColumn(String name) {
        Column column = table.findColumn(name);
        if (column == null) {
            throw QueryException.createUndefined(
                    "undefined column name " + name + " in table " + table.getQualifiedName());
        }
        return column;
    }

    public ColumnSpecification createSpecification(String name, CqlType type) {
        return new ColumnSpecification(table.keyspace(), table.name(), name, type);
    }

    /** Compiles a value of {@code type}. {@code subject} names it in errors, and names a {@code ?} marker. */
    public Term compileTerm(Expression expression, CqlType type, String subject) {
        return switch (expression) {
            case Expression.Literal literal
            when type == ScalarType.TIMESTAMP && literal.text().equalsIgnoreCase("now") ->
                compileTypedTerm(new FunctionCall("currenttimestamp", List.of()), subject);
            case Expression.Literal literal -> new Term.Constant(type, Literals.encodeLiteral(literal, type, subject));
            case Expression.Marker marker -> {
                String name = marker.name() == null ? subject : marker.name();
                variables.put(marker.index(), createSpecification(name, type));
                yield new Term.Variable(type, marker.index());
            }
            // The lexer reads an ISO 8601 duration such as P1D as a name.
            case Expression.ColumnName(String name)
            when type == ScalarType.DURATION && (rowSource == null || table.findColumn(name) == null) ->
                compileTerm(new Expression.Literal(Expression.LiteralKind.DURATION, name), type, subject);
            case Expression.Tuple(List<Expression> elements)
            when elements.size() == 1 && !(type instanceof TupleType) ->
                compileTerm(elements.getFirst(), type, subject);
            case Expression.Tuple _, Expression.ListLiteral _, Expression.SetLiteral _, Expression.MapLiteral _ ->
                new CompoundLiterals(this, subject).compileLiteral(expression, type);
            // As in Cassandra, a blob takes the bytes of any function's result.
            case FunctionCall call
            when type == ScalarType.BLOB -> reinterpretValue(compileOperation(call, type, subject), type);
            default -> checkType(compileOperation(expression, type, subject), type, subject);
        };
    }

    /** Compiles an expression that determines its own type. */
    public Term compileTypedTerm(Expression expression, String subject) {
        return compileOperation(expression, null, subject);
    }

    /** As {@link #compileTypedTerm}, except that a literal takes the usual type of its kind. */
    Term compileOperand(Expression expression, String subject) {
        return expression instanceof Expression.Literal literal && literal.kind() != Expression.LiteralKind.NULL
                ? compileTerm(literal, Literals.getUsualType(literal), subject)
                : compileTypedTerm(expression, subject);
    }

    Term compileRowValue(String columnName, ReadRequest.Selector.Kind kind, String subject) {
        if (rowSource == null) {
            throw createInvalid("expected a value for " + subject + ", got the column name " + columnName);
        }
        return rowSource.getRowValue(getColumn(columnName), kind);
    }

    /** {@code expectedType} only helps to choose the types of literals and markers. The result may have another. */
    Term compileOperation(Expression expression, @Nullable CqlType expectedType, String subject) {
        return switch (expression) {
            case Expression.ColumnName column ->
                compileRowValue(column.name(), ReadRequest.Selector.Kind.VALUE, subject);
            case FunctionCall call -> {
                Term aggregate = rowSource == null ? null : rowSource.compileAggregate(call, subject);
                yield aggregate != null ? aggregate : new CallCompiler(this, call).compileCall(expectedType, subject);
            }
            case Expression.TypeHint hint -> compileTypeHint(hint, subject);
            case Expression.Cast cast -> compileCast(cast, subject);
            case Expression.Arithmetic arithmetic ->
                new OperatorCompiler(this, expectedType, subject).compileArithmetic(arithmetic);
            case Expression.Negation negation ->
                new OperatorCompiler(this, expectedType, subject).compileNegation(negation.value());
            case Expression.Element element -> ValuePart.compileSelection(element, element.collection(), this, subject);
            case Expression.Field field -> ValuePart.compileSelection(field, field.value(), this, subject);
            case Expression.ElementSlice slice -> CollectionFunctions.compileSlice(slice, this, subject);
            case Expression.Tuple(List<Expression> elements)
            when elements.size() == 1 -> compileTypedTerm(elements.getFirst(), subject);
            case Expression.Tuple _, Expression.ListLiteral _, Expression.SetLiteral _, Expression.MapLiteral _ ->
                new CompoundLiterals(this, subject).compileUntypedLiteral(expression);
            case Expression.Wildcard _ -> throw createInvalid("only count takes the argument *");
            case Expression.Literal _, Expression.Marker _ -> throw createAmbiguityError(expression);
        };
    }

    /** The result has the hinted type, also if the value has a narrower one, as in {@code (varint) int_column}. */
    private Term compileTypeHint(Expression.TypeHint hint, String subject) {
        CqlType type = resolveType(hint.type());
        Expression operand = hint.value();
        boolean hasOwnType = operand instanceof Expression.ColumnName || operand instanceof Expression.TypeHint;
        Term value = type == ScalarType.BLOB && hasOwnType
                ? compileTypedTerm(operand, subject)
                : compileTerm(operand, type, subject);
        return reinterpretValue(value, type);
    }

    private static Term reinterpretValue(Term value, CqlType type) {
        if (value.type().equals(type)) {
            return value;
        }
        return Function.createRawCall("a type hint", List.of(value), type, (arguments, _) -> arguments.getFirst());
    }

    private Term compileCast(Expression.Cast cast, String subject) {
        Term operand = compileOperand(cast.value(), subject);
        CqlType targetType = resolveType(cast.type());
        if (operand.type().equals(targetType)) {
            redundantCasts.add(cast);
        }
        return Casts.compileCast(operand, targetType);
    }

    private CqlType resolveType(TypeName name) {
        Keyspace keyspace = schema.findKeyspace(table.keyspace());
        return new TypeResolver(table.keyspace(), keyspace == null ? List.of() : keyspace.userTypes())
                .resolveValueType(name);
    }

    static Term checkType(Term term, CqlType expectedType, String subject) {
        if (!isAssignable(term.type(), expectedType)) {
            throw createInvalid("expected type " + expectedType.getCqlName() + " for " + subject + ", got "
                    + term.type().getCqlName());
        }
        if (expectedType == ScalarType.VARINT && term.type() != ScalarType.VARINT) {
            return new Term.VarintConversion(term);
        }
        return term;
    }

    /** Returns whether every value of {@code actualType} is, unchanged, the same value of {@code expectedType}. */
    private static boolean isAssignable(CqlType actualType, CqlType expectedType) {
        return actualType.toFrozen().equals(expectedType.toFrozen())
                || (actualType == ScalarType.ASCII && expectedType == ScalarType.TEXT)
                || ((actualType == ScalarType.INT || actualType == ScalarType.BIGINT)
                        && expectedType == ScalarType.VARINT)
                || (actualType == ScalarType.TIMEUUID && expectedType == ScalarType.UUID)
                || (actualType == ScalarType.TIMESTAMP && expectedType == ScalarType.BIGINT)
                || (actualType == ScalarType.BIGINT && expectedType == ScalarType.TIMESTAMP);
    }

    static QueryException createAmbiguityError(Expression expression) {
        String text = CqlFormatter.formatExpression(expression);
        return createInvalid("the type is ambiguous; add a type hint such as (timestamp) before " + text);
    }
}
