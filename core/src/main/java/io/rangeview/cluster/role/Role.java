package io.rangeview.cluster.role;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A login and its grants. */
public record Role(String name, PasswordHash passwordHash, List<Grant> grants) {
    public Role {
        grants = List.copyOf(grants);
    }

    /** Returns whether this role has {@code permission} on {@code keyspace}, or on all keyspaces if that is null. */
    public boolean hasPermission(Permission permission, @Nullable String keyspace) {
        for (Grant grant : grants) {
            boolean coversPermission = grant.permission() == permission || grant.permission() == Permission.ADMIN;
            boolean coversKeyspace =
                    grant.keyspace() == null || grant.keyspace().equals(keyspace);
            if (coversPermission && coversKeyspace) {
                return true;
            }
        }
        return false;
    }
}
