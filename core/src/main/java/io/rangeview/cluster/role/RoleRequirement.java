package io.rangeview.cluster.role;

import org.jspecify.annotations.Nullable;

/**
 * What the role that sent a command must still be when the command is applied. It is stored as JSON.
 *
 * @param grant null if the role only has to exist
 */
public record RoleRequirement(
        String roleName, long roleId, @Nullable Grant grant) {
    /** Returns whether {@code role}, the current one of that name, meets the requirement. */
    public boolean isMetBy(@Nullable Role role) {
        return role != null && role.id() == roleId && !role.isSuspended() && (grant == null || role.hasGrant(grant));
    }
}
