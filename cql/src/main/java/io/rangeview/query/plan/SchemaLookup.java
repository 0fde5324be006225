package io.rangeview.query.plan;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.TableName;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;

/** Resolves names, and throws {@link QueryException.MissingMetadata} for those that a schema lacks. */
public final class SchemaLookup {
    private SchemaLookup() {}

    public static Table getTable(Schema schema, TableName name) {
        Table table = schema.findTable(name.keyspace(), name.name());
        if (table == null) {
            checkKeyspaceExists(schema, name.keyspace());
            throw new QueryException.MissingMetadata(QueryException.Kind.INVALID, "table " + name + " does not exist");
        }
        return table;
    }

    public static Keyspace getKeyspace(Schema schema, String name) {
        Keyspace keyspace = schema.findKeyspace(name);
        if (keyspace == null) {
            throw new QueryException.MissingMetadata(
                    QueryException.Kind.INVALID, "keyspace " + name + " does not exist");
        }
        return keyspace;
    }

    public static void checkKeyspaceExists(Schema schema, String name) {
        getKeyspace(schema, name);
    }
}
