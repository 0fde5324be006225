package io.rangeview.table.transaction;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.Condition;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Column;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The row keys that a write changes or that its conditions read, whether or not those rows exist. It may hold further keys, which
 * bounds its size.
 *
 * @param intervals ascending and disjoint
 */
public record LockSet(List<KeyRange> intervals) implements Encodable {
    /** Keys that are equal in so many bytes share a lock. */
    static final int MAX_KEY_BYTES = 160;

    private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

    public static LockSet fromWrite(Table table, PartitionWrite write) {
        byte[] partitionPrefix = RowKeys.encodePartitionPrefix(table, write.partitionKey());
        List<KeyRange> intervals = new ArrayList<>();
        write.operations().forEach(operation -> intervals.add(getWrittenKeys(table, partitionPrefix, operation)));
        List<Condition> conditions =
                write.conditions() == null ? List.of() : write.conditions().conditions();
        for (Condition condition : conditions) {
            intervals.add(getRowKeys(table, partitionPrefix, getTestedClustering(table, condition)));
        }
        if (write.conditions() != null
                && write.conditions().resultColumnIds().stream().anyMatch(columnId -> isStatic(table, columnId))) {
            intervals.add(getRowKeys(table, partitionPrefix, List.of()));
        }
        return mergeIntervals(intervals);
    }

    /** As {@link #fromWrite}, but conditions on only static cells lock the partition, because their result has its first live row. */
    public static LockSet fromWriteAndResult(Table table, PartitionWrite write) {
        List<Condition> conditions =
                write.conditions() == null ? List.of() : write.conditions().conditions();
        boolean returnsFirstRow = !conditions.isEmpty()
                && !table.clusteringKey().isEmpty()
                && conditions.stream()
                        .allMatch(condition -> condition.clustering().isEmpty());
        return returnsFirstRow
                ? new LockSet(List.of(
                        truncateKeys(KeyRange.ofPrefix(RowKeys.encodePartitionPrefix(table, write.partitionKey())))))
                : fromWrite(table, write);
    }

    /** Returns whether a read of {@code keys} may return a locked row, or the locked static cells of one of its partitions. */
    boolean overlapsRead(KeyRange keys) {
        if (intervals.isEmpty() || overlapsKeys(keys)) {
            return !intervals.isEmpty();
        }
        byte[] firstKey = intervals.getFirst().start();
        boolean mayLockStaticCells =
                firstKey.length == MAX_KEY_BYTES || KEY_ORDER.compare(firstKey, RowKeys.getStaticRowKey(firstKey)) <= 0;
        byte[] tokenPrefix = Arrays.copyOf(firstKey, RowKeys.TOKEN_PREFIX_BYTES);
        return mayLockStaticCells
                && !KeyRange.ofPrefix(tokenPrefix).intersect(keys).isEmpty();
    }

    public boolean overlapsKeys(KeyRange keys) {
        return overlapsLocks(new LockSet(List.of(keys)));
    }

    public boolean overlapsLocks(LockSet other) {
        int index = 0;
        int otherIndex = 0;
        while (index < intervals.size() && otherIndex < other.intervals.size()) {
            KeyRange interval = intervals.get(index);
            KeyRange otherInterval = other.intervals.get(otherIndex);
            if (KEY_ORDER.compare(interval.end(), otherInterval.start()) <= 0) {
                index++;
            } else if (KEY_ORDER.compare(otherInterval.end(), interval.start()) <= 0) {
                otherIndex++;
            } else {
                return true;
            }
        }
        return false;
    }

    /** Returns one interval that contains all of these. */
    LockSet toSingleInterval() {
        return intervals.size() <= 1
                ? this
                : new LockSet(
                        List.of(intervals.getFirst().withEnd(intervals.getLast().end())));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(intervals, KeyRange::writeTo);
    }

    static LockSet readFrom(ByteReader reader) {
        return new LockSet(reader.readList(KeyRange::readFrom));
    }

    private static KeyRange getWrittenKeys(Table table, byte[] partitionPrefix, RowOperation operation) {
        return switch (operation) {
            case RowOperation.Upsert upsert -> getRowKeys(table, partitionPrefix, upsert.clustering());
            case RowOperation.DeleteRow(List<byte[]> clustering) ->
                clustering.isEmpty()
                        ? truncateKeys(KeyRange.ofPrefix(partitionPrefix))
                        : getRowKeys(table, partitionPrefix, clustering);
            case RowOperation.DeleteRange(KeyRange keys) -> {
                KeyRange rowKeys = keys.intersect(RowKeys.getClusteredRowKeys(partitionPrefix));
                yield rowKeys.isEmpty() ? rowKeys : truncateKeys(rowKeys);
            }
            case RowOperation.Timestamped statement -> getWrittenKeys(table, partitionPrefix, statement.operation());
        };
    }

    private static List<byte[]> getTestedClustering(Table table, Condition condition) {
        return condition instanceof Condition.ColumnMatches matches && isStatic(table, matches.columnId())
                ? List.of()
                : condition.clustering();
    }

    private static boolean isStatic(Table table, int columnId) {
        Column column = table.findColumn(columnId);
        return column != null && column.isStatic();
    }

    private static KeyRange getRowKeys(Table table, byte[] partitionPrefix, List<byte[]> clustering) {
        byte[] key = RowKeys.encodeRowKey(table, partitionPrefix, clustering);
        return truncateKeys(new KeyRange(key, KeyRange.getSuccessor(key)));
    }

    private static KeyRange truncateKeys(KeyRange keys) {
        byte[] start = keys.start().length <= MAX_KEY_BYTES ? keys.start() : Arrays.copyOf(keys.start(), MAX_KEY_BYTES);
        byte[] end = keys.end().length <= MAX_KEY_BYTES
                ? keys.end()
                : KeyRange.ofPrefix(Arrays.copyOf(keys.end(), MAX_KEY_BYTES)).end();
        return new KeyRange(start, end);
    }

    private static LockSet mergeIntervals(List<KeyRange> intervals) {
        intervals.removeIf(KeyRange::isEmpty);
        intervals.sort(Comparator.comparing(KeyRange::start, KEY_ORDER));
        List<KeyRange> merged = new ArrayList<>();
        for (KeyRange interval : intervals) {
            if (merged.isEmpty() || KEY_ORDER.compare(merged.getLast().end(), interval.start()) < 0) {
                merged.add(interval);
            } else if (KEY_ORDER.compare(merged.getLast().end(), interval.end()) < 0) {
                merged.add(merged.removeLast().withEnd(interval.end()));
            }
        }
        return new LockSet(List.copyOf(merged));
    }
}
