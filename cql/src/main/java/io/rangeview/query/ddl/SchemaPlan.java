package io.rangeview.query.ddl;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.codec.Json;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.QueryResult.ChangeKind;
import io.rangeview.query.api.QueryResult.ChangeTarget;
import io.rangeview.query.api.QueryResult.SchemaChange;
import io.rangeview.query.parse.SchemaStatement;
import io.rangeview.query.parse.SchemaStatement.AlterKeyspace;
import io.rangeview.query.parse.SchemaStatement.AlterTable;
import io.rangeview.query.parse.SchemaStatement.AlterType;
import io.rangeview.query.parse.SchemaStatement.AlterView;
import io.rangeview.query.parse.SchemaStatement.CreateKeyspace;
import io.rangeview.query.parse.SchemaStatement.CreateTable;
import io.rangeview.query.parse.SchemaStatement.CreateType;
import io.rangeview.query.parse.SchemaStatement.CreateView;
import io.rangeview.query.parse.SchemaStatement.DropKeyspace;
import io.rangeview.query.parse.SchemaStatement.DropTable;
import io.rangeview.query.parse.SchemaStatement.DropType;
import io.rangeview.query.parse.SchemaStatement.TableStatement;
import io.rangeview.query.parse.SchemaStatement.Truncate;
import io.rangeview.query.parse.SchemaStatement.TypeStatement;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.plan.Failures;
import io.rangeview.query.plan.Plan;
import io.rangeview.query.role.Authorizer;
import io.rangeview.schema.Column;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.IndexedTerm;
import io.rangeview.schema.Removal;
import io.rangeview.schema.Removals;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StalenessDecrease;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A schema statement. It is checked when it executes, against the latest schema rather than this node's copy. */
public record SchemaPlan(SchemaStatement statement) implements Plan {
    private static final int MIN_TYPE_BYTES = 4;

    @Override
    public CompletableFuture<QueryResult> executeStatement(Execution execution) {
        IneffectiveOptions.checkEncryption(statement);
        return statement instanceof SchemaStatement.RenameView rename
                ? new ViewRenaming(rename, execution.database()).awaitBuilds().thenCompose(_ -> commitChange(execution))
                : commitChange(execution);
    }

    private CompletableFuture<QueryResult> commitChange(Execution execution) {
        ClusterMetadata metadata = execution.database().getMetadata();
        long nowMillis = TimeUnit.MICROSECONDS.toMillis(
                execution.database().findClusterTimeMicros().orElseGet(execution.clock()::getWallClockMicros));
        CommandOrigin origin = new CommandOrigin(
                execution.attempt(), execution.client().createRequirement(Authorizer.getRequiredGrant(statement)));
        return execution
                .database()
                .changeSchema(schema -> computeNextSchema(schema, nowMillis, execution.database()), origin)
                .exceptionallyCompose(failure -> Failures.getCause(failure) instanceof QueryException refusal
                                && refusal.getKind() == QueryException.Kind.ALREADY_EXISTS
                        ? awaitEarlierAttempt(execution).thenCompose(_ -> CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure))
                .thenCompose(isChanged -> isChanged
                        ? CompletableFuture.completedFuture(describeChange(metadata))
                        : awaitEarlierAttempt(execution)
                                .thenCompose(_ -> awaitMaxStaleness(execution))
                                .thenApply(_ -> QueryResult.Empty.INSTANCE));
    }

    /** The oldest removals yield to the limits of the schema, so they make no statement fail. */
    private Schema computeNextSchema(Schema oldSchema, long nowMillis, Database database) {
        // A wall clock that is a day behind would end the retention at once.
        long removalMillis = database.findClusterTimeMicros().stream()
                .map(TimeUnit.MICROSECONDS::toMillis)
                .findAny()
                .orElse(Removal.UNKNOWN_TIME_MILLIS);
        Schema schema = Removals.retainRemovedTables(oldSchema, applyTo(oldSchema, nowMillis, database), removalMillis);
        if (schema.version() != oldSchema.version()
                && database.getMetadata().features().activeVersion() >= FeatureVersions.CORRECTED_APPLY) {
            schema = Removals.recordDroppedTypes(schema);
        }
        checkLimits(schema.replaceRemovals(List.of()));
        while (!schema.removals().isEmpty()
                && (schema.tables().size() + schema.listRetainedTables().size() > QueryLimits.MAX_TABLE_COUNT
                        || Json.encode(schema).length > QueryLimits.MAX_SCHEMA_BYTES)) {
            schema = schema.replaceRemovals(
                    schema.removals().subList(1, schema.removals().size()));
        }
        return schema;
    }

