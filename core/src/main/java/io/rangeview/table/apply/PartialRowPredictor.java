package io.rangeview.table.apply;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Column;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.aggregate.AggregateFunction;
import io.rangeview.table.aggregate.AggregateLimits;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.command.Command;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.CellSection;
import io.rangeview.table.row.PartialRows;
import io.rangeview.table.row.RowImage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Lists the partial rows that one batch of small writes may read, once its base rows are known. It does not merge a write: each key column of a
 * group keeps its value or takes the written one, and anything expires at a second of the old row or at that of the write's TTL. See {@link ReadSet}.
 */
final class PartialRowPredictor {
    private static final int MAX_KEY_COUNT = 64;

    private final RangeKeyspace keyspace;
    private final List<byte[]> partialKeys = new ArrayList<>();
    private final List<byte[]> changedRowKeys = new ArrayList<>();

    PartialRowPredictor(RangeKeyspace keyspace) {
        this.keyspace = keyspace;
    }

    List<byte[]> getKeys() {
        return partialKeys;
    }

    /** Returns whether {@code operation} on the row that has {@code record} leaves all partial rows unread. */
    static boolean changesNoPartialRow(BaseTable table, RowOperation operation, byte @Nullable [] record) {
        if (record == null
                || !CellSection.isLiveWithoutExpiry(new ByteReader(record).readByte())
                || !(operation instanceof RowOperation.Upsert upsert)
                || upsert.ttlSeconds() != 0
                || !upsert.elementUpdates().isEmpty()) {
            return false;
        }
        long columnMask = 0;
        for (int index = 0; index < upsert.assignments().size(); index++) {
            RowOperation.Assignment assignment = upsert.assignments().get(index);
            Column column = table.findColumn(assignment.columnId());
            if (assignment.value() == null || column == null || column.type().isMultiCell()) {
                return false; // It may remove the row's last value.
            }
            columnMask |= 1L << assignment.columnId();
        }
        for (int index = 0; index < table.getAggregates().size(); index++) {
            if (table.getAggregates().get(index).mayDependOnColumns(columnMask)) {
                return false;
            }
        }
        return true;
    }

    /** Adds the keys for an {@code operation} of {@code command} on the row at {@code rowKey}, and returns whether apply reads no others. */
    boolean addOperation(
            Command.Write command, BaseTable table, RowOperation operation, byte[] rowKey, byte @Nullable [] record) {
        if (operation instanceof RowOperation.Timestamped timestamped) {
            return addOperation(command, table, timestamped.operation(), rowKey, record);
        }
        if (containsKey(changedRowKeys, rowKey)) {
            return false; // The record is outdated.
        }
        if (changesNoPartialRow(table, operation, record)) {
            return true;
        }
        changedRowKeys.add(rowKey);
        RowOperation.Upsert upsert = operation instanceof RowOperation.Upsert given ? given : null;
        try {
            BaseRow row = BaseRow.decode(record);
            LongArrayList seconds = listSeconds(row, upsert, command);
            for (AggregateFunction aggregate : table.getAggregates()) {
                if (seconds == null
                        || mayLoadLargeCell(aggregate, row.cells())
                        || !addKeys(aggregate.getView(), new Edit(command, table.getTable(), row, upsert), seconds)) {
                    return false;
                }
            }
            return true;
        } catch (DecodingException | InvalidValueException | IndexOutOfBoundsException _) {
            return false; // Apply reports the damage.
        }
    }

    /** @param upsert null for a delete */
    private record Edit(Command.Write command, Table table, BaseRow oldRow, RowOperation.@Nullable Upsert upsert) {
        /** Returns the values that a key column of a view may have before or after the edit. */
        List<byte[]> listValues(Column column, boolean mayExpire) {
            List<byte[]> values = new ArrayList<>(2);
            Cell cell = Cell.find(oldRow.cells(), column.id());
            byte[] oldValue = cell == null || cell.isTombstone() ? null : cell.payload();
            if (oldValue != null) {
                values.add(oldValue);
            }
            boolean mayBeNull = oldValue == null || mayExpire;
            if (upsert != null) {
                addValue(findKeyValue(column.id()), values);
                for (RowOperation.Assignment assignment : upsert.assignments()) {
                    if (assignment.columnId() == column.id()) {
                        addValue(assignment.value(), values);
                        mayBeNull |= assignment.value() == null;
                    }
                }
            }
            if (column.isNullableKey() && (mayBeNull || upsert == null)) {
                values.add(RowKeys.getNullValue());
            }
            return values;
        }

