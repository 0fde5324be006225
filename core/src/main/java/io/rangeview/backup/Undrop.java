package io.rangeview.backup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.backup.format.BackupException;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.coordinator.Database;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Removal;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import io.rangeview.schema.ViewAggregate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Gives the retained tables of a {@link Removal} a name again. No row is copied, and the views are built anew. Futures fail with a
 * {@link BackupException} if the request conflicts with the schema.
 */
public record Undrop(Database database, CommandOrigin origin) {
    /**
     * The outcome of an undrop.
     *
     * @param tables the qualified names of the tables that are back
     * @param displacedTable the table with the rows that were written to an empty successor while it was being replaced, if there are any
     * @param renamedTypes as {@link RetainedTypes#newTypeNames}
     */
    public record Result(List<String> tables, @Nullable String displacedTable, List<String> renamedTypes) {}

    /** Undoes the latest {@code DROP KEYSPACE} of {@code keyspace}. */
    public CompletableFuture<Result> undropKeyspace(String keyspace) {
        return database.refreshMetadata().thenCompose(metadata -> {
            Removal removal = getLatestRemoval(
                    metadata.schema(),
                    "keyspace " + keyspace,
                    candidate -> candidate.cause() == Removal.Cause.DROP_KEYSPACE
                            && candidate.keyspace().name().equals(keyspace));
            List<String> names = removal.listBaseTables().stream()
                    .map(Table::getQualifiedName)
                    .toList();
            return undropTables(metadata.schema(), removal, createOptions(null, null), names);
        });
    }

    /**
     * Undoes the latest removal of the table {@code name}, and calls it {@code targetName}. Under its own name, it replaces an empty
     * successor with the same columns.
     */
    public CompletableFuture<Result> undropTable(String name, String targetName) {
        return database.refreshMetadata().thenCompose(metadata -> {
            Removal removal = getLatestRemoval(
                    metadata.schema(), "table " + name, candidate -> candidate.findBaseTable(name) != null);
            Table table = requireNonNull(removal.findBaseTable(name));
            Table successor = metadata.schema().findTable(table.keyspace(), table.name());
            if (successor != null && name.equals(targetName)) {
                var plan = new RestorePlan(removal, new BackupOptions("", "", name, null, true));
                if (plan.findConflictingType(metadata.schema()) != null
                        || !hasSameColumns(metadata.schema(), table, successor)) {
                    throw createSuccessorConflict(table, "has other columns now");
                }
                return replaceSuccessor(removal, table, successor);
            }
            return undropTables(metadata.schema(), removal, createOptions(name, targetName), List.of(targetName));
        });
    }

    private CompletableFuture<Result> undropTables(
            Schema currentSchema, Removal removal, BackupOptions options, List<String> names) {
        RetainedTypes types = RetainedTypes.resolveConflicts(removal, options, currentSchema);
        return database.changeSchema(schema -> publishTables(schema, types.removal(), options, schema.tables()), origin)
                .thenApply(_ -> new Result(names, null, types.newTypeNames()));
    }

    private static BackupOptions createOptions(@Nullable String name, @Nullable String targetName) {
        return new BackupOptions("", "", name, targetName, false);
    }

    /** Ids differ if columns were added or dropped. */
    private static boolean hasSameColumns(Schema schema, Table retainedTable, Table successor) {
        Table table = retainedTable;
        for (UserType type :
                requireNonNull(schema.findKeyspace(table.keyspace())).userTypes()) {
            table = table.withUserType(type);
        }
        return !successor.isView() && listColumnDefinitions(table).equals(listColumnDefinitions(successor));
    }

    private static List<Column> listColumnDefinitions(Table table) {
        return table.getColumns().stream()
                .map(column -> new Column(0, column.name(), column.type(), column.kind(), column.isDescending()))
                .toList();
    }

    /** A write can follow the first check. So the successor is only renamed, and dropped if it is still empty once no write reaches it. */
    private CompletableFuture<Result> replaceSuccessor(Removal removal, Table table, Table successor) {
        List<String> names = List.of(table.getQualifiedName());
        Table displaced = successor.withName(successor.keyspace(), "displaced_" + successor.id());
        return hasRows(successor).thenCompose(hasRows -> {
            if (hasRows) {
                throw createSuccessorConflict(table, "has new rows");
            }
            return database.changeSchema(schema -> swapTables(schema, removal, table, successor, displaced), origin)
                    .thenCompose(_ -> dropIfEmpty(displaced, names))
                    .exceptionally(failure -> {
                        throw describeSwapFailure(failure, displaced);
                    });
        });
    }

    private CompletableFuture<Result> dropIfEmpty(Table displaced, List<String> names) {
        return hasRows(displaced)
                .thenCompose(hasRows -> hasRows
                        ? completedFuture(new Result(names, displaced.getQualifiedName(), List.of()))
                        : database.changeSchema(schema -> schema.withTables(listOtherTables(schema, displaced)))
                                .thenApply(_ -> new Result(names, null, List.of())));
    }

