package io.rangeview.query.ddl;

import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.codec.Json;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.QueryResult.ChangeKind;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Plan;
import io.rangeview.schema.Schema;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A schema statement. It is checked when it executes, against the latest schema rather than this node's copy. */
public record SchemaPlan(SchemaStatement statement) implements Plan {
    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        int nodeCount = execution.database().getMetadata().members().size();
        return execution
                .database()
                .changeSchema(this::applyTo)
                .thenApply(isChanged -> isChanged ? describeChange(nodeCount) : QueryResult.Empty.INSTANCE);
    }

    /** Returns the next version of {@code schema}, or {@code schema} itself if the statement's condition is false. */
    private Schema applyTo(Schema schema) {
        return switch (statement) {
            case SchemaStatement.CreateKeyspace create -> checkLimits(KeyspaceChanges.createKeyspace(schema, create));
            case SchemaStatement.DropKeyspace drop -> KeyspaceChanges.dropKeyspace(schema, drop);
            case SchemaStatement.CreateTable create -> checkLimits(TableChanges.createTable(schema, create));
            case SchemaStatement.CreateView create -> checkLimits(ViewChanges.createView(schema, create));
            case SchemaStatement.AlterView alter -> checkLimits(ViewChanges.alterView(schema, alter));
            case SchemaStatement.DropTable drop -> TableChanges.dropTable(schema, drop);
            case SchemaStatement.Truncate truncate -> TableChanges.truncateTable(schema, truncate);
            default -> throw createUnsupported("ALTER TABLE, ALTER KEYSPACE and user types");
        };
    }

    private QueryResult describeChange(int nodeCount) {
        return switch (statement) {
            case SchemaStatement.CreateKeyspace create ->
                new QueryResult.SchemaChange(
                        ChangeKind.CREATED, create.keyspace(), null, KeyspaceChanges.getWarnings(create, nodeCount));
            case SchemaStatement.DropKeyspace drop ->
                new QueryResult.SchemaChange(ChangeKind.DROPPED, drop.keyspace(), null, List.of());
            case SchemaStatement.CreateTable create -> describeTableChange(ChangeKind.CREATED, create);
            case SchemaStatement.CreateView create -> describeTableChange(ChangeKind.CREATED, create);
            case SchemaStatement.AlterView alter -> describeTableChange(ChangeKind.UPDATED, alter);
            case SchemaStatement.DropTable drop -> describeTableChange(ChangeKind.DROPPED, drop);
            default -> QueryResult.Empty.INSTANCE;
        };
    }

    private static QueryResult describeTableChange(ChangeKind kind, SchemaStatement.TableStatement statement) {
        return new QueryResult.SchemaChange(
                kind, statement.keyspace(), statement.table().name(), List.of());
    }

    private static Schema checkLimits(Schema schema) {
        QueryLimits.checkLimit("the number of keyspaces", schema.keyspaces().size(), QueryLimits.MAX_KEYSPACE_COUNT);
        QueryLimits.checkLimit("the number of tables and views", schema.tables().size(), QueryLimits.MAX_TABLE_COUNT);
        QueryLimits.checkLimit("the schema's size in bytes", Json.encode(schema).length, QueryLimits.MAX_SCHEMA_BYTES);
        return schema;
    }
}
