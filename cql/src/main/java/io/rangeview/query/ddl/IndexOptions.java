package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Property;
import io.rangeview.query.parse.UnsupportedFeatures;
import io.rangeview.schema.IndexDefinition;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks the {@code USING} and {@code WITH OPTIONS} clauses of {@code CREATE INDEX}. */
final class IndexOptions {
    private IndexOptions() {}

    /** Returns the {@link IndexDefinition#className} for the text of a {@code USING} clause. */
    static @Nullable String parseClassName(@Nullable String className) {
        if (className == null) {
            return null;
        }
        return switch (className.toLowerCase(Locale.ROOT)) {
            case "legacy_local_table" -> null;
            case "sai", "storageattachedindex", "org.apache.cassandra.index.sai.storageattachedindex" -> className;
            case "org.apache.cassandra.index.sasi.sasiindex" ->
                throw createUnsupported("SASI indexes and other " + UnsupportedFeatures.TEXT_SEARCH);
            default ->
                throw createUnsupported(
                        "custom index class " + OptionText.quoteText(className) + "; omit USING, or use 'sai'");
        };
    }

    static Map<String, String> parseOptions(List<Property> properties) {
        Map<String, String> options = Map.of();
        for (Property property : properties) {
            if (!property.name().equals("options")) {
                throw PropertyValues.createError(
                        "unknown index property " + property.name() + "; use WITH OPTIONS = {...}");
            }
            options = PropertyValues.getMap(property);
        }
        toProperties(options).forEach(IndexOptions::checkOption);
        return options;
    }

    static int parseBucketCount(Map<String, String> options) {
        return TableOptions.parseBucketCount(toProperties(options));
    }

    static long parseMaxStalenessMillis(Map<String, String> options) {
        return toProperties(options).stream()
                .filter(option -> option.name().equals(IndexDefinition.MAX_STALENESS_OPTION))
                .mapToLong(TableOptions::parseMaxStalenessMillis)
                .findFirst()
                .orElse(TableOptions.DEFAULT_MAX_STALENESS_MILLIS);
    }

    private static void checkOption(Property option) {
        boolean needsTextSearch = switch (option.name()) {
            case TableOptions.BUCKETS, IndexDefinition.MAX_STALENESS_OPTION -> false;
            case "case_sensitive" -> !PropertyValues.getBoolean(option);
            case "normalize", "ascii" -> PropertyValues.getBoolean(option);
            case "index_analyzer", "query_analyzer", "analyzer_class" -> true;
            case "similarity_function" -> throw createUnsupported("vector search");
            default -> throw PropertyValues.createError("unknown index option " + option.name());
        };
        if (needsTextSearch) {
            throw createUnsupported("index option " + option.name() + " = " + option.sourceText() + " and other "
                    + UnsupportedFeatures.TEXT_SEARCH);
        }
    }

    private static List<Property> toProperties(Map<String, String> options) {
        return options.entrySet().stream()
                .map(option -> new Property(
                        option.getKey(),
                        new Expression.Literal(Expression.LiteralKind.STRING, option.getValue()),
                        Map.of(),
                        OptionText.quoteText(option.getValue())))
                .toList();
    }
}
