package io.rangeview.schema;

import java.util.regex.Pattern;

/** Writes the names of keyspaces, tables, columns and types as CQL text. */
public final class Names {
    private static final Pattern UNQUOTED_NAME = Pattern.compile("[a-z][a-z0-9_]*");

    /** The words that Rangeview or Cassandra does not accept as an identifier. */
    private static final Pattern RESERVED_WORD = Pattern.compile(
            "add|allow|alter|and|apply|as|asc|authorize|batch|begin|by|columnfamily|create|delete|desc|describe|drop"
                    + "|entries|execute|false|from|full|grant|if|in|index|infinity|insert|into|is|keyspace|limit"
                    + "|materialized|modify|nan|norecursive|not|null|of|on|or|order|primary|rename|revoke|schema|select"
                    + "|set|table|to|token|true|truncate|unlogged|update|use|using|view|where|with");

    private Names() {}

    /** Quotes {@code name} if it needs quotes. */
    public static String formatName(String name) {
        boolean needsQuotes = !UNQUOTED_NAME.matcher(name).matches()
                || RESERVED_WORD.matcher(name).matches();
        return needsQuotes ? '"' + name.replace("\"", "\"\"") + '"' : name;
    }
}
