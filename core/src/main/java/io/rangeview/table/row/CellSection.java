package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The start of every record in the ROWS family, which is all that a read of values needs.
 *
 * <pre>
 * header (varint): cell count * 4 + (2 for a partition's static cells) + (1 if anything expires)
 * if anything expires: the first Unix second at which anything is hidden (varint), and the {@link RowExpiry} (length and bytes)
 * for each live cell, key columns included, by ascending column id:
 *     column id (varint), payload length * 2 + (1 if large or a base reference) (varint), payload
 * </pre>
 *
 * The header is 0 for a deleted row, a partition header and a record of an internal table. {@link BaseRow}, {@link
 * ViewRow} and {@link PartitionHeader} define what follows.
 *
 * @param cells tombstones are not written; cells are read without stamps, in a list that the caller may change
 */
public record CellSection(boolean isStatic, @Nullable RowExpiry expiry, List<Cell> cells) implements Encodable {
    public static final CellSection EMPTY = new CellSection(false, null, List.of());

    private static final int EXPIRY_FLAG = 1;
    private static final int STATIC_FLAG = 2;
    private static final int FLAG_BITS = 2;

    @Override
    public void writeTo(ByteWriter writer) {
        int liveCellCount = 0;
        for (int index = 0; index < cells.size(); index++) {
            liveCellCount += cells.get(index).isTombstone() ? 0 : 1;
        }
        writeHeader(liveCellCount, isStatic, expiry, writer);
        for (int index = 0; index < cells.size(); index++) {
            if (!cells.get(index).isTombstone()) {
                writeCell(cells.get(index), writer);
            }
        }
    }

    /** Returns the header of a row in which nothing expires. */
    static int encodePlainHeader(int liveCellCount) {
        return liveCellCount << FLAG_BITS;
    }

    /** Writes all that precedes the cells. */
    static void writeHeader(int liveCellCount, boolean isStatic, @Nullable RowExpiry expiry, ByteWriter writer) {
        int flags = (isStatic && liveCellCount > 0 ? STATIC_FLAG : 0) | (expiry == null ? 0 : EXPIRY_FLAG);
        writer.writeVarLong(liveCellCount << FLAG_BITS | flags);
        if (expiry != null) {
            writer.writeVarLong(expiry.getFirstHiddenSeconds()).writeBytes(expiry.toBytes());
        }
    }

    static void writeCell(Cell cell, ByteWriter writer) {
        writer.writeVarLong(cell.columnId()).writeVarLong(computeCellHeader(cell));
        writer.writeRaw(cell.array(), cell.payloadOffset(), cell.payloadLength());
    }

    private static long computeCellHeader(Cell cell) {
        return cell.payloadLength() * 2L + (cell.isLarge() || cell.isBaseReference() ? 1 : 0);
    }

    public static CellSection readFrom(ByteReader reader) {
        int header = reader.readVarInt();
        RowExpiry expiry = readExpiry(header, reader);
        int cellCount = checkCellCount(header, reader);
        List<Cell> cells = new ArrayList<>(cellCount);
        for (int index = 0; index < cellCount; index++) {
            cells.add(readCell(reader));
        }
        return new CellSection(isStatic(header), expiry, cells);
    }

    /** Returns the section at the start of {@code record}, which is null for no row. */
    public static byte[] copySection(byte @Nullable [] record) {
        if (record == null) {
            return new byte[1];
        }
        ByteReader reader = new ByteReader(record);
        int header = reader.readVarInt();
        skipExpiry(header, reader);
        for (int index = 0; index < getCellCount(header); index++) {
            skipCell(reader);
        }
        return Arrays.copyOf(record, reader.getPosition());
    }

    /** Returns the live cells of the section at {@code reader}. */
    public static List<Cell> read(ByteReader reader) {
        return readFrom(reader).cells();
    }

    /** Returns whether the header at {@code reader}, which it does not advance, is 0. */
    public static boolean isEmpty(ByteReader reader) {
        return reader.hasRemaining() && reader.getArray()[reader.getPosition()] == 0;
    }

    /** Returns whether the {@code firstByte} of a record shows that it has cells, none of which expires. */
    public static boolean isLiveWithoutExpiry(int firstByte) {
        return firstByte != 0 && (firstByte & EXPIRY_FLAG) == 0;
    }

    public static int getCellCount(int header) {
        return header >>> FLAG_BITS;
    }

    /** Returns the cell count, which {@code reader} must have enough bytes for. */
    static int checkCellCount(int header, ByteReader reader) {
        if (getCellCount(header) > reader.getRemaining()) {
            throw new DecodingException(getCellCount(header) + " cells do not fit " + reader.getRemaining() + " bytes");
        }
        return getCellCount(header);
    }

    public static boolean isStatic(int header) {
        return (header & STATIC_FLAG) != 0;
    }

    static @Nullable RowExpiry readExpiry(int header, ByteReader reader) {
        if ((header & EXPIRY_FLAG) == 0) {
            return null;
        }
        reader.readVarLong();
        return RowExpiry.decode(reader.readBytes());
    }

    /** Advances {@code reader} from after the header to the first cell, and returns when anything is first hidden. */
    public static long skipExpiry(int header, ByteReader reader) {
        if ((header & EXPIRY_FLAG) == 0) {
            return Long.MAX_VALUE;
        }
        long firstHiddenSeconds = reader.readVarLong();
        reader.skip(reader.readVarInt());
        return firstHiddenSeconds;
    }

    /** Returns whether the whole row has expired at {@code seconds}, without decoding it. {@code reader} follows the header, and is advanced. */
    public static boolean isRowExpired(int header, ByteReader reader, long seconds) {
        if ((header & EXPIRY_FLAG) == 0) {
            return false;
        }
        reader.readVarLong();
        reader.readVarInt();
        return RowExpiry.isDue(reader.readVarLong(), seconds);
    }

    public static int getPayloadLength(int cellHeader) {
        return cellHeader >>> 1;
    }

    static boolean isInline(int cellHeader) {
        return (cellHeader & 1) == 0;
    }

    public static Cell.Kind getKind(int cellHeader) {
        if (isInline(cellHeader)) {
            return Cell.Kind.INLINE;
        }
        return LargeCells.isReferenceLength(getPayloadLength(cellHeader) - 1)
                ? Cell.Kind.BASE_REFERENCE
                : Cell.Kind.LARGE;
    }

    /** Returns the length of the header, without an expiry. */
    static int getHeaderBytes(int liveCellCount) {
        return ByteWriter.getVarLongSize(liveCellCount << FLAG_BITS);
    }

    static int getCellBytes(int columnId, int payloadLength) {
        return ByteWriter.getVarLongSize(columnId) + getPayloadBytes(payloadLength);
    }

    /** Returns the length of a cell without its column id. */
    static int getPayloadBytes(int payloadLength) {
        return ByteWriter.getVarLongSize(payloadLength * 2L) + payloadLength;
    }

    static void skipCell(ByteReader reader) {
        reader.readVarInt();
        reader.skip(getPayloadLength(reader.readVarInt()));
    }

    /** As {@link #getKind}, and refuses a reference of an impossible length. */
    static Cell.Kind checkKind(int columnId, int cellHeader) {
        Cell.Kind kind = getKind(cellHeader);
        if (kind == Cell.Kind.LARGE && !LargeCells.isReferenceLength(getPayloadLength(cellHeader))) {
            throw new DecodingException(
                    "the reference of large cell " + columnId + " must have " + LargeCells.SHORT_REFERENCE_BYTES
                            + " or " + LargeCells.REFERENCE_BYTES + " bytes, got " + getPayloadLength(cellHeader));
        }
        return kind;
    }

    private static Cell readCell(ByteReader reader) {
        int columnId = reader.readVarInt();
        int cellHeader = reader.readVarInt();
        Cell.Kind kind = checkKind(columnId, cellHeader);
        int length = getPayloadLength(cellHeader);
        return new Cell(columnId, kind, reader.getArray(), reader.skip(length), length, Stamp.NONE, null);
    }
}
