package io.rangeview.query.role;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.PasswordHash;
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
                                        alter.options().isSuperuser()),
                                metadata -> alter.isConditional() && metadata.findRole(alter.roleName()) == null));
            case RoleStatement.DropRole drop ->
                submitCommand(
                        execution,
                        new MetadataCommand.DropRole(drop.roleName()),
                        metadata -> drop.isConditional() && metadata.findRole(drop.roleName()) == null);
            case RoleStatement.ChangeGrants change -> changeGrants(execution, change);
            case RoleStatement.ListRoles _ ->
                execution.database().refreshMetadata().thenApply(metadata -> RoleListing.buildResult(metadata.roles()));
        };
    }

    private CompletableFuture<QueryResult> createRole(Execution execution, RoleStatement.CreateRole create) {
        RoleStatement.Options options = create.options();
        Role defaultRole = new Role(create.roleName(), null, List.of(), true);
        return hashPassword(options)
                .thenCompose(hash -> submitCommand(
                        execution,
                        new MetadataCommand.CreateRole(
                                defaultRole.withOptions(hash.orElse(null), options.canLogin(), options.isSuperuser())),
                        metadata -> create.isConditional() && metadata.findRole(create.roleName()) != null));
    }

    private CompletableFuture<Optional<PasswordHash>> hashPassword(RoleStatement.Options options) {
        return options.password() == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : hasher.hashPassword(options.password()).thenApply(Optional::of);
    }

    private static CompletableFuture<QueryResult> changeGrants(Execution execution, RoleStatement.ChangeGrants change) {
        String keyspace = change.grants().getFirst().keyspace();
        if (keyspace != null && !change.isRevocation()) {
            SchemaLookup.checkKeyspaceExists(execution.database().getMetadata().schema(), keyspace);
        }
        CompletableFuture<QueryResult> result = CompletableFuture.completedFuture(QueryResult.Empty.INSTANCE);
        // ADMIN comes first, so that the refusal to revoke it from the last administrator precedes any change.
        for (Grant grant : change.grants().reversed()) {
            MetadataCommand command = change.isRevocation()
                    ? new MetadataCommand.RevokePermission(change.roleName(), grant)
                    : new MetadataCommand.GrantPermission(change.roleName(), grant);
            result = result.thenCompose(_ -> submitCommand(execution, command, _ -> false));
        }
        return result;
    }

    /** Submits {@code command}. Its refusal is an error unless the latest metadata satisfies {@code isRefusalExpected}. */
    private static CompletableFuture<QueryResult> submitCommand(
            Execution execution, MetadataCommand command, Predicate<ClusterMetadata> isRefusalExpected) {
        CompletableFuture<CommandResult> submission = execution.attempt() == null
                ? execution.database().submitRoleCommand(command)
                : execution.database().submitStatement(new MetadataCommand.RunStatement(execution.attempt(), command));
        return submission.thenCompose(result -> {
            if (result.isAccepted()) {
                return CompletableFuture.completedFuture(QueryResult.Empty.INSTANCE);
            }
            return execution.database().refreshMetadata().thenApply(metadata -> {
                if (!isRefusalExpected.test(metadata)) {
                    throw new QueryException(
                            result.equals(CommandResult.SUPERSEDED)
                                    ? QueryException.Kind.WRITE_TIMEOUT
                                    : QueryException.Kind.INVALID,
                            result.message());
                }
                return QueryResult.Empty.INSTANCE;
            });
        });
    }
}
