package io.rangeview.table.edit;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteKind;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.aggregate.AggregateFunction;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.entry.EntryFormat;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.Stamp;
import io.rangeview.table.row.ViewFunction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges one log entry into the rows and the header of one partition. A range delete removes a bounded number of rows
 * per entry, and leaves the rest in {@link #getUnfinishedDeletes}.
 */
public final class PartitionEditor {
    public static final int MAX_DELETED_ROWS_PER_ENTRY = 512;
    public static final long MAX_DELETED_BYTES_PER_ENTRY = 8 << 20;
    /** A seek costs about as much as reading four absent rows, and may be in vain. No loop applies a write of so many rows. */
    private static final int MIN_PROBED_ROW_COUNT = 24;

    private static final int MAX_RANGE_TOMBSTONES = 10_000;
    private static final long MAX_RANGE_TOMBSTONE_KEY_BYTES = 8 << 20;
    private static final long MAX_ROW_BYTES = 16 << 20;
    private static final long MAX_UPSERTED_ROW_BYTES_PER_ENTRY = 32 << 20;
    /** The change log holds these keys, and a snapshot sends each of its records in one message. */
    private static final long MAX_KEY_BYTES_PER_ENTRY = 16 << 20;

    /**
     * A logged part has passed the limits, but other writes may have grown its rows since. It waits only where a row or
     * a change log record would approach the 64 MiB of one message.
     */
    private static final int LOGGED_PART_LIMIT_FACTOR = 3;

    private final RowBuffer buffer;
    private final BaseTable table;
    private final byte[] partitionPrefix;
    private final long leaderTimeMicros;
    private final OpenRows rows = new OpenRows();
    private final List<PendingDelete.Remainder> unfinishedDeletes = new ArrayList<>(0);
    private final List<PendingDelete.Remainder> rangeDeletes = new ArrayList<>(0);
    private final List<UpsertedRow> upsertedRows = new ArrayList<>(1);
    private byte @Nullable [] oldHeaderRecord;
    private boolean isHeaderRead;

    /** Null until an operation needs it. A step that only rewrites rows has an editor for each. */
    private @Nullable PartitionHeader header;

    /** Replaces {@link #header} from the first range delete on. */
    private @Nullable RangeTombstoneSet tombstones;

    /** Null until an operation needs them. */
    private @Nullable HeaderPages pages;

    private WriteKind kind = WriteKind.PLAIN;
    private WriteTimestamp timestamp = WriteTimestamp.NONE;
    private WriteOrder.Refusals refusals = WriteOrder.Refusals.NONE;
    private @Nullable PendingDeleteMask earlierDeletes;
    private @Nullable PartStep step;
    private boolean hasUpsert;
    private int deletedRowCount;
    private long deletedBytes;
    private long deleteMemoryBytes;
    private long namedRowBytes;
    private long keyBytes;
    private long insertedViewKeyBytes;

    /** A new record of the header or of one of its {@link HeaderPages}. Null stands for no record. */
    public record HeaderChange(byte[] key, byte @Nullable [] oldRecord, byte @Nullable [] newRecord) {}

    private record UpsertedRow(RowEditor row, WriteOrder order) {}

    public PartitionEditor(RowBuffer buffer, BaseTable table, byte[] partitionPrefix, long leaderTimeMicros) {
        this.buffer = buffer;
        this.table = table;
        this.partitionPrefix = partitionPrefix;
        this.leaderTimeMicros = leaderTimeMicros;
    }

    /**
     * Applies the operations of {@code write}.
     *
     * @throws RequestException if the write is refused
     */
    public void applyWrite(PartitionWrite write, WriteKind writeKind, WriteOrder order) {
        readHeaderRecord();
        kind = writeKind;
        timestamp = write.timestamp();
        refusals = order.refusals();
        for (int index = 0; index < write.operations().size(); index++) {
            RowOperation operation = write.operations().get(index);
            // As in Cassandra, a conditional batch can replace a partition or range: its other writes survive the
            // delete.
            boolean isEarlier = write.conditions() != null && deletesPartitionOrRange(operation);
            applyOperation(write.partitionKey(), operation, isEarlier ? order.toPreviousMicrosecond() : order);
            if (index == 0 && write.operations().size() >= MIN_PROBED_ROW_COUNT) {
                probeLaterRows(write.operations().getLast());
            }
        }
        if (!order.isFormat3() && !unfinishedDeletes.isEmpty()) {
            excludeRewrittenRows();
        }
        checkRows();
    }

    /** If the write's first row is new, those up to the row of {@code lastOperation} probably are too. */
    private void probeLaterRows(RowOperation lastOperation) {
        RowEditor firstRow = rows.findNextRow(null);
        if (firstRow != null
                && firstRow.getOldRecord() == null
                && lastOperation instanceof RowOperation.Upsert upsert) {
            byte[] lastKey = encodeRowKey(upsert.clustering());
            buffer.probeKeys(
                    Arrays.compareUnsigned(firstRow.getKey(), lastKey) < 0
                            ? new KeyRange(firstRow.getKey(), KeyRange.getSuccessor(lastKey))
                            : new KeyRange(lastKey, KeyRange.getSuccessor(firstRow.getKey())));
        }
    }

    /** Builds the rows, and checks the limits of their size. */
    private void checkRows() {
        long totalBytes = 0;
        for (RowEditor row = rows.findNextRow(null); row != null; row = rows.findNextRow(row)) {
            long rowBytes = row.buildRow().getValueBytes();
            if (rowBytes > row.getOldRow().getValueBytes()) {
                checkLimit("the size of a row in bytes", rowBytes, MAX_ROW_BYTES);
            }
            if (buffer.getBudget().hasLimits() && !kind.isBatchPart() && !upsertedRows.isEmpty()) {
                ElementCountCheck.checkRow(table, row.getOldRow(), row.buildRow());
            }
            totalBytes += rowBytes;
        }
        if (!upsertedRows.isEmpty()) {
            checkUpsertedBytes(totalBytes);
        }
    }

    /** Applies the unfinished deletes of {@code mask} to each row that this editor opens, so that no view row mixes both states. */
    public void includeEarlierDeletes(PendingDeleteMask mask) {
        earlierDeletes = mask;
    }

    /** Restricts the range deletes of the write to {@code partStep}, and makes the limits on all its rows apply if that is divisible. */
    public void restrictToStep(PartStep partStep) {
        step = partStep;
    }

    /**
     * Returns the limit that the edited rows could exceed together with {@code growth}, whichever is applied first, or null.
     */
    public @Nullable String findExceededLimit(WriteGrowth growth) {
        if (tombstones != null
                && growth.tombstoneCount() > 0
                && (tombstones.getCount() + growth.tombstoneCount() > MAX_RANGE_TOMBSTONES
                        || tombstones.getBoundBytes() + growth.tombstoneBytes() > MAX_RANGE_TOMBSTONE_KEY_BYTES)) {
            return MAX_RANGE_TOMBSTONES + " range deletes of one partition, with " + MAX_RANGE_TOMBSTONE_KEY_BYTES
                    + " bytes of bounds";
        }
        if (growth.rowBytes() == 0) {
            return null;
        }
        for (RowEditor editor :
                upsertedRows.stream().map(UpsertedRow::row).distinct().toList()) {
            for (BaseRow row : List.of(editor.getOldRow(), editor.buildRow())) {
                if (row.getValueBytes() + growth.rowBytes() > MAX_ROW_BYTES) {
                    return MAX_ROW_BYTES + " bytes of one row";
                }
                if (!ElementCountCheck.hasRoomFor(row, growth.elementCount())) {
                    return ElementCountCheck.MAX_ELEMENT_COUNT + " removed or expiring elements of one row";
                }
            }
        }
        return null;
    }

    /** Continues the range delete of an earlier entry. */
    public void deleteRows(KeyRange keys, WriteOrder order) {
        deleteRows(keys, order, RowEditor::applyDeleteStep);
    }

    /** Deletes the first rows of {@code keys}, as far as this entry's limits allow. */
    private void deleteRows(KeyRange keys, WriteOrder order, BiConsumer<RowEditor, WriteOrder> rowDeleter) {
        List<byte[]> rowKeys = buffer.listKeys(keys, MAX_DELETED_ROWS_PER_ENTRY - deletedRowCount + 1);
        for (byte[] rowKey : rowKeys) {
            if (deletedRowCount == MAX_DELETED_ROWS_PER_ENTRY
                    || deletedBytes >= MAX_DELETED_BYTES_PER_ENTRY
                    || buffer.getBudget().isStepFull(deleteMemoryBytes)) {
                unfinishedDeletes.add(new PendingDelete.Remainder(keys.withStart(rowKey), order.toLaterStep()));
                buffer.getBudget().chargeBytes(MemoryCosts.estimateLoggedKey(rowKey));
                break;
            }
            deletedRowCount++;
            RowEditor row = getRow(rowKey);
            deletedBytes += countRowBytes(row);
            deleteMemoryBytes += MemoryCosts.predictDelete(row, table.getViews());
            for (AggregateFunction aggregate : table.getAggregates()) {
                deleteMemoryBytes += aggregate.estimateRemovalBytes(row.getOldRow());
            }
        }
        WriteOrder rowOrder = order.isFormat3() && !unfinishedDeletes.isEmpty() ? order.withoutRefusal() : order;
        for (RowEditor row : rows.listRows(keys)) {
            rowDeleter.accept(row, rowOrder);
        }
    }

    /**
     * Returns whether the applied write stored a cell that a later step of {@code remainders} would remove. A step cannot
     * tell such a cell from one that a client with a fast clock wrote before the delete (invariant I3).
     *
     * @param areOfThisWrite whether the deletes are this write's own
     */
    public boolean conflictsWithDeletes(List<PendingDelete.Remainder> remainders, boolean areOfThisWrite) {
        if (remainders.isEmpty()) {
            return false;
        }
        NavigableMap<byte[], List<UpsertedRow>> upsertsByKey = upsertedRows.stream()
                .collect(Collectors.groupingBy(
                        upsert -> upsert.row().getKey(),
                        () -> new TreeMap<>(Arrays::compareUnsigned),
                        Collectors.toList()));
        return remainders.stream()
                .anyMatch(remainder -> !remainder.keys().isEmpty()
                        && upsertsByKey
                                .subMap(
                                        remainder.keys().start(),
                                        remainder.keys().end())
                                .values()
                                .stream()
                                .flatMap(List::stream)
                                .anyMatch(upsert -> conflictsWithDelete(upsert, remainder, areOfThisWrite)));
    }

    private static boolean conflictsWithDelete(
            UpsertedRow upsert, PendingDelete.Remainder remainder, boolean isOfThisWrite) {
        if (!remainder.keys().contains(upsert.row().getKey())) {
            return false;
        }
        Stamp tombstone = remainder.order().createTombstoneStamp();
        // A late delete would keep the new cell, but then report that it was applied in part.
        WriteOrder deleteOrder = remainder.order().withRefusals(WriteOrder.Refusals.NONE);
        return deleteOrder.overrides(upsert.order().createValueStamp(0).toStored())
                && upsert.order().withoutRefusal().beats(isOfThisWrite ? tombstone : tombstone.toStored());
    }

    /** Splits the write's unfinished deletes around the rows in which it stores later cells. This entry deletes their old ones. */
    private void excludeRewrittenRows() {
        List<PendingDelete.Remainder> remainders = List.copyOf(unfinishedDeletes);
        unfinishedDeletes.clear();
        for (PendingDelete.Remainder remainder : remainders) {
            List<byte[]> rewrittenKeys = upsertedRows.stream()
                    .filter(upsert -> conflictsWithDelete(upsert, remainder, true))
                    .map(upsert -> upsert.row().getKey())
                    .sorted(Arrays::compareUnsigned)
                    .toList();
            KeyRange keys = remainder.keys();
            for (byte[] rowKey : rewrittenKeys) {
                addRemainder(keys.withEnd(rowKey), remainder.order());
                keys = keys.withStart(KeyRange.getSuccessor(rowKey));
            }
            addRemainder(keys, remainder.order());
        }
    }

    private void addRemainder(KeyRange keys, WriteOrder order) {
        if (!keys.isEmpty() && !buffer.listKeys(keys, 1).isEmpty()) {
            unfinishedDeletes.add(new PendingDelete.Remainder(keys, order));
            buffer.getBudget().chargeBytes(MemoryCosts.estimateLoggedKey(keys.start()));
        }
    }

    /** Rewrites the row or header at {@code key} without what has expired or was dropped, and returns its size. */
    public long refreshRecord(byte[] key) {
        if (!RowKeys.isPartitionHeaderKey(key)) {
            return countRowBytes(getRow(key));
        }
        if (key.length > partitionPrefix.length + 1 && supportsPages()) {
            loadPages().openPage(key);
            return loadPages().getChargedBytes();
        }
        header = new PartitionHeader(listUnexpiredTombstones());
        return (long) key.length + (oldHeaderRecord == null ? 0 : oldHeaderRecord.length);
    }

    /** Replaces a row with {@code image}, whatever its stamps are. No other operation may name that row. */
    public void replaceRow(RowMutation image) {
        getRow(image.key()).replaceRow(image);
    }

    public BaseTable getTable() {
        return table;
    }

    /** Returns the time by which the values of the opened rows have expired. */
    public long getLeaderTimeMicros() {
        return leaderTimeMicros;
    }

    public List<ViewFunction> getViews() {
        return table.getViews();
    }

    public Collection<RowEditor> getRows() {
        return rows.listRows();
    }

    /** Returns the row of {@link #getRows} that follows {@code row}, or for null the first; or null. */
    public @Nullable RowEditor findNextRow(@Nullable RowEditor row) {
        return rows.findNextRow(row);
    }

    /** Removes the row with the lowest key from {@link #getRows}, and releases its charges. Returns null if there is none. */
    public @Nullable RowEditor takeFirstRow() {
        upsertedRows.clear();
        RowEditor row = rows.pollFirstRow();
        if (row != null) {
            buffer.getBudget().releaseBytes(row.finishCharges());
        }
        return row;
    }

    /** Releases the charges of the header and its pages. Call this once, after the last row is taken. */
    public void releaseHeader() {
        if (isHeaderRead) {
            buffer.getBudget().releaseBytes(MemoryCosts.estimateRecord(partitionPrefix, oldHeaderRecord));
        }
        if (pages != null) {
            buffer.getBudget().releaseBytes(pages.getChargedBytes());
        }
    }

    /**
     * Counts the key of a view row that an upsert inserts, which the change log must hold when the row is deleted.
     *
     * @throws RequestException if the write is refused
     */
    public void countInsertedViewKey(byte[] viewKey) {
        insertedViewKeyBytes += viewKey.length;
        if (hasUpsert && buffer.getBudget().hasLimits()) {
            checkTotal(
                    "the total size in bytes of the view keys that one write adds",
                    insertedViewKeyBytes,
                    MAX_KEY_BYTES_PER_ENTRY);
        }
    }

    public List<PendingDelete.Remainder> getUnfinishedDeletes() {
        return unfinishedDeletes;
    }

    /** Returns the write's range deletes in full, whether or not this entry finished them. */
    public List<PendingDelete.Remainder> getRangeDeletes() {
        return rangeDeletes;
    }

    /** Returns the changes in key order. */
    public List<HeaderChange> listHeaderChanges() {
        if (header == null && tombstones == null && pages == null) {
            return List.of();
        }
        PartitionHeader newHeader = tombstones == null ? header : tombstones.buildHeader();
        byte[] record = newHeader == null ? oldHeaderRecord : newHeader.encode();
        List<HeaderChange> changes = pages == null ? List.of() : pages.listChanges();
        if (Arrays.equals(oldHeaderRecord, record)) {
            return changes;
        }
        List<HeaderChange> allChanges = new ArrayList<>(changes);
        allChanges.addFirst(new HeaderChange(getHeaderKey(), oldHeaderRecord, record));
        return allChanges;
    }

    private byte[] getHeaderKey() {
        return RowKeys.getPartitionHeaderKey(partitionPrefix);
    }

    /** The upgrade of an older table format would not move a page to its new key. */
    private boolean supportsPages() {
        return buffer.getBudget().getEntryFormat().isAtLeast(EntryFormat.FORMAT_8)
                && table.getTable().hasCurrentFormat();
    }

    private HeaderPages loadPages() {
        if (pages == null) {
            pages = new HeaderPages(buffer, partitionPrefix, loadHeader(), leaderTimeMicros);
        }
        return pages;
    }

    private List<Stamp> listCoveringStamps(byte[] rowKey) {
        if (oldHeaderRecord == null && tombstones == null && pages == null) {
            return List.of();
        }
        List<Stamp> stamps =
                tombstones == null ? loadHeader().listCoveringStamps(rowKey) : tombstones.listCoveringStamps(rowKey);
        return (oldHeaderRecord != null || pages != null) && supportsPages()
                ? loadPages().addCoveringStamps(rowKey, stamps)
                : stamps;
    }

    private void readHeaderRecord() {
        if (!isHeaderRead) {
            isHeaderRead = true;
            oldHeaderRecord = table.getTable().clusteringKey().isEmpty() ? null : buffer.getRecord(getHeaderKey());
            buffer.getBudget().chargeBytes(MemoryCosts.estimateRecord(partitionPrefix, oldHeaderRecord));
        }
    }

    private PartitionHeader loadHeader() {
        if (header == null) {
            readHeaderRecord();
            header = PartitionHeader.decode(oldHeaderRecord);
        }
        return header;
    }

    private static boolean deletesPartitionOrRange(RowOperation operation) {
        return operation instanceof RowOperation.DeleteRange
                || (operation instanceof RowOperation.DeleteRow deletion
                        && deletion.clustering().isEmpty());
    }

    private void applyOperation(List<byte[]> partitionKey, RowOperation operation, WriteOrder order) {
        switch (operation) {
            case RowOperation.Upsert upsert ->
                applyUpsert(partitionKey, upsert, order.withReadTime(upsert.readMicros()));
            case RowOperation.DeleteRow(List<byte[]> clustering)
            when table.isStaticClustering(clustering) ->
                applyRangeDelete(KeyRange.ofPrefix(encodeRowKey(List.of())), order);
            case RowOperation.DeleteRow(List<byte[]> clustering) -> {
                RowEditor row = getNamedRow(clustering);
                applyOwnDeletes(row);
                row.applyRowDelete(order);
            }
            case RowOperation.DeleteRange(KeyRange keys) ->
                applyRangeDelete(keys.intersect(RowKeys.getClusteredRowKeys(partitionPrefix)), order);
            case RowOperation.Timestamped(long micros, RowOperation statement) ->
                applyOperation(partitionKey, statement, order.toExplicit(micros));
        }
    }

    private void applyUpsert(List<byte[]> partitionKey, RowOperation.Upsert upsert, WriteOrder order) {
        int oldRowCount = rows.getRowCount();
        RowEditor row = getNamedRow(upsert.clustering());
        if (oldRowCount > 0 && rows.getRowCount() > oldRowCount) {
            namedRowBytes += row.getOldRow().getValueBytes();
            checkUpsertedBytes(namedRowBytes);
        }
        upsertedRows.add(new UpsertedRow(row, order));
        hasUpsert = true;
        applyOwnDeletes(row);
        if (!kind.isBatchPart() && upsert.findCollectionCopy() == null) {
            row.checkListIndexes(upsert.elementUpdates(), order);
        }
        row.applyUpsert(partitionKey, upsert, order, listCoveringStamps(row.getKey()));
    }

    /** Applies the write's unfinished deletes to a row that it names, so that no view row mixes both states. */
    private void applyOwnDeletes(RowEditor row) {
        for (int index = 0; index < unfinishedDeletes.size(); index++) {
            PendingDelete.Remainder remainder = unfinishedDeletes.get(index);
            if (!remainder.order().isFormat3() && remainder.keys().contains(row.getKey())) {
                row.applyRangeDelete(remainder.order().withRefusals(refusals));
            }
        }
    }

    private void applyRangeDelete(KeyRange allKeys, WriteOrder order) {
        KeyRange keys = step == null ? allKeys : allKeys.intersect(step.keys());
        if (keys.isEmpty()) {
            return;
        }
        deleteRows(keys, order, RowEditor::applyRangeDelete);
        rangeDeletes.add(new PendingDelete.Remainder(keys, order.withoutRefusal()));
        if (tombstones == null) {
            tombstones = new RangeTombstoneSet(listUnexpiredTombstones());
        }
        RangeTombstoneSet record = supportsPages()
                ? loadPages().selectTombstones(keys, order.createTombstoneStamp(), tombstones)
                : tombstones;
        record.deleteRange(keys, order);
        checkLimit(
                "the number of distinct range deletes of one partition in 10 days",
                record.getCount() - (pages != null && record.equals(tombstones) ? pages.getMarkerCount() : 0),
                MAX_RANGE_TOMBSTONES);
        checkLimit(
                "the size in bytes of the bounds of the range deletes of one partition in 10 days",
                record.getBoundBytes(),
                MAX_RANGE_TOMBSTONE_KEY_BYTES);
    }

    private List<PartitionHeader.RangeTombstone> listUnexpiredTombstones() {
        return loadHeader().tombstones().stream()
                .filter(tombstone -> !tombstone.stamp().isExpired(leaderTimeMicros))
                .toList();
    }

    private byte[] encodeRowKey(List<byte[]> clustering) {
        return RowKeys.encodeRowKey(table.getTable(), partitionPrefix, clustering);
    }

    /** Returns a row that a write names. The first is exempt from the limit, so that every row can be deleted. */
    private RowEditor getNamedRow(List<byte[]> clustering) {
        RowEditor row = getRow(encodeRowKey(clustering));
        if (rows.getRowCount() > 1) {
            keyBytes += countKeyBytes(row);
            checkTotal(
                    "the total size in bytes of the base and view keys of the rows that one write changes",
                    keyBytes,
                    MAX_KEY_BYTES_PER_ENTRY);
        }
        return row;
    }

    private long countRowBytes(RowEditor row) {
        return row.getOldRow().getValueBytes() + countKeyBytes(row);
    }

    private long countKeyBytes(RowEditor row) {
        long byteCount = row.getKey().length;
        for (ViewFunction view : table.getViews()) {
            for (Cell cell : row.getOldRow().cells()) {
                byteCount += view.isKeyColumn(cell.columnId()) ? cell.getValueLength() : 0;
            }
        }
        return byteCount;
    }

    private RowEditor getRow(byte[] rowKey) {
        RowEditor row = rows.findRow(rowKey);
        if (row == null) {
            row = new RowEditor(buffer, table, rowKey, timestamp, leaderTimeMicros);
            List<WriteOrder> deleteOrders = earlierDeletes == null || row.getOldRecord() == null
                    ? List.of()
                    : earlierDeletes.listOrders(rowKey);
            for (int index = 0; index < deleteOrders.size(); index++) {
                row.applyDeleteStep(deleteOrders.get(index));
            }
            rows.addRow(row);
        }
        return row;
    }

    private void checkUpsertedBytes(long byteCount) {
        checkTotal(
                "the total size in bytes of the rows that one write updates",
                byteCount,
                MAX_UPSERTED_ROW_BYTES_PER_ENTRY);
    }

    /** Checks a limit on all rows together. */
    private void checkTotal(String quantity, long value, long limit) {
        if (step != null && step.isDivisible()) {
            table.checkLimit(quantity, value, limit);
        } else {
            checkLimit(quantity, value, limit);
        }
    }

    private void checkLimit(String quantity, long value, long limit) {
        long limitOfKind = switch (kind) {
            case COMMITTED_PART -> Long.MAX_VALUE;
            case BATCH_PART -> limit * LOGGED_PART_LIMIT_FACTOR;
            case VERSION_1_BATCH_PART -> limit + limit / 2;
            default -> limit;
        };
        table.checkLimit(quantity, value, limitOfKind);
    }
}
