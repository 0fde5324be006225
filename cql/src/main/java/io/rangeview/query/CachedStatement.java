package io.rangeview.query;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.ParsedStatement;
import io.rangeview.query.plan.Plan;
import io.rangeview.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement and its plan for the schema version that it last ran on. Thread-safe. */
final class CachedStatement {
    private record VersionedPlan(long schemaVersion, Plan plan) {}

    private final ParsedStatement parsedStatement;

    /** The variables that a client was told of when it prepared the statement, or null if it is not prepared. */
    private final @Nullable List<ColumnSpecification> preparedVariables;

    private volatile @Nullable VersionedPlan latestPlan;

    CachedStatement(ParsedStatement parsedStatement, @Nullable List<ColumnSpecification> preparedVariables) {
        this.parsedStatement = parsedStatement;
        this.preparedVariables = preparedVariables;
    }

    ParsedStatement getParsedStatement() {
        return parsedStatement;
    }

    Plan getPlan(Schema schema, Planner planner) {
        VersionedPlan versionedPlan = latestPlan;
        if (versionedPlan != null && versionedPlan.schemaVersion() == schema.version()) {
            return versionedPlan.plan();
        }
        Plan plan = planner.planStatement(parsedStatement.statement(), schema);
        if (preparedVariables != null && !preparedVariables.equals(plan.getVariables())) {
            throw new QueryException(
                    QueryException.Kind.UNPREPARED,
                    "the types of the bind markers changed; prepare the statement again");
        }
        latestPlan = new VersionedPlan(schema.version(), plan);
        return plan;
    }
}
