package io.rangeview.cluster.metadata;

import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand.AlterRole;
import io.rangeview.cluster.MetadataCommand.GrantPermission;
import io.rangeview.cluster.MetadataCommand.RevokePermission;
import io.rangeview.cluster.MetadataCommand.RevokePermissions;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.MissedRevocation;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleRequirement;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.Schema;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The commands that change roles. No statement can remove the last cluster administrator. */
record RoleTransitions(MetadataDraft draft) {
    private static final int MAX_ROLE_COUNT = 1024;
    private static final int MAX_NAME_LENGTH = 128;

    boolean meetsRequirement(RoleRequirement requirement) {
        return requirement.isMetBy(draft.getMetadata().findRole(requirement.roleName()));
    }

    CommandResult createRole(Role role) {
        if (role.name().isEmpty() || role.name().length() > MAX_NAME_LENGTH) {
            return CommandResult.createRefusal("role name must have 1 to " + MAX_NAME_LENGTH + " characters, got "
                    + role.name().length());
        }
        if (draft.getMetadata().findRole(role.name()) != null) {
            return CommandResult.createRefusal("role " + role.name() + " already exists");
        }
        if (draft.roles.size() >= MAX_ROLE_COUNT) {
            return CommandResult.createRefusal("the cluster has reached the limit of " + MAX_ROLE_COUNT + " roles");
        }
        long roleId = draft.formatVersion >= 2 ? draft.getMetadata().version() : 0;
        draft.roles = MetadataDraft.append(draft.roles, role.withId(roleId));
        return CommandResult.ACCEPTED;
    }

    CommandResult alterRole(AlterRole command) {
        return changeRole(command.name(), role -> {
            Role newRole = role.withOptions(
                    command.passwordHash(), command.canLogin(), command.isSuperuser(), command.hasLowPriority());
            // A new id also ends the logins on a node that learns of this change only after its reversal.
            boolean endsLogins = newRole.isLoginDisabled()
                    && !role.isLoginDisabled()
                    && draft.features.activeVersion() >= FeatureVersions.DATA_PATH;
            return replaceRole(
                    role, endsLogins ? newRole.withId(draft.getMetadata().version()) : newRole);
        });
    }

    CommandResult dropRole(String name) {
        return changeRole(name, role -> MetadataDraft.remove(draft.roles, role));
    }

    /** It leaves the role version, so that a second recovery, on the survivor that had {@code revocations}, can still replace this one. */
    CommandResult applyMissedRevocations(List<MissedRevocation> revocations) {
        draft.roles = MissedRevocation.applyRevocations(revocations, draft.roles);
        draft.baselineRoles = MissedRevocation.applyRevocations(revocations, draft.baselineRoles);
        return CommandResult.ACCEPTED;
    }

    /** It leaves the role version, because it revokes nothing that another recovery would have to keep. */
    CommandResult setSuspension(boolean isSuspended) {
        draft.roles = draft.roles.stream()
                .map(role -> role.withSuspension(isSuspended))
                .toList();
        draft.baselineRoles = draft.baselineRoles.stream()
                .map(role -> role.withSuspension(isSuspended))
                .toList();
        return CommandResult.ACCEPTED;
    }

    CommandResult grantPermission(GrantPermission command) {
        Grant grant = command.grant();
        if (!grant.hasResourceIn(draft.schema)) {
            return CommandResult.createRefusal(grant.describeResource() + " does not exist");
        }
        return changeRole(
                command.roleName(),
                role -> replaceGrants(role, MetadataDraft.append(MetadataDraft.remove(role.grants(), grant), grant)));
    }

    CommandResult revokePermission(RevokePermission command) {
        return changeRole(
                command.roleName(),
                role -> replaceGrants(
                        role,
                        role.grants().stream()
                                .filter(grant -> !grant.equals(command.grant()))
                                .toList()));
    }