    /** Unless the swap was refused, acknowledged rows may be in {@code displaced}, where the operator would not look for them. */
    private RuntimeException describeSwapFailure(Throwable failure, Table displaced) {
        Throwable cause = failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
        Table current = database.getMetadata().schema().findTable(displaced.id());
        boolean mayBeSwapped = (current != null && current.name().equals(displaced.name()))
                || (cause instanceof RequestException exception
                        && exception.getKind() == RequestException.Kind.TIMEOUT);
        if (!mayBeSwapped) {
            return new CompletionException(cause);
        }
        return new RequestException(
                RequestException.Kind.TIMEOUT,
                "the undrop may have taken effect. If the table " + displaced.getQualifiedName()
                        + " exists, it has any rows that were written during the undrop: "
                        + BackupException.fromFailure(cause).getMessage());
    }

    /** The retained rows get the options and views of {@code successor}. */
    private static Schema swapTables(Schema schema, Removal removal, Table table, Table successor, Table displaced) {
        if (!successor.equals(schema.findTable(successor.id()))
                || schema.findTable(displaced.keyspace(), displaced.name()) != null) {
            throw createSuccessorConflict(table, "has changed during the undrop");
        }
        List<Table> tables = new ArrayList<>();
        tables.add(table.withOptions(successor.options()).withDefaultTtlSeconds(successor.defaultTtlSeconds()));
        schema.getViewsOf(successor.id()).forEach(view -> tables.add(moveView(view, successor, table)));
        List<Table> otherTables = new ArrayList<>(listOtherTables(schema, successor));
        otherTables.add(displaced);
        return publishTables(
                schema,
                new Removal(removal.cause(), removal.keyspace(), tables, removal.timeMillis()),
                createOptions(table.getQualifiedName(), null),
                otherTables);
    }

    /** Returns {@code view} with the ids of {@code newBase}, which has the column names of {@code oldBase}. */
    private static Table moveView(Table view, Table oldBase, Table newBase) {
        IntUnaryOperator idMapper = id -> requireNonNull(newBase.findColumn(
                        requireNonNull(oldBase.findColumn(id)).name()))
                .id();
        return view.withColumns(view.getColumns().stream()
                        .map(column -> ViewAggregate.isAggregateColumn(column.id())
                                ? column
                                : column.withId(idMapper.applyAsInt(column.id())))
                        .toList())
                .withView(requireNonNull(view.view()).withColumnIds(idMapper).withBaseTableId(newBase.id()));
    }

    private static Schema publishTables(
            Schema schema, Removal removal, BackupOptions options, List<Table> otherTables) {
        String name = options.table();
        Map<Integer, Integer> storedIds = new HashMap<>();
        for (Table table :
                name == null ? removal.listBaseTables() : List.of(requireNonNull(removal.findBaseTable(name)))) {
            if (schema.findStoredTable(table.id()) == null || schema.findTable(table.id()) != null) {
                throw BackupException.createInvalid(
                        "the rows of " + table.getQualifiedName() + " are no longer retained");
            }
            storedIds.put(table.id(), table.id());
        }
        return new RestorePlan(removal, options).publishTables(schema, storedIds, otherTables);
    }

    /** Returns all tables but {@code baseTable} and its views. */
    private static List<Table> listOtherTables(Schema schema, Table baseTable) {
        return schema.tables().stream()
                .filter(table -> table.id() != baseTable.id()
                        && !schema.getViewsOf(baseTable.id()).contains(table))
                .toList();
    }

    private CompletableFuture<Boolean> hasRows(Table table) {
        return hasRows(table, RowKeys.getTokenKeyRange(table.id(), Long.MIN_VALUE, Long.MAX_VALUE));
    }

    private CompletableFuture<Boolean> hasRows(Table table, KeyRange keys) {
        var selector = new ReadRequest.Selector(table.partitionKey().getFirst().id(), false);
        var request = new ReadRequest(
                table.id(), database.getMetadata().schema().version(), keys, false, List.of(selector), 1, false);
        return database.read(request.withStaticOnlyRows()).thenCompose(result -> {
            database.releaseSnapshots(result.snapshotIds());
            return result.rowCount() > 0 || result.remainingKeys() == null
                    ? completedFuture(result.rowCount() > 0)
                    : hasRows(table, result.remainingKeys());
        });
    }

    private static Removal getLatestRemoval(Schema schema, String description, Predicate<Removal> filter) {
        return schema.removals().reversed().stream()
                .filter(filter)
                .findFirst()
                .orElseThrow(() -> BackupException.createInvalid("no dropped or truncated rows of " + description
                        + " are retained; status lists those that are, and restore reads a backup"));
    }

    private static BackupException createSuccessorConflict(Table table, String cause) {
        return BackupException.createInvalid(table.getQualifiedName() + " " + cause
                + ", and undrop overwrites nothing; bring the old rows back under another name, with --as");
    }
}
