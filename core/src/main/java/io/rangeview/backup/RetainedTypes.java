package io.rangeview.backup;

import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.Removal;
import io.rangeview.schema.Schema;
import io.rangeview.schema.TupleType;
import io.rangeview.schema.UserType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A {@link Removal} whose user types fit the current schema. A type has got another name if its tables cannot use the current type of its
 * name, as when that would add a field to a partition key.
 *
 * @param newTypeNames qualified
 */
record RetainedTypes(Removal removal, List<String> newTypeNames) {
    private static final String NAME_SUFFIX = "_old";

    /** Renames the types of the tables that {@code options} selects, until none conflicts with {@code schema}. */
    static RetainedTypes resolveConflicts(Removal removal, BackupOptions options, Schema schema) {
        var types = new RetainedTypes(removal, List.of());
        while (true) {
            UserType type = new RestorePlan(types.removal, options).findConflictingType(schema);
            if (type == null) {
                return types;
            }
            types = types.withRenamedType(type);
        }
    }

    private RetainedTypes withRenamedType(UserType oldType) {
        String newName = findUnusedName(oldType.name());
        UnaryOperator<CqlType> mapper = type -> renameType(type, oldType, newName);
        List<String> names = new ArrayList<>(newTypeNames);
        names.remove(oldType.getQualifiedName());
        names.add(oldType.keyspace() + "." + newName);
        return new RetainedTypes(removal.mapTypes(mapper), names);
    }

    private String findUnusedName(String name) {
        return removal.keyspace().findUserType(name) == null ? name : findUnusedName(name + NAME_SUFFIX);
    }

    private static CqlType renameType(CqlType type, UserType oldType, String newName) {
        return mapUserTypes(
                type,
                userType -> oldType.hasSameName(userType)
                        ? new UserType(
                                userType.keyspace(),
                                newName,
                                userType.fieldNames(),
                                userType.fieldTypes(),
                                userType.isFrozen())
                        : userType);
    }

    /** Applies {@code mapper} to each user type in {@code type}, innermost first. */
    static CqlType mapUserTypes(CqlType type, UnaryOperator<UserType> mapper) {
        List<CqlType> subtypes = type.getSubtypes().stream()
                .map(subtype -> mapUserTypes(subtype, mapper))
                .toList();
        return switch (type) {
            case UserType userType ->
                mapper.apply(new UserType(
                        userType.keyspace(), userType.name(), userType.fieldNames(), subtypes, userType.isFrozen()));
            case CollectionType collection -> new CollectionType(collection.kind(), subtypes, collection.isFrozen());
            case TupleType _ -> new TupleType(subtypes);
            default -> type;
        };
    }
}
