package io.rangeview.query.term;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.CqlFormatter;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Expression.FunctionCall;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions of one statement on one table, and records the type of each bind marker. */
public final class TermCompiler {
    /** Provides the values of a row to the selectors of a {@code SELECT}. */
    public interface RowSource {
        /** Returns a term for the value of {@code column}, or with {@code isWriteTime} for its timestamp. */
        Term getRowValue(Column column, boolean isWriteTime);
    }

    private final Table table;
    private final Map<Integer, ColumnSpecification> variables;
    private final @Nullable RowSource rowSource;

    public TermCompiler(Table table) {
        this(table, new TreeMap<>(), null);
    }

    private TermCompiler(Table table, Map<Integer, ColumnSpecification> variables, @Nullable RowSource rowSource) {
        this.table = table;
        this.variables = variables;
        this.rowSource = rowSource;
    }

    /** Returns a compiler that shares this one's variables and also accepts column names. */
    public TermCompiler withRowSource(RowSource newRowSource) {
        return new TermCompiler(table, variables, newRowSource);
    }

    public Table getTable() {
        return table;
    }

    /** Returns the variables in the order of their markers, once every expression is compiled. */
    public List<ColumnSpecification> getVariables() {
        return List.copyOf(variables.values());
    }

    public Column getColumn(String name) {
        Column column = table.findColumn(name);
        if (column == null) {
            throw createInvalid("undefined column name " + name + " in table " + table.getQualifiedName());
        }
        return column;
    }

    public ColumnSpecification createSpecification(String name, CqlType type) {
        return new ColumnSpecification(table.keyspace(), table.name(), name, type);
    }

    /** Compiles a value of {@code type}. {@code subject} names it in errors, and names a {@code ?} marker. */
    public Term compileTerm(Expression expression, CqlType type, String subject) {
        return switch (expression) {
            case Expression.Literal literal -> new Term.Constant(type, Literals.encodeLiteral(literal, type, subject));
            case Expression.Marker marker -> {
                String name = marker.name() == null ? subject : marker.name();
                variables.put(marker.index(), createSpecification(name, type));
                yield new Term.Variable(type, marker.index());
            }
            // The lexer reads an ISO 8601 duration such as P1D as a name.
            case Expression.ColumnName(String name)
            when type == ScalarType.DURATION && rowSource == null ->
                compileTerm(new Expression.Literal(Expression.LiteralKind.DURATION, name), type, subject);
            default -> checkType(compileTypedTerm(expression, subject), type, subject);
        };
    }

    /** Compiles an expression that determines its own type. */
    public Term compileTypedTerm(Expression expression, String subject) {
        return switch (expression) {
            case Expression.ColumnName column -> compileRowValue(column.name(), false, subject);
            case Expression.FunctionCall call -> compileCall(call, subject);
            case Expression.TypeHint hint -> {
                ScalarType type = ScalarType.findByName(hint.typeName());
                if (type == null) {
                    throw createInvalid("unknown type " + hint.typeName() + " for " + subject);
                }
                yield compileTerm(hint.value(), type, subject);
            }
            case Expression.Tuple _ -> throw createUnsupported("tuple values, for " + subject);
            case Expression.Wildcard _ -> throw createInvalid("only count takes the argument *");
            case Expression.Literal _, Expression.Marker _ -> throw createAmbiguityError(expression);
        };
    }

    private Term compileRowValue(String columnName, boolean isWriteTime, String subject) {
        if (rowSource == null) {
            throw createInvalid("expected a value for " + subject + ", got the column name " + columnName);
        }
        return rowSource.getRowValue(getColumn(columnName), isWriteTime);
    }

    private Term compileCall(FunctionCall call, String subject) {
        List<Expression> arguments = call.arguments();
        if (call.name().equals("writetime")) {
            if (arguments.size() != 1 || !(arguments.getFirst() instanceof Expression.ColumnName column)) {
                throw createInvalid("WRITETIME takes one column name");
            }
            return compileRowValue(column.name(), true, subject);
        }
        List<Function> overloads = NativeFunctions.findOverloads(call.name(), table);
        if (overloads.isEmpty()) {
            throw describeUnknownFunction(call.name());
        }
        int parameterCount = overloads.getFirst().parameterTypes().size();
        if (arguments.size() != parameterCount) {
            throw createInvalid(call.name() + " takes " + parameterCount + " arguments, got " + arguments.size());
        }
        if (overloads.size() > 1) {
            return compileOverloadedCall(call, overloads);
        }
        Function function = overloads.getFirst();
        List<Term> terms = new ArrayList<>(parameterCount);
        for (int index = 0; index < parameterCount; index++) {
            CqlType type = function.parameterTypes().get(index);
            terms.add(compileTerm(arguments.get(index), type, getArgumentName(call, index)));
        }
        return new Term.Call(function, terms);
    }

    /** Every overloaded function has one parameter. A literal takes the first overload that accepts its kind. */
    private Term compileOverloadedCall(FunctionCall call, List<Function> overloads) {
        Expression argument = call.arguments().getFirst();
        String subject = getArgumentName(call, 0);
        if (argument instanceof Expression.Literal literal) {
            for (Function function : overloads) {
                CqlType type = function.parameterTypes().getFirst();
                if (Literals.canHaveType(literal.kind(), type)) {
                    return new Term.Call(function, List.of(compileTerm(literal, type, subject)));
                }
            }
        } else {
            Term term = compileTypedTerm(argument, subject);
            for (Function function : overloads) {
                if (function.parameterTypes().getFirst().equals(term.type())) {
                    return new Term.Call(function, List.of(term));
                }
            }
        }
        throw createInvalid(call.name() + " has no overload for " + CqlFormatter.formatExpression(argument));
    }

    private static String getArgumentName(FunctionCall call, int index) {
        return "arg" + index + "(system." + call.name() + ")";
    }

    private static Term checkType(Term term, CqlType expectedType, String subject) {
        if (!isAssignable(term.type(), expectedType)) {
            throw createInvalid("expected type " + expectedType.getCqlName() + " for " + subject + ", got "
                    + term.type().getCqlName());
        }
        return term;
    }

    /** Returns whether every value of {@code actualType} is, unchanged, the same value of {@code expectedType}. */
    private static boolean isAssignable(CqlType actualType, CqlType expectedType) {
        return actualType.equals(expectedType)
                || (actualType == ScalarType.ASCII && expectedType == ScalarType.TEXT)
                || (actualType == ScalarType.TIMEUUID && expectedType == ScalarType.UUID)
                || (actualType == ScalarType.TIMESTAMP && expectedType == ScalarType.BIGINT)
                || (actualType == ScalarType.BIGINT && expectedType == ScalarType.TIMESTAMP);
    }

    private static QueryException createAmbiguityError(Expression expression) {
        String text = CqlFormatter.formatExpression(expression);
        return createInvalid("the type is ambiguous; add a type hint such as (timestamp) before " + text);
    }

    private static QueryException describeUnknownFunction(String name) {
        return switch (name.replace("_", "")) {
            case "ttl" -> createUnsupported("the TTL function");
            case "tojson", "fromjson" -> createUnsupported("JSON functions");
            case "min", "max", "sum", "avg" -> createUnsupported("the aggregate " + name + "; only count is supported");
            case "count" -> createInvalid("count must be a whole selector of a SELECT");
            default -> createInvalid("unknown or unsupported function " + name);
        };
    }
}
