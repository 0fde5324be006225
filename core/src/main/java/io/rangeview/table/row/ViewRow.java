package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import java.util.List;

/**
 * A view row. It has no timestamps and no tombstones. The record is a {@link CellSection} and the high four bytes of
 * the base row's token, which name the row's segment.
 */
public record ViewRow(byte[] key, byte[] record, List<Cell> cells) {
    public static ViewRow create(byte[] key, List<Cell> cells, long baseToken) {
        ByteWriter writer = new ByteWriter(CellSection.estimateSize(cells));
        CellSection.write(cells, writer);
        writer.writeInt((int) (baseToken >> Integer.SIZE));
        return new ViewRow(key, writer.toByteArray(), cells);
    }

    public static ViewRow decode(byte[] key, byte[] record) {
        return new ViewRow(key, record, CellSection.read(new ByteReader(record)));
    }

    /** Returns a token in the same range as the base row of {@code record}. */
    public static long getBaseToken(byte[] record) {
        return (long) new ByteReader(record, record.length - Integer.BYTES, Integer.BYTES).readInt() << Integer.SIZE;
    }

    public int getViewRange(RangeLayout layout) {
        return layout.getRange(RowKeys.getToken(key));
    }

    public long computeHash() {
        return Hashes.hashRow(key, record);
    }
}
