package io.rangeview.query.parse;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One option of a {@code WITH} clause.
 *
 * @param value null if the value is a map; an unquoted word is a string
 * @param entries the texts of a map's keys and values
 * @param sourceText the value as CQL, without whitespace between tokens
 */
public record Property(
        String name, Expression.@Nullable Literal value, Map<String, String> entries, String sourceText) {}
