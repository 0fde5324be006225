package io.rangeview.admin.service;

import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleRequirement;
import org.jspecify.annotations.Nullable;

/**
 * The sender of an admin request.
 *
 * @param roleName null if it has not logged in
 * @param isConfirmed false if its role may have changed without this node's knowledge
 * @param requirement what its changes need when they are applied; null unless it is a stored role
 */
record Caller(
        @Nullable String roleName,
        AccessLevel accessLevel,
        boolean isConfirmed,
        @Nullable RoleRequirement requirement) {
    /** Each level includes the earlier ones. */
    enum AccessLevel {
        /** The status codes of the probes. */
        PROBE,
        /** Every GET, with the keys of rows hidden. */
        MONITOR,
        MONITOR_WITH_ROW_DATA,
        ADMIN
    }

    Caller(@Nullable String roleName, AccessLevel accessLevel) {
        this(roleName, accessLevel, true, null);
    }

    /** A role that is not confirmed can at most monitor, so that the last node of an outage stays observable. */
    static Caller createForRole(Role role, boolean isConfirmed) {
        AccessLevel level = getAccessLevel(role);
        return new Caller(
                role.name(),
                isConfirmed || level == AccessLevel.PROBE ? level : AccessLevel.MONITOR,
                isConfirmed,
                new RoleRequirement(role.name(), role.id(), Grant.CLUSTER_ADMIN));
    }

    boolean hasAccess(AccessLevel requiredLevel) {
        return accessLevel.compareTo(requiredLevel) >= 0;
    }

    private static AccessLevel getAccessLevel(Role role) {
        if (role.isSuperuser()) {
            return AccessLevel.ADMIN;
        }
        if (!role.hasPermission(Permission.MONITOR, null)) {
            return AccessLevel.PROBE;
        }
        return role.hasPermission(Permission.READ, null) ? AccessLevel.MONITOR_WITH_ROW_DATA : AccessLevel.MONITOR;
    }
}
