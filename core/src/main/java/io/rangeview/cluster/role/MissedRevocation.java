package io.rangeview.cluster.role;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The access that one role lost in changes which a metadata recovery lacks. Applying it is idempotent, and keeps the roles, grants and passwords
 * that were added since the recovery.
 *
 * @param oldRole the role at the recovery point
 * @param newRole the role after those changes, or null if they dropped it
 */
public record MissedRevocation(Role oldRole, @Nullable Role newRole) {
    /** Returns what {@code newRoles}, a later state of the history of {@code oldRoles}, has revoked. */
    public static List<MissedRevocation> listRevocations(List<Role> oldRoles, List<Role> newRoles) {
        RoleSnapshot snapshot = new RoleSnapshot(newRoles, true);
        return oldRoles.stream()
                .map(role -> new MissedRevocation(role, snapshot.findRole(role.name(), role.id())))
                .filter(revocation -> revocation.changesRoles(List.of(revocation.oldRole())))
                .toList();
    }

    public static List<Role> applyRevocations(List<MissedRevocation> revocations, List<Role> roles) {
        List<Role> newRoles = roles;
        for (MissedRevocation revocation : revocations) {
            newRoles = newRoles.stream()
                    .flatMap(role -> Stream.ofNullable(revocation.restrictRole(role)))
                    .toList();
        }
        return newRoles;
    }

    public boolean changesRoles(List<Role> roles) {
        return roles.stream().anyMatch(role -> !role.equals(restrictRole(role)));
    }

    /** Returns null if {@code role} is dropped. */
    private @Nullable Role restrictRole(Role role) {
        if (role.id() != oldRole.id() || !role.name().equals(oldRole.name())) {
            return role;
        }
        if (newRole == null) {
            return null;
        }
        Role restricted = role.withGrants(role.grants().stream()
                .filter(grant -> !isRevoked(grant, newRole))
                .toList());
        // The revocation of one permission splits an ADMIN grant into the others.
        List<Grant> grants = new ArrayList<>(restricted.grants());
        newRole.grants().stream()
                .filter(grant -> role.hasGrant(grant) && !restricted.hasGrant(grant))
                .forEach(grants::add);
        return role.withGrants(grants)
                .withOptions(
                        Objects.equals(role.passwordHash(), oldRole.passwordHash()) ? newRole.passwordHash() : null,
                        (newRole.isLoginDisabled() && !oldRole.isLoginDisabled()) ? Boolean.FALSE : null,
                        null,
                        null);
    }

    private boolean isRevoked(Grant grant, Role laterRole) {
        return (oldRole.hasGrant(grant) && !laterRole.hasGrant(grant))
                || (oldRole.grants().contains(grant) && !laterRole.grants().contains(grant));
    }
}
