package io.rangeview.query;

import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.parse.ParsedStatement;
import io.rangeview.query.plan.Plan;
import io.rangeview.schema.Schema;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A parsed statement and its plan for the schema version that it last ran on. Thread-safe. */
final class CachedStatement {
    /** {@code ids} is null unless the statement is prepared. */
    private record VersionedPlan(
            long schemaVersion, Plan plan, @Nullable PreparedIds ids) {}

    private final ParsedStatement parsedStatement;
    /** Null unless the statement is prepared. */
    private final @Nullable UUID textHash;

    private volatile @Nullable VersionedPlan latestPlan;
    private volatile int columnCount;
    private volatile Runnable resizeListener = () -> {};

    CachedStatement(ParsedStatement parsedStatement, @Nullable UUID textHash) {
        this.parsedStatement = parsedStatement;
        this.textHash = textHash;
    }

    ParsedStatement getParsedStatement() {
        return parsedStatement;
    }

    boolean hasPlan(Schema schema) {
        VersionedPlan versionedPlan = latestPlan;
        return versionedPlan != null && versionedPlan.schemaVersion() == schema.version();
    }

    /** Refuses a {@code preparedId} whose client would encode values or decode rows wrongly under {@code schema}. */
    Plan getPlan(Schema schema, Planner planner, byte @Nullable [] preparedId) {
        VersionedPlan versionedPlan = getVersionedPlan(schema, planner);
        if (preparedId != null) {
            Objects.requireNonNull(versionedPlan.ids()).checkId(preparedId);
        }
        return versionedPlan.plan();
    }

    /** Returns {@link PreparedIds#findFieldsId} of a prepared statement. */
    @Nullable
    ByteBuffer findFieldsId(Schema schema, Planner planner) {
        return Objects.requireNonNull(getVersionedPlan(schema, planner).ids()).findFieldsId();
    }

    /** Returns the answer to {@code PREPARE}. */
    PreparedStatement describeStatement(Schema schema, Planner planner, boolean readsResultMetadata) {
        VersionedPlan versionedPlan = getVersionedPlan(schema, planner);
        Plan plan = versionedPlan.plan();
        byte[] id = Objects.requireNonNull(versionedPlan.ids()).getId(readsResultMetadata);
        return new PreparedStatement(id, plan.getVariables(), plan.getPartitionKeyIndexes(), plan.getResultColumns());
    }

    /** Returns {@link Plan#countColumns} of the latest plan, or 0 before the first. */
    int getColumnCount() {
        return columnCount;
    }

    /** Runs {@code listener} after each change of {@link #getColumnCount}. */
    void setResizeListener(Runnable listener) {
        resizeListener = listener;
    }

    void discardPlanBefore(long schemaVersion) {
        VersionedPlan versionedPlan = latestPlan;
        if (versionedPlan != null && versionedPlan.schemaVersion() < schemaVersion) {
            latestPlan = null;
        }
    }

    private VersionedPlan getVersionedPlan(Schema schema, Planner planner) {
        VersionedPlan versionedPlan = latestPlan;
        if (versionedPlan == null || versionedPlan.schemaVersion() != schema.version()) {
            Plan plan = planner.planStatement(parsedStatement.statement(), schema);
            PreparedIds ids = textHash == null ? null : new PreparedIds(textHash, plan, schema);
            versionedPlan = new VersionedPlan(schema.version(), plan, ids);
            latestPlan = versionedPlan;
            if (columnCount != plan.countColumns()) {
                columnCount = plan.countColumns();
                resizeListener.run();
            }
        }
        return versionedPlan;
    }
}
