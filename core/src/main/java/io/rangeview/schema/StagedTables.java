package io.rangeview.schema;

import java.util.List;
import java.util.function.LongPredicate;

/**
 * The tables that a restore is filling. Replicas store them like any other, but no client can see or name them. Their
 * keyspace is not in the schema: its name holds the id of the job, and is no valid identifier.
 */
public final class StagedTables {
    private static final String KEYSPACE_PREFIX = "restore:";

    private StagedTables() {}

    public static boolean isStaged(Table table) {
        return table.keyspace().startsWith(KEYSPACE_PREFIX);
    }

    public static String getKeyspaceName(long jobId) {
        return KEYSPACE_PREFIX + jobId;
    }

    public static List<Table> listTables(Schema schema, long jobId) {
        return schema.tables().stream()
                .filter(table -> table.keyspace().equals(getKeyspaceName(jobId)))
                .toList();
    }

    /** Returns {@code schema}, or its next version without the tables of the jobs that are not {@code isUnfinished}. */
    public static Schema dropAbandonedTables(Schema schema, LongPredicate isUnfinished) {
        List<Table> tables = schema.tables().stream()
                .filter(table -> !isStaged(table)
                        || isUnfinished.test(Long.parseLong(table.keyspace().substring(KEYSPACE_PREFIX.length()))))
                .toList();
        return tables.size() == schema.tables().size() ? schema : schema.withTables(tables);
    }
}
