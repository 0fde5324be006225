package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one base row by ascending column id, as a table of offsets into its record. Only the cells that an edit has stored, and
 * those with {@link ElementStamps}, are objects. So an update decodes no other cell, and encodes adjacent ones with one copy.
 *
 * <p>{@link #get} creates a {@link Cell}, so code that runs for each write reads the fields by index. Not thread-safe.
 */
public final class RowImage extends AbstractList<Cell> implements RandomAccess {
    /** The length of a table for one cell. */
    static final int FIELD_COUNT = 6;

    /** The stamp offset of a key cell, and of a cell whose stamp was not decoded. */
    static final int NO_STAMP = -1;

    private static final int COLUMN_ID = 0;
    private static final int KIND = 1;

    /** Where the cell's encoding starts in the record. For a cell object, the complement of its index in {@link #cellObjects}. */
    private static final int START_OFFSET = 2;

    private static final int PAYLOAD_OFFSET = 3;
    private static final int PAYLOAD_LENGTH = 4;
    private static final int STAMP_OFFSET = 5;
    private static final Cell.Kind[] KINDS = Cell.Kind.values();

    @SuppressWarnings("EnumOrdinal")
    private static final int TOMBSTONE_ORDINAL = Cell.Kind.TOMBSTONE.ordinal();

    private static final byte[] NO_RECORD = {};
    private static final Cell[] NO_CELLS = {};

    private final byte[] record;
    private int[] table;
    private int cellCount;
    private Cell[] cellObjects = NO_CELLS;
    private int cellObjectCount;

    // Sums over the cells, which countCell maintains.
    private int tombstoneCount;
    private int valueCount;
    private int largeCount;
    private int expiringValueCount;
    private int multiCellCount;
    private int encodedBytes;
    private long valueBytes;

    /** Creates an image without cells. It replaces {@code table} if that is too short. */
    RowImage(byte[] record, int[] table) {
        this.record = record;
        this.table = table;
    }

    /** @param cells by ascending column id */
    public static RowImage copyOf(List<Cell> cells) {
        RowImage image = new RowImage(NO_RECORD, new int[cells.size() * FIELD_COUNT]);
        cells.forEach(cell -> image.insertCell(image.cellCount, cell));
        return image;
    }

    /** Returns a copy to edit, which is valid until {@link RowScratch#releaseTables}. */
    public RowImage copyImage(RowScratch scratch) {
        RowImage copy = new RowImage(record, scratch.takeTable(cellCount));
        System.arraycopy(table, 0, copy.table, 0, cellCount * FIELD_COUNT);
        copy.cellCount = cellCount;
        copy.cellObjects = cellObjectCount == 0 ? NO_CELLS : cellObjects.clone();
        copy.cellObjectCount = cellObjectCount;
        copy.tombstoneCount = tombstoneCount;
        copy.valueCount = valueCount;
        copy.largeCount = largeCount;
        copy.expiringValueCount = expiringValueCount;
        copy.multiCellCount = multiCellCount;
        copy.encodedBytes = encodedBytes;
        copy.valueBytes = valueBytes;
        return copy;
    }

    @Override
    public int size() {
        return cellCount;
    }

    @Override
    public Cell get(int index) {
        Cell cell = findCellObject(Objects.checkIndex(index, cellCount));
        return cell != null
                ? cell
                : new Cell(
                        getColumnId(index),
                        getKind(index),
                        record,
                        getPayloadOffset(index),
                        getPayloadLength(index),
                        getStamp(index),
                        null);
    }

    /** Returns the index of the cell of {@code columnId}, or the complement of the index that it would have. */
    public int findIndex(int columnId) {
        // The ids ascend from at least 0, so no index exceeds its column id.
        int index = Math.min(columnId, cellCount - 1);
        while (index >= 0 && getColumnId(index) > columnId) {
            index--;
        }
        return index >= 0 && getColumnId(index) == columnId ? index : ~(index + 1);
    }

    /** As {@link #findIndex}, but negative for a tombstone too. */
    public int findLiveIndex(int columnId) {
        int index = findIndex(columnId);
        return index >= 0 && isTombstone(index) ? -1 : index;
    }

    public int getColumnId(int index) {
        return table[index * FIELD_COUNT + COLUMN_ID];
    }

    public Cell.Kind getKind(int index) {
        return KINDS[table[index * FIELD_COUNT + KIND]];
    }

    public boolean isTombstone(int index) {
        return table[index * FIELD_COUNT + KIND] == TOMBSTONE_ORDINAL;
    }

    public Stamp getStamp(int index) {
        Cell cell = findCellObject(index);
        if (cell != null) {
            return cell.stamp();
        }
        int stampOffset = table[index * FIELD_COUNT + STAMP_OFFSET];
        return stampOffset == NO_STAMP ? Stamp.NONE : Stamp.readAt(record, stampOffset);
    }

    public byte @Nullable [] getElementStamps(int index) {
        Cell cell = findCellObject(index);
        return cell == null ? null : cell.elementStamps();
    }

    /** Returns the value of the live cell at {@code index}, in an array that the caller must not change. */
    public byte[] loadValue(int index, ValueLoader loader) {
        int offset = getPayloadOffset(index);
        return getKind(index) == Cell.Kind.LARGE || findCellObject(index) != null
                ? loader.loadValue(get(index))
                : Arrays.copyOfRange(record, offset, offset + getPayloadLength(index));
    }

    /** Returns whether any cell is not a tombstone. */
    public boolean hasLiveCell() {
        return cellCount > tombstoneCount;
    }

    /** Returns whether any cell {@link Cell#isValue}. */
    public boolean hasValue() {
        return valueCount > 0;
    }

    public boolean hasTombstone() {
        return tombstoneCount > 0;
    }

    public boolean hasLargeCell() {
        return largeCount > 0;
    }

    boolean hasExpiringValue() {
        return expiringValueCount > 0;
    }

    public boolean hasElementStamps() {
        return multiCellCount > 0;
    }

    /** Returns the total length of the values, large ones included, and of the stamps of their elements. */
    long getValueBytes() {
        return valueBytes;
    }

    /** Creates no object for any other cell. */
    public List<Cell> listLargeCells() {
        if (largeCount == 0) {
            return List.of();
        }
        List<Cell> largeCells = new ArrayList<>(largeCount);
        for (int index = 0; index < cellCount; index++) {
            if (getKind(index) == Cell.Kind.LARGE) {
                largeCells.add(get(index));
            }
        }
        return largeCells;
    }

    /** Returns whether one of {@code columnIds} has a large cell. */
    public boolean hasLargeCell(BitSet columnIds) {
        for (int id = columnIds.nextSetBit(0); largeCount > 0 && id >= 0; id = columnIds.nextSetBit(id + 1)) {
            int index = findIndex(id);
            if (index >= 0 && getKind(index) == Cell.Kind.LARGE) {
                return true;
            }
        }
        return false;
    }

    /** Stores {@code cell}, instead of any other of its column. */
    public void putCell(Cell cell) {
        int index = findIndex(cell.columnId());
        if (index < 0) {
            insertCell(~index, cell);
        } else {
            replaceCell(index, cell);
        }
    }

    /** Removes the cells whose indexes satisfy {@code indexPredicate}, which gets them in ascending order. If that throws, none is removed. */
    public void removeCells(IntPredicate indexPredicate) {
        BitSet removedIndexes = null;
        for (int index = 0; index < cellCount; index++) {
            if (indexPredicate.test(index)) {
                removedIndexes = removedIndexes == null ? new BitSet(cellCount) : removedIndexes;
                removedIndexes.set(index);
            }
        }
        if (removedIndexes != null) {
            removeCells(removedIndexes);
        }
    }

    private void removeCells(BitSet indexes) {
        int removedCount = 0;
        for (int index = 0; index < cellCount; index++) {
            if (indexes.get(index)) {
                countCell(index, -1);
                releaseCellObject(index);
                removedCount++;
            } else if (removedCount > 0) {
                moveCells(index, index + 1, -removedCount);
            }
        }
        cellCount -= removedCount;
    }

    /** Returns whether the cell at {@code index} has the kind and payload of that at {@code otherIndex} of {@code other}. */
    @SuppressWarnings("ReferenceEquality") // The versions of a row share their record.
    boolean hasEqualContent(int index, RowImage other, int otherIndex) {
        if (table[index * FIELD_COUNT + KIND] != other.table[otherIndex * FIELD_COUNT + KIND]) {
            return false;
        }
        int startOffset = table[index * FIELD_COUNT + START_OFFSET];
        if (record == other.record
                && startOffset >= 0
                && startOffset == other.table[otherIndex * FIELD_COUNT + START_OFFSET]) {
            return true;
        }
        byte[] array = getPayloadArray(index);
        byte[] otherArray = other.getPayloadArray(otherIndex);
        int offset = getPayloadOffset(index);
        int otherOffset = other.getPayloadOffset(otherIndex);
        int length = getPayloadLength(index);
        return length == other.getPayloadLength(otherIndex)
                && Arrays.equals(array, offset, offset + length, otherArray, otherOffset, otherOffset + length);
    }

    /** Appends the live cell at {@code cellReader}, which reads this image's record. The table must have room. It is a key cell if {@code isKey}. */
    void readCell(ByteReader cellReader, boolean isKey, int stampOffset) {
        int startOffset = cellReader.getPosition();
        int columnId = cellReader.readVarInt();
        int cellHeader = cellReader.readVarInt();
        Cell.Kind kind = CellSection.checkKind(columnId, cellHeader);
        int length = CellSection.getPayloadLength(cellHeader);
        int payloadOffset = cellReader.skip(length);
        if (kind != Cell.Kind.INLINE || isKey) {
            appendCell(columnId, isKey ? Cell.Kind.KEY : kind, startOffset, payloadOffset, length, stampOffset);
            return;
        }
        // Nearly all cells are of this kind, and the general sums cost more than their decoding.
        setFields(cellCount++, columnId, kind, startOffset, payloadOffset, length, stampOffset);
        encodedBytes += payloadOffset + length - startOffset;
        valueBytes += length;
        valueCount++;
        expiringValueCount += stampOffset != NO_STAMP && Stamp.hasExpiryAt(record, stampOffset) ? 1 : 0;
    }

    /** Appends a tombstone whose stamp is in the record. {@link #mergeTombstones} must follow. */
    void appendTombstone(int columnId, int stampOffset) {
        appendCell(columnId, Cell.Kind.TOMBSTONE, 0, 0, 0, stampOffset);
    }

    /** Moves the appended tombstones between the live cells. */
    void mergeTombstones() {
        int liveIndex = cellCount - tombstoneCount - 1;
        int[] tombstones = Arrays.copyOfRange(table, (liveIndex + 1) * FIELD_COUNT, cellCount * FIELD_COUNT);
        for (int remainingCount = tombstoneCount; remainingCount > 0; remainingCount--) {
            int tombstoneOffset = (remainingCount - 1) * FIELD_COUNT;
            int endIndex = liveIndex + 1;
            while (liveIndex >= 0 && getColumnId(liveIndex) > tombstones[tombstoneOffset + COLUMN_ID]) {
                liveIndex--;
            }
            moveCells(liveIndex + 1, endIndex, remainingCount);
            System.arraycopy(
                    tombstones, tombstoneOffset, table, (liveIndex + remainingCount) * FIELD_COUNT, FIELD_COUNT);
        }
    }

    void replaceCell(int index, Cell cell) {
        countCell(index, -1);
        int objectIndex = ~table[index * FIELD_COUNT + START_OFFSET];
        storeCellObject(index, cell, objectIndex >= 0 ? objectIndex : addCellObject());
    }

    /** Returns at least the length that {@link #writeSection} writes without an expiry, and exactly that for all cells of a base row. */
    int estimateSectionBytes(boolean referencesLargeCells) {
        return CellSection.getHeaderBytes(cellCount - tombstoneCount)
                + encodedBytes
                + (referencesLargeCells ? largeCount : 0);
    }

    /**
     * Writes a {@link CellSection} of the live cells, and returns whether it has a large one.
     *
     * @param columnIds null for all
     * @param referencesLargeCells whether to write a large cell as a {@linkplain Cell#toBaseReference base reference}
     */
    boolean writeSection(
            boolean isStatic,
            @Nullable RowExpiry expiry,
            @Nullable BitSet columnIds,
            boolean referencesLargeCells,
            ByteWriter writer) {
        CellSection.writeHeader(countLiveCells(columnIds), isStatic, expiry, writer);
        boolean hasLargeCell = false;
        int runStart = 0;
        int runEnd = 0;
        for (int index = 0; index < cellCount; index++) {
            if (!isSelected(index, columnIds)) {
                continue;
            }
            boolean isLarge = getKind(index) == Cell.Kind.LARGE;
            boolean isReference = isLarge && referencesLargeCells;
            hasLargeCell |= isLarge && !isReference;
            int startOffset = table[index * FIELD_COUNT + START_OFFSET];
            if (startOffset != runEnd || isReference) {
                writer.writeRaw(record, runStart, runEnd - runStart);
                runStart = runEnd = Math.max(0, startOffset);
            }
            if (startOffset < 0 || isReference) {
                CellSection.writeCell(isReference ? get(index).toBaseReference() : get(index), writer);
            } else {
                runEnd = getPayloadOffset(index) + getPayloadLength(index);
            }
        }
        writer.writeRaw(record, runStart, runEnd - runStart);
        return hasLargeCell;
    }

    /** Writes the reference to the stamp of the cell at {@code index}, without decoding that. */
    void writeStamp(int index, StampWriter stamps, ByteWriter writer) {
        int stampOffset = table[index * FIELD_COUNT + STAMP_OFFSET];
        if (stampOffset == NO_STAMP) {
            stamps.writeStamp(getStamp(index), writer);
        } else {
            stamps.writeStoredStamp(record, stampOffset, writer);
        }
    }

    int getTombstoneCount() {
        return tombstoneCount;
    }

    byte[] getPayloadArray(int index) {
        Cell cell = findCellObject(index);
        return cell == null ? record : cell.array();
    }

    int getPayloadOffset(int index) {
        return table[index * FIELD_COUNT + PAYLOAD_OFFSET];
    }

    int getPayloadLength(int index) {
        return table[index * FIELD_COUNT + PAYLOAD_LENGTH];
    }

    private int countLiveCells(@Nullable BitSet columnIds) {
        int liveCount = columnIds == null ? cellCount - tombstoneCount : 0;
        for (int index = 0; columnIds != null && index < cellCount; index++) {
            liveCount += isSelected(index, columnIds) ? 1 : 0;
        }
        return liveCount;
    }

    private boolean isSelected(int index, @Nullable BitSet columnIds) {
        return !isTombstone(index) && (columnIds == null || columnIds.get(getColumnId(index)));
    }

    private @Nullable Cell findCellObject(int index) {
        int startOffset = table[index * FIELD_COUNT + START_OFFSET];
        return startOffset >= 0 ? null : cellObjects[~startOffset];
    }

    private void appendCell(
            int columnId, Cell.Kind kind, int startOffset, int payloadOffset, int payloadLength, int stampOffset) {
        ensureRoomForCell();
        setFields(cellCount, columnId, kind, startOffset, payloadOffset, payloadLength, stampOffset);
        countCell(cellCount++, 1);
    }

    private void insertCell(int index, Cell cell) {
        ensureRoomForCell();
        moveCells(index, cellCount++, 1);
        storeCellObject(index, cell, addCellObject());
    }

    private void ensureRoomForCell() {
        if (table.length < (cellCount + 1) * FIELD_COUNT) {
            table = Arrays.copyOf(table, (cellCount + cellCount / 2 + 2) * FIELD_COUNT);
        }
    }

    private void moveCells(int startIndex, int endIndex, int distance) {
        System.arraycopy(
                table,
                startIndex * FIELD_COUNT,
                table,
                (startIndex + distance) * FIELD_COUNT,
                (endIndex - startIndex) * FIELD_COUNT);
    }

    private int addCellObject() {
        if (cellObjectCount == cellObjects.length) {
            cellObjects = Arrays.copyOf(cellObjects, Math.max(3, 2 * cellObjectCount));
        }
        return cellObjectCount++;
    }

    /** A removed cell may hold megabytes. */
    @SuppressWarnings("NullAway") // No field refers to the element any more.
    private void releaseCellObject(int index) {
        if (findCellObject(index) != null) {
            cellObjects[~table[index * FIELD_COUNT + START_OFFSET]] = null;
        }
    }

    private void storeCellObject(int index, Cell cell, int objectIndex) {
        cellObjects[objectIndex] = cell;
        setFields(
                index,
                cell.columnId(),
                cell.kind(),
                ~objectIndex,
                cell.payloadOffset(),
                cell.payloadLength(),
                NO_STAMP);
        countCell(index, 1);
    }

    @SuppressWarnings("EnumOrdinal")
    private void setFields(
            int index,
            int columnId,
            Cell.Kind kind,
            int startOffset,
            int payloadOffset,
            int payloadLength,
            int stampOffset) {
        int offset = index * FIELD_COUNT;
        table[offset + COLUMN_ID] = columnId;
        table[offset + KIND] = kind.ordinal();
        table[offset + START_OFFSET] = startOffset;
        table[offset + PAYLOAD_OFFSET] = payloadOffset;
        table[offset + PAYLOAD_LENGTH] = payloadLength;
        table[offset + STAMP_OFFSET] = stampOffset;
    }

    /** Adds the cell at {@code index} to the sums if {@code sign} is 1, and subtracts it if that is -1. */
    private void countCell(int index, int sign) {
        Cell.Kind kind = getKind(index);
        Cell cell = findCellObject(index);
        int length = getPayloadLength(index);
        if (cell != null && cell.elementStamps() != null) {
            multiCellCount += sign;
            valueBytes += (long) sign * cell.elementStamps().length;
        }
        if (kind == Cell.Kind.TOMBSTONE) {
            tombstoneCount += sign;
            return;
        }
        encodedBytes += sign * CellSection.getCellBytes(getColumnId(index), length);
        boolean isStoredApart = kind == Cell.Kind.LARGE || kind == Cell.Kind.BASE_REFERENCE;
        valueBytes += (long) sign
                * (isStoredApart
                        ? LargeCells.getValueLength(getPayloadArray(index), getPayloadOffset(index), length)
                        : length);
        if (kind == Cell.Kind.INLINE || kind == Cell.Kind.LARGE) {
            int stampOffset = table[index * FIELD_COUNT + STAMP_OFFSET];
            boolean expires = cell != null
                    ? cell.stamp().expiresAtSeconds() != 0
                    : stampOffset != NO_STAMP && Stamp.hasExpiryAt(record, stampOffset);
            valueCount += sign;
            largeCount += isStoredApart ? sign : 0;
            expiringValueCount += expires ? sign : 0;
        }
    }
}
