package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.BatchKind;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.parse.BatchStatement;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.plan.SchemaLookup;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A batch. All its operations on one partition form one {@link PartitionWrite}, so they are atomic and isolated. A
 * logged batch of several partitions is a transaction, whose conditions may test any of them.
 */
public final class BatchPlan implements Plan {
    /** A statement of the protocol's {@code BATCH} message, which has its own variables. */
    public record BoundWrite(WritePlan plan, Scope scope) {}

    private final boolean isLogged;
    private final boolean hasIncrements;
    private final UsingClause using;
    private final List<CompiledWrite> writes;
    private final List<ColumnSpecification> variables;
    private final @Nullable ConditionalWriter conditionalWriter;

    private BatchPlan(
            BatchKind kind, UsingClause using, List<CompiledWrite> writes, List<ColumnSpecification> variables) {
        CounterRules.checkBatch(kind, using, writes);
        this.isLogged = kind == BatchKind.LOGGED;
        this.hasIncrements = writes.stream().anyMatch(CompiledWrite::hasIncrements);
        this.using = using;
        this.writes = writes;
        this.variables = variables;
        boolean isConditional = writes.stream().anyMatch(write -> write.condition() != null);
        boolean hasStatementTimestamp =
                writes.stream().anyMatch(write -> write.using().timestamp() != null);
        if (hasStatementTimestamp && using.timestamp() != null) {
            throw createInvalid("USING TIMESTAMP can be on a batch or on its statements, but not on both");
        }
        if (isConditional && (hasStatementTimestamp || using.timestamp() != null)) {
            throw createInvalid("a batch with an IF condition cannot have USING TIMESTAMP");
        }
        if ((isLogged || isConditional) && writes.stream().anyMatch(write -> write.copy() != null)) {
            throw createInvalid("only an unlogged batch without conditions can hold MERGE");
        }
        this.conditionalWriter = isConditional ? new ConditionalWriter(writes, true) : null;
    }

    public static Plan planBatch(BatchStatement batch, Schema schema, JsonColumnsCache jsonColumns) {
        checkStatementCount(batch.statements().size());
        if (batch.using().ttl() != null) {
            throw createInvalid("a batch cannot have USING TTL; put it on the statements");
        }
        if (batch.statements().isEmpty()) {
            return _ -> CompletableFuture.completedFuture(QueryResult.Empty.INSTANCE);
        }
        TermCompiler compiler = new TermCompiler(
                schema,
                SchemaLookup.getTable(schema, batch.statements().getFirst().table()));
        UsingClause using = UsingClause.compileClause(batch.using(), compiler);
        List<CompiledWrite> writes = new ArrayList<>();
        int columnCount = 0;
        for (WriteStatement statement : batch.statements()) {
            Table table = SchemaLookup.getTable(schema, statement.table());
            writes.add(WritePlanner.compileWrite(statement, schema, compiler.withTable(table), jsonColumns));
            columnCount += writes.getLast().countColumns();
            checkColumnCount(columnCount);
        }
        return new BatchPlan(batch.kind(), using, writes, compiler.getVariables());
    }

    /** Executes the protocol's {@code BATCH} message. */
    public static CompletableFuture<QueryResult> executeBatch(
            BatchKind kind, List<BoundWrite> boundWrites, Execution execution) {
        List<CompiledWrite> writes =
                boundWrites.stream().map(write -> write.plan().getWrite()).toList();
        return new BatchPlan(kind, UsingClause.NONE, writes, List.of())
                .sendWrites(execution, index -> boundWrites.get(index).scope());
    }

    /** Limits the sum of {@link Plan#countColumns} over the distinct plans of a batch. */
    public static void checkColumnCount(int columnCount) {
        QueryLimits.checkLimit(
                "the sum of the table columns of a batch's conditional and JSON statements",
                columnCount,
                QueryLimits.MAX_BATCH_COLUMN_COUNT);
    }

    public static void checkStatementCount(int statementCount) {
        QueryLimits.checkLimit(
                "the number of statements in a batch", statementCount, QueryLimits.MAX_BATCH_STATEMENT_COUNT);
    }

    @Override
    public int countColumns() {
        return writes.stream().mapToInt(CompiledWrite::countColumns).sum();
    }

    @Override
    public List<ColumnSpecification> getVariables() {
        return variables;
    }

    @Override
    public List<Integer> getPartitionKeyIndexes() {
        return writes.getFirst().restrictions().getPartitionKeyIndexes();
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        return sendWrites(execution, _ -> execution.scope());
    }

    private CompletableFuture<QueryResult> sendWrites(Execution execution, IntFunction<Scope> scopes) {
        BatchMutations mutations = new BatchMutations();
        for (int index = 0; index < writes.size(); index++) {
            mutations.addStatement(writes.get(index), scopes.apply(index));
        }
        List<PartitionWrite> partitionWrites = mutations.createWrites(
                execution.schemaVersion(),
                hasIncrements
                        ? WriteTimestamp.NONE.withAttempt(
                                execution.client().origin().attempt())
                        : using.evaluateTimestamp(execution),
                conditionalWriter);
        return new ResendGuard(execution, writes, scopes)
                .sendWrites(
                        partitionWrites,
                        hashedWrites -> OmittedFieldCheck.checkAndSend(
                                execution,
                                writes,
                                scopes,
                                () -> hasIncrements
                                        ? WriteDispatcher.sendWrites(execution.database(), hashedWrites)
                                        : dispatchWrites(execution.database(), hashedWrites, mutations)));
    }

    private CompletableFuture<QueryResult> dispatchWrites(
            Database database, List<PartitionWrite> partitionWrites, BatchMutations mutations) {
        if (conditionalWriter != null) {
            if (!isLogged && partitionWrites.size() > 1) {
                throw createInvalid("an UNLOGGED batch with an IF condition must write to one partition, got "
                        + partitionWrites.size() + "; use a logged batch");
            }
            return conditionalWriter.sendWrites(database, partitionWrites);
        }
        if (partitionWrites.size() <= 1) {
            return WriteDispatcher.sendWrites(database, partitionWrites);
        }
        if (isLogged) {
            refuseReplacements(partitionWrites);
            ListIndexCheck.refuseIndexes(partitionWrites, mutations::getTable);
            return database.writeBatch(partitionWrites).thenApply(_ -> QueryResult.Empty.INSTANCE);
        }
        return ListIndexCheck.checkAndSend(
                database,
                partitionWrites,
                mutations::getTable,
                () -> WriteDispatcher.sendWrites(database, partitionWrites));
    }

    /** Apply can refuse a replacement, but not the part of a committed batch. */
    private static void refuseReplacements(List<PartitionWrite> writes) {
        for (PartitionWrite write : writes) {
            for (RowOperation operation : write.operations()) {
                RowOperation plainOperation =
                        operation instanceof RowOperation.Timestamped timestamped ? timestamped.operation() : operation;
                if (plainOperation instanceof RowOperation.Upsert upsert
                        && upsert.readMicros() == RowOperation.REPLACEMENT_READ_TIME) {
                    throw createInvalid(
                            "a logged batch of several partitions cannot have READTIME " + upsert.readMicros());
                }
            }
        }
    }
}
