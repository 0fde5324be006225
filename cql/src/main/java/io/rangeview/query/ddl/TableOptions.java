package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Property;
import io.rangeview.query.term.Literals;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.DurationValue;
import io.rangeview.schema.EncryptionOptions;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Applies the {@code WITH} clause of a table or view, and writes it back. */
public final class TableOptions {
    public static final String DEFAULT_TIME_TO_LIVE = "default_time_to_live";
    public static final String MAX_STALENESS = "max_staleness";
    public static final String BUCKETS = "buckets";
    public static final String LARGE_CELLS = "large_cells";

    static final long DEFAULT_MAX_STALENESS_MILLIS = Schema.DEFAULT_MAX_STALENESS_MILLIS;

    /** Schema dumps have these. They name internals of Cassandra, so they are not recorded. */
    static final List<String> DISCARDED_OPTIONS = List.of("extensions", "id");

    private static final int MAX_TTL_SECONDS = 630_720_000;
    private static final int MAX_BUCKET_COUNT = 64;

    /**
     * Gives the table a change stream, which consumers read exactly once. It is off by default, because each write then also stores its old and new
     * row on every replica, for a day. Turn it on for a table whose changes another system needs. See journal/design/change-stream.md.
     */
    private static final String CDC = "cdc";

    private static final String COPY = "copy";
    private static final String REFERENCE = "reference";
    private static final Duration LOWEST_MAX_STALENESS = Duration.ofSeconds(1);
    private static final Duration HIGHEST_MAX_STALENESS = Duration.ofDays(365);

    private TableOptions() {}

    /** Returns the CQL text of each option that was set or differs from its default, by name. */
    public static Map<String, String> formatOptions(Table table) {
        Map<String, String> options = getVisibleOptions(table);
        if (table.defaultTtlSeconds() != 0) {
            options.put(DEFAULT_TIME_TO_LIVE, String.valueOf(table.defaultTtlSeconds()));
        }
        ViewDefinition view = table.view();
        if (view != null && view.maxStalenessMillis() != DEFAULT_MAX_STALENESS_MILLIS) {
            options.put(MAX_STALENESS, OptionText.quoteText(formatMaxStaleness(view)));
        }
        if (view != null && view.bucketCount() != 1) {
            options.put(BUCKETS, String.valueOf(view.bucketCount()));
        }
        if (view != null && view.referencesLargeCells()) {
            options.put(LARGE_CELLS, OptionText.quoteText(formatLargeCells(view)));
        }
        return options;
    }

    public static String formatMaxStaleness(ViewDefinition view) {
        long millis = view.maxStalenessMillis();
        return millis % 1000 == 0 ? millis / 1000 + "s" : millis + "ms";
    }

    public static String formatLargeCells(ViewDefinition view) {
        return view.referencesLargeCells() ? REFERENCE : COPY;
    }

    /** Omits the ids of the stream and of a restore, and a {@code cdc = true} that an earlier release has stored without starting a stream. */
    static Map<String, String> getVisibleOptions(Table table) {
        Map<String, String> options = new TreeMap<>(table.options());
        options.remove(EncryptionOptions.DROPPING_JOB_OPTION);
        if (options.remove(ChangeStreams.ID_OPTION) == null) {
            options.remove(CDC, "true");
        }
        return options;
    }

    static Table applyOptions(Table table, List<Property> properties) {
        Table newTable = table;
        for (Property property : properties) {
            newTable = applyOption(newTable, property);
        }
        return newTable;
    }

    /** Returns the number of buckets of a new view. Its keys depend on it, so {@link #applyOptions} cannot change it. */
    static int parseBucketCount(List<Property> properties) {
        for (Property property : properties) {
            if (property.name().equals(BUCKETS)) {
                return PropertyValues.getInteger(property, 1, MAX_BUCKET_COUNT);
            }
        }
        return 1;
    }

    /**
     * Returns whether a new view references large cells. Its rows depend on it, so {@link #applyOptions} cannot change it.
     *
     * <p>References save the disk space and the writes of the copies. They are off by default, because a read that meets a changed
     * value no longer shows one snapshot of the view. They suit large values that seldom change. See journal/design/view-references.md.
     */
    static boolean parseLargeCells(List<Property> properties) {
        for (Property property : properties) {
            if (property.name().equals(LARGE_CELLS)) {
                return isReference(property);
            }
        }
        return false;
    }

    private static Table applyOption(Table table, Property property) {
        return switch (property.name()) {
            case CDC -> applyCdc(table, property);
            case ChangeStreams.RETENTION_OPTION -> {
                checkBaseTable(table);
                yield putOption(
                        table,
                        property.name(),
                        String.valueOf(PropertyValues.getInteger(property, 1, MAX_TTL_SECONDS)));
            }
            case DEFAULT_TIME_TO_LIVE -> applyDefaultTtl(table, property);
            case MAX_STALENESS ->
                table.withView(getView(table, property).withMaxStalenessMillis(parseMaxStalenessMillis(property)));
            case BUCKETS -> {
                if (getView(table, property).bucketCount() != PropertyValues.getInteger(property)) {
                    throw createInvalid("the buckets of a view cannot change; create another view");
                }
                yield table;
            }
            case LARGE_CELLS -> {
                if (getView(table, property).referencesLargeCells() != isReference(property)) {
                    throw createInvalid("the large_cells option of a view cannot change; create another view");
                }
                yield table;
            }
            default -> DISCARDED_OPTIONS.contains(property.name()) ? table : recordOption(table, property);
        };
    }

    private static boolean isReference(Property property) {
        return switch (PropertyValues.getText(property).toLowerCase(Locale.ROOT)) {
            case COPY -> false;
            case REFERENCE -> true;
            default -> throw PropertyValues.createTypeError(property, "'copy' or 'reference'");
        };
    }

    private static Table applyDefaultTtl(Table table, Property property) {
        int ttlSeconds = PropertyValues.getInteger(property, 0, MAX_TTL_SECONDS);
        if (table.isView() && ttlSeconds != 0) {
            throw createInvalid("the default_time_to_live of a view must be 0; its rows expire with the base table's");
        }
        if (table.isCounterTable() && ttlSeconds != 0) {
            throw createInvalid("the default_time_to_live of a counter table must be 0, got " + ttlSeconds);
        }
        return table.withDefaultTtlSeconds(ttlSeconds);
    }

    private static Table recordOption(Table table, Property property) {
        RecordedOption option = RecordedOption.findByName(property.name());
        if (option == null) {
            throw PropertyValues.createError("unknown table option " + property.name());
        }
        return putOption(table, property.name(), option.formatValue(property));
    }

    private static Table applyCdc(Table table, Property property) {
        boolean isEnabled = PropertyValues.getBoolean(property);
        if (isEnabled) {
            checkBaseTable(table);
        }
        return ChangeStreams.setEnabled(recordOption(table, property), isEnabled);
    }

    private static void checkBaseTable(Table table) {
        if (table.isView()) {
            throw createInvalid("a view has no change stream; set the cdc options on its base table");
        }
    }

    private static Table putOption(Table table, String name, String text) {
        Map<String, String> options = new TreeMap<>(table.options());
        options.put(name, text);
        return table.withOptions(options);
    }

    private static ViewDefinition getView(Table table, Property property) {
        ViewDefinition view = table.view();
        if (view == null) {
            throw PropertyValues.createError("unknown table option " + property.name() + "; only a view has it");
        }
        return view;
    }

    static long parseMaxStalenessMillis(Property property) {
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
        return duration.toMillis();
    }
}
