package io.rangeview.cli.transfer;

import com.datastax.oss.driver.api.core.type.MapType;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import io.rangeview.cli.transfer.TableLayout.ColumnKind;
import io.rangeview.cli.transfer.TableLayout.TableColumn;
import io.rangeview.cli.value.ValueFormatter;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Divides a record that has write times ({@link TimeColumns}) into cells. Thread-safe. */
final class CellDecoder {
    private final TableLayout table;
    private final List<TableColumn> columns;
    private final int[] writeTimeIndexes;
    private final int[] expiryIndexes;
    private final int[] keyIndexes;
    private final int partitionKeySize;
    private final int markerWriteTimeIndex;
    private final int markerExpiryIndex;

    CellDecoder(TableLayout table) {
        this.table = table;
        this.columns = table.columns();
        this.writeTimeIndexes = columns.stream()
                .map(TimeColumns::createWriteTimeColumn)
                .mapToInt(columns::indexOf)
                .toArray();
        this.expiryIndexes = columns.stream()
                .map(TimeColumns::createCellExpiryColumn)
                .mapToInt(columns::indexOf)
                .toArray();
        this.keyIndexes =
                table.getPrimaryKey().stream().mapToInt(columns::indexOf).toArray();
        this.partitionKeySize = table.listColumns(ColumnKind.PARTITION_KEY).size();
        this.markerWriteTimeIndex = columns.indexOf(TimeColumns.MARKER_WRITE_TIME);
        this.markerExpiryIndex = columns.indexOf(TimeColumns.MARKER_EXPIRY);
    }

    /**
     * Returns the record's static cells, if it has any, and then its row, unless it has only static cells.
     *
     * @param isMarkerKnown whether the record has {@link TimeColumns#MARKER_WRITE_TIME}, which may be null
     * @throws IllegalArgumentException if a key or a write time is missing
     */
    List<CellRow> decodeRecord(List<byte @Nullable []> values, boolean isMarkerKnown) {
        Map<Integer, List<Cell>> staticCells = decodeColumns(values, ColumnKind.STATIC);
        Map<Integer, List<Cell>> regularCells = decodeColumns(values, ColumnKind.REGULAR);
        List<CellRow> rows = new ArrayList<>(2);
        if (!staticCells.isEmpty()) {
            rows.add(new CellRow(decodeKey(values, partitionKeySize), staticCells));
        }
        boolean hasClustering =
                Arrays.stream(keyIndexes).skip(partitionKeySize).anyMatch(index -> values.get(index) != null);
        if (staticCells.isEmpty() || !regularCells.isEmpty() || hasClustering) {
            rows.add(new CellRow(
                    decodeKey(values, keyIndexes.length), regularCells, isMarkerKnown ? decodeMarker(values) : null));
        }
        return rows;
    }

    private Cell decodeMarker(List<byte @Nullable []> values) {
        byte[] writeTime = values.get(markerWriteTimeIndex);
        return writeTime == null
                ? Cell.ABSENT_MARKER
                : Cell.createMarker(
                        TimeColumns.decodeTime(writeTime), TimeColumns.decodeTime(values.get(markerExpiryIndex)));
    }

    private List<ByteBuffer> decodeKey(List<byte @Nullable []> values, int keySize) {
        List<ByteBuffer> key = new ArrayList<>(keySize);
        for (int index = 0; index < keySize; index++) {
            byte[] value = values.get(keyIndexes[index]);
            if (value == null) {
                throw new IllegalArgumentException(
                        "the key column " + table.getPrimaryKey().get(index).name() + " has no value");
            }
            key.add(ByteBuffer.wrap(value));
        }
        return key;
    }

    private Map<Integer, List<Cell>> decodeColumns(List<byte @Nullable []> values, ColumnKind kind) {
        Map<Integer, List<Cell>> cellsByColumn = new TreeMap<>();
        for (int index = 0; index < columns.size(); index++) {
            byte[] value = values.get(index);
            if (value != null && columns.get(index).kind() == kind) {
                List<Cell> cells = decodeColumn(index, value, values);
                if (!cells.isEmpty()) {
                    cellsByColumn.put(index, cells);
                }
            }
        }
        return cellsByColumn;
    }

    private List<Cell> decodeColumn(int columnIndex, byte[] value, List<byte @Nullable []> values) {
        TableColumn column = columns.get(columnIndex);
        byte[] encodedWriteTimes = values.get(writeTimeIndexes[columnIndex]);
        if (encodedWriteTimes == null) {
            throw new IllegalArgumentException(
                    "column " + column.name() + " has a value but no write time; export with --keep-writetime");
        }
        List<Element> elements = splitValue(column, ByteBuffer.wrap(value));
        long[] writeTimes = decodeTimes(encodedWriteTimes, writeTimeIndexes[columnIndex], elements);
        long[] expiries = decodeTimes(values.get(expiryIndexes[columnIndex]), expiryIndexes[columnIndex], elements);
        List<Cell> cells = new ArrayList<>(elements.size());
        for (int index = 0; index < elements.size(); index++) {
            Element element = elements.get(index);
            if (element.value() != null) {
                cells.add(new Cell(element.path(), element.value(), writeTimes[index], expiries[index]));
            }
        }
        return cells;
    }

    /** The times of null fields at the end may be missing, because the type can have gained those after the write. */
    private long[] decodeTimes(byte @Nullable [] value, int timeColumnIndex, List<Element> elements) {
        int expectedCount = elements.size();
        TableColumn timeColumn = columns.get(timeColumnIndex);
        long[] times = value == null ? new long[expectedCount] : TimeColumns.decodeTimes(value, timeColumn.type());
        if (times.length > expectedCount
                || elements.subList(times.length, expectedCount).stream()
                        .anyMatch(element -> element.value() != null)) {
            throw new IllegalArgumentException("column " + timeColumn.name() + ": expected " + expectedCount
                    + " times, one for each element or field, got " + times.length);
        }
        return times;
    }

    /** {@code value} is null for a null field. */
    private record Element(
            @Nullable ByteBuffer path, @Nullable ByteBuffer value) {}

    private static List<Element> splitValue(TableColumn column, ByteBuffer value) {
        if (!column.isMultiCell()) {
            return List.of(new Element(null, value));
        }
        List<Element> elements = new ArrayList<>();
        if (column.type() instanceof UserDefinedType userType) {
            for (int index = 0; index < userType.getFieldNames().size(); index++) {
                elements.add(new Element(ByteBuffer.wrap(Values.encodeInt(index)), readElement(value)));
            }
        } else {
            for (int count = value.getInt(); count > 0; count--) {
                ByteBuffer mapKey = column.type() instanceof MapType ? readElement(value) : null;
                elements.add(new Element(mapKey, readElement(value)));
            }
        }
        return elements;
    }

    private static @Nullable ByteBuffer readElement(ByteBuffer value) {
        byte[] element = ValueFormatter.readElement(value);
        return element == null ? null : ByteBuffer.wrap(element);
    }
}
