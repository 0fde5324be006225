package io.rangeview.query.write;

import io.rangeview.coordinator.Database;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.term.Scope;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Turns bound values into one {@link PartitionWrite} for each partition. It validates all before it sends any. */
public final class WritePlan implements Plan {
    private final CompiledWrite write;
    private final List<CompiledWrite> statements;
    private final List<ColumnSpecification> variables;
    private final @Nullable ConditionalWriter conditionalWriter;

    WritePlan(CompiledWrite write, List<ColumnSpecification> variables) {
        this.write = write;
        this.statements = List.of(write);
        this.variables = variables;
        this.conditionalWriter = write.condition() == null ? null : new ConditionalWriter(statements, false);
    }

    @Override
    public int countColumns() {
        return write.countColumns();
    }

    CompiledWrite getWrite() {
        return write;
    }

    @Override
    public List<ColumnSpecification> getVariables() {
        return variables;
    }

    @Override
    public List<Integer> getPartitionKeyIndexes() {
        return write.restrictions().getPartitionKeyIndexes();
    }

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        List<CompiledWrite.Mutation> mutations = write.evaluateMutations(execution.scope());
        WriteTimestamp timestamp = write.hasIncrements()
                ? WriteTimestamp.NONE.withAttempt(execution.client().origin().attempt())
                : write.using().evaluateTimestamp(execution);
        List<PartitionWrite> writes = new ArrayList<>(mutations.size());
        long byteCount = 0;
        for (CompiledWrite.Mutation mutation : mutations) {
            byteCount = WriteSizes.addMutation(byteCount, mutation);
            if (!mutation.operations().isEmpty() || conditionalWriter != null) {
                writes.add(new PartitionWrite(
                        write.table().id(),
                        execution.schemaVersion(),
                        mutation.partitionKey(),
                        mutation.operations(),
                        timestamp,
                        mutations.size() == 1));
            }
        }
        IntFunction<Scope> scopes = _ -> execution.scope();
        return new ResendGuard(execution, statements, scopes)
                .sendWrites(
                        writes,
                        hashedWrites -> OmittedFieldCheck.checkAndSend(
                                execution,
                                statements,
                                scopes,
                                () -> sendWrites(execution.database(), hashedWrites, mutations)));
    }

    private CompletableFuture<QueryResult> sendWrites(
            Database database, List<PartitionWrite> writes, List<CompiledWrite.Mutation> mutations) {
        if (writes.size() > 1) {
            return ListIndexCheck.checkAndSend(
                    database, writes, _ -> write.table(), () -> WriteDispatcher.sendWrites(database, writes));
        }
        return conditionalWriter == null
                ? WriteDispatcher.sendWrites(database, writes)
                : conditionalWriter.sendWrites(
                        database,
                        List.of(conditionalWriter.addConditions(
                                writes.getFirst(), mutations.getFirst().conditions())));
    }
}
