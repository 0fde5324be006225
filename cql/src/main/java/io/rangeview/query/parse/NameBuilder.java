package io.rangeview.query.parse;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.query.api.QueryLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Builds the names of columns and types from a parse tree. */
final class NameBuilder {
    private NameBuilder() {}

    static String buildIdentifier(CqlParser.IdentifierContext context) {
        Token token = context.getStart();
        String text = token.getText();
        String name = token.getType() == CqlLexer.QUOTED_IDENTIFIER
                ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
                : text.toLowerCase(Locale.ROOT);
        QueryLimits.checkLimit("the length of a name", name.length(), QueryLimits.MAX_IDENTIFIER_LENGTH);
        return name;
    }

    static List<String> buildIdentifiers(List<CqlParser.IdentifierContext> contexts) {
        List<String> names = new ArrayList<>(contexts.size());
        for (CqlParser.IdentifierContext context : contexts) {
            names.add(buildIdentifier(context));
        }
        return names;
    }

    static List<Ordering> buildOrderings(List<CqlParser.OrderingContext> contexts) {
        List<Ordering> orderings = new ArrayList<>(contexts.size());
        for (CqlParser.OrderingContext context : contexts) {
            orderings.add(new Ordering(buildIdentifier(context.identifier()), context.DESC() != null));
        }
        return orderings;
    }

    static TypeName buildType(CqlParser.TypeContext context) {
        if (context.STRING() != null) {
            throw createUnsupported("custom types; use blob");
        }
        if (context.parameterizedType() != null) {
            return buildParameterizedType(context.parameterizedType());
        }
        return buildSimpleType(context.keyspace, context.name);
    }

    static TypeName buildHintedType(CqlParser.TypeHintContext context) {
        return context.parameterizedType() != null
                ? buildParameterizedType(context.parameterizedType())
                : buildSimpleType(context.keyspace, context.name);
    }

    private static TypeName buildSimpleType(
            CqlParser.@Nullable IdentifierContext keyspace, CqlParser.IdentifierContext name) {
        return new TypeName(keyspace == null ? null : buildIdentifier(keyspace), buildIdentifier(name), List.of());
    }

    static TypeName buildParameterizedType(CqlParser.ParameterizedTypeContext context) {
        String name = context.SET() != null ? "set" : buildIdentifier(context.identifier());
        if (name.equals("vector")) {
            throw createUnsupported("vectors; use frozen<list<float>>");
        }
        if (!context.INTEGER().isEmpty()) {
            throw createInvalid("the parameters of type " + name + " must be types");
        }
        return new TypeName(
                null, name, context.type().stream().map(NameBuilder::buildType).toList());
    }
}
