package io.rangeview.cluster.role;

import org.jspecify.annotations.Nullable;

/**
 * A permission on one keyspace.
 *
 * @param keyspace null for all keyspaces
 */
public record Grant(Permission permission, @Nullable String keyspace) {
    /** Allows everything. */
    public static final Grant CLUSTER_ADMIN = new Grant(Permission.ADMIN, null);
}
