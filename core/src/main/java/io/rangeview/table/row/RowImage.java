package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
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

    @SuppressWarnings("EnumOrdinal")
    private static final int KEY_ORDINAL = Cell.Kind.KEY.ordinal();

    @SuppressWarnings("EnumOrdinal")
    private static final int INLINE_ORDINAL = Cell.Kind.INLINE.ordinal();

    @SuppressWarnings("EnumOrdinal")
    private static final int LARGE_ORDINAL = Cell.Kind.LARGE.ordinal();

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

    /** The ids below 64 of the cells that are not tombstones. */
    private long liveMask;

    /** With the next, a {@linkplain ColumnSet folded mask}. It includes the columns of the large cells. */
    private long largeMask;

    /** It includes the columns whose value has changed since {@link #copyImage}. */
    private long editedMask;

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
        copy.liveMask = liveMask;
        copy.largeMask = largeMask;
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
        return columnId < cellCount && getColumnId(columnId) == columnId ? columnId : searchIndex(columnId);
    }

    private int searchIndex(int columnId) {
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

    /** Returns a {@linkplain ColumnSet folded mask} that includes each column whose value differs from that in the original of this copy. */
    public long getEditedMask() {
        return editedMask;
    }

    /** Makes this image count as an edit of any other. */
    public void markAllEdited() {
        editedMask = -1;
        largeMask = -1;
    }

    /** Returns whether {@link #getEditedMask} includes {@code columnId}. */
    public boolean mayHaveEditedColumn(int columnId) {
        return (editedMask & ColumnSet.getFoldedBit(columnId)) != 0;
    }

    /** Returns false only if this copy has the large cells of its original. */
    public boolean mayHaveEditedLargeCell() {
        return (editedMask & largeMask) != 0;
    }

    /** Returns whether each of {@code columns} has a live cell. */
    boolean hasLiveCells(ColumnSet columns) {
        return (columns.getLowMask() & ~liveMask) == 0
                && (!columns.hasHighIds() || columns.streamColumnIds().allMatch(id -> findLiveIndex(id) >= 0));
    }

    /** Stores {@code cell}, instead of any other of its column. */
    public void putCell(Cell cell) {
        putCell(findIndex(cell.columnId()), cell);
    }

    /** @param index the result of {@link #findIndex} for the column of {@code cell} */
    public void putCell(int index, Cell cell) {
        if (index < 0 ? !cell.isTombstone() : !hasContentOf(index, cell)) {
            editedMask |= ColumnSet.getFoldedBit(cell.columnId());
        }
        if (index < 0) {
            insertCell(~index, cell);
        } else {
            replaceCell(index, cell);
        }
    }

    private boolean hasContentOf(int index, Cell cell) {
        int offset = getPayloadOffset(index);
        int length = getPayloadLength(index);
        return length == cell.payloadLength()
                && getKind(index) == cell.kind()
                && Arrays.equals(
                        getPayloadArray(index),
                        offset,
                        offset + length,
                        cell.array(),
                        cell.payloadOffset(),
                        cell.payloadOffset() + length);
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
                editedMask |= isTombstone(index) ? 0 : ColumnSet.getFoldedBit(getColumnId(index));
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

    /** Fills this empty image, whose table must have room, with the {@code count} cells at {@code reader}, as values without stamps. */
    void readCells(ByteReader reader, int count) {
        int[] fields = table;
        int firstOffset = reader.getPosition();
        int payloadBytes = 0;
        long columnMask = 0;
        int previousId = -1;
        for (int offset = 0; offset < count * FIELD_COUNT; offset += FIELD_COUNT) {
            fields[offset + START_OFFSET] = reader.getPosition();
            int columnId = reader.readVarInt();
            int cellHeader = reader.readVarInt();
            int length = CellSection.getPayloadLength(cellHeader);
            if (columnId <= previousId) {
                throw new DecodingException("the cell of column " + columnId + " follows that of column " + previousId);
            }
            previousId = columnId;
            fields[offset + COLUMN_ID] = columnId;
            fields[offset + KIND] = INLINE_ORDINAL;
            fields[offset + PAYLOAD_OFFSET] = reader.skip(length);
            fields[offset + PAYLOAD_LENGTH] = length;
            fields[offset + STAMP_OFFSET] = NO_STAMP;
            payloadBytes += length;
            columnMask |= ColumnSet.getLowBit(columnId);
            if (!CellSection.isInline(cellHeader)) {
                markStoredApart(offset, CellSection.checkKind(columnId, cellHeader));
            }
        }
        cellCount = count;
        valueCount += count;
        valueBytes += payloadBytes;
        encodedBytes = reader.getPosition() - firstOffset;
        liveMask = columnMask;
    }

    /** Corrects the kind of the cell at {@code offset} of the table, which {@link #readCells} counts as an inline value. */
    @SuppressWarnings("EnumOrdinal")
    private void markStoredApart(int offset, Cell.Kind kind) {
        int length = table[offset + PAYLOAD_LENGTH];
        table[offset + KIND] = kind.ordinal();
        valueBytes += LargeCells.getValueLength(record, table[offset + PAYLOAD_OFFSET], length) - (long) length;
        if (kind == Cell.Kind.LARGE) {
            largeCount++;
            largeMask |= ColumnSet.getFoldedBit(table[offset + COLUMN_ID]);
        } else {
            valueCount--;
        }
    }

    /** Reads the stamp reference of each cell of {@link #readCells}. A cell without a stamp is a key cell. */
    void readStamps(ByteReader reader, StampTable stamps) {
        int[] fields = table;
        for (int offset = 0; offset < cellCount * FIELD_COUNT; offset += FIELD_COUNT) {
            int stampOffset = stamps.readNullableOffset(reader);
            if (stampOffset != NO_STAMP) {
                fields[offset + STAMP_OFFSET] = stampOffset;
                if (Stamp.hasExpiryAt(record, stampOffset) && isValueKind(fields[offset + KIND])) {
                    expiringValueCount++;
                }
            } else if (fields[offset + KIND] == INLINE_ORDINAL) {
                fields[offset + KIND] = KEY_ORDINAL;
                valueCount--;
            } else {
                countCell(offset / FIELD_COUNT, -1);
                fields[offset + KIND] = KEY_ORDINAL;
                countCell(offset / FIELD_COUNT, 1);
            }
        }
    }

    private static boolean isValueKind(int kindOrdinal) {
        return kindOrdinal == INLINE_ORDINAL || kindOrdinal == LARGE_ORDINAL;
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
        int offset = index * FIELD_COUNT;
        int stampOffset = table[offset + STAMP_OFFSET];
        if (table[offset + KIND] == INLINE_ORDINAL
                && stampOffset != NO_STAMP
                && cell.kind() == Cell.Kind.INLINE
                && cell.elementStamps() == null) {
            // Nearly all edits replace a stored value with another, which changes only three of the sums.
            int oldLength = table[offset + PAYLOAD_LENGTH];
            encodedBytes += CellSection.getPayloadBytes(cell.payloadLength()) - CellSection.getPayloadBytes(oldLength);
            valueBytes += cell.payloadLength() - oldLength;
            expiringValueCount +=
                    (cell.stamp().expiresAtSeconds() != 0 ? 1 : 0) - (Stamp.hasExpiryAt(record, stampOffset) ? 1 : 0);
            setCellObject(index, cell, addCellObject());
            return;
        }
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
     * @param columns null for all
     * @param referencesLargeCells whether to write a large cell as a {@linkplain Cell#toBaseReference base reference}
     */
    boolean writeSection(
            boolean isStatic,
            @Nullable RowExpiry expiry,
            @Nullable ColumnSet columns,
            boolean referencesLargeCells,
            ByteWriter writer) {
        CellSection.writeHeader(countLiveCells(columns), isStatic, expiry, writer);
        int[] fields = table;
        boolean hasLargeCell = false;
        int runStart = 0;
        int runEnd = 0;
        for (int offset = 0; offset < cellCount * FIELD_COUNT; offset += FIELD_COUNT) {
            int kind = fields[offset + KIND];
            if (kind == TOMBSTONE_ORDINAL || (columns != null && !columns.containsColumn(fields[offset + COLUMN_ID]))) {
                continue;
            }
            int startOffset = fields[offset + START_OFFSET];
            boolean isReference = kind == LARGE_ORDINAL && referencesLargeCells;
            hasLargeCell |= kind == LARGE_ORDINAL && !referencesLargeCells;
            if (startOffset != runEnd || isReference) {
                copyRun(runStart, runEnd, writer);
                if (startOffset < 0 || isReference) {
                    writeCell(offset / FIELD_COUNT, isReference, writer);
                    runStart = runEnd = 0;
                    continue;
                }
                runStart = startOffset;
            }
            runEnd = fields[offset + PAYLOAD_OFFSET] + fields[offset + PAYLOAD_LENGTH];
        }
        copyRun(runStart, runEnd, writer);
        return hasLargeCell;
    }

    private void copyRun(int startOffset, int endOffset, ByteWriter writer) {
        if (endOffset > startOffset) {
            writer.writeRaw(record, startOffset, endOffset - startOffset);
        }
    }

    private void writeCell(int index, boolean isReference, ByteWriter writer) {
        CellSection.writeCell(
                isReference ? get(index).toBaseReference() : requireNonNull(findCellObject(index)), writer);
    }

    /** Writes the stamp reference of each live cell. */
    void writeLiveStamps(StampWriter stamps, ByteWriter writer) {
        int[] fields = table;
        for (int offset = 0; offset < cellCount * FIELD_COUNT; offset += FIELD_COUNT) {
            int kind = fields[offset + KIND];
            if (isValueKind(kind)) {
                writeStamp(offset / FIELD_COUNT, stamps, writer);
            } else if (kind != TOMBSTONE_ORDINAL) {
                writer.writeByte(0);
            }
        }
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

    private int countLiveCells(@Nullable ColumnSet columns) {
        if (columns == null) {
            return cellCount - tombstoneCount;
        }
        int liveCount = Long.bitCount(liveMask & columns.getLowMask());
        for (int index = cellCount - 1;
                columns.hasHighIds() && index >= 0 && getColumnId(index) >= Long.SIZE;
                index--) {
            liveCount += !isTombstone(index) && columns.containsColumn(getColumnId(index)) ? 1 : 0;
        }
        return liveCount;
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
            cellObjects = cellObjectCount == 0 ? new Cell[3] : Arrays.copyOf(cellObjects, 2 * cellObjectCount);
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
        setCellObject(index, cell, objectIndex);
        countCell(index, 1);
    }

    private void setCellObject(int index, Cell cell, int objectIndex) {
        cellObjects[objectIndex] = cell;
        setFields(
                index,
                cell.columnId(),
                cell.kind(),
                ~objectIndex,
                cell.payloadOffset(),
                cell.payloadLength(),
                NO_STAMP);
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
        liveMask ^= ColumnSet.getLowBit(getColumnId(index));
        largeMask |= kind == Cell.Kind.LARGE ? ColumnSet.getFoldedBit(getColumnId(index)) : 0;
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
