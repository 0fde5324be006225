package io.rangeview.table.state;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The columns of which a range has ever stored a large cell. A write over an unknown version of a row deletes those that
 * the new version lacks, so no large cell outlives its row. One thread adds, and any thread may read.
 */
public final class LargeColumns implements Encodable {
    private final Map<Integer, List<Integer>> columnIdsByTableId = new ConcurrentSkipListMap<>();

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
        columnIdsByTableId.put(tableId, columnIds.stream().sorted().toList());
        return true;
    }

    void removeDroppedTables(Schema schema) {
        columnIdsByTableId.keySet().removeIf(tableId -> schema.findStoredTable(tableId) == null);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(columnIdsByTableId.size());
        columnIdsByTableId.forEach((tableId, columnIds) ->
                writer.writeVarLong(tableId).writeList(columnIds, (columnId, output) -> output.writeVarLong(columnId)));
    }

    void readColumns(ByteReader reader) {
        int tableCount = reader.readCount();
        for (int index = 0; index < tableCount; index++) {
            columnIdsByTableId.put(reader.readVarInt(), reader.readList(ByteReader::readVarInt));
        }
    }
}
