package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view row. It has no timestamps and no tombstones. The record is a {@link CellSection} and the high four bytes of
 * the base row's token, which name the row's segment. Not thread-safe.
 */
public final class ViewRow {
    private final byte[] key;
    private final byte[] record;

    /** Null until they are needed. */
    private @Nullable List<Cell> cells;

    ViewRow(byte[] key, byte[] record) {
        this.key = key;
        this.record = record;
    }

    public static ViewRow create(byte[] key, List<Cell> cells, @Nullable RowExpiry expiry, long baseToken) {
        ByteWriter writer = new ByteWriter();
        writeRecord(new CellSection(false, expiry, cells), baseToken, writer);
        return new ViewRow(key, writer.finishArray());
    }

    static void writeRecord(CellSection section, long baseToken, ByteWriter writer) {
        section.writeTo(writer);
        writeBaseToken(baseToken, writer);
    }

    static void writeBaseToken(long baseToken, ByteWriter writer) {
        writer.writeInt((int) (baseToken >> Integer.SIZE));
    }

    public static ViewRow decode(byte[] key, byte[] record) {
        ByteReader reader = new ByteReader(record);
        CellSection section = CellSection.readFrom(reader);
        if (reader.getRemaining() != Integer.BYTES) {
            throw new DecodingException(
                    "a view row must end with 4 bytes of its base token, got " + reader.getRemaining());
        }
        ViewRow row = new ViewRow(key, record);
        row.cells = section.cells();
        return row;
    }

    /** Returns the large cells of {@code record}, without copying the other cells. */
    public static List<Cell> listLargeCells(byte[] record) {
        ByteReader reader = new ByteReader(record);
        int header = reader.readVarInt();
        CellSection.skipExpiry(header, reader);
        List<Cell> largeCells = new ArrayList<>(0);
        for (int remainingCount = CellSection.getCellCount(header); remainingCount > 0; remainingCount--) {
            int columnId = reader.readVarInt();
            int cellHeader = reader.readVarInt();
            int payloadLength = CellSection.getPayloadLength(cellHeader);
            if (CellSection.getKind(cellHeader) == Cell.Kind.LARGE) {
                largeCells.add(new Cell(columnId, Cell.Kind.LARGE, reader.readRaw(payloadLength), Stamp.NONE));
            } else {
                reader.skip(payloadLength);
            }
        }
        return largeCells;
    }

    /** Returns a token in the same range as the base row of {@code record}, or any token if that is malformed. */
    public static long getBaseToken(byte[] record) {
        return getBaseToken(new ByteReader(record));
    }

    /** As {@link #getBaseToken(byte[])}, for the remaining bytes of {@code record}, which it does not advance. */
    public static long getBaseToken(ByteReader record) {
        if (record.getRemaining() < Integer.BYTES) {
            return 0;
        }
        int offset = record.getPosition() + record.getRemaining() - Integer.BYTES;
        return (long) new ByteReader(record.getArray(), offset, Integer.BYTES).readInt() << Integer.SIZE;
    }

    public byte[] key() {
        return key;
    }

    public byte[] record() {
        return record;
    }

    public List<Cell> cells() {
        if (cells == null) {
            cells = CellSection.read(new ByteReader(record));
        }
        return cells;
    }

    public int getViewRange(RangeLayout layout) {
        return layout.getRange(RowKeys.getToken(key));
    }

    public long computeHash() {
        return Hashes.hashRow(key, record);
    }
}
