package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * When one cell of a row expires. Times are Unix seconds, or 0 for never.
 *
 * @param expiresAtSeconds when the column becomes null
 * @param layout null for a single-cell column
 * @param elementExpirySeconds one time for each element of a multi-cell column
 */
record CellExpiry(
        int columnId, long expiresAtSeconds, @Nullable ElementLayout layout, long[] elementExpirySeconds)
        implements Encodable {
    private static final long[] NO_ELEMENTS = new long[0];

    /** Returns the expiry of a live {@code cell} whose stamp expires. */
    static CellExpiry ofCell(Cell cell) {
        if (cell.elementStamps() == null) {
            return new CellExpiry(cell.columnId(), cell.stamp().expiresAtSeconds(), null, NO_ELEMENTS);
        }
        ElementStamps stamps = ElementStamps.decode(cell.elementStamps());
        long[] elementExpirySeconds = new long[stamps.valueStamps().size()];
        long expiresAtSeconds = cell.stamp().expiresAtSeconds();
        for (int index = 0; index < elementExpirySeconds.length; index++) {
            Stamp stamp = stamps.valueStamps().get(index);
            if (stamp != null) {
                elementExpirySeconds[index] = stamp.expiresAtSeconds();
                expiresAtSeconds = RowExpiry.getLater(expiresAtSeconds, stamp.expiresAtSeconds());
            }
        }
        return new CellExpiry(cell.columnId(), expiresAtSeconds, stamps.layout(), elementExpirySeconds);
    }

    long getFirstExpirySeconds() {
        long firstSeconds = expiresAtSeconds;
        for (long elementSeconds : elementExpirySeconds) {
            firstSeconds = RowExpiry.getEarlier(firstSeconds, elementSeconds);
        }
        return firstSeconds;
    }

    /** Returns when the last of the elements at {@code elementIndexes} expires. */
    long getLastExpirySeconds(IntStream elementIndexes) {
        return elementIndexes
                .mapToLong(index -> index < elementExpirySeconds.length ? elementExpirySeconds[index] : 0)
                .reduce(RowExpiry::getLater)
                .orElse(0);
    }

    boolean isElementExpired(int elementIndex, long nowSeconds) {
        return elementIndex < elementExpirySeconds.length
                && RowExpiry.isDue(elementExpirySeconds[elementIndex], nowSeconds);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(columnId).writeVarLong(expiresAtSeconds).writeVarLong(elementExpirySeconds.length);
        if (layout != null) {
            writer.writeEnum(layout);
            for (long elementSeconds : elementExpirySeconds) {
                writer.writeVarLong(elementSeconds);
            }
        }
    }

    static CellExpiry readFrom(ByteReader reader) {
        int columnId = reader.readVarInt();
        long expiresAtSeconds = reader.readVarLong();
        int elementCount = reader.readCount();
        if (elementCount == 0) {
            return new CellExpiry(columnId, expiresAtSeconds, null, NO_ELEMENTS);
        }
        ElementLayout layout = reader.readEnum(ElementLayout.LAYOUTS);
        long[] elementExpirySeconds = new long[elementCount];
        for (int index = 0; index < elementCount; index++) {
            elementExpirySeconds[index] = reader.readVarLong();
        }
        return new CellExpiry(columnId, expiresAtSeconds, layout, elementExpirySeconds);
    }
}
