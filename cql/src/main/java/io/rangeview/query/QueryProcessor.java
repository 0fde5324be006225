package io.rangeview.query;

import static io.rangeview.query.plan.Failures.captureFailure;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.StatementAttempt;
import io.rangeview.coordinator.Database;
import io.rangeview.coordinator.trace.TraceRecorder;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.memory.MemoryUse;
import io.rangeview.query.api.BatchRequest;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.query.log.AuditLog;
import io.rangeview.query.parse.BatchStatement;
import io.rangeview.query.parse.ParsedStatement;
import io.rangeview.query.parse.RoleStatement;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.plan.ResultMemory;
import io.rangeview.query.role.Authorizer;
import io.rangeview.query.role.PasswordHasher;
import io.rangeview.query.term.FunctionBudget;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.ValueGenerator;
import io.rangeview.query.write.BatchPlan;
import io.rangeview.query.write.ChunkStaging;
import io.rangeview.query.write.OmittedFieldCheck;
import io.rangeview.request.RequestException;
import io.rangeview.request.StacklessCompletionException;
import io.rangeview.runtime.Clock;
import io.rangeview.runtime.netty.SystemClock;
import io.rangeview.schema.Table;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares and executes CQL statements on a {@link Database}. Thread-safe and non-blocking.
 *
 * <p>No method throws. A future fails with a {@link QueryException}, possibly inside a {@code CompletionException}; any
 * other failure is a bug.
 *
 * <p>A statement is authorized and planned against this node's metadata. If that lacks the table or grant, or a replica
 * reports that the table is gone or altered, the metadata is refreshed and the statement starts again.
 */
public final class QueryProcessor {
    /** More than one, because the table may be truncated again while the metadata is refreshed. */
    private static final int MAX_REFRESH_COUNT = 3;

    private final Database database;
    private final ResultMemory resultMemory;
    private final PlanMemory writePlanMemory;

    /** Separate, so that no read is refused because of writes. */
    private final PlanMemory readPlanMemory;

    private final Clock clock;
    private final Executor functionExecutor;
    private final ValueGenerator generator;
    private final Planner planner;
    private final Authorizer authorizer;
    private final AuditLog auditLog;
    private final StatementRecorder recorder;
    private final StatementCache cache;

    /** With {@code isLoginRequired}, every statement is checked against the client's role. */
    public QueryProcessor(Database database, List<VirtualTable> virtualTables, boolean isLoginRequired) {
        this(
                database,
                virtualTables,
                isLoginRequired,
                new SystemClock(),
                database.getMemoryAccounts(),
                Thread::startVirtualThread);
    }

    QueryProcessor(
            Database database,
            List<VirtualTable> virtualTables,
            boolean isLoginRequired,
            Clock clock,
            MemoryAccounts memory,
            Executor functionExecutor) {
        SecureRandom random = new SecureRandom();
        this.database = database;
        this.clock = clock;
        this.functionExecutor = functionExecutor;
        this.cache = new StatementCache(memory.getAccount(MemoryUse.CACHED_STATEMENTS));
        this.resultMemory = new ResultMemory(memory);
        this.writePlanMemory = new PlanMemory(memory.getAccount(MemoryUse.WRITE_PLANS));
        this.readPlanMemory = new PlanMemory(memory.getAccount(MemoryUse.READ_PLANS));
        this.generator = new ValueGenerator(database::findClusterTimeMicros, random);
        this.planner = new Planner(
                virtualTables,
                new PasswordHasher(ForkJoinPool.commonPool(), random),
                new ChunkStaging(memory.getAccount(MemoryUse.CHUNKED_ROWS)));
        this.authorizer = new Authorizer(database, isLoginRequired, planner.getVirtualKeyspaces());
        this.recorder = new StatementRecorder(database, random);
        this.auditLog = new AuditLog("cql", clock);
    }

    public AuditLog getAuditLog() {
        return auditLog;
    }

