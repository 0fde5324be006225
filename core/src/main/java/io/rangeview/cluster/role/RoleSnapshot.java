package io.rangeview.cluster.role;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The roles by which a node authorizes requests.
 *
 * @param remainingLeaseNanos for how long they are certain to include every acknowledged revocation
 */
public record RoleSnapshot(List<Role> roles, long remainingLeaseNanos) {
    public static final String UNCONFIRMED_CAUSE =
            "this node reaches no other node to confirm its copy of the roles; use another node, or log in as "
                    + Role.BUILT_IN_SUPERUSER_NAME;

    public static final String SUSPENDED_CAUSE =
            "recover-metadata may have undone a revocation, so the stored roles are suspended; log in as "
                    + Role.BUILT_IN_SUPERUSER_NAME
                    + ", correct what LIST ROLES shows, and run 'rangeview confirm-roles'";

    public RoleSnapshot(List<Role> roles, boolean isConfirmed) {
        this(roles, isConfirmed ? Long.MAX_VALUE : 0);
    }

    public boolean isConfirmed() {
        return remainingLeaseNanos > 0;
    }

    /** Returns whether a login must be retried after the confirmation of the roles. The recovery can also lack its role or its password. */
    public boolean isLoginSuspended(String name) {
        Role role = findRole(name);
        return role != null ? role.isSuspended() : roles.stream().anyMatch(Role::isSuspended);
    }

    public @Nullable Role findRole(String name) {
        for (Role role : roles) {
            if (role.name().equals(name)) {
                return role;
            }
        }
        return null;
    }

    /** Returns the role of a connection that has logged in with {@code name} and {@code id}, or null if that login has ended. */
    public @Nullable Role findLoggedInRole(String name, long id) {
        Role role = findRole(name, id);
        return role == null || role.isLoginDisabled() ? null : role;
    }

    /** Returns null if the role was dropped, even if a later one has its name. */
    public @Nullable Role findRole(String name, long id) {
        Role role = findRole(name);
        return role != null && role.id() == id ? role : null;
    }
}
