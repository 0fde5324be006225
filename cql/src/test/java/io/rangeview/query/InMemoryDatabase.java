package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.Grant;
import io.rangeview.cluster.JobTotals;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.Role;
import io.rangeview.codec.ByteWriter;
import io.rangeview.coordinator.Database;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import io.rangeview.table.ConditionResult;
import io.rangeview.table.PartitionWrite;
import io.rangeview.table.ReadRequest;
import io.rangeview.table.ReadResult;
import io.rangeview.table.RequestException;
import io.rangeview.table.RowOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A database on one sorted map. Reads and writes complete in random order when the test calls {@link #runPendingTasks},
 * and reads are short. Writes apply in arrival order, whatever their timestamps. Views are computed by each read.
 */
final class InMemoryDatabase implements Database {
    private static final ClusterIdentity IDENTITY = new ClusterIdentity(new UUID(0, 0), "test", 64, 1, 1);
    private static final int ROW_MARKER_ID = -1;

    private record Cell(byte[] value, long timestampMicros) {}

    final List<PartitionWrite> writes = new ArrayList<>();
    final List<ReadRequest> reads = new ArrayList<>();
    final List<MetadataCommand> roleCommands = new ArrayList<>();

    /** Maps a {@link PartitionWrite} or {@link ReadRequest} to the kind of its failure, or to null. */
    Function<Object, RequestException.Kind> failureRule = _ -> null;

    List<String> readWarnings = List.of();
    int maxRowsPerRead = 3;
    int maxPendingCount;
    int refreshCount;
    boolean isMetadataGroupDown;

    private final NavigableMap<byte[], Map<Integer, Cell>> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<String, Role> roles = new TreeMap<>();
    private final List<Runnable> pendingTasks = new ArrayList<>();
    private final Random random = new Random(1);
    private Schema schema = Schema.EMPTY;
    private ClusterMetadata localMetadata = ClusterMetadata.createEmpty(IDENTITY);

    /** Makes this node's copy lag behind the cluster until the next refresh. */
    void setLocalMetadata(ClusterMetadata metadata) {
        localMetadata = metadata;
    }

    void runPendingTasks() {
        while (!pendingTasks.isEmpty()) {
            pendingTasks.remove(random.nextInt(pendingTasks.size())).run();
        }
    }

    @Override
    public ClusterMetadata getMetadata() {
        return localMetadata;
    }

    @Override
    public void addMetadataListener(Executor executor, Consumer<ClusterMetadata> listener) {
        throw new UnsupportedOperationException("the query layer does not listen to metadata");
    }

    @Override
    public CompletableFuture<ClusterMetadata> refreshMetadata() {
        refreshCount++;
        return isMetadataGroupDown
                ? CompletableFuture.failedFuture(new RequestException(RequestException.Kind.TIMEOUT, "no leader"))
                : CompletableFuture.completedFuture(publishMetadata());
    }

    @Override
    public long getLocalNodeId() {
        return 1;
    }

    @Override
    public boolean isReachable(long nodeId) {
        return true;
    }

    @Override
    public CompletableFuture<Void> write(PartitionWrite write) {
        assertThat(write.toBytes().length).isLessThanOrEqualTo(PartitionWrite.MAX_BYTES);
        writes.add(write);
        return submitRequest(write, () -> {
            write.operations().forEach(operation -> applyOperation(getTable(write.tableId()), write, operation));
            return null;
        });
    }

    @Override
    public CompletableFuture<ConditionResult> writeIf(PartitionWrite write) {
        return write(write).thenApply(_ -> ConditionResult.APPLIED);
    }

    @Override
    public CompletableFuture<Void> writeBatch(List<PartitionWrite> batch) {
        return CompletableFuture.allOf(batch.stream().map(this::write).toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest request) {
        assertThat(request.keys().isEmpty()).isFalse();
        assertThat(request.rowLimit()).isPositive();
        reads.add(request);
        return submitRequest(request, () -> readRows(request));
    }

    @Override
    public CompletableFuture<Boolean> changeSchema(UnaryOperator<Schema> change) {
        return submitRequest(change, () -> {
            Schema oldSchema = schema;
            schema = change.apply(oldSchema);
            publishMetadata();
            return !schema.equals(oldSchema);
        });
    }

    @Override
    public CompletableFuture<CommandResult> submitRoleCommand(MetadataCommand command) {
        roleCommands.add(command);
        boolean isAccepted = switch (command) {
            case MetadataCommand.CreateRole(Role role) -> roles.putIfAbsent(role.name(), role) == null;
            case MetadataCommand.AlterRole alter ->
                updateRole(alter.name(), role -> new Role(role.name(), alter.passwordHash(), role.grants()));
            case MetadataCommand.DropRole(String name) -> roles.remove(name) != null;
            case MetadataCommand.GrantPermission(String name, Grant grant) ->
                updateGrants(name, grants -> grants.add(grant));
            case MetadataCommand.RevokePermission(String name, Grant grant) ->
                updateGrants(name, grants -> grants.remove(grant));
            default -> throw new IllegalArgumentException("not a role command: " + command);
        };
        publishMetadata();
        return CompletableFuture.completedFuture(
                isAccepted ? CommandResult.ACCEPTED : CommandResult.createRefusal("role command refused"));
    }

    private boolean updateGrants(String roleName, Consumer<List<Grant>> update) {
        return updateRole(roleName, role -> {
            List<Grant> grants = new ArrayList<>(role.grants());
            update.accept(grants);
            return new Role(roleName, role.passwordHash(), grants);
        });
    }

    private boolean updateRole(String roleName, UnaryOperator<Role> update) {
        return roles.computeIfPresent(roleName, (_, role) -> update.apply(role)) != null;
    }

    private ClusterMetadata publishMetadata() {
        localMetadata = new ClusterMetadata(
                localMetadata.version() + 1,
                IDENTITY,
                List.of(),
                List.of(),
                schema,
                List.of(),
                List.copyOf(roles.values()),
                List.of(),
                JobTotals.ZERO);
        return localMetadata;
    }

    private <T> CompletableFuture<T> submitRequest(Object request, Supplier<T> action) {
        CompletableFuture<T> future = CompletableFuture.supplyAsync(
                () -> {
                    RequestException.Kind failureKind = failureRule.apply(request);
                    if (failureKind != null) {
                        throw new RequestException(failureKind, "injected failure");
                    }
                    return action.get();
                },
                pendingTasks::add);
        maxPendingCount = Math.max(maxPendingCount, pendingTasks.size());
        return future;
    }

    private Table getTable(int tableId) {
        Table table = schema.findTable(tableId);
        if (table == null) {
            throw new RequestException(RequestException.Kind.STALE_SCHEMA, "table " + tableId + " is gone");
        }
        return table;
    }

    private void applyOperation(Table table, PartitionWrite write, RowOperation operation) {
        switch (operation) {
            case RowOperation.DeleteRange(KeyRange keys) ->
                rows.subMap(keys.start(), keys.end()).clear();
            case RowOperation.DeleteRow deletion ->
                rows.remove(RowKeys.encodeRowKey(table, write.partitionKey(), deletion.clustering()));
            case RowOperation.Timestamped timestamped -> applyOperation(table, write, timestamped.operation());
            case RowOperation.Upsert upsert -> applyUpsert(table, write, upsert);
        }
    }

    private void applyUpsert(Table table, PartitionWrite write, RowOperation.Upsert upsert) {
        byte[] key = RowKeys.encodeRowKey(table, write.partitionKey(), upsert.clustering());
        Map<Integer, Cell> row = rows.computeIfAbsent(key, _ -> new HashMap<>());
        List<byte[]> keyValues = new ArrayList<>(write.partitionKey());
        keyValues.addAll(upsert.clustering());
        assertThat(keyValues).hasSameSizeAs(table.getPrimaryKey());
        for (int index = 0; index < keyValues.size(); index++) {
            setCell(row, table.getPrimaryKey().get(index), keyValues.get(index), 0);
        }
        if (upsert.isInsert()) {
            row.put(ROW_MARKER_ID, new Cell(new byte[0], 0));
        }
        for (RowOperation.Assignment assignment : upsert.assignments()) {
            setCell(
                    row,
                    table.findColumn(assignment.columnId()),
                    assignment.value(),
                    write.timestamp().micros());
        }
        if (row.size() == keyValues.size()) {
            rows.remove(key);
        }
    }

    private static void setCell(Map<Integer, Cell> row, Column column, byte[] value, long timestampMicros) {
        if (value == null) {
            row.remove(column.id());
        } else {
            column.type().validate(value);
            row.put(column.id(), new Cell(value, timestampMicros));
        }
    }

    private ReadResult readRows(ReadRequest request) {
        Table table = getTable(request.tableId());
        KeyRange keys = request.keys();
        RangeLayout layout = localMetadata.getLayout();
        KeyRange tokenRange = RowKeys.getKeyRange(table.id(), layout, layout.getRange(RowKeys.getToken(keys.start())));
        assertThat(tokenRange.intersect(keys)).isEqualTo(keys);
        NavigableMap<byte[], Map<Integer, Cell>> matches =
                (table.isView() ? computeView(table) : rows).subMap(keys.start(), true, keys.end(), false);
        ByteWriter writer = new ByteWriter();
        int rowCount = 0;
        for (Map.Entry<byte[], Map<Integer, Cell>> entry :
                (request.isReversed() ? matches.reversed() : matches).entrySet()) {
            request.selectors().forEach(selector -> writeValue(entry.getValue(), selector, writer));
            if (++rowCount == Math.min(request.rowLimit(), maxRowsPerRead)) {
                byte[] key = entry.getKey();
                KeyRange remainingKeys =
                        request.isReversed() ? keys.withEnd(key) : keys.withStart(KeyRange.getSuccessor(key));
                return new ReadResult(rowCount, writer.toByteArray(), remainingKeys, readWarnings);
            }
        }
        return new ReadResult(rowCount, writer.toByteArray(), null, readWarnings);
    }

    private static void writeValue(Map<Integer, Cell> row, ReadRequest.Selector selector, ByteWriter writer) {
        Cell cell = row.get(selector.columnId());
        if (cell == null) {
            writer.writeInt(-1);
        } else {
            byte[] value = selector.kind() != ReadRequest.Selector.Kind.VALUE
                    ? Values.encodeBigint(cell.timestampMicros())
                    : cell.value();
            writer.writeInt(value.length).writeRaw(value);
        }
    }

    private NavigableMap<byte[], Map<Integer, Cell>> computeView(Table view) {
        NavigableMap<byte[], Map<Integer, Cell>> viewRows = new TreeMap<>(Arrays::compareUnsigned);
        rows.forEach((key, row) -> {
            if (RowKeys.getTableId(key) == view.view().baseTableId()
                    && view.view().filters().stream()
                            .allMatch(filter -> row.containsKey(filter.columnId())
                                    && filter.matches(row.get(filter.columnId()).value()))) {
                List<byte[]> partitionKey = getValues(row, view.partitionKey());
                viewRows.put(RowKeys.encodeRowKey(view, partitionKey, getValues(row, view.clusteringKey())), row);
            }
        });
        return viewRows;
    }

    private static List<byte[]> getValues(Map<Integer, Cell> row, List<Column> columns) {
        return columns.stream().map(column -> row.get(column.id()).value()).toList();
    }
}
