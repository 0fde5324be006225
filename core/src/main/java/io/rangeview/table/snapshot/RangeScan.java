package io.rangeview.table.snapshot;

import io.rangeview.codec.DecodingException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.ChangeLogRecord;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.entry.SchemaCache;
import io.rangeview.table.image.ImageKeys;
import io.rangeview.table.image.ImageRecordScan;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.DriftException;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.LargeCellCheck;
import io.rangeview.table.row.LargeCellKeys;
import io.rangeview.table.row.RowScanner;
import io.rangeview.table.row.ValueLoader;
import io.rangeview.table.state.RangeState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads all rows of a base range from one store snapshot, chunk by chunk, and checks them against the range's digests.
 * One worker uses it at a time.
 */
public final class RangeScan implements AutoCloseable {
    private final StoreSnapshot snapshot;
    private final RangeState state;
    private final ArrayDeque<Integer> remainingTableIds;
    private final ImageRecordScan uncheckedImages;

    /** The large cells that the visitor has not loaded. */
    private final LargeCellCheck deferredCells;

    private @Nullable RowScanner rows;
    private boolean isAfterLastRow;
    private byte[] startKey = new byte[0];
    private Set<Integer> damagedTableIds = Set.of();
    private boolean checksLargeCells = true;
    private long tableDigest;
    private long scannedBytes;
    private long nextChangeLogIndex;

    /** Receives each record, deleted rows and partition headers included. {@code loader} is valid only during the call. */
    @FunctionalInterface
    public interface RowVisitor {
        void visitRow(byte[] key, byte[] record, BaseRow liveCells, ValueLoader loader);
    }

    private RangeScan(StoreSnapshot snapshot, RangeState state) {
        this.snapshot = snapshot;
        this.state = state;
        this.remainingTableIds = new ArrayDeque<>(state.listDigestedTableIds());
        this.uncheckedImages = scanImages(0);
        this.deferredCells = new LargeCellCheck(snapshot);
    }

    /** Opens a scan, unless the store holds no complete state of the range. It blocks on the disk. */
    public static Optional<RangeScan> open(Store store, RangeKeyspace keyspace) {
        return open(store.openSnapshot(), keyspace);
    }

    /** As {@link #open(Store, RangeKeyspace)}, and takes over {@code snapshot}. */
    public static Optional<RangeScan> open(StoreSnapshot snapshot, RangeKeyspace keyspace) {
        RangeState state = RangeState.load(snapshot, keyspace);
        if (state == null) {
            snapshot.close();
            return Optional.empty();
        }
        List<KeyRange> rowKeys = state.getSchema().listBaseTableIds().stream()
                .map(keyspace::getRowKeys)
                .toList();
        snapshot.narrowTo(Map.of(
                Family.ROWS,
                rowKeys,
                Family.LARGE_CELLS,
                rowKeys,
                Family.CHANGE_LOG,
                List.of(keyspace.getChangeLogKeys(0), ImageKeys.getKeysOfAllLogs(keyspace))));
        return Optional.of(new RangeScan(snapshot, state));
    }

    /** Replaces the scan's own copy of the schema with that of {@code cache}, and returns this scan. Call it before the first chunk. */
    public RangeScan shareSchema(SchemaCache cache) {
        state.useSchemaCache(cache);
        rewind(Set.of());
        return this;
    }

    /** Returns the state of the range in the snapshot. */
    public RangeState getState() {
        return state;
    }

    public long getScannedBytes() {
        return scannedBytes;
    }

    /**
     * Visits the next rows, about {@code maxBytes} of them, and returns whether more remain.
     *
     * @throws DriftException if a large cell or a whole table does not match its hash. That can be after its row was visited
     */
    public boolean scanChunk(long maxBytes, RowVisitor visitor) {
        long endBytes = scannedBytes + maxBytes;
        while (!remainingTableIds.isEmpty()) {
            int tableId = remainingTableIds.getFirst();
            if (rows == null) {
                KeyRange keys = state.getKeyspace().getRowKeys(tableId);
                rows = new RowScanner(snapshot, keys.intersect(keys.withStart(startKey)), true);
            }
            while (checkNextRecord(rows, tableId, visitor)) {
                if (scannedBytes >= endBytes) {
                    return true;
                }
            }
            closeRows();
            finishTable(tableId);
        }
        return false;
    }

    /** Reads about {@code maxBytes} more of the change log and the image logs, so that the store checks them, and returns whether more remain. */
    public boolean scanChangeLog(long maxBytes) {
        long endBytes = scannedBytes + maxBytes;
        if (uncheckedImages.hasRemainingRecords()) {
            scannedBytes += uncheckedImages.checkChunk(maxBytes);
            return true;
        }
        try (StoreIterator records = getChangeLog().openIterator(nextChangeLogIndex, false)) {
            while (records.next()) {
                scannedBytes += records.getValue().length;
                if (scannedBytes >= endBytes) {
                    nextChangeLogIndex =
                            ChangeLogRecord.decode(records.getValue()).getLastIndex() + 1;
                    return true;
                }
            }
        }
        return false;
    }

