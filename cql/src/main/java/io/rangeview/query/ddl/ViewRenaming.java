package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.coordinator.Database;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.TableName;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** {@code ALTER MATERIALIZED VIEW} with {@code RENAME TO} or {@code SWAP WITH}. Only names change, so the views keep their rows. */
record ViewRenaming(SchemaStatement.RenameView statement, Database database) {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** The wait ends well before a driver's timeout, because a client that repeats a swap undoes it. */
    private static final int MAX_POLL_COUNT = 24;

    /** Waits briefly for the views of a swap to be built, so that a script can create a view of a small table and swap it at once. */
    CompletableFuture<Void> awaitBuilds() {
        CompletableFuture<Void> future = new CompletableFuture<>();
        pollBuilds(MAX_POLL_COUNT, future);
        return future;
    }

    /** The metadata of {@link #database} must be at least as new as {@code schema}. */
    Schema applyTo(Schema schema) {
        TableName name = statement.table();
        TableName newName = statement.newName();
        if (statement.isConditional() && schema.findTable(name.keyspace(), name.name()) == null) {
            return schema;
        }
        Table view = ViewChanges.getView(schema, name);
        if (!newName.keyspace().equals(name.keyspace())) {
            throw createInvalid("view " + name + " must stay in the keyspace of its base table, got " + newName);
        }
        if (!statement.isSwap()) {
            SchemaNames.checkNewTableName(schema, newName, false);
            return TableChanges.replaceTables(schema, List.of(renameView(view, newName)));
        }
        Table otherView = ViewChanges.getView(schema, newName);
        if (otherView.id() == view.id()
                || schema.getBaseTable(otherView).id()
                        != schema.getBaseTable(view).id()) {
            throw createInvalid("SWAP needs two different views of one base table, got " + name + " and " + newName);
        }
        TableName buildingView = findBuildingView();
        if (buildingView != null) {
            throw createInvalid("cannot swap view " + buildingView
                    + " until its build has ended, because reads would be refused; see system_views.view_status");
        }
        return TableChanges.replaceTables(schema, List.of(renameView(view, newName), renameView(otherView, name)));
    }

    private void pollBuilds(int remainingPollCount, CompletableFuture<Void> future) {
        if (remainingPollCount > 0 && statement.isSwap() && findBuildingView() != null) {
            database.scheduleTask(POLL_INTERVAL_NANOS, () -> pollBuilds(remainingPollCount - 1, future));
        } else {
            future.complete(null);
        }
    }

    private @Nullable TableName findBuildingView() {
        ClusterMetadata metadata = database.getMetadata();
        for (TableName name : List.of(statement.table(), statement.newName())) {
            Table view = metadata.schema().findTable(name.keyspace(), name.name());
            if (view != null && metadata.hasUnfinishedBuild(view.id())) {
                return name;
            }
        }
        return null;
    }

    private static Table renameView(Table view, TableName newName) {
        return view.withName(newName.keyspace(), newName.name())
                .withView(Objects.requireNonNull(view.view()).withFormerName(view.name()));
    }
}
