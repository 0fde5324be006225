package io.rangeview.query;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.ParsedStatement;
import io.rangeview.query.plan.Plan;
import io.rangeview.schema.Schema;
import org.jspecify.annotations.Nullable;

/** A parsed statement and its plan for the schema version that it last ran on. Thread-safe. */
final class CachedStatement {
    private record VersionedPlan(long schemaVersion, Plan plan) {}

    private final ParsedStatement parsedStatement;

    /** The plan whose markers and result columns a client was told of, or null if the statement is not prepared. */
    private final @Nullable Plan preparedPlan;

    private volatile @Nullable VersionedPlan latestPlan;

    CachedStatement(ParsedStatement parsedStatement, @Nullable Plan preparedPlan) {
        this.parsedStatement = parsedStatement;
        this.preparedPlan = preparedPlan;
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
        if (preparedPlan != null
                && !(preparedPlan.getVariables().equals(plan.getVariables())
                        && preparedPlan.getResultColumns().equals(plan.getResultColumns()))) {
            throw new QueryException(
                    QueryException.Kind.UNPREPARED,
                    "the bind markers or result columns changed; prepare the statement again");
        }
        latestPlan = new VersionedPlan(schema.version(), plan);
        return plan;
    }
}
