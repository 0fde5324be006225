package io.rangeview.coordinator;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataService;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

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

    CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change) {
        return attemptChange(change, 1);
    }

    /** Replaces the metadata service's {@link TimeoutException} with a {@link RequestException} of {@code kind}. */
    static <T> CompletableFuture<T> translateTimeout(CompletableFuture<T> future, RequestException.Kind kind) {
        return future.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                failure instanceof TimeoutException
                        ? new RequestException(
                                kind, "The metadata group did not answer; a majority of its voters may be unreachable")
                        : failure));
    }

    private CompletableFuture<Boolean> attemptChange(UnaryOperator<Schema> change, int attempt) {
        return translateTimeout(metadataService.readLatest(), RequestException.Kind.UNAVAILABLE)
                .thenCompose(metadata -> {
                    Schema oldSchema = metadata.schema();
                    Schema newSchema = change.apply(oldSchema);
                    if (newSchema.version() == oldSchema.version()) {
                        return CompletableFuture.completedFuture(false);
                    }
                    MetadataCommand command = new MetadataCommand.UpdateSchema(oldSchema.version(), newSchema);
                    return translateTimeout(metadataService.submit(command), RequestException.Kind.TIMEOUT)
                            .thenCompose(result -> {
                                if (result.isAccepted()) {
                                    return awaitRanges(oldSchema, newSchema).thenApply(_ -> true);
                                }
                                return attempt < MAX_ATTEMPTS
                                        ? attemptChange(change, attempt + 1)
                                        : CompletableFuture.failedFuture(new RequestException(
                                                RequestException.Kind.OVERLOADED, result.message()));
                            });
                });
    }

    /**
     * Until its log has the new schema, a range would still acknowledge writes to a dropped or truncated table, or to a
     * dropped column. Once all ranges have it, so has every node that leads one, and those nodes plan with it.
     */
    private CompletableFuture<Void> awaitRanges(Schema oldSchema, Schema newSchema) {
        if (oldSchema.tables().stream().allMatch(table -> hasSamePlans(table, newSchema.findTable(table.id())))) {
            return CompletableFuture.completedFuture(null);
        }
        return barrier.apply(newSchema.version())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(new RequestException(
                        RequestException.Kind.TIMEOUT,
                        "The schema change is committed, but not every range has applied it yet. "
                                + Objects.requireNonNullElse(failure.getCause(), failure)
                                        .getMessage())));
    }

    /** Options are not compared, so that {@code max_staleness} can be raised while a range has no majority. */
    private static boolean hasSamePlans(Table oldTable, @Nullable Table newTable) {
        return newTable != null
                && oldTable.getColumns().equals(newTable.getColumns())
                && oldTable.defaultTtlSeconds() == newTable.defaultTtlSeconds();
    }
}
