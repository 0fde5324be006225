package io.rangeview.query.parse;

import org.jspecify.annotations.Nullable;

/** @param impliedKeyspace the client's keyspace if {@code text} has an unqualified table name */
public record ParsedStatement(
        Statement statement,
        String text,
        int tokenCount,
        @Nullable String impliedKeyspace) {
    /** Returns the text without values and passwords. */
    public String formatForLog() {
        String prefix = impliedKeyspace == null ? "" : "USE " + impliedKeyspace + "; ";
        return prefix + StatementRedactor.redactText(text, statement);
    }

    @Override
    public String toString() {
        return formatForLog();
    }

    /** Returns whether the statement holds a password, so that it must not be cached. */
    public boolean hasPassword() {
        return statement instanceof RoleStatement.CreateRole || statement instanceof RoleStatement.AlterRole;
    }
}
