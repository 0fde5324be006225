package io.rangeview.admin.service;

import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import org.jspecify.annotations.Nullable;

/**
 * The sender of an admin request.
 *
 * @param roleName null if it has not logged in
 */
record Caller(@Nullable String roleName, AccessLevel accessLevel) {
    /** Each level includes the earlier ones. */
    enum AccessLevel {
        /** The status codes of the probes. */
        PROBE,
        /** Every GET, with the keys of rows hidden. */
        MONITOR,
        MONITOR_WITH_ROW_DATA,
        ADMIN
    }

    static Caller createForRole(Role role) {
        return new Caller(role.name(), getAccessLevel(role));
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
