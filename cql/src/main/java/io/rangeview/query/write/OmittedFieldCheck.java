package io.rangeview.query.write;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.plan.Execution;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.query.term.ValuePart;
import io.rangeview.request.Attempt;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.schema.ScalarType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a write that would erase a stored field which the client's driver cannot send. The Python and Node drivers silently
 * omit a field that was added to a user type after they prepared the statement, even if the application has just read it.
 *
 * <p>The reads need no lock: the application cannot have read a field that is written after them.
 */
public final class OmittedFieldCheck {
    private static final int MAX_CONCURRENT_READ_COUNT = 16;

    private record Replacement(StoredCell cell, CellUpdate update, Scope scope, OmittedFields omittedFields) {
        void checkStoredValue(byte[] storedValue) {
            SortedSet<String> names =
                    omittedFields.listStoredNames(update.value().type(), findReplacedValue(storedValue));
            if (!names.isEmpty()) {
                throw createInvalid("the write would erase " + String.join(", ", names) + " in column "
                        + update.column().name()
                        + ": the statement was prepared before ALTER TYPE ADD, so the driver omits that field."
                        + " Prepare the statement again in a new session");
            }
        }

        private byte @Nullable [] findReplacedValue(byte[] storedValue) {
            Column column = update.column();
            Term key = update.key();
            if (key != null) {
                return new ValuePart(column.type(), key, update.value().type(), column.name())
                        .findValue(storedValue, key.evaluateRequired(scope, column.name()));
            }
            if (!isMapAddition(update)) {
                return storedValue;
            }
            CollectionType map = (CollectionType) column.type();
            Set<byte[]> addedKeys = new TreeSet<>(map.getKeyType()::compare);
            streamEntries(map, update.value().evaluateRequired(scope, column.name()))
                    .forEach(entry -> addedKeys.add(entry.getFirst()));
            return map.encodeElements(streamEntries(map, storedValue)
                    .filter(entry -> addedKeys.contains(entry.getFirst()))
                    .flatMap(List::stream)
                    .toList());
        }
    }

    private OmittedFieldCheck() {}

    /**
     * Challenges an {@code EXECUTE} whose values omit a field, if its driver then encodes them again. A resend that still omits the
     * field has bytes that the application supplied, and passes.
     *
     * @param options whose values are valid for {@code variables}
     */
    public static void challengeOldFields(
            List<ColumnSpecification> variables, QueryOptions options, ClientState client) {
        Attempt attempt = client.origin().attempt();
        if (!client.driverTraits().refreshesFields()
                || attempt == null
                || attempt.isConfirmed()
                || options.valueNames() != null) {
            return;
        }
        OmittedFields omittedFields = new OmittedFields();
        for (int index = 0; index < variables.size(); index++) {
            omittedFields.addValue(variables.get(index).type(), options.values().get(index));
        }
        if (!omittedFields.isEmpty()) {
            throw new QueryException.Challenge("a bound value omits a field of its type; prepare the statement again");
        }
    }

    /** Calls {@code sender} unless one of {@code writes}, whose scopes are given by index, would erase an omitted field. */
    static CompletableFuture<QueryResult> checkAndSend(
            Execution execution,
            List<CompiledWrite> writes,
            IntFunction<Scope> scopes,
            Supplier<CompletableFuture<QueryResult>> sender) {
        if (!execution.client().driverTraits().omitsUnknownFields()) {
            return sender.get();
        }
        List<Replacement> replacements = new ArrayList<>();
        for (int index = 0; index < writes.size(); index++) {
            collectReplacements(writes.get(index), scopes.apply(index), execution.schemaVersion(), replacements);
        }
        CompletableFuture<Void> checks = CompletableFuture.completedFuture(null);
        for (List<Replacement> window : replacements.stream()
                .gather(Gatherers.windowFixed(MAX_CONCURRENT_READ_COUNT))
                .toList()) {
            checks = checks.thenCompose(_ -> CompletableFuture.allOf(window.stream()
                    .map(replacement -> replacement
                            .cell()
                            .readValue(execution.database())
                            .thenAccept(value -> value.ifPresent(replacement::checkStoredValue)))
                    .toArray(CompletableFuture<?>[]::new)));
        }
        return checks.thenCompose(_ -> sender.get());
    }

    private static void collectReplacements(
            CompiledWrite write, Scope scope, long schemaVersion, List<Replacement> replacements) {
        if (write.json() != null) {
            return;
        }
        Stream.concat(write.staticUpdates().updates().stream(), write.rowUpdates().updates().stream())
                .filter(update -> !(update.value().type() instanceof ScalarType))
                .filter(update -> update.kind() == null || update.key() != null || isMapAddition(update))
                .forEach(update -> {
                    OmittedFields omittedFields = new OmittedFields();
                    omittedFields.addTerm(update.value(), scope);
                    if (!omittedFields.isEmpty()) {
                        listCells(write, update, scope, schemaVersion)
                                .forEach(cell -> replacements.add(new Replacement(cell, update, scope, omittedFields)));
                    }
                });
    }

    private static List<StoredCell> listCells(CompiledWrite write, CellUpdate update, Scope scope, long schemaVersion) {
        int clusteringSize =
                update.column().isStatic() ? 0 : write.table().clusteringKey().size();
        List<StoredCell> cells = new ArrayList<>();
        for (CompiledWrite.Mutation mutation : write.evaluateMutations(scope)) {
            for (RowOperation operation : mutation.operations()) {
                if (operation instanceof RowOperation.Upsert upsert
                        && upsert.clustering().size() == clusteringSize) {
                    cells.add(StoredCell.locateCell(
                            write.table(),
                            schemaVersion,
                            mutation.partitionKey(),
                            upsert.clustering(),
                            update.column()));
                }
            }
        }
        return cells;
    }

    private static boolean isMapAddition(CellUpdate update) {
        return update.kind() == ElementUpdate.Kind.ADD
                && update.column().type() instanceof CollectionType type
                && type.kind() == CollectionType.Kind.MAP;
    }

    private static Stream<List<byte[]>> streamEntries(CollectionType map, byte[] value) {
        return map.decodeElements(value).stream().gather(Gatherers.windowFixed(2));
    }
}
