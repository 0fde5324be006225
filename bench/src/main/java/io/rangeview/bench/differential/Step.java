package io.rangeview.bench.differential;

import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One request of a scenario.
 *
 * @param statements one, or the statements of a {@code BATCH} message. Values that can be bound are in «guillemets»
 * @param isPrepared whether the marked values are bound, rather than sent as literals
 * @param expiresAfterSeconds the TTL of what the request writes if the scenario waits for its expiry, otherwise 0
 */
public record Step(Kind kind, List<String> statements, boolean isPrepared, int expiresAfterSeconds) {
    /** How the statements are sent. */
    public enum Kind {
        STATEMENT,
        LOGGED_BATCH,
        UNLOGGED_BATCH,
        COUNTER_BATCH
    }

    /** A marked value that is left unset when it is bound, and is null otherwise. */
    static final String UNSET = "unset";

    private static final Pattern MARKED_VALUE = Pattern.compile("«([^»]*)»");

    public static Step ofStatement(String statement) {
        return new Step(Kind.STATEMENT, List.of(statement), false, 0);
    }

    /** Leaves a literal with a nested set or map unmarked, because Cassandra does not sort those when they are bound, and one with a quoted field name, which the driver cannot parse. */
    static String markValue(String literal) {
        boolean isBindable =
                literal.startsWith("'") || (literal.lastIndexOf('{') <= 0 && !literal.contains("\"Area\""));
        return isBindable ? "«" + literal + "»" : literal;
    }

    static String formatWithLiterals(String statement) {
        return MARKED_VALUE.matcher(statement.replace(markValue(UNSET), "null")).replaceAll("$1");
    }

    static String formatWithMarkers(String statement) {
        return MARKED_VALUE.matcher(statement).replaceAll("?");
    }

    static List<String> listValues(String statement) {
        return MARKED_VALUE
                .matcher(statement)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** Waits until the values that this step wrote with a short TTL have expired. */
    public void waitForExpiry() {
        try {
            Thread.sleep(Duration.ofSeconds(expiresAfterSeconds == 0 ? 0 : expiresAfterSeconds + 1));
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for a TTL", exception);
        }
    }

    @Override
    public String toString() {
        String text = statements.stream()
                .map(statement -> isPrepared ? statement : formatWithLiterals(statement))
                .collect(Collectors.joining("; "));
        return kind == Kind.STATEMENT ? text : kind + " message: " + text;
    }
}