    /** A statement without effect may be the retry of one that was committed, but timed out on a range. */
    private CompletableFuture<Void> awaitEarlierAttempt(Execution execution) {
        return switch (statement) {
            case AlterTable _, AlterType _, DropTable _, DropKeyspace _ ->
                execution.database().awaitSchemaInAllRanges();
            case CreateTable _, CreateView _
            when wasNameDropped(execution.database().getMetadata().schema()) ->
                execution.database().awaitSchemaInAllRanges();
            default -> CompletableFuture.completedFuture(null);
        };
    }

    /** A statement without effect may be the retry of one that was committed, but timed out on an unreachable node. */
    private CompletableFuture<Void> awaitMaxStaleness(Execution execution) {
        Schema schema = execution.database().getMetadata().schema();
        Stream<Table> tables = switch (statement) {
            case TableStatement target ->
                Stream.ofNullable(
                        schema.findTable(statement.keyspace(), target.table().name()));
            // A dropped index leaves a decrease under its view's name, which identifies its table.
            case SchemaStatement.DropIndex drop ->
                schema.listNamedTables().stream()
                        .filter(table -> table.keyspace().equals(statement.keyspace())
                                && schema.getStalenessDecreases()
                                        .containsKey(table.getQualifiedName() + "."
                                                + drop.index().name()));
            default -> Stream.empty();
        };
        return CompletableFuture.allOf(tables.flatMap(table -> listAwaitedDecreaseKeys(schema, table))
                .map(execution.database()::awaitMaxStalenessOnAllNodes)
                .toArray(CompletableFuture<?>[]::new));
    }

    private Stream<String> listAwaitedDecreaseKeys(Schema schema, Table table) {
        boolean replacesView = statement instanceof CreateTable && StalenessDecrease.isAwaitedBy(table, schema);
        if (statement instanceof AlterView || statement instanceof CreateView || replacesView) {
            return Stream.of(table.getQualifiedName());
        }
        Stream<String> columnNames = switch (statement) {
            case CreateTable _
            when wasNameDropped(schema) -> table.getColumns().stream().map(Column::name);
            case SchemaStatement.DropIndex _ -> table.getColumns().stream().map(Column::name);
            case SchemaStatement.CreateIndex create -> Stream.of(create.columnName());
            case AlterTable alter
            when alter.alteration() instanceof SchemaStatement.Alteration.Add add ->
                add.columns().stream().map(SchemaStatement.ColumnDefinition::name);
            case AlterTable alter
            when alter.alteration() instanceof SchemaStatement.Alteration.Rename rename ->
                rename.renamings().stream().map(SchemaStatement.Renaming::newName);
            default -> Stream.empty();
        };
        return columnNames.flatMap(columnName -> IndexedTerm.listDecreaseKeys(schema, table, columnName));
    }

    private boolean wasNameDropped(Schema schema) {
        Table table = schema.findTable(
                statement.keyspace(), ((TableStatement) statement).table().name());
        return table != null && schema.getDropVersion(table) > 0;
    }

    /** Returns the next version of {@code schema}, or {@code schema} itself if the statement changes nothing. */
    private Schema applyTo(Schema schema, long nowMillis, Database database) {
        return switch (statement) {
            case CreateKeyspace create -> KeyspaceChanges.createKeyspace(schema, create);
            case AlterKeyspace alter -> KeyspaceChanges.alterKeyspace(schema, alter);
            case DropKeyspace drop -> KeyspaceChanges.dropKeyspace(schema, drop);
            case CreateTable create -> TableChanges.createTable(schema, create);
            case AlterTable alter -> TableAlteration.alterTable(schema, alter, nowMillis);
            case CreateView create -> ViewChanges.createView(schema, create);
            case AlterView alter -> ViewChanges.alterView(schema, alter);
            case SchemaStatement.RenameView rename -> new ViewRenaming(rename, database).applyTo(schema);
            case DropTable drop -> TableChanges.dropTable(schema, drop);
            case SchemaStatement.CreateIndex create -> IndexChanges.createIndex(schema, create);
            case SchemaStatement.DropIndex drop -> IndexChanges.dropIndex(schema, drop);
            case Truncate truncate -> TableChanges.truncateTable(schema, truncate);
            case CreateType create -> TypeChanges.createType(schema, create);
            case AlterType alter -> TypeChanges.alterType(schema, alter);
            case DropType drop -> TypeChanges.dropType(schema, drop);
        };
    }

