package io.rangeview.table.load;

import static java.util.Objects.requireNonNull;

import io.rangeview.schema.RowKeys;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.command.TableSeal;
import io.rangeview.table.internal.ExpiryIndex;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.LargeCellKeys;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.state.PendingWork;
import io.rangeview.table.state.RowBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Writes the rows of one bulk load to a replica's store, and computes their seal. One worker uses it at a time, and it blocks on the disk. */
public final class RowIngester implements AutoCloseable {
    private final Store store;
    private final RangeKeyspace keyspace;
    private final long precedingFlushNumber;
    private final int maxFileBytes;
    private final long nowMicros;
    private final NavigableMap<Integer, TableSummary> summariesByTableId = new TreeMap<>();
    private final RowBounds rowBounds = new RowBounds();

    /** The large cells and the expiry index, whose keys do not follow the rows' order. */
    private final WriteSet writes = new WriteSet();

    private @Nullable BulkWriter writer;
    private byte[] lastKey = new byte[0];
    private long fileBytes;
    private long firstExpirySeconds = PendingWork.NO_EXPIRY;
    private long rowCount;
    private long byteCount;

    private static final class TableSummary {
        final BitSet largeColumnIds = new BitSet();
        long digest;
        long expiryDigest;
    }

    /** Call it after the store has the load's {@link StoredLoads.Load}, so that no row becomes durable without that. */
    public RowIngester(Store store, RangeKeyspace keyspace, List<Integer> tableIds, int maxFileBytes, long nowMicros) {
        this.store = store;
        this.keyspace = keyspace;
        this.precedingFlushNumber = store.getNextFlushNumber();
        this.maxFileBytes = maxFileBytes;
        this.nowMicros = nowMicros;
        tableIds.forEach(tableId -> summariesByTableId.put(tableId, new TableSummary()));
    }

    /** Adds whole rows of this range under the ids of their staged tables, and returns their size. Their keys should ascend, as each descent starts another file. */
    public long addRows(List<RowMutation> rows) {
        long startByteCount = byteCount;
        rows.forEach(this::addRow);
        store.write(writes);
        writes.clearOperations();
        return byteCount - startByteCount;
    }

    /** Stores the remaining rows. They are durable after the next flush. */
    public TableSeal finishLoad(boolean hasOmittedRows) {
        commitFile();
        List<TableSeal.SealedTable> tables = new ArrayList<>();
        summariesByTableId.forEach((tableId, summary) -> tables.add(new TableSeal.SealedTable(
                tableId,
                summary.digest,
                summary.expiryDigest,
                summary.largeColumnIds.stream().boxed().toList())));
        return new TableSeal(tables, firstExpirySeconds, rowBounds.toBytes(), rowCount, byteCount, hasOmittedRows);
    }

    /** Discards the rows of the unfinished file. */
    @Override
    public void close() {
        if (writer != null) {
            writer.close();
            writer = null;
        }
    }

    private void addRow(RowMutation row) {
        byte[] key = row.key();
        byte[] record = requireNonNull(row.record());
        TableSummary summary = requireNonNull(summariesByTableId.get(RowKeys.getTableId(key)));
        selectWriter(key).addRow(key, record);
        lastKey = key;
        fileBytes += key.length + record.length;
        rowCount++;
        byteCount += row.getByteCount();
        summary.digest += Hashes.hashRow(key, record);
        if (RowKeys.isPartitionHeaderKey(key)) {
            rowBounds.addRecord(key, record, nowMicros);
            return;
        }

        BaseRow decodedRow = BaseRow.decode(record);
        rowBounds.addRow(key, decodedRow, nowMicros);
        addExpiry(key, decodedRow.getCleanupSeconds(), summary);
        if (!row.largeValues().isEmpty()) {
            LargeCellKeys cellKeys = new LargeCellKeys(key);
            for (RowMutation.LargeValue value : row.largeValues()) {
                summary.largeColumnIds.set(value.columnId());
                writes.put(Family.LARGE_CELLS, cellKeys.encodeKey(value.columnId()), value.value());
            }
        }
    }

    private void addExpiry(byte[] rowKey, long seconds, TableSummary summary) {
        if (seconds != 0) {
            byte[] key = ExpiryIndex.encodeKey(keyspace, seconds, rowKey);
            byte[] record = ExpiryIndex.encodeRecord();
            writes.put(Family.ROWS, key, record);
            summary.expiryDigest += Hashes.hashRow(key, record);
            firstExpirySeconds = Math.min(firstExpirySeconds, seconds);
        }
    }

    /** A file has one table, because the keys of other ranges lie between two. */
    private BulkWriter selectWriter(byte[] key) {
        if (writer != null
                && (fileBytes >= maxFileBytes
                        || RowKeys.getTableId(key) != RowKeys.getTableId(lastKey)
                        || Arrays.compareUnsigned(key, lastKey) <= 0)) {
            commitFile();
        }
        if (writer == null) {
            writer = store.openBulkWriter(precedingFlushNumber);
            fileBytes = 0;
        }
        return writer;
    }

    private void commitFile() {
        if (writer != null) {
            writer.commitWrites(new WriteSet());
            close();
        }
    }
}
