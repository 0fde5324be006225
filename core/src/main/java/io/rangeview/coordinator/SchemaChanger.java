package io.rangeview.coordinator;

import io.rangeview.cluster.CommandOrigin;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataService;
import io.rangeview.request.RequestException;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.ClusterMode;
import io.rangeview.schema.IndexedTerm;
import io.rangeview.schema.Schema;
import io.rangeview.schema.StalenessDecrease;
import io.rangeview.schema.Table;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Commits schema changes through the metadata group, by compare-and-set on the schema version. */
final class SchemaChanger {
    private static final int MAX_ATTEMPTS = 100;

    private final MetadataService metadataService;
    private final LongFunction<CompletableFuture<Void>> barrier;

    /** Creates a changer. {@code barrier} waits until every range has committed a schema version. */
    SchemaChanger(MetadataService metadataService, LongFunction<CompletableFuture<Void>> barrier) {
        this.metadataService = metadataService;
        this.barrier = barrier;
    }

    CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change, CommandOrigin origin) {
        return attemptChange(change, origin, 1, List.of());
    }

    /** Replaces the metadata service's {@link TimeoutException} with a {@link RequestException} of {@code kind}. */
    static <T> CompletableFuture<T> translateTimeout(CompletableFuture<T> future, RequestException.Kind kind) {
        return future.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                failure instanceof TimeoutException
                        ? new RequestException(
                                kind, "The metadata group did not answer; a majority of its voters may be unreachable")
                        : failure));
    }

    /** @param firstTruncatedIds the tables that the first attempt would have truncated */
    private CompletableFuture<Boolean> attemptChange(
            UnaryOperator<Schema> change, CommandOrigin origin, int attempt, List<Integer> firstTruncatedIds) {
        return translateTimeout(metadataService.readLatest(), RequestException.Kind.UNAVAILABLE)
                .thenCompose(metadata -> {
                    Schema oldSchema = metadata.schema();
                    Schema newSchema = change.apply(oldSchema).withIndexStalenessDecreases(oldSchema);
                    if (newSchema.version() == oldSchema.version()) {
                        return CompletableFuture.completedFuture(false);
                    }
                    String refusal = ClusterMode.findSchemaRefusal(oldSchema, newSchema);
                    refusal = refusal != null ? refusal : metadata.features().findRefusal(newSchema);
                    if (refusal != null) {
                        throw new RequestException(RequestException.Kind.INVALID, refusal);
                    }
                    List<Integer> truncatedIds =
                            attempt == 1 ? listTruncatedIds(oldSchema, newSchema) : firstTruncatedIds;
                    MetadataCommand command =
                            origin.wrapCommand(new MetadataCommand.UpdateSchema(oldSchema.version(), newSchema));
                    return translateTimeout(metadataService.submit(command), RequestException.Kind.TIMEOUT)
                            .thenCompose(result -> {
                                if (result.isAccepted()) {
                                    return awaitRanges(oldSchema, newSchema)
                                            .thenCompose(_ -> awaitChangedViews(oldSchema, newSchema))
                                            .thenApply(_ -> true);
                                }
                                if (result.equals(CommandResult.UNAUTHORIZED)) {
                                    throw new RequestException(RequestException.Kind.STALE_SCHEMA, result.message());
                                }
                                Schema currentSchema =
                                        metadataService.getMetadata().schema();
                                if (result.equals(CommandResult.SUPERSEDED)
                                        && areAllRemoved(truncatedIds, currentSchema)) {
                                    // Another truncation has committed since this one was issued, and counts for both.
                                    return awaitSchema(currentSchema.version()).thenApply(_ -> true);
                                }
                                // After a concurrent change, the statement may have nothing left to do.
                                if (result.equals(CommandResult.SUPERSEDED)
                                        && currentSchema.version() == oldSchema.version()) {
                                    throw new RequestException(
                                            RequestException.Kind.UNAVAILABLE,
                                            RequestException.Code.UNCONFIRMED_ATTEMPT,
                                            result.message());
                                }
                                return attempt < MAX_ATTEMPTS
                                        ? attemptChange(change, origin, attempt + 1, truncatedIds)
                                        : CompletableFuture.failedFuture(new RequestException(
                                                RequestException.Kind.OVERLOADED, result.message()));
                            });
                });
    }

    private static List<Integer> listTruncatedIds(Schema oldSchema, Schema newSchema) {
        return oldSchema.listNamedTables().stream()
                .filter(table -> newSchema.findTable(table.id()) == null
                        && newSchema.findTable(table.keyspace(), table.name()) != null)
                .map(Table::id)
                .toList();
    }

    private static boolean areAllRemoved(List<Integer> tableIds, Schema schema) {
        return !tableIds.isEmpty() && tableIds.stream().allMatch(id -> schema.findTable(id) == null);
    }

    /**
     * Until its log has the new schema, a range would still serve requests that were planned with a dropped, truncated
     * or altered table. Options are no part of a plan, so {@code max_staleness} can be raised while a range has no
     * majority. But a range records and keeps changes by its own schema. A new table waits for the drop of its name, which may have timed out.
     */
    private CompletableFuture<Void> awaitRanges(Schema oldSchema, Schema newSchema) {
        if (oldSchema.tables().stream().anyMatch(table -> newSchema.isPlanStale(table.id(), oldSchema.version()))
                || ChangeStreams.extendsStream(oldSchema, newSchema)
                || oldSchema.listRetainedTables().stream().anyMatch(table -> newSchema.findTable(table.id()) != null)) {
            return awaitSchema(newSchema.version());
        }
        long dropVersion = 0;
        for (Table table : newSchema.listNamedTables()) {
            if (oldSchema.findTable(table.keyspace(), table.name()) == null) {
                dropVersion = Math.max(dropVersion, newSchema.getDropVersion(table));
            }
        }
        return dropVersion > 0 ? awaitSchema(dropVersion) : CompletableFuture.completedFuture(null);
    }

    /** Waits for the names that are new or have another bound, which a dropped view may have had, and for the columns whose index lookups may lag less after this change. */
    private CompletableFuture<Void> awaitChangedViews(Schema oldSchema, Schema newSchema) {
        Stream<String> viewNames = newSchema.listNamedTables().stream()
                .filter(table -> table.isView() || StalenessDecrease.isAwaitedBy(table, newSchema))
                .filter(table -> {
                    Table oldTable = oldSchema.findTable(table.keyspace(), table.name());
                    return oldTable == null
                            || Schema.getMaxStalenessMillis(oldTable) != Schema.getMaxStalenessMillis(table);
                })
                .map(Table::getQualifiedName);
        return CompletableFuture.allOf(
                Stream.concat(viewNames, IndexedTerm.listAwaitedDecreaseKeys(oldSchema, newSchema).stream())
                        .map(this::awaitMaxStaleness)
                        .toArray(CompletableFuture<?>[]::new));
    }

    CompletableFuture<Void> awaitMaxStaleness(String viewName) {
        return metadataService
                .awaitMaxStalenessOnAllNodes(viewName)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        new RequestException(RequestException.Kind.TIMEOUT, String.valueOf(failure.getMessage()))));
    }

    /** Completes once every range has committed {@code schemaVersion}. */
    CompletableFuture<Void> awaitSchema(long schemaVersion) {
        return barrier.apply(schemaVersion)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new RequestException(
                        RequestException.Kind.TIMEOUT,
                        "The schema change is committed, but not every range has applied it yet. "
                                + Objects.requireNonNullElse(failure.getCause(), failure)
                                        .getMessage())));
    }
}
