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

    /** Values in parentheses: the list of an {@code IN}, or the operand of a multi-column restriction. */
    record Tuple(List<Expression> elements) implements Expression {}

    /** {@code (type) value}. */
    record TypeHint(String typeName, Expression value) implements Expression {}
}
