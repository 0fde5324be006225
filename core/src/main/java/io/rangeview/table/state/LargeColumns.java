package io.rangeview.table.state;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.Schema;
import io.rangeview.table.changelog.ColumnMask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The columns of which a range has ever stored a large cell. A write over an unknown version of a row deletes those that the
 * new version lacks, so no large cell outlives its row. One thread adds, and any thread may read.
 */
public final class LargeColumns implements Encodable {
    /** A published map is never changed. */
    private volatile Int2ObjectHashMap<List<Integer>> columnIdsByTableId = new Int2ObjectHashMap<>();

    private volatile long columnMask;

    /** Returns the {@link ColumnMask#getBit}s of the columns of all tables. */
    public long getColumnMask() {
        return columnMask;
    }

    public List<Integer> getColumnIds(int tableId) {
        return columnIdsByTableId.getOrDefault(tableId, List.of());
    }

    /** Returns whether the column is new. */
    boolean addColumn(int tableId, int columnId) {
        if (getColumnIds(tableId).contains(columnId)) {
            return false;
        }
        List<Integer> columnIds = new ArrayList<>(getColumnIds(tableId));
        columnIds.add(columnId);
        changeColumns(
                columns -> columns.put(tableId, columnIds.stream().sorted().toList()));
        return true;
    }

    void removeDroppedTables(Schema schema) {
        changeColumns(columns -> columns.keySet().removeIf(tableId -> schema.findStoredTable(tableId) == null));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        Map<Integer, List<Integer>> columns = copyColumns();
        writer.writeVarLong(columns.size());
        columns.forEach((tableId, columnIds) ->
                writer.writeVarLong(tableId).writeList(columnIds, (columnId, output) -> output.writeVarLong(columnId)));
    }

    void readColumns(ByteReader reader) {
        changeColumns(columns -> {
            for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
                columns.put(reader.readVarInt(), reader.readList(ByteReader::readVarInt));
            }
        });
    }

    private void changeColumns(Consumer<Map<Integer, List<Integer>>> change) {
        Map<Integer, List<Integer>> columns = copyColumns();
        change.accept(columns);
        Int2ObjectHashMap<List<Integer>> newColumns = new Int2ObjectHashMap<>();
        newColumns.putAll(columns);
        columnIdsByTableId = newColumns;
        columnMask = columns.values().stream()
                .flatMap(List::stream)
                .mapToLong(ColumnMask::getBit)
                .reduce(0, (left, right) -> left | right);
    }

    /** The map's iterators are shared objects, so this uses none. */
    private Map<Integer, List<Integer>> copyColumns() {
        Map<Integer, List<Integer>> columns = new TreeMap<>();
        columnIdsByTableId.forEachInt(columns::put);
        return columns;
    }
}
