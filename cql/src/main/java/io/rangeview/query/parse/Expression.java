package io.rangeview.query.parse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax of a value. It has no type until it is compiled. */
public sealed interface Expression {
    /** The lexical class of a {@link Literal}. */
    enum LiteralKind {
        STRING,
        INTEGER,
        FLOAT,
        BOOLEAN,
        UUID,
        HEX,
        DURATION,
        NULL
    }

    /** @param text the content of a string, otherwise the source text in lower case */
    record Literal(LiteralKind kind, String text) implements Expression {}

    /** @param index the number of bind markers before this one in the statement */
    record Marker(int index, @Nullable String name) implements Expression {}

    record ColumnName(String name) implements Expression {}

    /** @param name in lower case unless it was quoted */
    record FunctionCall(String name, List<Expression> arguments) implements Expression {}

    /** The argument of {@code count(*)}. */
    record Wildcard() implements Expression {}

    /** Values in parentheses: a tuple, the list of an {@code IN}, or with one element also a grouped expression. */
    record Tuple(List<Expression> elements) implements Expression {}

    /** {@code [first, second]}. */
    record ListLiteral(List<Expression> elements) implements Expression {}

    /** {@code {first, second}}. Without elements it is also the empty map. */
    record SetLiteral(List<Expression> elements) implements Expression {}

    /** {@code {key: value}}. If the keys are {@link ColumnName}s, it is a value of a user type. */
    record MapLiteral(List<Expression> keysAndValues) implements Expression {}

    /** {@code collection[key]}. */
    record Element(Expression collection, Expression key) implements Expression {}

    /** {@code collection[first..last]}. Both bounds are inclusive and optional. */
    record ElementSlice(
            Expression collection,
            @Nullable Expression first,
            @Nullable Expression last) implements Expression {}

    /** {@code value.name}. */
    record Field(Expression value, String name) implements Expression {}

    /** {@code (type) value}. */
    record TypeHint(TypeName type, Expression value) implements Expression {}

    /** {@code CAST(value AS type)}. */
    record Cast(Expression value, TypeName type) implements Expression {}

    /** @param operator one of {@code + - * / %} */
    record Arithmetic(char operator, Expression left, Expression right) implements Expression {}

    record Negation(Expression value) implements Expression {}
}
