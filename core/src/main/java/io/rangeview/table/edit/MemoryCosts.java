package io.rangeview.table.edit;

import io.rangeview.codec.ByteReader;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.CollectionType;
import io.rangeview.schema.Column;
import io.rangeview.table.changelog.RowChange;
import io.rangeview.table.changelog.SegmentChange;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.CellSection;
import io.rangeview.table.row.ElementStamps;
import io.rangeview.table.row.LargeCellKeys;
import io.rangeview.table.row.RowMutation;
import io.rangeview.table.row.ViewFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap bytes of what apply decodes and produces. The results decide outcomes, so they belong to the {@link
 * EntryFormat}. See journal/design/apply-memory.md.
 */
public final class MemoryCosts {
    /** An element in an {@link ElementEditor}: its tree node, key, value and stamp. */
    static final long EDITED_ELEMENT_BYTES = 128;
    /** An element of a list that is decoded to resolve updates, and the update that may remove it. */
    static final long RESOLVED_ELEMENT_BYTES = 80;
    /** The most that one byte of a command takes once it is decoded, as in assignments of one-byte values. */
    public static final long MAX_DECODED_BYTES_PER_COMMAND_BYTE = 12;

    private static final long STORED_ELEMENT_BYTES = 16;
    private static final long ROW_BYTES = 512;
    private static final long CELL_BYTES = 56;
    private static final long CELL_EXPIRY_BYTES = 72;
    private static final long ASSIGNMENT_BYTES = 80;
    private static final long ELEMENT_EDITOR_BYTES = 256;
    private static final long SEGMENT_CHANGE_BYTES = 88;
    /** A value is in the write set and in the store's buffer. */
    private static final long STORED_COPY_COUNT = 2;
    /** A key of the change log is also in its decoded record. */
    private static final long LOGGED_COPY_COUNT = 3;

    private MemoryCosts() {}

    static RowOperation unwrapOperation(RowOperation operation) {
        return operation instanceof RowOperation.Timestamped timestamped ? timestamped.operation() : operation;
    }

    /** Covers the entry's values, their decoded copies, and the cells and elements that they become. */
    public static long estimateWrite(BaseTable table, PartitionWrite write) {
        long byteCount = 0;
        for (RowOperation operation : write.operations()) {
            if (unwrapOperation(operation) instanceof RowOperation.Upsert upsert) {
                for (RowOperation.Assignment assignment : upsert.assignments()) {
                    byteCount += estimateValue(table.findColumn(assignment.columnId()), assignment.value());
                }
                for (ElementUpdate update : upsert.elementUpdates()) {
                    byteCount += update.kind() == ElementUpdate.Kind.SET
                            ? estimateValue(null, update.key()) + estimateValue(null, update.value())
                            : estimateValue(table.findColumn(update.columnId()), update.value());
                    byteCount += update.kind() == ElementUpdate.Kind.COPY ? estimateValue(null, update.key()) : 0;
                }
            }
        }
        return byteCount;
    }

    /** Covers {@code record} and its decoded form {@code row}, without large values. */
    static long estimateOpenRow(byte[] key, byte @Nullable [] record, BaseRow row) {
        long byteCount = estimateRecord(key, record) + CELL_BYTES * row.cells().size();
        if (row.expiry() != null) {
            for (int index = 0; index < row.cells().size(); index++) {
                byteCount += CELL_EXPIRY_BYTES;
                byte[] elementStamps = row.cells().getElementStamps(index);
                if (elementStamps != null) {
                    byteCount += STORED_ELEMENT_BYTES * ElementStamps.countValues(elementStamps);
                }
            }
        }
        return byteCount;
    }

    /** Covers {@code record} and its live cells, as a condition reads them. */
    static long estimateVisibleRow(byte[] key, byte @Nullable [] record) {
        int cellCount = record == null ? 0 : CellSection.getCellCount(new ByteReader(record).readVarInt());
        return estimateRecord(key, record) + CELL_BYTES * cellCount;
    }

    /** Covers {@code record} and the byte strings that are decoded from it. */
    static long estimateRecord(byte[] key, byte @Nullable [] record) {
        return ROW_BYTES + key.length + (record == null ? 0 : 2L * record.length);
    }

