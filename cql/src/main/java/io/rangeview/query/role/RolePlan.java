package io.rangeview.query.role;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.parse.RoleStatement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.plan.SchemaLookup;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A role statement. All but {@code LIST ROLES} become commands of the metadata group, which hold only hashes. */
public record RolePlan(RoleStatement statement, PasswordHasher hasher) implements Plan {
    @Override
    public List<ColumnSpecification> getResultColumns() {
        return statement instanceof RoleStatement.ListRoles ? RoleListing.COLUMNS : List.of();
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        String roleName = switch (statement) {
            case RoleStatement.CreateRole create -> create.roleName();
            case RoleStatement.AlterRole alter -> alter.roleName();
            case RoleStatement.DropRole drop -> drop.roleName();
            case RoleStatement.ChangeGrants change -> change.roleName();
            case RoleStatement.ListRoles _ -> null;
        };
        if (Role.BUILT_IN_SUPERUSER_NAME.equals(roleName)) {
            throw QueryException.createInvalid(roleName + " is the built-in superuser, which no statement can change;"
                    + " its password is in each node's file admin-password or admin-password-hash");
        }
        return switch (statement) {
            case RoleStatement.CreateRole create -> createRole(execution, create);
            case RoleStatement.AlterRole alter ->
                hashPassword(alter.options())
                        .thenCompose(hash -> submitCommand(
                                execution,
                                new MetadataCommand.AlterRole(
                                        alter.roleName(),
                                        hash.orElse(null),
                                        alter.options().canLogin(),
                                        alter.options().isSuperuser(),
                                        alter.options().hasLowPriority()),
                                metadata -> alter.isConditional() && metadata.findRole(alter.roleName()) == null));
            case RoleStatement.DropRole drop ->
                submitCommand(
                        execution,
                        new MetadataCommand.DropRole(drop.roleName()),
                        metadata -> drop.isConditional() && metadata.findRole(drop.roleName()) == null);
            case RoleStatement.ChangeGrants change -> changeGrants(execution, change);
            case RoleStatement.ListRoles _ ->
                execution
                        .database()
                        .refreshMetadata()
                        .thenApply(metadata -> RoleListing.buildResult(listEffectiveRoles(metadata)));
        };
    }

    private CompletableFuture<QueryResult> createRole(Execution execution, RoleStatement.CreateRole create) {
        RoleStatement.Options options = create.options();
        Role defaultRole = new Role(create.roleName(), null, List.of(), true);
        return hashPassword(options)
                .thenCompose(hash -> submitCommand(
                        execution,
                        new MetadataCommand.CreateRole(defaultRole.withOptions(
                                hash.orElse(null),
                                options.canLogin(),
                                options.isSuperuser(),
                                options.hasLowPriority())),
                        metadata -> create.isConditional() && metadata.findRole(create.roleName()) != null));
    }

    private CompletableFuture<Optional<PasswordHash>> hashPassword(RoleStatement.Options options) {
        return options.password() == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : hasher.hashPassword(options.password()).thenApply(Optional::of);
    }

    private CompletableFuture<QueryResult> changeGrants(Execution execution, RoleStatement.ChangeGrants change) {
        String keyspace = change.grants().getFirst().keyspace();
        if (change.isRevocation()) {
            List<Permission> permissions =
                    change.grants().stream().map(Grant::permission).toList();
            return submitCommand(
                    execution,
                    new MetadataCommand.RevokePermissions(
                            change.roleName(),
                            permissions,
                            keyspace,
                            change.grants().getFirst().table()),
                    _ -> false);
        }
        if (keyspace != null) {
            SchemaLookup.checkKeyspaceExists(execution.database().getMetadata().schema(), keyspace);
        }
        CompletableFuture<QueryResult> result = CompletableFuture.completedFuture(QueryResult.Empty.INSTANCE);
        for (Grant grant : change.grants().reversed()) {
            MetadataCommand command = new MetadataCommand.GrantPermission(change.roleName(), grant);
            result = result.thenCompose(_ -> submitCommand(execution, command, _ -> false));
        }
        return result;
    }

    /** Submits {@code command}. Its refusal is an error unless the latest metadata satisfies {@code isRefusalExpected}. */
    private CompletableFuture<QueryResult> submitCommand(
            Execution execution, MetadataCommand command, Predicate<ClusterMetadata> isRefusalExpected) {
        CommandOrigin origin = new CommandOrigin(
                execution.attempt(),
                execution.client().createRequirement(Authorizer.findRequiredGrant(statement, execution.client())));
        return execution
                .database()
                .submitRoleCommand(origin.wrapCommand(command))
                .thenCompose(result -> {
                    if (result.isAccepted()) {
                        return awaitEffect(execution, command);
                    }
                    if (result.equals(CommandResult.UNAUTHORIZED)) {
                        throw new QueryException(QueryException.Kind.UNAUTHORIZED, result.message());
                    }
                    return execution.database().refreshMetadata().thenCompose(metadata -> {
                        if (!isRefusalExpected.test(metadata)) {
                            throw result.equals(CommandResult.SUPERSEDED)
                                    ? new QueryException.Challenge(result.message())
                                    : QueryException.createInvalid(result.message());
                        }
                        // This may be the retry of a statement that was committed, but timed out on a node.
                        return awaitEffect(execution, command);
                    });
                });
    }

    /** A node that lacks a new role or grant refreshes its metadata before it refuses, so only other changes wait. */
    private static CompletableFuture<QueryResult> awaitEffect(Execution execution, MetadataCommand command) {
        return command instanceof MetadataCommand.CreateRole || command instanceof MetadataCommand.GrantPermission
                ? CompletableFuture.completedFuture(QueryResult.Empty.INSTANCE)
                : execution.database().awaitRolesOnAllNodes().thenApply(_ -> QueryResult.Empty.INSTANCE);
    }

    /** Releases up to 0.2.0 could store a role that the built-in superuser hides. */
    private static List<Role> listEffectiveRoles(ClusterMetadata metadata) {
        return metadata.roles().stream()
                .filter(role -> !role.name().equals(Role.BUILT_IN_SUPERUSER_NAME))
                .toList();
    }
}
