package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.util.List;

/**
 * The start of every record in the ROWS family, which is all that a read needs.
 *
 * <pre>
 * cell count (varint); 0 for a deleted row or a partition header
 * for each live cell, key columns included, by ascending column id:
 *     column id (varint), payload length * 2 + (1 if large) (varint), payload
 * </pre>
 *
 * {@link BaseRow}, {@link ViewRow} and {@link PartitionHeader} define what follows.
 */
public final class CellSection {
    private CellSection() {}

    public static void write(List<Cell> cells, ByteWriter writer) {
        int liveCellCount = 0;
        for (Cell cell : cells) {
            liveCellCount += cell.isTombstone() ? 0 : 1;
        }
        writer.writeVarLong(liveCellCount);
        for (Cell cell : cells) {
            if (!cell.isTombstone()) {
                writer.writeVarLong(cell.columnId());
                writer.writeVarLong(cell.payload().length * 2L + (cell.isLarge() ? 1 : 0));
                writer.writeRaw(cell.payload());
            }
        }
    }

    /** Returns the live cells, without stamps, in a list that the caller may change. */
    public static List<Cell> read(ByteReader reader) {
        return reader.readList(CellSection::readCell);
    }

    static int getPayloadLength(int cellHeader) {
        return cellHeader >>> 1;
    }

    static Cell.Kind getKind(int cellHeader) {
        return (cellHeader & 1) == 0 ? Cell.Kind.INLINE : Cell.Kind.LARGE;
    }

    /** Returns an upper bound of the encoded size of {@code cells} in all but very wide rows. */
    static int estimateSize(List<Cell> cells) {
        int size = 32;
        for (Cell cell : cells) {
            size += cell.payload().length + 4;
        }
        return size;
    }

    private static Cell readCell(ByteReader reader) {
        int columnId = reader.readVarInt();
        int cellHeader = reader.readVarInt();
        if (getKind(cellHeader) == Cell.Kind.LARGE && getPayloadLength(cellHeader) != LargeCells.REFERENCE_BYTES) {
            throw new DecodingException("the reference of large cell " + columnId + " must have "
                    + LargeCells.REFERENCE_BYTES + " bytes, got " + getPayloadLength(cellHeader));
        }
        return new Cell(columnId, getKind(cellHeader), reader.readRaw(getPayloadLength(cellHeader)), Stamp.NONE);
    }
}
