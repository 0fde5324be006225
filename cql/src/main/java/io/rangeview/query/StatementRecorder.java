package io.rangeview.query;

import com.dynatrace.hash4j.hashing.Hashing;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.StatementAttempt;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.parse.ParsedStatement;
import io.rangeview.query.parse.RoleStatement;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.TableName;
import io.rangeview.query.plan.Failures;
import io.rangeview.query.write.TruncationFence;
import io.rangeview.request.Attempt;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Records schema and role statements in the metadata, so that only one of their attempts takes effect. Thread-safe. */
record StatementRecorder(Database database, RandomGenerator random) {
    /** Returns null without a driver timestamp or a sequence number, because nothing then tells a resend from a new statement. */
    @Nullable
    StatementAttempt createAttempt(ParsedStatement statement, QueryOptions options, ClientState client) {
        Attempt attempt = client.origin().attempt();
        long timestampMicros = options.timestampMicros() == QueryOptions.NO_TIMESTAMP && attempt != null
                ? attempt.sendMicros()
                : options.timestampMicros();
        if (timestampMicros == QueryOptions.NO_TIMESTAMP) {
            return null;
        }
        long objectHash = TruncationFence.hashObjectName(getObjectName(statement.statement()));
        return new StatementAttempt(
                random.nextLong(),
                client.writerId(),
                objectHash,
                timestampMicros,
                client.origin().requestHash() != 0,
                client.origin().connectionMicros(),
                database.findClusterTimeMicros().orElse(Long.MAX_VALUE),
                isDestructive(statement.statement()),
                hashAddition(statement.statement()));
    }

    /**
     * Returns {@code outcome} once {@code attempt} is recorded. One that changed nothing must be recorded too, or its twin
     * could take effect later. An error becomes a challenge if the twin came first, because that may have caused it.
     */
    CompletableFuture<QueryResult> recordOutcome(StatementAttempt attempt, CompletableFuture<QueryResult> outcome) {
        return outcome.handle((_, failure) -> failure == null || isRefusal(failure))
                .thenCompose(isFinal -> {
                    if (!isFinal) {
                        return outcome;
                    }
                    return database.submitStatement(new MetadataCommand.RunStatement(attempt, null))
                            .thenCompose(result -> {
                                if (!result.isAccepted() && outcome.isCompletedExceptionally()) {
                                    throw new QueryException.Challenge(result.message());
                                }
                                return outcome;
                            });
                });
    }

    /** Returns whether another attempt could succeed on other metadata. */
    private static boolean isRefusal(Throwable failure) {
        return Failures.getCause(failure) instanceof QueryException exception
                && (exception.getKind() == QueryException.Kind.INVALID
                        || exception.getKind() == QueryException.Kind.CONFIGURATION
                        || exception.getKind() == QueryException.Kind.ALREADY_EXISTS);
    }

    private static String getObjectName(Statement statement) {
        return switch (statement) {
            case SchemaStatement.CreateIndex create ->
                "index " + new TableName(create.keyspace(), create.getPreferredName());
            case SchemaStatement.DropIndex drop -> "index " + drop.index();
            case SchemaStatement.TableStatement table ->
                TruncationFence.describeTable(
                        table.keyspace() + "." + table.table().name());
            case SchemaStatement.TypeStatement type ->
                "type " + type.keyspace() + "." + type.type().name();
            case SchemaStatement keyspace -> TruncationFence.describeKeyspace(keyspace.keyspace());
            case RoleStatement.CreateRole create -> "role " + create.roleName();
            case RoleStatement.AlterRole alter -> "role " + alter.roleName();
            case RoleStatement.DropRole drop -> "role " + drop.roleName();
            case RoleStatement.ChangeGrants change -> "role " + change.roleName();
            default ->
                throw new IllegalArgumentException("statement changes no schema or role: " + statement.getClass());
        };
    }

    private static long hashAddition(Statement statement) {
        List<?> additions = switch (statement) {
            case SchemaStatement.AlterTable alter -> listAddedNames(alter.alteration());
            case SchemaStatement.AlterType alter -> listAddedNames(alter.alteration());
            case RoleStatement.ChangeGrants change when !change.isRevocation() -> change.grants();
            default -> List.of();
        };
        return additions.isEmpty() ? 0 : Hashing.komihash5_0().hashCharsToLong(additions.toString());
    }

    private static List<String> listAddedNames(SchemaStatement.Alteration alteration) {
        return alteration instanceof SchemaStatement.Alteration.Add addition
                ? addition.columns().stream()
                        .map(SchemaStatement.ColumnDefinition::name)
                        .toList()
                : List.of();
    }

    private static boolean isDestructive(Statement statement) {
        return statement instanceof SchemaStatement.Truncate
                || statement instanceof SchemaStatement.DropTable
                || statement instanceof SchemaStatement.DropIndex
                || statement instanceof SchemaStatement.DropKeyspace;
    }
}
