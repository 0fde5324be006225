package io.rangeview.query;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.query.api.BatchRequest;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.parse.WriteStatement;
import io.rangeview.query.role.Authorizer;
import io.rangeview.query.term.FunctionBudget;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.ValueGenerator;
import io.rangeview.query.write.BatchPlan;
import io.rangeview.query.write.WritePlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds, authorizes, plans and binds the statements of one {@code BATCH} message. */
record BatchBinder(
        StatementCache cache,
        Planner planner,
        Authorizer authorizer,
        ValueGenerator generator,
        PlanMemory.Reservation reservation) {
    List<BatchPlan.BoundWrite> bindWrites(
            BatchRequest batch, ClientState client, ClusterMetadata metadata, FunctionBudget budget) {
        BatchPlan.checkStatementCount(batch.entries().size());
        List<BatchPlan.BoundWrite> writes = new ArrayList<>(batch.entries().size());
        long textLength = 0;
        Set<WritePlan> countedPlans = new HashSet<>();
        int columnCount = 0;
        for (BatchRequest.Entry entry : batch.entries()) {
            reservation.recordProgress(writes.size(), batch.entries().size());
            if (entry instanceof BatchRequest.TextEntry textEntry) {
                textLength += textEntry.text().length();
                QueryLimits.checkLimit(
                        "the length of a batch's unprepared statements", textLength, QueryLimits.MAX_STATEMENT_LENGTH);
            }
            WritePlan plan = switch (entry) {
                case BatchRequest.TextEntry(String text, var values) ->
                    planWrite(cache.getUnprepared(text, client.keyspace(), !values.isEmpty()), null, client, metadata);
                case BatchRequest.PreparedEntry prepared -> planPrepared(prepared.id(), client, metadata);
            };
            if (plan.countColumns() > 0 && countedPlans.add(plan)) {
                columnCount += plan.countColumns();
                BatchPlan.checkColumnCount(columnCount);
            }
            Scope scope = Scope.bindValues(
                    plan.getVariables(), QueryOptions.DEFAULT.withValues(entry.values()), generator, budget);
            writes.add(new BatchPlan.BoundWrite(plan, scope));
        }
        reservation.addBytes(
                PlanSizes.estimateResultMetadataBytes(Math.min(columnCount, QueryLimits.MAX_COLUMN_COUNT)));
        return writes;
    }

    private WritePlan planPrepared(byte[] id, ClientState client, ClusterMetadata metadata) {
        CachedStatement statement = cache.findPrepared(id);
        if (statement == null) {
            throw new QueryException.UnpreparedBatchEntry(id);
        }
        try {
            return planWrite(statement, id, client, metadata);
        } catch (QueryException exception) {
            throw exception.getKind() == QueryException.Kind.UNPREPARED
                    ? new QueryException.UnpreparedBatchEntry(id)
                    : exception;
        }
    }

    private WritePlan planWrite(
            CachedStatement statement, byte @Nullable [] preparedId, ClientState client, ClusterMetadata metadata) {
        if (!(statement.getParsedStatement().statement() instanceof WriteStatement write)) {
            throw createInvalid("a batch can hold only INSERT, UPDATE and DELETE");
        }
        if (write instanceof WriteStatement.Merge merge && merge.isChunk()) {
            throw createInvalid("a batch cannot hold MERGE with CHUNK");
        }
        authorizer.checkAccess(write, client, metadata);
        reservation.addBytes(PlanSizes.estimatePlanBytes(statement, metadata.schema())
                + PlanSizes.estimateOperationBytes(write, metadata.schema()));
        return (WritePlan) cache.getPlan(statement, metadata.schema(), planner, preparedId, client.writerId());
    }
}