    CommandResult revokePermissions(RevokePermissions command) {
        String keyspace = command.keyspace();
        Role role = draft.getMetadata().findRole(command.roleName());
        if (role != null && removePermissions(role, command).equals(role.grants())) {
            Grant resource = new Grant(Permission.ADMIN, keyspace, command.table());
            if (!resource.hasResourceIn(draft.schema)) {
                return CommandResult.createRefusal(resource.describeResource() + " does not exist");
            }
            for (Permission permission : command.permissions()) {
                boolean appliesToResource = keyspace == null || permission != Permission.MONITOR;
                if (appliesToResource && role.hasPermission(permission, null)) {
                    return CommandResult.createRefusal("role " + role.name() + " would keep the " + permission
                            + " permission through " + (role.isSuperuser() ? Permission.ADMIN : permission)
                            + " ON ALL KEYSPACES; revoke that instead");
                }
                if (permission != Permission.MONITOR
                        && command.table() != null
                        && role.hasPermission(permission, keyspace)) {
                    return CommandResult.createRefusal("role " + role.name() + " would keep the " + permission
                            + " permission through its grant ON KEYSPACE " + keyspace + "; revoke that instead");
                }
            }
            Grant baseGrant = new Grant(Permission.READ, keyspace, command.table()).toBaseTable(draft.schema);
            if (command.table() != null
                    && command.permissions().contains(Permission.READ)
                    && role.hasGrant(baseGrant)) {
                return CommandResult.createRefusal("role " + role.name() + " would keep the READ permission through "
                        + baseGrant.formatGrant() + "; revoke that instead");
            }
        }
        return changeRole(command.roleName(), oldRole -> replaceGrants(oldRole, removePermissions(oldRole, command)));
    }

    /** {@code ADMIN} on one keyspace or table allows exactly {@code READ}, {@code WRITE} and {@code SCHEMA}, so it is split into those. */
    private static List<Grant> removePermissions(Role role, RevokePermissions command) {
        String keyspace = command.keyspace();
        Set<Grant> grants = new LinkedHashSet<>(role.grants());
        if (keyspace != null
                && !command.permissions().contains(Permission.ADMIN)
                && grants.remove(new Grant(Permission.ADMIN, keyspace, command.table()))) {
            for (Permission permission : List.of(Permission.READ, Permission.WRITE, Permission.SCHEMA)) {
                grants.add(new Grant(permission, keyspace, command.table()));
            }
        }
        command.permissions().forEach(permission -> grants.remove(new Grant(permission, keyspace, command.table())));
        return List.copyOf(grants);
    }

    /** Moves the grants on a renamed view, and removes those that a later keyspace or table of a dropped one's name would inherit. */
    void adaptGrantsToSchema(Schema oldSchema) {
        updateGrants(grants -> grants.map(grant -> grant.followRename(oldSchema, draft.schema))
                .filter(grant -> grant.hasResourceIn(draft.schema) || !grant.hasResourceIn(oldSchema)));
    }

    /** Removes the grants on a name that may have been dropped and used again in the versions that the schema has skipped since {@code oldSchema}. */
    void revokeGrantsOnReplacedResources(Schema oldSchema) {
        updateGrants(grants -> grants.filter(grant -> !grant.mayNameReplacedResource(oldSchema, draft.schema)));
    }

    private void updateGrants(UnaryOperator<Stream<Grant>> update) {
        for (Role role : draft.roles) {
            List<Grant> grants = update.apply(role.grants().stream()).toList();
            if (!grants.equals(role.grants())) {
                draft.roles = replaceGrants(role, grants);
            }
        }
    }

    private CommandResult changeRole(String name, Function<Role, List<Role>> computeRoles) {
        Role role = draft.getMetadata().findRole(name);
        if (role == null) {
            return CommandResult.createRefusal("role " + name + " does not exist");
        }
        List<Role> newRoles = computeRoles.apply(role);
        if (hasAdministrator(draft.roles) && !hasAdministrator(newRoles)) {
            return CommandResult.createRefusal("role " + name + " is the last superuser that can log in");
        }
        draft.roles = newRoles;
        return CommandResult.ACCEPTED;
    }

    private List<Role> replaceGrants(Role role, List<Grant> grants) {
        return replaceRole(role, role.withGrants(grants));
    }

    private List<Role> replaceRole(Role role, Role replacement) {
        return MetadataDraft.replace(draft.roles, draft.roles.indexOf(role), replacement);
    }

    private static boolean hasAdministrator(List<Role> roles) {
        return roles.stream()
                .anyMatch(role -> role.isSuperuser() && role.findLoginHash() != null && !role.isSuspended());
    }
}
