package io.rangeview.query.parse;

/** @param usesClientKeyspace whether the text has an unqualified table name */
public record ParsedStatement(Statement statement, int tokenCount, boolean usesClientKeyspace) {
    /** Returns whether the statement holds a password, so that it must not be cached. */
    public boolean hasPassword() {
        return statement instanceof RoleStatement.CreateRole || statement instanceof RoleStatement.AlterRole;
    }
}
