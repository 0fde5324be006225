package io.rangeview.schema;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A namespace of tables and user types. {@code replication} and {@code hasDurableWrites} are recorded for clients and
 * have no effect.
 *
 * @param userTypes not frozen, in the order of creation
 */
public record Keyspace(
        String name, Map<String, String> replication, boolean hasDurableWrites, List<UserType> userTypes) {
    public Keyspace {
        replication = Collections.unmodifiableMap(new TreeMap<>(replication));
        userTypes = List.copyOf(userTypes);
    }

    public Keyspace(String name, Map<String, String> replication, boolean hasDurableWrites) {
        this(name, replication, hasDurableWrites, List.of());
    }

    public @Nullable UserType findUserType(String typeName) {
        for (UserType type : userTypes) {
            if (type.name().equals(typeName)) {
                return type;
            }
        }
        return null;
    }

    public Keyspace withUserTypes(List<UserType> newUserTypes) {
        return new Keyspace(name, replication, hasDurableWrites, newUserTypes);
    }
}
