package io.rangeview.cli.transfer;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live cells of one row, or the static cells of one partition.
 *
 * @param key the primary key, or the partition key for static cells
 * @param cells by the index of their column, in the column's order; a null column has no entry
 * @param marker null if it is unknown, as in a row from Cassandra, or {@link Cell#ABSENT_MARKER}
 */
record CellRow(
        List<ByteBuffer> key,
        Map<Integer, List<Cell>> cells,
        @Nullable Cell marker) {
    CellRow(List<ByteBuffer> key, Map<Integer, List<Cell>> cells) {
        this(key, cells, null);
    }

    List<Cell> getCells(int columnIndex) {
        return cells.getOrDefault(columnIndex, List.of());
    }

    Stream<Cell> streamCells() {
        return cells.values().stream().flatMap(List::stream);
    }
}