    /** Makes the scan read only the large cells that its visitor loads, and returns this scan. */
    public RangeScan skipLargeCells() {
        checksLargeCells = false;
        return this;
    }

    /** Makes the scan omit all other tables, and returns this scan. Call it before the first chunk. */
    public RangeScan limitToTables(List<Integer> tableIds) {
        remainingTableIds.retainAll(tableIds);
        return this;
    }

    /** Makes the scan start at {@code key}. It then checks no digest of a table that starts below that. */
    void skipRowsBelow(byte[] key) {
        startKey = key;
        remainingTableIds.removeIf(tableId ->
                state.getKeyspace().getRowKeys(tableId).withStart(key).isEmpty());
    }

    /** Makes the scan skip the unreadable rows and the digests of {@code tableIds}. */
    void tolerateDamage(Set<Integer> tableIds) {
        damagedTableIds = tableIds;
    }

    public boolean hasRemainingTables() {
        return !remainingTableIds.isEmpty();
    }

    /** Continues after the table in which {@link #scanChunk} has failed, and returns its id. */
    public int skipTable() {
        closeRows();
        tableDigest = 0;
        return remainingTableIds.removeFirst();
    }

    /** Starts again at the first row, and omits {@code omittedTableIds}. No table may be partly scanned. */
    void rewind(Set<Integer> omittedTableIds) {
        remainingTableIds.clear();
        remainingTableIds.addAll(state.listDigestedTableIds());
        remainingTableIds.removeAll(omittedTableIds);
    }

    /** Returns the stored record at {@code key}, or null. The change log also names rows of dropped tables, which the snapshot cannot read. */
    byte @Nullable [] readRecord(byte[] key) {
        return InternalTables.isStored(
                        RowKeys.getTableId(key), state.getSchema().getSchema())
                ? snapshot.get(Family.ROWS, key)
                : null;
    }

    /** The result can read only the rows of the schema's tables, the change log and the image logs. */
    public StoreReader getSnapshot() {
        return snapshot;
    }

    /** Starts to read the images of the entries after {@code afterIndex}. */
    ImageRecordScan scanImages(long afterIndex) {
        return new ImageRecordScan(
                snapshot, state.getKeyspace(), state.getSchema().listImageLogIds(), afterIndex);
    }

    public ChangeLog getChangeLog() {
        return new ChangeLog(snapshot, state.getKeyspace());
    }

    @Override
    public void close() {
        closeRows();
        snapshot.close();
    }

    private void closeRows() {
        if (rows != null) {
            rows.close();
            rows = null;
        }
        isAfterLastRow = false;
        deferredCells.discardRound();
    }

    /** Checks one row or one deferred cell, unless the table has no more of either. */
    private boolean checkNextRecord(RowScanner scanner, int tableId, RowVisitor visitor) {
        if (!deferredCells.isRoundDue() && !isAfterLastRow) {
            isAfterLastRow = !scanner.next();
            if (!isAfterLastRow) {
                boolean isDamageExpected = damagedTableIds.contains(tableId);
                try {
                    checkRow(scanner, visitor, isDamageExpected);
                } catch (DriftException | DecodingException damage) {
                    if (!isDamageExpected) {
                        throw damage;
                    }
                }
                return true;
            }
        }
        if (!deferredCells.hasUncheckedCells()) {
            return false;
        }
        scannedBytes += deferredCells.checkNextCell();
        return true;
    }

    private void checkRow(RowScanner scanner, RowVisitor visitor, boolean isDamageExpected) {
        byte[] key = scanner.getKey();
        byte[] record = scanner.getRecord();
        scannedBytes += key.length + record.length;
        tableDigest += Hashes.hashRow(key, record);
        BaseRow row = BaseRow.decodeLiveCells(record);
        visitor.visitRow(key, record, row, scanner);
        LargeCellKeys cellKeys = null;
        for (Cell cell : checksLargeCells ? row.cells().listLargeCells() : List.<Cell>of()) {

            cellKeys = LargeCellKeys.reuseOrCreate(cellKeys, key);
            // The scanner reads all values of a row with the first.
            scannedBytes += scanner.hasLoadedValue() || isDamageExpected
                    ? scanner.loadValue(cell).length
                    : deferredCells.addCell(cellKeys, cell);
        }
    }

    private void finishTable(int tableId) {
        boolean isWhole = Arrays.compareUnsigned(
                        startKey, state.getKeyspace().getRowKeys(tableId).start())
                <= 0;
        if (isWhole && !damagedTableIds.contains(tableId) && tableDigest != state.getTableDigest(tableId)) {
            throw new DriftException("the stored rows of table " + tableId + " do not match their digest at index "
                    + state.getPosition().index());
        }
        remainingTableIds.removeFirst();
        tableDigest = 0;
    }
}
