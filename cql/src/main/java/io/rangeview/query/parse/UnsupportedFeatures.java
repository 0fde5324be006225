package io.rangeview.query.parse;

import org.jspecify.annotations.Nullable;

/** The features that Rangeview omits by design, each with what to use instead. */
public final class UnsupportedFeatures {

    public static final String USER_FUNCTIONS = "user-defined functions and aggregates; compute in the client";
    public static final String TEXT_SEARCH =
            "text search; an index matches whole values, so store the normalized text or a set of its words";

    private UnsupportedFeatures() {}

    /** Returns the feature of SQL that {@code word} starts, for a statement that has a syntax error there. Both words are in upper case. */
    static @Nullable String findSqlFeature(String previousWord, String word) {
        return switch (word) {
            case "OR" -> "OR; use IN for one column, or one query or view for each alternative";
            case "UNIQUE" -> "unique constraints; make the value the key of a table, and insert it with IF NOT EXISTS";
            case "FOREIGN", "REFERENCES" -> "foreign keys; a logged batch changes several tables together";
            case "JOIN", "INNER", "LEFT", "RIGHT", "CROSS" -> "joins; read each table, or store the columns in one";
            case "HAVING" -> "HAVING; filter the groups in the client";
            case "OFFSET" -> "OFFSET; continue with the paging state, or after the last key";
            case "SELECT" -> previousWord.equals("(") ? "subqueries; send two queries" : null;
            case "TO" ->
                previousWord.equals("RENAME") ? "renaming a table; export it and import it into a new one" : null;
            default -> null;
        };
    }
}
