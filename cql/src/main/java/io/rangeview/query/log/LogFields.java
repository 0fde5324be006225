package io.rangeview.query.log;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.plan.Failures;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Formats the {@code name=value} fields of a log line. */
final class LogFields {
    private static final int MAX_TEXT_LENGTH = 2000;

    /** Control and format characters, line separators and unpaired surrogates. */
    private static final Pattern UNPRINTABLE_CHARACTER = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

    private LogFields() {}

    /** Truncates and quotes a client's text, so that it can neither end its field or line nor control a terminal. */
    static String quoteText(String text) {
        String prefix = text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
        String escapedText = UNPRINTABLE_CHARACTER
                .matcher(prefix.replace("\\", "\\\\").replace("\"", "\\\""))
                .replaceAll(match -> "\\\\u%04x".formatted(match.group().codePointAt(0)));
        return "\"" + escapedText + "\"";
    }

    /** {@code roleName} is null for a client that has not logged in. */
    static String formatClient(@Nullable String roleName, String clientAddress) {
        return "role=" + (roleName == null ? "-" : quoteText(roleName)) + " client=" + clientAddress;
    }

    /** Returns {@code ok}, or the kind of {@code failure}. Its message is left out, because that may quote a value. */
    static String formatOutcome(@Nullable Throwable failure) {
        if (failure == null) {
            return "ok";
        }
        return Failures.getCause(failure) instanceof QueryException exception
                ? exception.getKind().name().toLowerCase(Locale.ROOT)
                : "server_error";
    }
}
