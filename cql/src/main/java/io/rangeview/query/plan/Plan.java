package io.rangeview.query.plan;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A statement that was checked against one schema version. It is immutable, and executions may run concurrently. */
@FunctionalInterface
public interface Plan {
    /** Starts an execution without blocking. A refusal is either thrown or fails the future. */
    CompletableFuture<QueryResult> executeStatement(Execution execution);

    /** Returns the view that an execution with {@code options} reads, if that no longer has the name in the statement. */
    default @Nullable Table findFormerView(QueryOptions options) {
        return null;
    }

    default List<ColumnSpecification> getVariables() {
        return List.of();
    }

    /** Returns the variable of each partition key column, or an empty list unless each has exactly one. */
    default List<Integer> getPartitionKeyIndexes() {
        return List.of();
    }

    default List<ColumnSpecification> getResultColumns() {
        return List.of();
    }

    /** Returns the number of columns for which the plan holds data, which its text need not name. */
    default int countColumns() {
        return getResultColumns().size();
    }
}
