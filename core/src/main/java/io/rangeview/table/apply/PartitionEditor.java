package io.rangeview.table.apply;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.table.PartitionWrite;
import io.rangeview.table.RequestException;
import io.rangeview.table.RowOperation;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.Stamp;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges one log entry into the rows and the header of one partition. A range delete removes a bounded number of rows
 * per entry, and leaves the rest in {@link #getUnfinishedDeletes}.
 */
final class PartitionEditor {
    static final int MAX_DELETED_ROWS_PER_ENTRY = 512;
    private static final long MAX_DELETED_BYTES_PER_ENTRY = 8 << 20;
    private static final int MAX_RANGE_TOMBSTONES = 10_000;
    private static final long MAX_RANGE_TOMBSTONE_KEY_BYTES = 8 << 20;
    private static final long MAX_ROW_BYTES = 16 << 20;
    private static final long MAX_UPSERTED_ROW_BYTES_PER_ENTRY = 32 << 20;
    /** The change log holds these keys, and a snapshot sends each of its records in one message. */
    private static final long MAX_KEY_BYTES_PER_ENTRY = 16 << 20;

    private final RowBuffer buffer;
    private final Table table;
    private final List<ViewFunction> views;
    private final byte[] partitionPrefix;
    private final NavigableMap<byte[], RowEditor> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final List<KeyRange> unfinishedDeletes = new ArrayList<>(0);
    private final List<byte[]> upsertedKeys = new ArrayList<>(1);
    private final byte @Nullable [] oldHeaderRecord;
    private PartitionHeader header;
    private int deletedRowCount;
    private long deletedBytes;
    private long upsertedRowBytes;
    private long keyBytes;

    PartitionEditor(RowBuffer buffer, Table table, List<ViewFunction> views, byte[] partitionPrefix) {
        this.buffer = buffer;
        this.table = table;
        this.views = views;
        this.partitionPrefix = partitionPrefix;
        this.oldHeaderRecord = table.clusteringKey().isEmpty() ? null : buffer.getRecord(getHeaderKey());
        this.header = PartitionHeader.decode(oldHeaderRecord);
    }

    /**
     * Applies the operations of {@code write}.
     *
     * @throws RequestException if the write is refused
     */
    void applyWrite(PartitionWrite write, WriteOrder order) {
        for (RowOperation operation : write.operations()) {
            switch (operation) {
                case RowOperation.Upsert upsert -> applyUpsert(write.partitionKey(), upsert, order);
                case RowOperation.DeleteRow(List<byte[]> clustering) ->
                    getNamedRow(clustering).applyRowDelete(order);
                case RowOperation.DeleteRange(KeyRange keys) -> applyRangeDelete(keys, order);
                case RowOperation.Timestamped _ ->
                    throw new RequestException(RequestException.Kind.INVALID, "Statement timestamps are not supported");
            }
        }
    }

    /** Deletes the first rows of {@code keys}, as far as this entry's limits allow. */
    void deleteRows(KeyRange keys, WriteOrder order) {
        List<byte[]> rowKeys = buffer.listKeys(keys, MAX_DELETED_ROWS_PER_ENTRY - deletedRowCount + 1);
        for (byte[] rowKey : rowKeys) {
            if (deletedRowCount == MAX_DELETED_ROWS_PER_ENTRY || deletedBytes >= MAX_DELETED_BYTES_PER_ENTRY) {
                unfinishedDeletes.add(keys.withStart(rowKey));
                break;
            }
            deletedRowCount++;
            RowEditor row = getRow(rowKey);
            deletedBytes += row.getOldRow().getValueBytes() + countKeyBytes(row);
        }
        WriteOrder rowOrder = unfinishedDeletes.isEmpty() ? order : order.withoutRefusal();
        for (RowEditor row : rows.subMap(keys.start(), keys.end()).values()) {
            row.applyRangeDelete(rowOrder);
        }
    }

    /**
     * Refuses the applied write if it stored a cell that a later step of {@code pending} would remove. A step cannot
     * tell such a cell from one that a client with a fast clock wrote before the delete (invariant I3).
     *
     * @throws RequestException if the write is refused
     */
    void checkSurvival(PendingDelete pending, WriteOrder order) {
        Stamp stamp = order.createValueStamp();
        if (!pending.order().overrides(stamp)
                || !order.withoutRefusal().overridesTombstone(pending.order().createTombstoneStamp())) {
            return;
        }
        for (byte[] rowKey : upsertedKeys) {
            if (pending.remainingKeys().stream().anyMatch(keys -> keys.contains(rowKey))) {
                throw new RequestException(
                        RequestException.Kind.OVERLOADED,
                        "The write to " + table.getQualifiedName() + " was not applied: an earlier delete of more than "
                                + MAX_DELETED_ROWS_PER_ENTRY + " rows has not reached this row yet. Retry the write");
            }
        }
    }

    /** Removes the expired tombstones of the row or header at {@code key}. */
    void purgeTombstones(byte[] key, long leaderTimeMicros) {
        if (RowKeys.isPartitionHeaderKey(key)) {
            header = new PartitionHeader(listUnexpiredTombstones(leaderTimeMicros));
        } else {
            getRow(key);
        }
    }

    List<ViewFunction> getViews() {
        return views;
    }

    Collection<RowEditor> getRows() {
        return rows.values();
    }

    List<KeyRange> getUnfinishedDeletes() {
        return unfinishedDeletes;
    }

    byte[] getHeaderKey() {
        return RowKeys.getPartitionHeaderKey(partitionPrefix);
    }

    byte @Nullable [] getOldHeaderRecord() {
        return oldHeaderRecord;
    }

    PartitionHeader getHeader() {
        return header;
    }

    private void applyUpsert(List<byte[]> partitionKey, RowOperation.Upsert upsert, WriteOrder order) {
        RowEditor row = getNamedRow(upsert.clustering());
        upsertedKeys.add(row.getKey());
        row.addKeyCells(table.partitionKey(), partitionKey);
        row.addKeyCells(table.clusteringKey(), upsert.clustering());
        row.applyUpsert(upsert, order, header.listCoveringStamps(row.getKey()));
        long rowBytes = row.buildRow(order.leaderTimeMicros()).getValueBytes();
        upsertedRowBytes += rowBytes;
        checkLimit("the size of a row in bytes", rowBytes, MAX_ROW_BYTES);
        checkLimit(
                "the total size in bytes of the rows that one write updates",
                upsertedRowBytes,
                MAX_UPSERTED_ROW_BYTES_PER_ENTRY);
    }

    private void applyRangeDelete(KeyRange requestedKeys, WriteOrder order) {
        KeyRange keys = requestedKeys.intersect(KeyRange.ofPrefix(encodeRowKey(List.of())));
        if (keys.isEmpty()) {
            return;
        }
        deleteRows(keys, order);
        WriteOrder tombstoneOrder = order.withoutRefusal();
        List<PartitionHeader.RangeTombstone> tombstones = listUnexpiredTombstones(order.leaderTimeMicros());
        tombstones.removeIf(tombstone -> tombstone.keys().intersect(keys).equals(tombstone.keys())
                && tombstoneOrder.overrides(tombstone.stamp()));
        tombstones.add(new PartitionHeader.RangeTombstone(keys, order.createTombstoneStamp()));
        checkLimit(
                "the number of distinct range deletes of one partition in 10 days",
                tombstones.size(),
                MAX_RANGE_TOMBSTONES);
        long boundBytes = 0;
        for (PartitionHeader.RangeTombstone tombstone : tombstones) {
            boundBytes += tombstone.keys().start().length + tombstone.keys().end().length;
        }
        checkLimit(
                "the size in bytes of the bounds of the range deletes of one partition in 10 days",
                boundBytes,
                MAX_RANGE_TOMBSTONE_KEY_BYTES);
        header = new PartitionHeader(tombstones);
    }

    private List<PartitionHeader.RangeTombstone> listUnexpiredTombstones(long leaderTimeMicros) {
        List<PartitionHeader.RangeTombstone> tombstones = new ArrayList<>(header.tombstones());
        tombstones.removeIf(tombstone -> tombstone.stamp().isExpired(leaderTimeMicros));
        return tombstones;
    }

    private byte[] encodeRowKey(List<byte[]> clustering) {
        return RowKeys.encodeRowKey(table, partitionPrefix, clustering);
    }

    /** Returns a row that a write names. The first is exempt from the limit, so that every row can be deleted. */
    private RowEditor getNamedRow(List<byte[]> clustering) {
        RowEditor row = getRow(encodeRowKey(clustering));
        if (rows.size() > 1) {
            keyBytes += countKeyBytes(row);
            checkLimit(
                    "the total size in bytes of the base and view keys of the rows that one write changes",
                    keyBytes,
                    MAX_KEY_BYTES_PER_ENTRY);
        }
        return row;
    }

    private long countKeyBytes(RowEditor row) {
        long byteCount = row.getKey().length;
        for (ViewFunction view : views) {
            for (Cell cell : row.getOldRow().cells()) {
                byteCount += view.isKeyColumn(cell.columnId()) ? cell.getValueLength() : 0;
            }
        }
        return byteCount;
    }

    private RowEditor getRow(byte[] rowKey) {
        return rows.computeIfAbsent(rowKey, _ -> new RowEditor(buffer, rowKey));
    }

    private void checkLimit(String quantity, long value, long limit) {
        if (value > limit) {
            throw new RequestException(
                    RequestException.Kind.INVALID,
                    "The write to " + table.getQualifiedName() + " was not applied: " + quantity + " would be " + value
                            + ", and the limit is " + limit);
        }
    }
}
