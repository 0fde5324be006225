package io.rangeview.cluster.role;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A role and its grants. A superuser is a role with {@link Grant#CLUSTER_ADMIN}.
 *
 * @param passwordHash null if it has no password
 * @param isLoginDisabled negated, because the stored roles of release 0.1.0 lack it and can log in
 * @param id the metadata version that created the role, or from feature version 8 on last disabled its login, so no earlier login has it; 0
 *     before it is stored, and for roles of releases up to 0.2.0
 * @param hasLowPriority whether its requests give way to those of other roles
 * @param isSuspended whether a recovery of the metadata may have undone a revocation of it. It then has no access until an operator confirms the roles
 */
public record Role(
        String name,
        @Nullable PasswordHash passwordHash,
        List<Grant> grants,
        boolean isLoginDisabled,
        long id,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean hasLowPriority,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isSuspended) {
    /** The name of the superuser that is not stored in the metadata. */
    public static final String BUILT_IN_SUPERUSER_NAME = "admin";

    public Role {
        grants = List.copyOf(grants);
    }

    public Role(String name, @Nullable PasswordHash passwordHash, List<Grant> grants, boolean isLoginDisabled) {
        this(name, passwordHash, grants, isLoginDisabled, 0, false, false);
    }

    /** Creates a role that can log in. */
    public Role(String name, PasswordHash passwordHash, List<Grant> grants) {
        this(name, passwordHash, grants, false);
    }

    /** Returns the hash that a login must match, or null if this role cannot log in. */
    public @Nullable PasswordHash findLoginHash() {
        return isLoginDisabled ? null : passwordHash;
    }

    public boolean isSuperuser() {
        return grants.contains(Grant.CLUSTER_ADMIN);
    }

    /** Returns whether this role has {@code permission} on {@code keyspace}, or on all keyspaces if that is null. */
    public boolean hasPermission(Permission permission, @Nullable String keyspace) {
        return hasGrant(new Grant(permission, keyspace));
    }

    public boolean hasGrant(Grant requiredGrant) {
        for (Grant grant : grants) {
            if (grant.coversGrant(requiredGrant)) {
                return true;
            }
        }
        return false;
    }

    public Role withGrants(List<Grant> newGrants) {
        return new Role(name, passwordHash, newGrants, isLoginDisabled, id, hasLowPriority, isSuspended);
    }

    public Role withId(long newId) {
        return new Role(name, passwordHash, grants, isLoginDisabled, newId, hasLowPriority, isSuspended);
    }

    public Role withSuspension(boolean isNowSuspended) {
        return new Role(name, passwordHash, grants, isLoginDisabled, id, hasLowPriority, isNowSuspended);
    }

    /** Returns this role with each option that is not null. */
    public Role withOptions(
            @Nullable PasswordHash newHash,
            @Nullable Boolean canLogin,
            @Nullable Boolean isSuperuser,
            @Nullable Boolean isLowPriority) {
        List<Grant> newGrants = new ArrayList<>(grants);
        if (isSuperuser != null) {
            newGrants.remove(Grant.CLUSTER_ADMIN);
            if (isSuperuser) {
                newGrants.add(Grant.CLUSTER_ADMIN);
            }
        }
        return new Role(
                name,
                newHash == null ? passwordHash : newHash,
                newGrants,
                canLogin == null ? isLoginDisabled : !canLogin,
                id,
                isLowPriority == null ? hasLowPriority : isLowPriority,
                isSuspended);
    }
}
