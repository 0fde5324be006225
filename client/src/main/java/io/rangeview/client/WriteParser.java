package io.rangeview.client;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import io.rangeview.client.ParsedWrite.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes in the text of a statement or batch. It reads only tables and keys, and validates nothing: whatever it
 * returns for an invalid statement is harmless, because that writes nothing.
 *
 * <p>It relies on the reserved words {@code INSERT}, {@code UPDATE}, {@code DELETE}, {@code FROM}, {@code WHERE}, {@code
 * AND}, {@code IN}, {@code IF} and {@code APPLY}, which no unquoted name can equal.
 */
final class WriteParser {
    private final List<String> tokens;

    /** For each token, the index of the bind marker that it starts, or -1. */
    private final int[] markerIndexes;

    private int markerCount;
    private int index;

    WriteParser(String query) {
        this.tokens = CqlTokens.splitQuery(query);
        this.markerIndexes = new int[tokens.size()];
        int braceDepth = 0;
        String previous = "";
        for (int tokenIndex = 0; tokenIndex < tokens.size(); tokenIndex++) {
            String token = tokens.get(tokenIndex);
            braceDepth += token.equals("{") ? 1 : token.equals("}") ? -1 : 0;
            // Within braces, a colon that follows a term separates a key from its value.
            boolean isNamedMarker = token.equals(":") && (braceDepth == 0 || isSymbolOf("{[(,:+-*/%", previous));
            markerIndexes[tokenIndex] = token.equals("?") || isNamedMarker ? markerCount++ : -1;
            previous = token;
        }
    }

    int getMarkerCount() {
        return markerCount;
    }

    /** Returns no write for any other statement, such as {@code GRANT} or {@code CREATE}. */
    List<ParsedWrite> parseWrites() {
        if (skipToken("TRUNCATE")) {
            if (!skipToken("TABLE")) {
                skipToken("COLUMNFAMILY");
            }
            return List.of(parseTableName());
        }
        List<ParsedWrite> writes = new ArrayList<>();
        if (isAt("BEGIN") || isAtWrite()) {
            while (index < tokens.size()) {
                if (skipToken("INSERT")) {
                    writes.add(parseInsert());
                } else if (skipToken("UPDATE") || skipToken("FROM")) {
                    writes.add(parseRestrictedWrite());
                } else {
                    index++;
                }
            }
        }
        return writes;
    }

    /**
     * Returns the table from which the statement may remove rows or columns, or null. The result of {@code DROP KEYSPACE} has an
     * empty table name.
     */
    @Nullable
    ParsedWrite parseRemoval() {
        if (isAt("TRUNCATE")) {
            return parseWrites().get(0);
        }
        boolean isDrop = skipToken("DROP");
        if (!isDrop && !skipToken("ALTER")) {
            return null;
        }
        boolean isKeyspace = isDrop && (skipToken("KEYSPACE") || skipToken("SCHEMA"));
        if (!isKeyspace && !skipToken("TABLE") && !skipToken("COLUMNFAMILY")) {
            return null;
        }
        if (skipToken("IF")) {
            skipToken("EXISTS");
        }
        return isKeyspace ? new ParsedWrite(parseName(), CqlIdentifier.fromInternal("")) : parseTableName();
    }

    private ParsedWrite parseInsert() {
        skipToken("INTO");
        ParsedWrite write = parseTableName();
        List<CqlIdentifier> columns = new ArrayList<>();
        if (skipToken("(")) {
            do {
                columns.add(parseName());
            } while (skipToken(","));
        }
        if (skipToken(")") && skipToken("VALUES") && skipToken("(")) {
            List<Term> terms = parseTerms();
            for (int column = 0; column < Math.min(columns.size(), terms.size()); column++) {
                write.termsByColumn.put(columns.get(column), List.of(terms.get(column)));
            }
        }
        return write;
    }

    private ParsedWrite parseRestrictedWrite() {
        ParsedWrite write = parseTableName();
        while (index < tokens.size() && !isAt("WHERE")) {
            index++;
        }
        while (skipToken("WHERE") || skipToken("AND")) {
            // Parentheses around a restriction or its columns hide them, so the write counts for the whole table.
            if (!isAt("(")) {
                CqlIdentifier column = parseName();
                if (skipToken("=")) {
                    write.termsByColumn.put(column, List.of(parseTerm()));
                } else if (skipToken("IN") && skipToken("(")) {
                    write.termsByColumn.put(column, parseTerms());
                }
            }
            skipTerm();
        }
        return write;
    }

    /** Reads the rest of a list in parentheses. */
    private List<Term> parseTerms() {
        List<Term> terms = new ArrayList<>();
        do {
            terms.add(parseTerm());
        } while (skipToken(","));
        skipToken(")");
        return terms;
    }

    private Term parseTerm() {
        int start = index;
        skipTerm();
        int tokenCount = index - start;
        if (tokenCount == 1) {
            int markerIndex = markerIndexes[start];
            return new Term(markerIndex, null, markerIndex < 0 ? tokens.get(start) : null);
        }
        if (tokenCount == 2 && tokens.get(start).equals(":")) {
            return new Term(markerIndexes[start], toIdentifier(tokens.get(start + 1)), null);
        }
        if (tokenCount == 2 && tokens.get(start).equals("-") && markerIndexes[start + 1] < 0) {
            return new Term(-1, null, "-" + tokens.get(start + 1));
        }
        return Term.EXPRESSION;
    }

    private void skipTerm() {
        for (int depth = 0; index < tokens.size(); index++) {
            String token = tokens.get(index);
            if (depth == 0 && (isSymbolOf(",);", token) || isAt("AND") || isAt("IF") || isAt("APPLY") || isAtWrite())) {
                return;
            }
            depth += isSymbolOf("([{", token) ? 1 : isSymbolOf(")]}", token) ? -1 : 0;
        }
    }

    private ParsedWrite parseTableName() {
        CqlIdentifier name = parseName();
        return skipToken(".") ? new ParsedWrite(name, parseName()) : new ParsedWrite(null, name);
    }

    private CqlIdentifier parseName() {
        return toIdentifier(index < tokens.size() ? tokens.get(index++) : "");
    }

    /** {@link CqlIdentifier#fromCql} would refuse the words that only other servers reserve. */
    private static CqlIdentifier toIdentifier(String token) {
        return token.length() > 1 && token.startsWith("\"")
                ? CqlIdentifier.fromInternal(
                        token.substring(1, token.length() - 1).replace("\"\"", "\""))
                : CqlIdentifier.fromInternal(token.toLowerCase(Locale.ROOT));
    }

    private static boolean isSymbolOf(String symbols, String token) {
        return token.length() == 1 && symbols.contains(token);
    }

    private boolean isAtWrite() {
        return isAt("INSERT") || isAt("UPDATE") || isAt("DELETE");
    }

    private boolean isAt(String token) {
        return index < tokens.size() && tokens.get(index).equalsIgnoreCase(token);
    }

    private boolean skipToken(String token) {
        boolean isPresent = isAt(token);
        index += isPresent ? 1 : 0;
        return isPresent;
    }
}