        private byte @Nullable [] findKeyValue(int columnId) {
            Column column = requireNonNull(table.findColumn(columnId));
            List<byte[]> clustering = requireNonNull(upsert).clustering();
            return switch (column.kind()) {
                case PARTITION_KEY ->
                    command.write().partitionKey().get(table.partitionKey().indexOf(column));
                case CLUSTERING ->
                    clustering.isEmpty()
                            ? null
                            : clustering.get(table.clusteringKey().indexOf(column));
                default -> null;
            };
        }

        private static void addValue(byte @Nullable [] value, List<byte[]> values) {
            if (value != null && (values.isEmpty() || !Arrays.equals(values.getFirst(), value))) {
                values.add(value);
            }
        }
    }

    private boolean addKeys(Table view, Edit edit, LongArrayList seconds) {
        List<List<byte[]>> groups = List.of(List.of());
        for (Column column : view.getPrimaryKey()) {
            List<byte[]> values = edit.listValues(column, seconds.size() > 1);
            if (partialKeys.size() + groups.size() * values.size() * seconds.size() > MAX_KEY_COUNT) {
                return false;
            }
            groups = appendValues(groups, values);
        }
        byte[] keyPrefix =
                keyspace.getRowKeys(InternalTables.getPartialTableId(view.id())).start();
        int partitionKeySize = view.partitionKey().size();
        for (List<byte[]> group : groups) {
            byte[] groupKey = RowKeys.encodeRowKey(
                    view,
                    PartitionKeys.toCanonicalKey(view, group.subList(0, partitionKeySize)),
                    group.subList(partitionKeySize, group.size()));
            if (groupKey.length > AggregateLimits.MAX_GROUP_KEY_BYTES) {
                return false;
            }
            for (int index = 0; index < seconds.size(); index++) {
                byte[] key = PartialRows.encodeBaseKey(keyPrefix, groupKey, seconds.getLong(index), keyspace.range());
                // The writes of a hot group share its keys, and so do not reach the limit.
                if (!containsKey(partialKeys, key)) {
                    partialKeys.add(key);
                }
            }
        }
        return true;
    }

    private static boolean containsKey(List<byte[]> keys, byte[] key) {
        for (int index = 0; index < keys.size(); index++) {
            if (Arrays.equals(keys.get(index), key)) {
                return true;
            }
        }
        return false;
    }

    private static List<List<byte[]>> appendValues(List<List<byte[]>> prefixes, List<byte[]> values) {
        List<List<byte[]>> product = new ArrayList<>(prefixes.size() * values.size());
        for (List<byte[]> prefix : prefixes) {
            for (byte[] value : values) {
                List<byte[]> extendedPrefix = new ArrayList<>(prefix.size() + 1);
                extendedPrefix.addAll(prefix);
                extendedPrefix.add(value);
                product.add(extendedPrefix);
            }
        }
        return product;
    }

    /** Returns 0 and each second at which a part of the old or the new row may expire, or null if elements may. */
    private static @Nullable LongArrayList listSeconds(
            BaseRow row, RowOperation.@Nullable Upsert upsert, Command.Write command) {
        LongArrayList seconds = new LongArrayList();
        seconds.addLong(0);
        if (upsert != null && upsert.ttlSeconds() != 0) {
            seconds.addLong(TimeUnit.MICROSECONDS.toSeconds(command.leaderTimeMicros()) + upsert.ttlSeconds());
        }
        if (upsert != null
                && upsert.elementUpdates().stream().anyMatch(update -> update.kind() == ElementUpdate.Kind.COPY)) {
            return null;
        }
        RowImage cells = row.cells();
        if (row.expiry() != null && cells.hasElementStamps()) {
            return null;
        }
        for (int index = 0; row.expiry() != null && index < cells.size(); index++) {
            addSecond(cells.isTombstone(index) ? 0 : cells.getStamp(index).expiresAtSeconds(), seconds);
        }
        addSecond(row.liveness() == null ? 0 : row.liveness().expiresAtSeconds(), seconds);
        return seconds;
    }

    private static void addSecond(long second, LongArrayList seconds) {
        if (!seconds.containsLong(second)) {
            seconds.addLong(second);
        }
    }

    private static boolean mayLoadLargeCell(AggregateFunction aggregate, RowImage cells) {
        return cells.hasLargeCell()
                && cells.listLargeCells().stream()
                        .anyMatch(cell -> aggregate.mayDependOnColumns(1L << cell.columnId()));
    }
}