    private QueryResult describeChange(ClusterMetadata metadata) {
        if (statement instanceof Truncate) {
            return QueryResult.Empty.INSTANCE;
        }
        ChangeKind kind = switch (statement) {
            case CreateKeyspace _, CreateTable _, CreateView _, CreateType _ -> ChangeKind.CREATED;
            case DropKeyspace _, DropTable _, DropType _ -> ChangeKind.DROPPED;
            default -> ChangeKind.UPDATED;
        };
        String keyspace = statement.keyspace();
        List<String> warnings = getWarnings(metadata);
        return switch (statement) {
            case TableStatement table ->
                new SchemaChange(
                        kind, ChangeTarget.TABLE, keyspace, table.table().name(), warnings);
            case TypeStatement type ->
                new SchemaChange(kind, ChangeTarget.TYPE, keyspace, type.type().name(), warnings);
            case SchemaStatement.DropIndex drop -> {
                Table index = metadata.schema().findIndex(keyspace, drop.index().name());
                yield index == null
                        ? new SchemaChange(kind, ChangeTarget.KEYSPACE, keyspace, null, warnings)
                        : new SchemaChange(
                                kind,
                                ChangeTarget.TABLE,
                                keyspace,
                                metadata.schema().getBaseTable(index).name(),
                                warnings);
            }
            default -> new SchemaChange(kind, ChangeTarget.KEYSPACE, keyspace, null, warnings);
        };
    }

    private List<String> getWarnings(ClusterMetadata metadata) {
        return switch (statement) {
            case CreateKeyspace create -> KeyspaceChanges.getWarnings(create.properties(), metadata);
            case AlterKeyspace alter -> KeyspaceChanges.getWarnings(alter.properties(), metadata);

            default -> IneffectiveOptions.listWarnings(statement);
        };
    }

    /** A statement that only removes or empties is always allowed. */
    private void checkLimits(Schema schema) {
        if (statement instanceof DropKeyspace
                || statement instanceof DropTable
                || statement instanceof SchemaStatement.DropIndex
                || statement instanceof DropType
                || statement instanceof Truncate) {
            return;
        }
        QueryLimits.checkLimit("the number of keyspaces", schema.keyspaces().size(), QueryLimits.MAX_KEYSPACE_COUNT);
        QueryLimits.checkLimit("the number of tables and views", schema.tables().size(), QueryLimits.MAX_TABLE_COUNT);
        QueryLimits.checkLimit("the schema's size in bytes", estimateTypeBytes(schema), QueryLimits.MAX_SCHEMA_BYTES);
        QueryLimits.checkLimit("the schema's size in bytes", Json.encode(schema).length, QueryLimits.MAX_SCHEMA_BYTES);
    }

    /**
     * Returns a lower bound of the encoded size, and stops above the limit. Each use of a user type is encoded with its
     * definition, so a short statement can describe gigabytes.
     */
    private static long estimateTypeBytes(Schema schema) {
        List<CqlType> pendingTypes = new ArrayList<>();
        schema.keyspaces().forEach(keyspace -> pendingTypes.addAll(keyspace.userTypes()));
        schema.tables().forEach(table -> table.getColumns().forEach(column -> pendingTypes.add(column.type())));
        long byteCount = 0;
        while (!pendingTypes.isEmpty() && byteCount <= QueryLimits.MAX_SCHEMA_BYTES) {
            CqlType type = pendingTypes.removeLast();
            byteCount += MIN_TYPE_BYTES;
            if (type instanceof UserType userType) {
                byteCount += userType.name().length()
                        + userType.fieldNames().stream()
                                .mapToInt(String::length)
                                .sum();
            }
            pendingTypes.addAll(type.getSubtypes());
        }
        return byteCount;
    }
}
