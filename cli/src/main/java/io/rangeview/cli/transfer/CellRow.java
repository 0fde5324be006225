package io.rangeview.cli.transfer;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The live cells of one row, or the static cells of one partition.
 *
 * @param key the primary key, or the partition key for static cells
 * @param cells by the index of their column, in the column's order; a null column has no entry
 */
record CellRow(List<ByteBuffer> key, Map<Integer, List<Cell>> cells) {
    List<Cell> getCells(int columnIndex) {
        return cells.getOrDefault(columnIndex, List.of());
    }

    Stream<Cell> streamCells() {
        return cells.values().stream().flatMap(List::stream);
    }
}
