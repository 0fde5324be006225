package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A blind write of one stored row, as feeds, rebuilds and snapshots send it.
 *
 * @param record the new record, or null to delete the row
 * @param largeValues the large cells to store
 * @param removedLargeColumnIds the large cells to delete
 * @param baseKeyHash identifies the base row of a live insert or delete in a view whose rows can move, and is
 *     {@link #NO_HASH} otherwise. It is odd if they can move within their partition. Only feeds encode it
 */
public record RowMutation(
        byte[] key,
        byte @Nullable [] record,
        List<LargeValue> largeValues,
        List<Integer> removedLargeColumnIds,
        long baseKeyHash)
        implements Encodable {
    public static final long NO_HASH = 0;

    /** Nearly all mutations have two empty lists. Sharing one saves two cache misses on each thread that handles them. */
    public RowMutation {
        largeValues = largeValues.isEmpty() ? List.of() : largeValues;
        removedLargeColumnIds = removedLargeColumnIds.isEmpty() ? List.of() : removedLargeColumnIds;
    }

    public RowMutation(
            byte[] key, byte @Nullable [] record, List<LargeValue> largeValues, List<Integer> removedLargeColumnIds) {
        this(key, record, largeValues, removedLargeColumnIds, NO_HASH);
    }

    /** The value of one large cell. */
    public record LargeValue(int columnId, byte[] value) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarLong(columnId).writeBytes(value);
        }

        static LargeValue readFrom(ByteReader reader) {
            return new LargeValue(reader.readVarInt(), reader.readBytes());
        }
    }

    public static RowMutation createDelete(byte[] key, List<Integer> largeColumnIds) {
        return new RowMutation(key, null, List.of(), largeColumnIds);
    }

    /** Returns the write that replaces a row of {@code allOldCells} with {@code record}, without unchanged large cells. */
    public static RowMutation createUpdate(
            byte[] key, byte @Nullable [] record, List<Cell> allOldCells, List<Cell> allNewCells, ValueLoader loader) {
        List<Cell> oldCells = allOldCells instanceof RowImage image ? image.listLargeCells() : allOldCells;
        List<Cell> newCells = allNewCells instanceof RowImage image ? image.listLargeCells() : allNewCells;
        if (containsLargeValues(oldCells, newCells) && containsLargeValues(newCells, oldCells)) {
            return new RowMutation(key, record, List.of(), List.of());
        }
        List<LargeValue> largeValues = new ArrayList<>(0);
        for (Cell cell : newCells) {
            if (cell.isLarge() && !hasSameLargeValue(oldCells, cell)) {
                largeValues.add(new LargeValue(cell.columnId(), loader.loadValue(cell)));
            }
        }
        return new RowMutation(key, record, largeValues, listRemoved(LargeCells.listColumnIds(oldCells), newCells));
    }

    /** Returns the write of a whole row over an unknown one whose large cells are among {@code oldLargeColumnIds}. */
    public static RowMutation createReplacement(
            byte[] key,
            byte @Nullable [] record,
            List<Integer> oldLargeColumnIds,
            List<Cell> cells,
            ValueLoader loader) {
        RowMutation insert = createUpdate(key, record, List.of(), cells, loader);
        return oldLargeColumnIds.isEmpty()
                ? insert
                : new RowMutation(key, record, insert.largeValues, listRemoved(oldLargeColumnIds, cells));
    }

    /** As {@link #createReplacement}, for a view row. */
    public static RowMutation createPut(ViewRow row, List<Integer> oldLargeColumnIds, ValueLoader loader) {
        return createReplacement(
                row.key(), row.record(), oldLargeColumnIds, ViewRow.listLargeCells(row.record()), loader);
    }

    /** Returns the {@link #getRowId} of the view rows of the base row at {@code baseKey}. */
    public static long computeRowId(byte[] baseKey) {
        return Hashes.hashBytes(baseKey) >>> 3;
    }

    /** Returns the bits of {@link #baseKeyHash} that do not depend on the view. */
    public long getRowId() {
        return getRowId(baseKeyHash);
    }

    public static long getRowId(long baseKeyHash) {
        return baseKeyHash >>> 2;
    }

    public static boolean mayMoveWithinPartition(long baseKeyHash) {
        return (baseKeyHash & 1) != 0;
    }

    /** Returns the write that removes each large cell of {@code oldCells} that {@code newCells} lacks. */
    public RowMutation withRemovedCells(RowImage oldCells, RowImage newCells) {
        List<Integer> columnIds = listRemoved(LargeCells.listColumnIds(oldCells.listLargeCells()), newCells);
        return new RowMutation(key, record, largeValues, columnIds, baseKeyHash);
    }

    public RowMutation withBaseKeyHash(long hash) {
        return hash == baseKeyHash ? this : new RowMutation(key, record, largeValues, removedLargeColumnIds, hash);
    }

    public void addTo(WriteSet writes) {
        if (record == null) {
            writes.delete(Family.ROWS, key);
        } else {
            writes.put(Family.ROWS, key, record);
        }
        if (changesLargeCells()) {
            addLargeCellsTo(writes);
        }
    }

    public boolean changesLargeCells() {
        return !largeValues.isEmpty() || !removedLargeColumnIds.isEmpty();
    }

    private void addLargeCellsTo(WriteSet writes) {
        LargeCellKeys cellKeys = new LargeCellKeys(key);
        for (LargeValue largeValue : largeValues) {
            writes.put(Family.LARGE_CELLS, cellKeys.encodeKey(largeValue.columnId()), largeValue.value());
        }
        for (int columnId : removedLargeColumnIds) {
            writes.delete(Family.LARGE_CELLS, cellKeys.encodeKey(columnId));
        }
    }

    /** Returns the length of the keys and values that {@link #addTo} writes. */
    public int getByteCount() {
        int byteCount = key.length + (record == null ? 0 : record.length);
        for (int index = 0; index < largeValues.size(); index++) {
            LargeValue largeValue = largeValues.get(index);
            byteCount += LargeCellKeys.getKeyLength(key, largeValue.columnId()) + largeValue.value().length;
        }
        for (int index = 0; index < removedLargeColumnIds.size(); index++) {
            byteCount += LargeCellKeys.getKeyLength(key, removedLargeColumnIds.get(index));
        }
        return byteCount;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBytes(key).writeNullableBytes(record).writeList(largeValues, LargeValue::writeTo);
        writer.writeList(removedLargeColumnIds, (columnId, output) -> output.writeVarLong(columnId));
    }

    /** Returns the length of {@link #writeTo}'s encoding. */
    public int getEncodedLength() {
        int length = ByteWriter.getBytesSize(key.length)
                + (record == null ? 1 : ByteWriter.getVarLongSize(record.length + 1L) + record.length)
                + ByteWriter.getVarLongSize(largeValues.size())
                + ByteWriter.getVarLongSize(removedLargeColumnIds.size());
        for (LargeValue largeValue : largeValues) {
            length += ByteWriter.getVarLongSize(largeValue.columnId())
                    + ByteWriter.getBytesSize(largeValue.value().length);
        }
        for (int columnId : removedLargeColumnIds) {
            length += ByteWriter.getVarLongSize(columnId);
        }
        return length;
    }

    public static RowMutation readFrom(ByteReader reader) {
        return new RowMutation(
                reader.readBytes(),
                reader.readNullableBytes(),
                reader.readList(LargeValue::readFrom),
                reader.readList(ByteReader::readVarInt));
    }

    public void writeToFeed(ByteWriter writer) {
        writeTo(writer);
        writer.writeVarLong(baseKeyHash);
    }

    public static RowMutation readFromFeed(ByteReader reader) {
        return readFrom(reader).withBaseKeyHash(reader.readVarLong());
    }

    /** Returns whether {@code cells} has each large value of {@code otherCells}. */
    private static boolean containsLargeValues(List<Cell> cells, List<Cell> otherCells) {
        for (int index = 0; index < otherCells.size(); index++) {
            Cell other = otherCells.get(index);
            if (other.isLarge() && !hasSameLargeValue(cells, other)) {
                return false;
            }
        }
        return true;
    }

    private static boolean hasSameLargeValue(List<Cell> oldCells, Cell cell) {
        Cell oldCell = Cell.find(oldCells, cell.columnId());
        return oldCell != null && oldCell.isLarge() && cell.hasPayloadOf(oldCell);
    }

    private static List<Integer> listRemoved(List<Integer> oldLargeColumnIds, List<Cell> newCells) {
        List<Integer> removedColumnIds = new ArrayList<>(0);
        for (int columnId : oldLargeColumnIds) {
            Cell cell = Cell.find(newCells, columnId);
            if (cell == null || !cell.isLarge()) {
                removedColumnIds.add(columnId);
            }
        }
        return removedColumnIds;
    }
}
