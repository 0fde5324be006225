package io.rangeview.schema;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/** Adds {@link Removal}s to a schema version that is not committed yet, and releases them. */
public final class Removals {
    /** A table that is truncated in a loop must not displace the removals of other tables. */
    public static final int MAX_COUNT_PER_TABLE = 16;

    private Removals() {}

    /** Returns {@code newSchema} with a removal of the tables that only {@code oldSchema} has, if one is a base table. */
    public static Schema retainRemovedTables(Schema oldSchema, Schema newSchema, long nowMillis) {
        List<Table> tables = oldSchema.tables().stream()
                .filter(table -> newSchema.findTable(table.id()) == null)
                .toList();
        Table baseTable =
                tables.stream().filter(table -> !table.isView()).findFirst().orElse(null);
        if (baseTable == null) {
            return newSchema;
        }
        List<Removal> removals = new ArrayList<>(newSchema.removals());
        List<Removal> earlierRemovals = removals.stream()
                .filter(removal -> removal.findBaseTable(baseTable.getQualifiedName()) != null)
                .filter(removal -> removal.listBaseTables().size() == 1)
                .toList();
        if (earlierRemovals.size() >= MAX_COUNT_PER_TABLE) {
            removals.remove(earlierRemovals.getFirst());
        }
        Keyspace keyspace = requireNonNull(oldSchema.findKeyspace(baseTable.keyspace()));
        removals.add(new Removal(getCause(baseTable, newSchema), keyspace, tables, nowMillis));
        return newSchema.replaceRemovals(removals);
    }

    /** Returns {@code newSchema} with the {@link Removal#droppedTypeNames} of its removals updated. */
    public static Schema recordDroppedTypes(Schema newSchema) {
        return newSchema.replaceRemovals(newSchema.removals().stream()
                .map(removal -> removal.withDroppedTypes(newSchema))
                .toList());
    }

    /** Returns the next version of {@code schema} without the retained tables of {@code tableIds}, or {@code schema} if it has none. */
    public static Schema releaseTables(Schema schema, Set<Integer> tableIds) {
        return changeRemovals(schema, excludeTables(schema.removals(), tableIds::contains));
    }

    private static Schema changeRemovals(Schema schema, List<Removal> removals) {
        return removals.equals(schema.removals())
                ? schema
                : schema.withTables(schema.tables()).replaceRemovals(removals);
    }

    /** Returns the next version of {@code schema} with {@code nowMillis} for each unknown time, or {@code schema} if it has none. */
    public static Schema replaceUnknownTimes(Schema schema, long nowMillis) {
        List<Removal> removals = schema.removals().stream()
                .map(removal -> removal.timeMillis() == Removal.UNKNOWN_TIME_MILLIS
                        ? new Removal(
                                removal.cause(),
                                removal.keyspace(),
                                removal.tables(),
                                nowMillis,
                                removal.droppedTypeNames())
                        : removal)
                .toList();
        return changeRemovals(schema, removals);
    }

    static List<Removal> excludeTables(List<Removal> removals, IntPredicate isExcluded) {
        return removals.stream()
                .map(removal -> removal.withoutBaseTables(isExcluded))
                .filter(removal -> !removal.tables().isEmpty())
                .toList();
    }

    private static Removal.Cause getCause(Table removedTable, Schema newSchema) {
        if (newSchema.findKeyspace(removedTable.keyspace()) == null) {
            return Removal.Cause.DROP_KEYSPACE;
        }
        return newSchema.findTable(removedTable.keyspace(), removedTable.name()) == null
                ? Removal.Cause.DROP_TABLE
                : Removal.Cause.TRUNCATE;
    }
}