    /** Returns {@code text} without values and passwords. */
    public String formatQueryForLog(String text, ClientState client) {
        try {
            return StatementParser.parseStatement(text, client.keyspace()).formatForLog();
        } catch (QueryException _) {
            return "(an invalid statement)";
        }
    }

    /** Returns the text of a prepared statement, without values. */
    public String formatPreparedForLog(byte[] id) {
        CachedStatement statement = cache.findPrepared(id);
        return statement == null
                ? "(an unknown prepared statement)"
                : statement.getParsedStatement().formatForLog();
    }

    /** Returns whether this node holds {@code id} as a statement that changes nothing. */
    public boolean isPreparedRead(byte[] id) {
        CachedStatement statement = cache.findPrepared(id);
        return statement != null && isRead(statement.getParsedStatement().statement());
    }

    /** Returns false only if the statement {@code text} certainly evaluates no function such as {@code now()}. */
    public boolean mayEvaluateTime(String text) {
        return WriteTimeSource.mayEvaluateTime(text);
    }

    /** As {@link #mayEvaluateTime(String)}, for a prepared statement. */
    public boolean mayEvaluateTime(byte[] id) {
        CachedStatement statement = cache.findPrepared(id);
        return statement != null
                && mayEvaluateTime(statement.getParsedStatement().text());
    }

    private static boolean isRead(Statement syntax) {
        return syntax instanceof Statement.Select
                || syntax instanceof Statement.Describe
                || syntax instanceof RoleStatement.ListRoles;
    }

    public CompletableFuture<PreparedStatement> prepareStatement(String text, ClientState client) {
        return captureFailure(() -> {
            ParsedStatement parsedStatement = StatementParser.parseStatement(text, client.keyspace());
            if (parsedStatement.hasPassword()) {
                throw QueryException.createInvalid("a statement with a password cannot be prepared; execute its text");
            }
            return runWithRefresh(() -> prepareOnce(text, parsedStatement, client), true, 0);
        });
    }

    public CompletableFuture<QueryResult> executeQuery(String text, QueryOptions options, ClientState client) {
        return captureFailure(() -> {
            boolean hasValues = !options.values().isEmpty();
            return executeStatement(cache.getUnprepared(text, client.keyspace(), hasValues), null, options, client);
        });
    }

    /** Fails with {@link Kind#UNPREPARED} if this node does not hold {@code id}, and as {@link PreparedIds} describes if it is out of date. */
    public CompletableFuture<QueryResult> executePrepared(byte[] id, QueryOptions options, ClientState client) {
        CachedStatement statement = cache.findPrepared(id);
        if (statement == null) {
            return CompletableFuture.failedFuture(
                    new QueryException(Kind.UNPREPARED, "the statement is not prepared on this node"));
        }
        return executeStatement(statement, id, options, client);
    }

    /** Takes only the timestamp from {@code options}. */
    public CompletableFuture<QueryResult> executeBatch(BatchRequest batch, QueryOptions options, ClientState client) {
        return runWithRefresh(() -> executeBatchOnce(batch, options, client), false, 0);
    }

    private CompletableFuture<PreparedStatement> prepareOnce(
            String text, ParsedStatement parsedStatement, ClientState client) {
        ClusterMetadata metadata = database.getMetadata();
        authorizer.checkAccess(parsedStatement.statement(), client, metadata);
        UUID textHash = PreparedIds.hashText(text, parsedStatement.impliedKeyspace());
        CachedStatement statement = new CachedStatement(parsedStatement, textHash);
        PlanMemory.Reservation planReservation = reservePlanMemory(statement, metadata);
        PreparedStatement description;
        try {
            description = statement.describeStatement(
                    metadata.schema(), planner, client.driverTraits().readsResultMetadata());
        } finally {
            planReservation.releaseBytes();
        }
        cache.addPrepared(textHash, statement);
        cache.discardOutdatedPlans(metadata.schema());
        cache.addPreparation(client.writerId(), statement.findFieldsId(metadata.schema(), planner));
        return CompletableFuture.completedFuture(description);
    }

