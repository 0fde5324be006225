package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.SchemaStatement.Alteration;
import io.rangeview.query.parse.TableName;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.query.term.TypeResolver;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.TypeRules;
import io.rangeview.schema.UserType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code CREATE TYPE}, {@code ALTER TYPE} and {@code DROP TYPE}. */
final class TypeChanges {
    private TypeChanges() {}

    static Schema createType(Schema schema, SchemaStatement.CreateType statement) {
        TableName name = statement.type();
        Keyspace keyspace = SchemaLookup.getKeyspace(schema, name.keyspace());
        if (keyspace.findUserType(name.name()) != null) {
            if (statement.isConditional()) {
                return schema;
            }
            throw createInvalid("type " + name + " already exists");
        }
        if (TypeResolver.isBuiltInName(name.name())) {
            throw createInvalid(name.name() + " is the name of a built-in type");
        }
        QueryLimits.checkLimit(
                "the number of types in a keyspace", keyspace.userTypes().size() + 1L, QueryLimits.MAX_USER_TYPE_COUNT);
        UserType emptyType = new UserType(name.keyspace(), name.name(), List.of(), List.of(), false);
        return schema.withUserType(addFields(emptyType, new Alteration.Add(statement.fields(), false), keyspace));
    }

    static Schema alterType(Schema schema, SchemaStatement.AlterType statement) {
        UserType type = findType(schema, statement.type(), statement.isConditional());
        if (type == null) {
            return schema;
        }
        Keyspace keyspace = SchemaLookup.getKeyspace(schema, type.keyspace());
        UserType newType = switch (statement.alteration()) {
            case Alteration.Add add -> addFields(type, add, keyspace);
            case Alteration.Rename rename -> renameFields(type, rename);
            case Alteration.Drop _, Alteration.SetOptions _ -> throw createInvalid("ALTER TYPE takes ADD or RENAME");
        };
        if (newType.equals(type)) {
            return schema;
        }
        keyspace.userTypes().forEach(other -> TypeResolver.RULES.checkType(other.withUserType(newType)));
        for (Table table : schema.tables()) {
            if (statement.alteration() instanceof Alteration.Add) {
                TypeResolver.RULES.checkAddedFields(table, newType);
            } else {
                checkRenamedFields(table, newType);
            }
        }
        return schema.withUserType(newType)
                .replaceRemovals(schema.removals().stream()
                        .map(removal -> removal.withRenamedFields(type, newType))
                        .toList());
    }

    static Schema dropType(Schema schema, SchemaStatement.DropType statement) {
        UserType type = findType(schema, statement.type(), statement.isConditional());
        if (type == null) {
            return schema;
        }
        Keyspace keyspace = SchemaLookup.getKeyspace(schema, type.keyspace());
        List<UserType> otherTypes = new ArrayList<>(keyspace.userTypes());
        otherTypes.remove(type);
        for (UserType other : otherTypes) {
            if (other.containsType(type::hasSameName)) {
                throw createInvalid("cannot drop type " + statement.type() + ", which type " + other.name() + " uses");
            }
        }
        for (Table table : schema.tables()) {
            if (!TypeRules.listColumnsOfType(table, type).isEmpty()) {
                throw createInvalid("cannot drop type " + statement.type() + ", which table " + table.name() + " uses");
            }
        }
        return KeyspaceChanges.replaceKeyspace(schema, keyspace.withUserTypes(otherTypes));
    }

    /** Returns null only if the type does not exist and the statement {@code isConditional}. */
    private static @Nullable UserType findType(Schema schema, TableName name, boolean isConditional) {
        Keyspace keyspace = schema.findKeyspace(name.keyspace());
        UserType type = keyspace == null ? null : keyspace.findUserType(name.name());
        if (type == null && !isConditional) {
            throw createInvalid("type " + name + " does not exist");
        }
        return type;
    }

    private static UserType addFields(UserType type, Alteration.Add addition, Keyspace keyspace) {
        List<String> names = new ArrayList<>(type.fieldNames());
        List<CqlType> fieldTypes = new ArrayList<>(type.fieldTypes());
        for (SchemaStatement.ColumnDefinition field : addition.columns()) {
            if (addition.isConditional() && names.contains(field.name())) {
                continue;
            }
            checkUnusedName(field.name(), names, type);
            CqlType fieldType = TypeResolver.ofKeyspace(keyspace).resolveFieldType(field.type());
            if (field.isStatic() || fieldType.containsType(type::hasSameName)) {
                throw createInvalid(
                        "field " + field.name() + " cannot be static or contain its own type " + type.name());
            }
            names.add(field.name());
            fieldTypes.add(fieldType);
            QueryLimits.checkLimit("the number of fields", names.size(), QueryLimits.MAX_COLUMN_COUNT);
        }
        UserType newType = new UserType(type.keyspace(), type.name(), names, fieldTypes, false);
        TypeResolver.RULES.checkType(newType);
        return newType;
    }

    private static UserType renameFields(UserType type, Alteration.Rename rename) {
        List<String> names = new ArrayList<>(type.fieldNames());
        for (SchemaStatement.Renaming renaming : rename.renamings()) {
            int index = names.indexOf(renaming.oldName());
            if (index >= 0) {
                checkUnusedName(renaming.newName(), names, type);
                names.set(index, renaming.newName());
            } else if (!rename.isConditional()) {
                throw createInvalid("type " + type.name() + " has no field " + renaming.oldName());
            }
        }
        return new UserType(type.keyspace(), type.name(), names, type.fieldTypes(), false);
    }

    private static void checkUnusedName(String name, List<String> fieldNames, UserType type) {
        if (fieldNames.contains(name)) {
            throw createInvalid("field " + name + " already exists in type " + type.name());
        }
    }

    /** The text of a view's {@code WHERE} clause may name the fields. */
    private static void checkRenamedFields(Table table, UserType newType) {
        if (!TypeRules.listFiltersOfType(table, newType).isEmpty()) {
            throw createInvalid(
                    "cannot rename a field of type " + newType.name() + ", which view " + table.name() + " compares");
        }
    }
}
