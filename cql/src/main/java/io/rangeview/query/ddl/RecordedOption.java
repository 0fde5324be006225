package io.rangeview.query.ddl;

import io.rangeview.query.parse.Property;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table option of Cassandra 3 to 5 that has no effect, except for {@link #CDC}. The schema records it for {@code DESCRIBE} and for drivers,
 * which see Cassandra's default where a table does not set it.
 */
public enum RecordedOption {
    ADDITIONAL_WRITE_POLICY(Kind.TEXT, "'99p'"),
    ALLOW_AUTO_SNAPSHOT(Kind.BOOLEAN, "true"),
    BLOOM_FILTER_FP_CHANCE(Kind.DOUBLE, "0.01"),
    CACHING(Kind.MAP, "{'keys': 'ALL', 'rows_per_partition': 'NONE'}"),
    CDC(Kind.BOOLEAN, "false"),
    COMMENT(Kind.TEXT, "''"),
    COMPACTION(Kind.MAP, "{'class': 'org.apache.cassandra.db.compaction.SizeTieredCompactionStrategy'}"),
    COMPRESSION(Kind.MAP, "{'chunk_length_in_kb': '16', 'class': 'org.apache.cassandra.io.compress.LZ4Compressor'}"),
    CRC_CHECK_CHANCE(Kind.DOUBLE, "1.0"),
    DCLOCAL_READ_REPAIR_CHANCE(Kind.DOUBLE, "0.0"),
    GC_GRACE_SECONDS(Kind.INT, "864000"),
    INCREMENTAL_BACKUPS(Kind.BOOLEAN, "true"),
    MAX_INDEX_INTERVAL(Kind.INT, "2048"),
    MEMTABLE(Kind.TEXT, "'default'"),
    MEMTABLE_FLUSH_PERIOD_IN_MS(Kind.INT, "0"),
    MIN_INDEX_INTERVAL(Kind.INT, "128"),
    READ_REPAIR(Kind.TEXT, "'BLOCKING'"),
    READ_REPAIR_CHANCE(Kind.DOUBLE, "0.0"),
    SPECULATIVE_RETRY(Kind.TEXT, "'99p'");

    private enum Kind {
        TEXT,
        BOOLEAN,
        INT,
        DOUBLE,
        MAP
    }

    private final Kind kind;
    private final String defaultText;

    RecordedOption(Kind kind, String defaultText) {
        this.kind = kind;
        this.defaultText = defaultText;
    }

    static @Nullable RecordedOption findByName(String cqlName) {
        for (RecordedOption option : values()) {
            if (option.getCqlName().equals(cqlName)) {
                return option;
            }
        }
        return null;
    }

    public String getCqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the CQL type of the option's column in {@code system_schema}. */
    public String getTypeName() {
        return kind == Kind.MAP ? "frozen<map<text, text>>" : kind.name().toLowerCase(Locale.ROOT);
    }

    /** Returns the option's value in {@code table}, encoded as {@link #getTypeName}. */
    public byte[] encodeValue(Table table) {
        String text = TableOptions.getVisibleOptions(table).getOrDefault(getCqlName(), defaultText);
        return switch (kind) {
            case TEXT -> Values.encodeText(OptionText.parseStrings(text).getFirst());
            case BOOLEAN -> Values.encodeBoolean(Boolean.parseBoolean(text));
            case INT -> Values.encodeInt(Integer.parseInt(text));
            case DOUBLE -> Values.encodeDouble(Double.parseDouble(text));
            case MAP ->
                Values.encodeMap(completeEntries(OptionText.parseStrings(text)).entrySet().stream()
                        .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                        .map(Values::encodeText)
                        .toList());
        };
    }

    /** Checks the value of {@code property}, and returns its canonical text. */
    String formatValue(Property property) {
        return switch (kind) {
            case TEXT -> OptionText.quoteText(PropertyValues.getText(property));
            case BOOLEAN -> String.valueOf(PropertyValues.getBoolean(property));
            case INT -> String.valueOf(PropertyValues.getInteger(property));
            case DOUBLE -> String.valueOf(PropertyValues.getDouble(property));
            case MAP -> OptionText.formatMap(PropertyValues.getMap(property));
        };
    }

    /** Returns the sub-options as Cassandra reports them: with its defaults, and with the full name of a class. */
    private Map<String, String> completeEntries(List<String> keysAndValues) {
        Map<String, String> entries = new TreeMap<>();
        for (int index = 0; index < keysAndValues.size(); index += 2) {
            entries.put(keysAndValues.get(index), keysAndValues.get(index + 1));
        }
        String packagePrefix = switch (this) {
            case COMPACTION -> "org.apache.cassandra.db.compaction.";
            case COMPRESSION -> "org.apache.cassandra.io.compress.";
            default -> "";
        };
        entries.computeIfPresent("class", (_, name) -> name.matches("\\w+") ? packagePrefix + name : name);
        Map<String, String> defaultEntries = switch (this) {
            case CACHING -> Map.of("keys", "NONE", "rows_per_partition", "NONE");
            case COMPACTION -> Map.of("max_threshold", "32", "min_threshold", "4");
            default -> "false".equalsIgnoreCase(entries.get("enabled")) ? Map.of() : Map.of("chunk_length_in_kb", "16");
        };
        defaultEntries.forEach(entries::putIfAbsent);
        return entries;
    }
}
