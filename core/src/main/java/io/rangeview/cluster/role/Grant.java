package io.rangeview.cluster.role;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import org.jspecify.annotations.Nullable;

/**
 * A permission on a resource.
 *
 * @param keyspace null for all keyspaces
 * @param table the name of a table or view, or null for the whole keyspace
 */
public record Grant(
        Permission permission,
        @Nullable String keyspace,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String table) {
    /** Allows everything. */
    public static final Grant CLUSTER_ADMIN = new Grant(Permission.ADMIN, null);

    public Grant(Permission permission, @Nullable String keyspace) {
        this(permission, keyspace, null);
    }

    public boolean coversGrant(Grant other) {
        return (permission == other.permission || permission == Permission.ADMIN)
                && (keyspace == null || keyspace.equals(other.keyspace))
                && (table == null || table.equals(other.table));
    }

    public boolean hasResourceIn(Schema schema) {
        return keyspace == null
                || (table == null ? schema.findKeyspace(keyspace) != null : schema.findTable(keyspace, table) != null);
    }

    /** Returns this grant, with the new name of its view. After a swap, the name still exists, and keeps its grants. */
    public Grant followRename(Schema oldSchema, Schema newSchema) {
        if (keyspace == null || table == null || hasResourceIn(newSchema)) {
            return this;
        }
        Table oldTable = oldSchema.findTable(keyspace, table);
        Table newTable = oldTable != null && oldTable.isView() ? newSchema.findTable(oldTable.id()) : null;
        return newTable == null ? this : new Grant(permission, keyspace, newTable.name());
    }

    /** Returns whether the keyspace or table of this name may have been dropped and created again between the two schemas. */
    public boolean mayNameReplacedResource(Schema oldSchema, Schema newSchema) {
        if (keyspace == null) {
            return false;
        }
        if (table == null) {
            // Names share drop versions. The drop of a keyspace also drops each of its tables, so one that was never
            // dropped excludes it.
            return newSchema.getKeyspaceDropVersion(keyspace) > oldSchema.version()
                    && oldSchema.listNamedTables().stream()
                            .filter(oldTable -> oldTable.keyspace().equals(keyspace))
                            .noneMatch(oldTable -> newSchema.findTable(keyspace, oldTable.name()) != null
                                    && newSchema.getDropVersion(oldTable) <= oldSchema.version());
        }
        Table oldTable = oldSchema.findTable(keyspace, table);
        Table newTable = newSchema.findTable(keyspace, table);
        return oldTable != null
                && newTable != null
                && oldTable.id() != newTable.id()
                && newSchema.getDropVersion(newTable) > oldSchema.version();
    }

    /** Returns this grant, with its base table in place of a view. */
    public Grant toBaseTable(Schema schema) {
        Table view = keyspace == null || table == null ? null : schema.findTable(keyspace, table);
        return view != null && view.isView()
                ? new Grant(permission, keyspace, schema.getBaseTable(view).name())
                : this;
    }

    public String describeResource() {
        if (keyspace == null) {
            return "all keyspaces";
        }
        return table == null ? "keyspace " + keyspace : "table " + keyspace + "." + table;
    }

    public String formatGrant() {
        if (keyspace == null) {
            return permission + " ON ALL KEYSPACES";
        }
        return permission + (table == null ? " ON KEYSPACE " + keyspace : " ON TABLE " + keyspace + "." + table);
    }
}
