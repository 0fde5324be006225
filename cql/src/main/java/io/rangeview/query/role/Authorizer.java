package io.rangeview.query.role;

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
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Checks a client's role against the node's confirmed roles, so that a revocation also applies to open connections and
 * prepared statements.
 *
 * @param publicKeyspaces the keyspaces that every role can read
 */
public record Authorizer(Database database, boolean isLoginRequired, Set<String> publicKeyspaces) {
    /** Throws unless {@code client} may execute {@code statement}. */
    public void checkAccess(Statement statement, ClientState client) {
        if (!isLoginRequired || client.isSuperuser()) {
            return;
        }
        Role role = getRole(client);
        switch (statement) {
            case Statement.Use _, Statement.Describe _ -> {}
            case Statement.Select select
            when publicKeyspaces.contains(select.table().keyspace()) -> {}
            case Statement.Select select -> checkRead(role, select.table());
            case WriteStatement write -> checkWrite(role, write);
            case BatchStatement batch -> batch.statements().forEach(write -> checkWrite(role, write));
            case SchemaStatement change -> checkGrant(role, getRequiredGrant(change));
            case RoleStatement change -> checkGrant(role, findRequiredGrant(change, client));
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
    private void checkRead(Role role, TableName name) {
        Grant grant = createGrant(Permission.READ, name);
        if (!role.hasGrant(grant)) {
            checkGrant(role, grant.toBaseTable(database.getMetadata().schema()));
        }
    }

    /** Returns null for a change of the client's own password, which needs no grant. */
    static @Nullable Grant findRequiredGrant(RoleStatement statement, ClientState client) {
        boolean changesOwnPassword = statement instanceof RoleStatement.AlterRole alter
                && alter.roleName().equals(client.roleName())
                && alter.options().isPasswordOnly();
        return changesOwnPassword ? null : Grant.CLUSTER_ADMIN;
    }

    private static void checkGrant(Role role, @Nullable Grant grant) {
        if (grant != null && !role.hasGrant(grant)) {
            String scope = grant.table() == null ? "" : "keyspace " + grant.keyspace() + " or on ";
            throw new QueryException.MissingMetadata(
                    QueryException.Kind.UNAUTHORIZED,
                    "role " + role.name() + " has no " + grant.permission() + " permission on " + scope
                            + grant.describeResource());
        }
    }

    /** A conditional write returns stored values. */
    private static void checkWrite(Role role, WriteStatement write) {
        checkGrant(role, createGrant(Permission.WRITE, write.table()));
        if (write.condition() != null) {
            checkGrant(role, createGrant(Permission.READ, write.table()));
        }
    }

    private Role getRole(ClientState client) {
        String roleName = client.roleName();
        if (roleName == null) {
            throw new QueryException(QueryException.Kind.UNAUTHORIZED, "the client has not logged in");
        }
        RoleSnapshot roles = database.getRoles();
        Role role = roles.findRole(roleName, client.roleId());
        if (role == null) {
            throw new QueryException(QueryException.Kind.UNAUTHORIZED, "role " + roleName + " no longer exists");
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
