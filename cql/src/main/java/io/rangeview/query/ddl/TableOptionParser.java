package io.rangeview.query.ddl;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Property;
import io.rangeview.query.term.Literals;
import io.rangeview.schema.DurationValue;
import io.rangeview.schema.ScalarType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Checks the options of tables and views. Cassandra's are recorded and ignored where that changes no result. */
final class TableOptionParser {
    static final long DEFAULT_MAX_STALENESS_MILLIS = 8000;

    private static final String MAX_STALENESS = "max_staleness";
    private static final Duration LOWEST_MAX_STALENESS = Duration.ofSeconds(1);
    private static final Duration HIGHEST_MAX_STALENESS = Duration.ofDays(365);

    private TableOptionParser() {}

    /** Returns the source text of each option except {@code max_staleness}, which only a view may have. */
    static Map<String, String> parseOptions(List<Property> properties, boolean isView) {
        Map<String, String> options = new TreeMap<>();
        for (Property property : properties) {
            if (!isView || !property.name().equals(MAX_STALENESS)) {
                checkOption(property);
                options.put(property.name(), property.sourceText());
            }
        }
        return options;
    }

    static long parseMaxStalenessMillis(List<Property> properties, long defaultMillis) {
        for (Property property : properties) {
            if (property.name().equals(MAX_STALENESS)) {
                return parseMaxStaleness(property).toMillis();
            }
        }
        return defaultMillis;
    }

    private static Duration parseMaxStaleness(Property property) {
        String text = PropertyValues.getText(property);
        Expression.Literal literal =
                new Expression.Literal(Expression.LiteralKind.DURATION, text.matches("[0-9]+") ? text + "s" : text);
        byte[] encodedValue = Literals.encodeLiteral(literal, ScalarType.DURATION, MAX_STALENESS);
        DurationValue value = DurationValue.decodeValue(Objects.requireNonNull(encodedValue));
        Duration duration = Duration.ofDays(value.days()).plusNanos(value.nanos());
        if (value.months() != 0
                || duration.compareTo(LOWEST_MAX_STALENESS) < 0
                || duration.compareTo(HIGHEST_MAX_STALENESS) > 0) {
            throw PropertyValues.createTypeError(property, "a duration from 1s to 365d, without months or years");
        }
        return duration;
    }

    private static void checkOption(Property property) {
        switch (property.name()) {
            case "default_time_to_live" -> {
                if (PropertyValues.getInteger(property) != 0) {
                    throw QueryException.createUnsupported("TTL; default_time_to_live must be 0");
                }
            }
            case "cdc" -> {
                if (PropertyValues.getBoolean(property)) {
                    throw QueryException.createUnsupported("change data capture; cdc must be false");
                }
            }
            case "caching", "compaction", "compression", "extensions" -> PropertyValues.getMap(property);
            case "allow_auto_snapshot", "incremental_backups" -> PropertyValues.getBoolean(property);
            case "gc_grace_seconds", "max_index_interval", "memtable_flush_period_in_ms", "min_index_interval" ->
                PropertyValues.getInteger(property);
            case "bloom_filter_fp_chance", "crc_check_chance", "dclocal_read_repair_chance", "read_repair_chance" ->
                PropertyValues.getDouble(property);
            case "additional_write_policy", "comment", "id", "memtable", "read_repair", "speculative_retry" ->
                PropertyValues.getText(property);
            default -> throw PropertyValues.createError("unknown table option " + property.name());
        }
    }
}
