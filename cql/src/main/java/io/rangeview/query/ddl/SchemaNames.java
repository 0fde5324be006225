package io.rangeview.query.ddl;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.TableName;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.schema.Schema;
import java.util.regex.Pattern;

/** Checks the names of new keyspaces, tables and views. */
final class SchemaNames {
    private static final Pattern VALID_NAME = Pattern.compile("\\w+");

    private SchemaNames() {}

    static void checkSyntax(String name, int maxLength) {
        if (name.length() > maxLength || !VALID_NAME.matcher(name).matches()) {
            throw QueryException.createInvalid(
                    "the name " + name + " must have 1 to " + maxLength + " ASCII letters, digits or underscores");
        }
    }

    /** Returns whether {@code name} is unused. If it is used, the statement must have {@code IF NOT EXISTS}. */
    static boolean checkNewTableName(Schema schema, TableName name, boolean isConditional) {
        checkSyntax(name.name(), QueryLimits.MAX_TABLE_NAME_LENGTH);
        SchemaLookup.checkKeyspaceExists(schema, name.keyspace());
        boolean isUnused = schema.findTable(name.keyspace(), name.name()) == null;
        if (!isUnused && !isConditional) {
            throw new QueryException.AlreadyExists(name.keyspace(), name.name());
        }
        return isUnused;
    }
}
