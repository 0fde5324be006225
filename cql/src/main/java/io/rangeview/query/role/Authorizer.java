package io.rangeview.query.role;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.BatchStatement;
import io.rangeview.query.parse.RoleStatement;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.TableName;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.Table;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks a client's role against the node's confirmed roles, so that a revocation also applies to open connections and
 * prepared statements.
 *
 * <p>Invariant: the table or view that a statement reaches is the one that was authorized. A grant has only a name, and the confirmed
 * roles can be newer than the schema. So the role must also have the grant in the metadata by which the statement is planned.
 *
 * @param publicKeyspaces the keyspaces that every role can read
 */
public record Authorizer(Database database, boolean isLoginRequired, Set<String> publicKeyspaces) {
    /** Throws unless {@code client} may execute {@code statement}, as it is planned by {@code metadata}. */
    public void checkAccess(Statement statement, ClientState client, ClusterMetadata metadata) {
        if (!isLoginRequired || client.isSuperuser()) {
            return;
        }
        Role role = getRole(client);
        switch (statement) {
            case Statement.Use _, Statement.Describe _ -> {}
            case Statement.Select select
            when publicKeyspaces.contains(select.table().keyspace()) -> {}
            case Statement.Select select -> checkRead(role, createGrant(Permission.READ, select.table()), metadata);
            case WriteStatement write -> checkWrite(role, write, metadata);
            case BatchStatement batch -> batch.statements().forEach(write -> checkWrite(role, write, metadata));
            case SchemaStatement change -> checkGrant(role, getRequiredGrant(change), metadata);
            case RoleStatement change -> checkGrant(role, findRequiredGrant(change, client), metadata);
        }
    }

    /** Throws unless {@code client} may read {@code view}, which its paging state selects in place of the statement's. */
    public void checkFormerView(Table view, ClientState client, ClusterMetadata metadata) {
        if (isLoginRequired && !client.isSuperuser()) {
            checkRead(getRole(client), new Grant(Permission.READ, view.keyspace(), view.name()), metadata);
        }
    }

    public static Grant getRequiredGrant(SchemaStatement statement) {
        return switch (statement) {
            case SchemaStatement.Truncate truncate -> createGrant(Permission.WRITE, truncate.table());
            case SchemaStatement.AlterTable alter -> createGrant(Permission.SCHEMA, alter.table());
            case SchemaStatement.AlterView alter -> createGrant(Permission.SCHEMA, alter.table());
            case SchemaStatement.DropTable drop -> createGrant(Permission.SCHEMA, drop.table());
            default -> new Grant(Permission.SCHEMA, statement.keyspace());
        };
    }

    private static Grant createGrant(Permission permission, TableName table) {
        return new Grant(permission, table.keyspace(), table.name());
    }

    /** As in Cassandra, a role that may read a table may read its views. */
    private static void checkRead(Role role, Grant grant, ClusterMetadata metadata) {
        if (!role.hasGrant(grant) || !isGrantedBy(metadata, role, grant)) {
            Grant baseGrant = grant.toBaseTable(metadata.schema());
            checkGrant(role, role.hasGrant(grant) && !role.hasGrant(baseGrant) ? grant : baseGrant, metadata);
        }
    }

    /** Returns null for a change of the client's own password, which needs no grant. */
    static @Nullable Grant findRequiredGrant(RoleStatement statement, ClientState client) {
        boolean changesOwnPassword = statement instanceof RoleStatement.AlterRole alter
                && alter.roleName().equals(client.roleName())
                && alter.options().isPasswordOnly();
        return changesOwnPassword ? null : Grant.CLUSTER_ADMIN;
    }

    private static void checkGrant(Role role, @Nullable Grant grant, ClusterMetadata metadata) {
        if (grant == null) {
            return;
        }
        if (!role.hasGrant(grant)) {
            String scope = grant.table() == null ? "" : "keyspace " + grant.keyspace() + " or on ";
            throw new QueryException.MissingMetadata(
                    QueryException.Kind.UNAUTHORIZED,
                    "role " + role.name() + " has no " + grant.permission() + " permission on " + scope
                            + grant.describeResource());
        }
        if (!isGrantedBy(metadata, role, grant)) {
            throw new QueryException.MissingMetadata(
                    QueryException.Kind.UNAVAILABLE,
                    "the schema is older than the " + grant.permission() + " permission of role " + role.name() + " on "
                            + grant.describeResource());
        }
    }

    /** A grant on all keyspaces means the same in every schema. */
    private static boolean isGrantedBy(ClusterMetadata metadata, Role role, Grant grant) {
        if (role.hasPermission(grant.permission(), null)) {
            return true;
        }
        Role plannedRole = metadata.findRole(role.name());
        return plannedRole != null && plannedRole.id() == role.id() && plannedRole.hasGrant(grant);
    }

    /** A conditional write returns stored values. */
    private static void checkWrite(Role role, WriteStatement write, ClusterMetadata metadata) {
        checkGrant(role, createGrant(Permission.WRITE, write.table()), metadata);
        if (write.condition() != null) {
            checkGrant(role, createGrant(Permission.READ, write.table()), metadata);
        }
    }

    private Role getRole(ClientState client) {
        String roleName = client.roleName();
        if (roleName == null) {
            throw new QueryException(QueryException.Kind.UNAUTHORIZED, "the client has not logged in");
        }
        RoleSnapshot roles = database.getRoles();
        Role role = roles.findLoggedInRole(roleName, client.roleId());
        if (role == null) {
            throw new QueryException(
                    QueryException.Kind.UNAUTHORIZED, "role " + roleName + " no longer exists, or has lost LOGIN");
        }
        if (role.isSuspended()) {
            throw new QueryException(QueryException.Kind.UNAVAILABLE, RoleSnapshot.SUSPENDED_CAUSE);
        }
        if (!roles.isConfirmed()) {
            throw new QueryException.UnconfirmedRoles();
        }
        // The lease has already lost the part of the pause that does not depend on the driver timestamp.
        long pauseMicros = client.origin().suspectedPauseMicros() - ClusterClock.UNCONFIRMED_PAUSE_MICROS;
        if (TimeUnit.MICROSECONDS.toNanos(pauseMicros) >= roles.remainingLeaseNanos()) {
            throw new QueryException(
                    QueryException.Kind.UNAVAILABLE,
                    "the driver timestamp is " + TimeUnit.MICROSECONDS.toMillis(pauseMicros)
                            + " ms ahead of this node's clock, and " + RoleSnapshot.UNCONFIRMED_CAUSE);
        }
        return role;
    }
}
