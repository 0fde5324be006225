package io.rangeview.query.term;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.parse.CqlFormatter;
import io.rangeview.query.parse.Expression;
import io.rangeview.request.ReadRequest.Selector.Kind;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.UserType;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles one call of a scalar function. Names match without underscores, so {@code to_date} is {@code toDate}. */
record CallCompiler(TermCompiler compiler, Expression.FunctionCall call) {
    Term compileCall(@Nullable CqlType expectedType, String subject) {
        String name = call.name().replace("_", "");
        return switch (name) {
            case "writetime" -> compileCellAttribute(Kind.WRITE_TIME, subject);
            case "maxwritetime" -> compileCellAttribute(Kind.MAX_WRITE_TIME, subject);
            case "ttl" -> compileCellAttribute(Kind.TTL, subject);
            case "rowttl" -> compileRowAttribute(Kind.ROW_TTL, subject);
            case "viewttl" -> compileViewTtl(subject);
            case "markerwritetime" -> compileRowAttribute(Kind.MARKER_WRITE_TIME, subject);
            case "markerttl" -> compileRowAttribute(Kind.MARKER_TTL, subject);
            case "tojson" -> JsonEncoder.compileToJson(compiler.compileOperand(getOnlyArgument(), getArgumentName(0)));
            case "fromjson" -> compileFromJson(expectedType);
            case "mapkeys",
                    "mapvalues",
                    "collectioncount",
                    "collectionmin",
                    "collectionmax",
                    "collectionsum",
                    "collectionavg" ->
                CollectionFunctions.compileCall(name, compiler.compileTypedTerm(getOnlyArgument(), getArgumentName(0)));
            case "count", "min", "max", "sum", "avg" ->
                throw createInvalid(
                        "the aggregate " + name + " is allowed only in a selector, and not in another aggregate");
            default -> compileNativeCall(NativeFunctions.findOverloads(name, compiler.getTable()), expectedType);
        };
    }

    private Term compileRowAttribute(Kind kind, String subject) {
        checkArgumentCount(0);
        return compiler.compileRowValue(
                compiler.getTable().partitionKey().getFirst().name(), kind, subject);
    }

    private Term compileViewTtl(String subject) {
        if (getOnlyArgument() instanceof Expression.Literal name && name.kind() == Expression.LiteralKind.STRING) {
            return ViewTtl.compileCall(compiler, name.text(), subject);
        }
        throw createInvalid(call.name() + " takes the name of a materialized view, as a string literal");
    }

    private Term compileCellAttribute(Kind kind, String subject) {
        Expression argument = getOnlyArgument();
        if (argument instanceof Expression.ColumnName column) {
            Term attribute = compiler.compileRowValue(column.name(), kind, subject);
            if (attribute.type() instanceof CollectionType
                    && compiler.getColumn(column.name()).type() instanceof UserType type) {
                attribute = CollectionFunctions.padAddedFields(attribute, type);
            }
            return kind == Kind.TTL && attribute.type() instanceof CollectionType
                    ? new Term.ElementTtls(compiler.compileTypedTerm(column, subject), attribute)
                    : attribute;
        }
        Column column = ValuePart.getColumn(argument, compiler);
        ValuePart part = ValuePart.compilePart(argument, column.type(), compiler);
        Term value = compiler.compileRowValue(column.name(), Kind.VALUE, subject);
        Term attribute = compiler.compileRowValue(column.name(), kind == Kind.TTL ? kind : Kind.WRITE_TIME, subject);
        return part.selectAttribute(value, attribute);
    }

    private Term compileFromJson(@Nullable CqlType type) {
        if (type == null) {
            throw createInvalid(
                    "fromJson is allowed only where the type of its result is known, as in INSERT and WHERE");
        }
        Term json = compiler.compileTerm(getOnlyArgument(), ScalarType.TEXT, getArgumentName(0));
        return Function.createCall(
                call.name(),
                List.of(json),
                type,
                (arguments, _) -> JsonDecoder.decodeValue(Values.decodeText(arguments.getFirst()), type));
    }

    private Term compileNativeCall(List<Function> overloads, @Nullable CqlType expectedType) {
        if (overloads.isEmpty()) {
            throw createInvalid("unknown or unsupported function " + call.name());
        }
        if (overloads.size() > 1) {
            return compileOverloadedCall(overloads, expectedType);
        }
        Function function = overloads.getFirst();
        checkArgumentCount(function.parameterTypes().size());
        List<Term> terms = new ArrayList<>();
        for (CqlType type : function.parameterTypes()) {
            terms.add(compiler.compileTerm(call.arguments().get(terms.size()), type, getArgumentName(terms.size())));
        }
        return new Term.Call(function, terms);
    }

    /** Every overloaded function has one parameter. */
    private Term compileOverloadedCall(List<Function> overloads, @Nullable CqlType expectedType) {
        Expression argument = getOnlyArgument();
        String subject = getArgumentName(0);
        Term term = argument instanceof Expression.Literal literal
                ? compiler.compileTerm(literal, chooseLiteralType(literal, overloads, expectedType), subject)
                : compiler.compileTypedTerm(argument, subject);
        for (Function function : overloads) {
            if (function.parameterTypes().getFirst().equals(term.type())) {
                return new Term.Call(function, List.of(term));
            }
        }
        throw createInvalid(call.name() + " has no overload for " + CqlFormatter.formatExpression(argument));
    }

    /** Prefers the overload that returns {@code expectedType}, then the literal's usual type, then the first. */
    private static CqlType chooseLiteralType(
            Expression.Literal literal, List<Function> overloads, @Nullable CqlType expectedType) {
        CqlType usualType = Literals.getUsualType(literal);
        return overloads.stream()
                .filter(function -> Literals.canHaveType(
                        literal.kind(), function.parameterTypes().getFirst()))
                .min(Comparator.comparing(
                                (Function function) -> !function.resultType().equals(expectedType))
                        .thenComparing(function -> !function.parameterTypes().contains(usualType)))
                .map(function -> function.parameterTypes().getFirst())
                .orElse(usualType);
    }

    private Expression getOnlyArgument() {
        checkArgumentCount(1);
        return call.arguments().getFirst();
    }

    private void checkArgumentCount(int parameterCount) {
        int argumentCount = call.arguments().size();
        if (argumentCount != parameterCount) {
            throw createInvalid(call.name() + " takes " + parameterCount + " arguments, got " + argumentCount);
        }
    }

    private String getArgumentName(int index) {
        return "arg" + index + "(system." + call.name() + ")";
    }
}