    /** Covers an {@link ElementEditor} of {@code cell}, which decodes only tombstones, expired elements and fields. */
    static long estimateElements(Column column, Cell cell, ElementStamps stamps, long leaderTimeMicros) {
        boolean decodesValues =
                !(column.type() instanceof CollectionType) || cell.stamp().isExpired(leaderTimeMicros);
        long valueCount = stamps.valueStamps().size();
        return ELEMENT_EDITOR_BYTES
                + EDITED_ELEMENT_BYTES * stamps.tombstones().size()
                + (decodesValues
                        ? EDITED_ELEMENT_BYTES * valueCount + cell.getValueLength()
                        : STORED_ELEMENT_BYTES * valueCount);
    }

    /** Covers the store writes of {@code mutation} and its change log entry. */
    public static long estimateChange(RowMutation mutation, RowChange rowChange) {
        long byteCount = ROW_BYTES
                + STORED_COPY_COUNT * mutation.getByteCount()
                + CELL_BYTES * mutation.removedLargeColumnIds().size()
                + STORED_COPY_COUNT * mutation.key().length;
        if (!rowChange.oldKeyValues().isEmpty()) {
            for (byte[] value : rowChange.oldKeyValues().values()) {
                byteCount += CELL_BYTES + LOGGED_COPY_COUNT * value.length;
            }
        }
        for (SegmentChange change : rowChange.segmentChanges()) {
            byte[] removedKey = change.removedKey();
            byteCount += SEGMENT_CHANGE_BYTES + (removedKey == null ? 0 : LOGGED_COPY_COUNT * removedKey.length);
        }
        return byteCount;
    }

    /** Covers {@code rowKey} in a change of the expiry index, or in the checkpoint of an unfinished delete. */
    public static long estimateLoggedKey(byte[] rowKey) {
        return ROW_BYTES + 2 * STORED_COPY_COUNT * rowKey.length;
    }

    /** Predicts the charges of deleting {@code row}, before its collections are loaded and its view keys derived. */
    static long predictDelete(RowEditor row, List<ViewFunction> views) {
        byte[] key = row.getKey();
        long byteCount = estimateOpenRow(key, row.getOldRecord(), row.getOldRow())
                + 2 * estimateLoggedKey(key)
                + SEGMENT_CHANGE_BYTES * views.size();
        for (ViewFunction view : views) {
            if (view.getIndex() != null) {
                byteCount += (SEGMENT_CHANGE_BYTES + LOGGED_COPY_COUNT * Long.BYTES)
                        * view.getIndex().estimateEntryCount(row.getOldRow());
            }
        }
        for (Cell cell : row.getOldRow().cells()) {
            if (cell.isLarge()) {
                byteCount += CELL_BYTES + STORED_COPY_COUNT * LargeCellKeys.getKeyLength(key, cell.columnId());
            }
            if (cell.elementStamps() != null) {
                // An element that is decoded takes at least two bytes of the record.
                byteCount += cell.getValueLength() + EDITED_ELEMENT_BYTES * cell.elementStamps().length / 2;
            }
            for (ViewFunction view : views) {
                // The key encoding doubles zero bytes.
                byteCount += view.isKeyColumn(cell.columnId())
                        ? 2 * LOGGED_COPY_COUNT * cell.getValueLength() * view.getMaxRowCount(row.getOldRow())
                        : 0;
            }
        }
        return byteCount;
    }

    private static long estimateValue(@Nullable Column column, byte @Nullable [] value) {
        long byteCount = ASSIGNMENT_BYTES + (value == null ? 0 : 2L * value.length);
        return column == null || !column.type().isMultiCell()
                ? byteCount
                : byteCount + ELEMENT_EDITOR_BYTES + EDITED_ELEMENT_BYTES * countElements(column, value);
    }

    /** Returns the number of elements or fields that {@code value} writes to {@code column}. */
    static int countElements(@Nullable Column column, byte @Nullable [] value) {
        if (column == null || !column.type().isMultiCell() || value == null || value.length < Integer.BYTES) {
            return 0;
        }
        return column.type() instanceof CollectionType
                ? new ByteReader(value).readInt()
                : column.type().getSubtypes().size();
    }
}
