package io.rangeview.coordinator.migration;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.codec.ByteReader;
import io.rangeview.coordinator.ClusterDatabase;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.runtime.EventLoop;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnFilter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the tables of release 0.1.0 to {@link Table#FORMAT_VERSION}, by ordinary schema changes. The first reachable
 * member does the work, and a repetition by another is harmless. All state belongs to one event loop.
 *
 * <p>A view is not read until it is upgraded. If any of its rows can differ between the versions, it gets a new id and is
 * built again; otherwise it keeps its rows. A view of release 0.2.0 is built again if {@link
 * ViewDefinition#withPartitionSelection} changes it.
 *
 * <p>A base table whose partition key can omit fields ({@link PartitionKeys}) is scanned first. Meanwhile statements cannot
 * name a key with several encodings. If a stored key is not canonical, that lasts until the table is truncated.
 */
public final class FormatUpgrader {
    private static final Logger LOGGER = LoggerFactory.getLogger(FormatUpgrader.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAX_PARALLEL_READS = 64;

    private final ClusterDatabase database;
    private final EventLoop loop;
    private final Set<Integer> uncanonicalTableIds = new HashSet<>();
    private boolean isRunning;

    public FormatUpgrader(ClusterDatabase database, EventLoop loop) {
        this.database = database;
        this.loop = loop;
    }

    public void start() {
        database.addMetadataListener(loop, _ -> startAttempt());
    }

    private void startAttempt() {
        ClusterMetadata metadata = database.getMetadata();
        List<Table> tables = metadata.schema().tables().stream()
                .filter(table -> !isCurrent(table, metadata.schema()) && !uncanonicalTableIds.contains(table.id()))
                .toList();
        if (isRunning || tables.isEmpty()) {
            return;
        }
        isRunning = true;
        CompletableFuture<?> attempt =
                isFirstReachableMember(metadata) ? upgradeTables(tables) : CompletableFuture.completedFuture(null);
        var _ = attempt.whenCompleteAsync((_, failure) -> finishAttempt(failure), loop);
    }

    private static boolean isCurrent(Table table, Schema schema) {
        return table.hasCurrentFormat() && findNewDefinition(table, schema) == null;
    }

    /** Returns null unless {@code table} is a view whose filters need an upgrade. */
    private static @Nullable ViewDefinition findNewDefinition(Table table, Schema schema) {
        ViewDefinition definition = table.view();
        Table baseTable = definition == null ? null : schema.findTable(definition.baseTableId());
        if (definition == null || baseTable == null) {
            return null;
        }
        ViewDefinition newDefinition = definition.withPartitionSelection(baseTable);
        return newDefinition.equals(definition) ? null : newDefinition;
    }

    private void finishAttempt(@Nullable Throwable failure) {
        if (failure != null) {
            LOGGER.debug("The upgrade of the tables of release 0.1.0 will be retried: {}", failure.getMessage());
        }
        loop.schedule(RETRY_DELAY_NANOS, () -> {
            isRunning = false;
            startAttempt();
        });
    }

    private boolean isFirstReachableMember(ClusterMetadata metadata) {
        return metadata.members().stream()
                .filter(Member::isActive)
                .map(Member::getId)
                .filter(database::isReachable)
                .findFirst()
                .map(nodeId -> nodeId == database.getLocalNodeId())
                .orElse(true);
    }

    /** Scans one table only when nothing else is left, so that no view waits for a scan. */
    private CompletableFuture<?> upgradeTables(List<Table> pendingTables) {
        List<Table> tables = pendingTables.stream()
                .filter(table -> table.isView() || !PartitionKeys.hasFields(table))
                .toList();
        if (tables.isEmpty()) {
            return upgradeAfterScan(pendingTables.getFirst());
        }
        Set<Integer> rebuiltViewIds = new HashSet<>();
        CompletableFuture<Void> checks = CompletableFuture.completedFuture(null);
        for (Table view : tables.stream().filter(Table::isView).toList()) {
            checks = checks.thenCompose(_ -> needsRebuild(view)).thenAccept(needsRebuild -> {
                if (needsRebuild) {
                    rebuiltViewIds.add(view.id());
                }
            });
        }
        return checks.thenCompose(_ -> database.changeSchema(schema -> upgradeSchema(schema, tables, rebuiltViewIds)));
    }

    private CompletableFuture<Boolean> needsRebuild(Table view) {
        boolean hasElementFilter =
                requireNonNull(view.view()).filters().stream().anyMatch(ColumnFilter::testsExpirableElement);
        return view.hasCurrentFormat() || hasElementFilter || PartitionKeys.hasFields(view)
                ? CompletableFuture.completedFuture(true)
                : hasLargeKeyValue(view, 0);
    }

    /** Version 1 has no trace of a row whose key value is too long. Such a value is a large cell of the base table. */
    private CompletableFuture<Boolean> hasLargeKeyValue(Table view, int firstRange) {
        int endRange = Math.min(database.getMetadata().getLayout().rangeCount(), firstRange + MAX_PARALLEL_READS);
        if (firstRange == endRange) {
            return CompletableFuture.completedFuture(false);
        }
        int baseTableId = requireNonNull(view.view()).baseTableId();
        return IntStream.range(firstRange, endRange)
                .mapToObj(range ->
                        database.readLargeColumns(baseTableId, range).thenApply(result -> namesKeyColumn(result, view)))
                .reduce(
                        CompletableFuture.completedFuture(false),
                        (left, right) -> left.thenCombine(right, Boolean::logicalOr))
                .thenCompose(isFound ->
                        isFound ? CompletableFuture.completedFuture(true) : hasLargeKeyValue(view, endRange));
    }

    private CompletableFuture<?> upgradeAfterScan(Table table) {
        CompletableFuture<Boolean> scan = new CompletableFuture<>();
        scanKeys(table, RowKeys.getTokenKeyRange(table.id(), Long.MIN_VALUE, Long.MAX_VALUE), scan);
        return scan.thenCompose(areKeysCanonical -> {
            if (areKeysCanonical) {
                return database.changeSchema(schema -> upgradeSchema(schema, List.of(table), Set.of()));
            }
            uncanonicalTableIds.add(table.id());
            LOGGER.warn(
                    "Table {} has a partition key that omits null fields, so it refuses keys that end in a null field."
                            + " Export it, TRUNCATE it and import it, both with --keep-writetime",
                    table.getQualifiedName());
            return CompletableFuture.completedFuture(false);
        });
    }

    /** Completes {@code areKeysCanonical} on the event loop. */
    private void scanKeys(Table table, KeyRange keys, CompletableFuture<Boolean> areKeysCanonical) {
        List<ReadRequest.Selector> selectors = table.partitionKey().stream()
                .map(column -> new ReadRequest.Selector(column.id(), false))
                .toList();
        long schemaVersion = database.getMetadata().schema().version();
        ReadRequest request =
                new ReadRequest(table.id(), schemaVersion, keys, false, selectors, Integer.MAX_VALUE, false);
        var _ = database.read(request.withStaticOnlyRows())
                .thenAcceptAsync(
                        result -> {
                            boolean isCanonical = hasOnlyCanonicalKeys(table, result);
                            if (isCanonical && result.remainingKeys() != null) {
                                scanKeys(table, result.remainingKeys(), areKeysCanonical);
                            } else {
                                areKeysCanonical.complete(isCanonical);
                            }
                        },
                        loop)
                .exceptionally(failure -> {
                    areKeysCanonical.completeExceptionally(failure);
                    return null;
                });
    }

    private static boolean hasOnlyCanonicalKeys(Table table, ReadResult result) {
        ByteReader reader = new ByteReader(result.rows());
        while (reader.hasRemaining()) {
            for (Column column : table.partitionKey()) {
                byte[] value = reader.readRaw(reader.readInt());
                if (!Arrays.equals(value, PartitionKeys.addOmittedFields(column.type(), value))) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean namesKeyColumn(ReadResult columnIds, Table view) {
        ByteReader reader = new ByteReader(columnIds.rows());
        while (reader.hasRemaining()) {
            Column column = view.findColumn((int) Values.decodeInteger(reader.readRaw(reader.readInt())));
            if (column != null && column.isPrimaryKey()) {
                return true;
            }
        }
        return false;
    }

    private static Schema upgradeSchema(Schema schema, List<Table> checkedTables, Set<Integer> rebuiltViewIds) {
        List<Table> tables = new ArrayList<>();
        int nextTableId = schema.nextTableId();
        for (Table table : schema.tables()) {
            if (isCurrent(table, schema) || checkedTables.stream().noneMatch(checked -> checked.id() == table.id())) {
                tables.add(table);
            } else {
                ViewDefinition newDefinition = findNewDefinition(table, schema);
                int id = newDefinition != null || rebuiltViewIds.contains(table.id()) ? nextTableId++ : table.id();
                Table newTable = newDefinition == null ? table : table.withView(newDefinition);
                tables.add(newTable.withId(id).withFormatVersion(Table.FORMAT_VERSION));
            }
        }
        return tables.equals(schema.tables()) ? schema : schema.withTables(tables);
    }
}
