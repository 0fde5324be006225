package io.rangeview.cli.shell;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.RelationMetadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedSet;
import java.util.StringTokenizer;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists what may follow at the prompt, judged by the previous word: the first word of a statement, a keyspace, a table,
 * or else keywords and the columns of the tables that the statement names.
 */
record NameCompleter(
        Collection<KeyspaceMetadata> keyspaces, @Nullable CqlIdentifier currentKeyspace) {
    /** The characters that end a word. A qualified name is one word. */
    static final String DELIMITERS = " \t\r\n(),;=<>[]{}";

    private static final List<String> FIRST_WORDS = splitWords(
            "ALTER APPLY BEGIN CONSISTENCY CREATE DELETE DESCRIBE DROP EXIT EXPAND GRANT HELP INSERT LIST PAGING"
                    + " REVOKE SELECT TRACING TRUNCATE UPDATE USE");
    private static final List<String> KEYWORDS = splitWords(
            "ADD ALLOW AND ASC BATCH BY CLUSTERING CONTAINS DELETE DESC DISTINCT EXISTS FILTERING FROM GROUP IF IN INSERT INTO IS"
                    + " JSON KEY KEYSPACE LIMIT MATERIALIZED NOT NULL ORDER PARTITION PASSWORD PER PRIMARY ROLE SELECT SET"
                    + " STATIC TABLE TIMESTAMP TOKEN TTL TYPE UNLOGGED UPDATE USING VALUES VIEW WHERE WITH WRITETIME");
    private static final List<String> DESCRIBE_TARGETS =
            splitWords("CLUSTER KEYSPACE KEYSPACES MATERIALIZED SCHEMA TABLE TABLES TYPE TYPES");
    private static final Set<String> WORDS_BEFORE_TABLE = Set.of("FROM", "INTO", "UPDATE", "TABLE", "VIEW", "TRUNCATE");

    /** {@code wordOffset} is where the word to complete starts in {@code input}. */
    SortedSet<String> listCandidates(String input, int wordOffset) {
        String prefix = input.substring(0, wordOffset);
        List<String> earlierWords = splitWords(prefix.substring(prefix.lastIndexOf(';') + 1));
        if (earlierWords.isEmpty()) {
            return new TreeSet<>(FIRST_WORDS);
        }
        String previousWord = earlierWords.getLast().toUpperCase(Locale.ROOT);
        SortedSet<String> candidates = new TreeSet<>();
        if (previousWord.equals("USE") || previousWord.equals("KEYSPACE")) {
            keyspaces.forEach(keyspace -> candidates.add(keyspace.getName().asCql(true)));
        } else if (previousWord.equals("CONSISTENCY")) {
            candidates.addAll(List.of("LOCAL_QUORUM", "SERIAL"));
        } else if (earlierWords.size() == 1 && previousWord.startsWith("DESC")) {
            candidates.addAll(DESCRIBE_TARGETS);
            listTables().forEach(table -> candidates.addAll(listNames(table)));
        } else if (WORDS_BEFORE_TABLE.contains(previousWord)) {
            listTables().forEach(table -> candidates.addAll(listNames(table)));
        } else {
            candidates.addAll(KEYWORDS);
            List<String> words = splitWords(input);
            listTables().stream()
                    .filter(table -> listNames(table).stream()
                            .anyMatch(name -> words.stream().anyMatch(name::equalsIgnoreCase)))
                    .flatMap(table -> table.getColumns().keySet().stream())
                    .forEach(column -> candidates.add(column.asCql(true)));
        }
        return candidates;
    }

    private List<RelationMetadata> listTables() {
        List<RelationMetadata> tables = new ArrayList<>();
        for (KeyspaceMetadata keyspace : keyspaces) {
            tables.addAll(keyspace.getTables().values());
            tables.addAll(keyspace.getViews().values());
        }
        return tables;
    }

    private List<String> listNames(RelationMetadata table) {
        String name = table.getName().asCql(true);
        String qualifiedName = table.getKeyspace().asCql(true) + "." + name;
        return table.getKeyspace().equals(currentKeyspace) ? List.of(name, qualifiedName) : List.of(qualifiedName);
    }

    private static List<String> splitWords(String text) {
        return Collections.list(new StringTokenizer(text, DELIMITERS)).stream()
                .map(String.class::cast)
                .toList();
    }
}
