package io.rangeview.table.row;

import io.rangeview.schema.Column;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Column ids, which most tests compare as one word. A <em>folded mask</em> has the bit of each id modulo 64, so it stands for a
 * superset of them. Immutable.
 */
final class ColumnSet {
    private final BitSet columnIds;
    private final long lowMask;
    private final long foldedMask;
    private final boolean hasHighIds;

    ColumnSet(BitSet columnIds) {
        this.columnIds = (BitSet) columnIds.clone();
        this.lowMask = columnIds.stream().mapToLong(ColumnSet::getLowBit).sum();
        this.foldedMask =
                columnIds.stream().mapToLong(ColumnSet::getFoldedBit).reduce(0, (left, right) -> left | right);
        this.hasHighIds = columnIds.length() > Long.SIZE;
    }

    static ColumnSet ofColumns(List<Column> columns) {
        BitSet columnIds = new BitSet();
        columns.forEach(column -> columnIds.set(column.id()));
        return new ColumnSet(columnIds);
    }

    static long getFoldedBit(int columnId) {
        return 1L << (columnId & (Long.SIZE - 1));
    }

    /** Returns 0 for an id from 64 on. */
    static long getLowBit(int columnId) {
        return columnId < Long.SIZE ? 1L << columnId : 0;
    }

    boolean containsColumn(int columnId) {
        return columnId < Long.SIZE ? (lowMask >>> columnId & 1) != 0 : columnIds.get(columnId);
    }

    /** Returns the bits of the ids below 64. */
    long getLowMask() {
        return lowMask;
    }

    long getFoldedMask() {
        return foldedMask;
    }

    boolean hasHighIds() {
        return hasHighIds;
    }

    boolean hasColumnsOf(ColumnSet other) {
        return lowMask == other.lowMask && ((!hasHighIds && !other.hasHighIds) || columnIds.equals(other.columnIds));
    }

    IntStream streamColumnIds() {
        return columnIds.stream();
    }
}
