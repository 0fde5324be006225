package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view row. It has no timestamps and no tombstones. The record is a {@link CellSection} and the high four bytes of
 * the base row's token, which name the row's segment.
 */
public record ViewRow(byte[] key, byte[] record, List<Cell> cells) {
    public static ViewRow create(byte[] key, List<Cell> cells, @Nullable RowExpiry expiry, long baseToken) {
        CellSection section = new CellSection(false, expiry, cells);
        ByteWriter writer = new ByteWriter(section.estimateSize() + Integer.BYTES);
        section.writeTo(writer);
        writer.writeInt((int) (baseToken >> Integer.SIZE));
        return new ViewRow(key, writer.finishArray(), cells);
    }

    public static ViewRow decode(byte[] key, byte[] record) {
        ByteReader reader = new ByteReader(record);
        List<Cell> cells = CellSection.read(reader);
        if (reader.getRemaining() != Integer.BYTES) {
            throw new DecodingException(
                    "a view row must end with 4 bytes of its base token, got " + reader.getRemaining());
        }
        return new ViewRow(key, record, cells);
    }

    /** Returns a token in the same range as the base row of {@code record}, or any token if that is malformed. */
    public static long getBaseToken(byte[] record) {
        if (record.length < Integer.BYTES) {
            return 0;
        }
        return (long) new ByteReader(record, record.length - Integer.BYTES, Integer.BYTES).readInt() << Integer.SIZE;
    }

    public int getViewRange(RangeLayout layout) {
        return layout.getRange(RowKeys.getToken(key));
    }

    public long computeHash() {
        return Hashes.hashRow(key, record);
    }
}