    private CompletableFuture<QueryResult> executeStatement(
            CachedStatement statement, byte @Nullable [] preparedId, QueryOptions options, ClientState client) {
        Statement syntax = statement.getParsedStatement().statement();
        boolean isRead = isRead(syntax);
        if (isRead || !(syntax instanceof SchemaStatement || syntax instanceof RoleStatement)) {
            return runWithRefresh(() -> executeOnce(statement, preparedId, options, client, null), isRead, 0);
        }
        StatementAttempt attempt = recorder.createAttempt(statement.getParsedStatement(), options, client);
        CompletableFuture<QueryResult> result =
                runWithRefresh(() -> executeOnce(statement, preparedId, options, client, attempt), false, 0);
        if (attempt != null) {
            result = recorder.recordOutcome(attempt, result)
                    .exceptionallyCompose(failure ->
                            CompletableFuture.failedFuture(translateFailure(Failures.getCause(failure), false)));
        }
        return result.whenComplete((_, failure) ->
                auditLog.logStatement(client, statement.getParsedStatement().formatForLog(), failure));
    }

    private CompletableFuture<QueryResult> executeOnce(
            CachedStatement statement,
            byte @Nullable [] preparedId,
            QueryOptions options,
            ClientState client,
            @Nullable StatementAttempt attempt) {
        ClusterMetadata metadata = database.getMetadata();
        authorizer.checkAccess(statement.getParsedStatement().statement(), client, metadata);
        boolean isSingleWrite = statement.getParsedStatement().statement() instanceof WriteStatement write
                && !(write instanceof WriteStatement.Merge);
        return runWithBudget(reservePlanMemory(statement, metadata), isSingleWrite, (memory, budget) -> {
            Plan plan = cache.getPlan(statement, metadata.schema(), planner, preparedId, client.writerId());
            Table formerView = plan.findFormerView(options);
            if (formerView != null) {
                authorizer.checkFormerView(formerView, client, metadata);
            }
            Scope scope = Scope.bindValues(
                    plan.getVariables(),
                    options,
                    isRead(statement.getParsedStatement().statement())
                            ? generator
                            : createWriteGenerator(options, client),
                    budget);
            if (preparedId != null) {
                OmittedFieldCheck.challengeOldFields(plan.getVariables(), options, client);
            }
            return plan.executeStatement(createExecution(metadata, memory, scope, options, client, attempt));
        });
    }

    private CompletableFuture<QueryResult> executeBatchOnce(
            BatchRequest batch, QueryOptions options, ClientState client) {
        ClusterMetadata metadata = database.getMetadata();
        PlanMemory.Reservation planReservation = writePlanMemory.createReservation();
        ValueGenerator writeGenerator = createWriteGenerator(options, client);
        return runWithBudget(
                planReservation,
                false,
                (memory, budget) -> BatchPlan.executeBatch(
                        batch.kind(),
                        new BatchBinder(cache, planner, authorizer, writeGenerator, planReservation)
                                .bindWrites(batch, client, metadata, budget),
                        createExecution(metadata, memory, new Scope(writeGenerator, budget), options, client, null)));
    }

    private ValueGenerator createWriteGenerator(QueryOptions options, ClientState client) {
        return generator.withTimeSource(new WriteTimeSource(
                database, options.timestampMicros(), client.origin().suspectedPauseMicros())::findTimeMicros);
    }

    private PlanMemory.Reservation reservePlanMemory(CachedStatement statement, ClusterMetadata metadata) {
        Statement syntax = statement.getParsedStatement().statement();
        PlanMemory.Reservation reservation = (isRead(syntax) ? readPlanMemory : writePlanMemory).createReservation();
        long operationBytes =
                syntax instanceof BatchStatement ? PlanSizes.estimateOperationBytes(syntax, metadata.schema()) : 0;
        reservation.addBytes(PlanSizes.estimatePlanBytes(statement, metadata.schema()) + operationBytes);
        return reservation;
    }

