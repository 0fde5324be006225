package io.rangeview.schema;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The tables that one {@code DROP} or {@code TRUNCATE} has removed. While the schema lists the removal, base replicas <em>retain</em> their
 * rows under the old table ids, and no request can name them. Views keep only their definitions.
 *
 * @param keyspace as it was before the statement
 * @param tables base tables and their views
 * @param timeMillis the cluster time of the statement
 */
public record Removal(Cause cause, Keyspace keyspace, List<Table> tables, long timeMillis) {
    public enum Cause {
        DROP_TABLE,
        DROP_KEYSPACE,
        TRUNCATE
    }

    public Removal {
        tables = List.copyOf(tables);
    }

    public List<Table> listBaseTables() {
        return tables.stream().filter(table -> !table.isView()).toList();
    }

    public @Nullable Table findBaseTable(String qualifiedName) {
        return listBaseTables().stream()
                .filter(table -> table.getQualifiedName().equals(qualifiedName))
                .findFirst()
                .orElse(null);
    }

    /** Returns this removal without the base tables whose ids match {@code isExcluded}, and without their views. */
    Removal withoutBaseTables(IntPredicate isExcluded) {
        List<Table> remainingTables = tables.stream()
                .filter(table -> !isExcluded.test(
                        table.view() == null ? table.id() : table.view().baseTableId()))
                .toList();
        return remainingTables.size() == tables.size()
                ? this
                : new Removal(cause, keyspace, remainingTables, timeMillis);
    }
}
