package io.rangeview.query.role;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.BatchStatement;
import io.rangeview.query.parse.RoleStatement;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.WriteStatement;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks a client's role against the current metadata, so that a revocation also applies to open connections and
 * prepared statements.
 *
 * @param publicKeyspaces the keyspaces that every role can read
 */
public record Authorizer(boolean isLoginRequired, Set<String> publicKeyspaces) {
    /** Throws unless {@code client} may execute {@code statement}. */
    public void checkAccess(Statement statement, ClientState client, ClusterMetadata metadata) {
        if (!isLoginRequired || client.isSuperuser()) {
            return;
        }
        Role role = getRole(client, metadata);
        switch (statement) {
            case Statement.Use _, Statement.Describe _ -> {}
            case Statement.Select select
            when publicKeyspaces.contains(select.table().keyspace()) -> {}
            case Statement.Select select ->
                checkPermission(role, Permission.READ, select.table().keyspace());
            case WriteStatement write -> checkWrite(role, write);
            case BatchStatement batch -> batch.statements().forEach(write -> checkWrite(role, write));
            case SchemaStatement.Truncate truncate -> checkPermission(role, Permission.WRITE, truncate.keyspace());
            case SchemaStatement change -> checkPermission(role, Permission.SCHEMA, change.keyspace());
            case RoleStatement.AlterRole alter
            when alter.roleName().equals(role.name()) && alter.options().isPasswordOnly() -> {}
            case RoleStatement _ -> checkPermission(role, Permission.ADMIN, null);
        }
    }

    /** A conditional write returns stored values. */
    private static void checkWrite(Role role, WriteStatement write) {
        checkPermission(role, Permission.WRITE, write.table().keyspace());
        if (write.condition() != null) {
            checkPermission(role, Permission.READ, write.table().keyspace());
        }
    }

    private static Role getRole(ClientState client, ClusterMetadata metadata) {
        String roleName = client.roleName();
        if (roleName == null) {
            throw new QueryException(QueryException.Kind.UNAUTHORIZED, "the client has not logged in");
        }
        Role role = metadata.findRole(roleName);
        if (role == null) {
            throw new QueryException(QueryException.Kind.UNAUTHORIZED, "role " + roleName + " no longer exists");
        }
        return role;
    }

    private static void checkPermission(Role role, Permission permission, @Nullable String keyspace) {
        if (!role.hasPermission(permission, keyspace)) {
            String resource = keyspace == null ? "all keyspaces" : "keyspace " + keyspace;
            throw new QueryException.MissingMetadata(
                    QueryException.Kind.UNAUTHORIZED,
                    "role " + role.name() + " has no " + permission + " permission on " + resource);
        }
    }
}
