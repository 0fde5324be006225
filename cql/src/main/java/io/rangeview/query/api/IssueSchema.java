package io.rangeview.query.api;

import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;

/** Identifies the schema that a node had when a late request was issued. */
public record IssueSchema(long version, int nextTableId) {
    public static final IssueSchema NOT_LATE = new IssueSchema(Long.MAX_VALUE, Integer.MAX_VALUE);

    /** Of a request that is so late that a range may have forgotten its retry. */
    public static final IssueSchema EXPIRED = new IssueSchema(-1, 0);

    /** Returns whether {@code table} of {@code schema} may have been created, truncated or altered since. */
    public boolean precedesChange(Schema schema, Table table) {
        return table.id() >= nextTableId
                || Math.max(schema.getPlanVersion(table.id()), schema.getDropVersion(table)) > version;
    }
}