    private Execution createExecution(
            ClusterMetadata metadata,
            ResultMemory memory,
            Scope scope,
            QueryOptions options,
            ClientState client,
            @Nullable StatementAttempt attempt) {
        return new Execution(
                database,
                clock,
                metadata.schema().version(),
                scope,
                options,
                client,
                memory,
                TraceRecorder.bindExecutor(functionExecutor),
                attempt);
    }

    /**
     * The values that functions build count as a result until the request ends, which also releases {@code planReservation}.
     *
     * @param evaluatesAtOnce whether {@code action} evaluates each of its terms before it returns. If that reserves nothing, nothing needs a release
     */
    private CompletableFuture<QueryResult> runWithBudget(
            PlanMemory.Reservation planReservation,
            boolean evaluatesAtOnce,
            BiFunction<ResultMemory, FunctionBudget, CompletableFuture<QueryResult>> action) {
        ResultMemory memory = resultMemory.createRequestAccount();
        ResultMemory.Reservation reservation = memory.createReservation();
        FunctionBudget budget = new FunctionBudget(clock, byteCount -> {
            reservation.addBytes(byteCount);
            if (reservation.isExhausted()) {
                throw new QueryException(
                        Kind.OVERLOADED,
                        "the node has no memory left for the large values that functions and literals build");
            }
        });
        CompletableFuture<QueryResult> result = captureFailure(() -> action.apply(memory, budget));
        if (evaluatesAtOnce && !budget.hasReservedBytes() && !planReservation.holdsBytes()) {
            return result;
        }
        return result.whenComplete((_, _) -> {
            reservation.releaseBytes();
            planReservation.releaseBytes();
        });
    }

    private <T> CompletableFuture<T> runWithRefresh(
            Supplier<CompletableFuture<T>> attempt, boolean isRead, int refreshCount) {
        return captureFailure(attempt).exceptionallyCompose(wrappedFailure -> {
            Throwable failure = Failures.getCause(wrappedFailure);
            if (failure instanceof QueryException.UnconfirmedRoles) {
                return database.awaitRoleConfirmation()
                        .thenCompose(_ -> database.getRoles().isConfirmed()
                                ? runWithRefresh(attempt, isRead, refreshCount)
                                : CompletableFuture.failedFuture(failure));
            }
            boolean needsRefresh = failure instanceof QueryException.MissingMetadata
                    ? refreshCount == 0
                    : Failures.isStaleSchema(failure) && refreshCount < MAX_REFRESH_COUNT;
            if (!needsRefresh) {
                return CompletableFuture.failedFuture(
                        StacklessCompletionException.wrapFailure(translateFailure(failure, isRead)));
            }
            return database.refreshMetadata()
                    .exceptionallyCompose(_ -> CompletableFuture.failedFuture(describeFailedRefresh(failure)))
                    .thenCompose(_ -> runWithRefresh(attempt, isRead, refreshCount + 1));
        });
    }

    private static Throwable describeFailedRefresh(Throwable failure) {
        if (failure instanceof QueryException exception && exception.getKind() == Kind.UNAUTHORIZED) {
            return failure;
        }
        return new QueryException(
                Kind.UNAVAILABLE, "cannot read the latest schema; in this node's copy, " + failure.getMessage());
    }

    private static Throwable translateFailure(Throwable failure, boolean isRead) {
        if (!(failure instanceof RequestException exception)) {
            return failure;
        }
        if (exception.getCode() == RequestException.Code.UNCONFIRMED_ATTEMPT) {
            return new QueryException.Challenge(String.valueOf(exception.getMessage()));
        }
        Kind kind = switch (exception.getKind()) {
            case INVALID, EXPIRED_PAGE -> Kind.INVALID;
            case STALE_SCHEMA, UNAVAILABLE, UNPROVEN_EXPIRY -> Kind.UNAVAILABLE;
            case OVERLOADED -> Kind.OVERLOADED;
            case TIMEOUT -> isRead ? Kind.READ_TIMEOUT : Kind.WRITE_TIMEOUT;
        };
        return new QueryException(kind, String.valueOf(exception.getMessage()));
    }
}
