package io.rangeview.bench.history;

import com.datastax.oss.driver.api.core.cql.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A row as a server returned it.
 *
 * @param values serialized, indexed by the ordinal of {@link ShipmentColumn}, with or without the manifest
 */
public record ObservedRow(long shipmentId, @Nullable ByteBuffer[] values) {
    /** Converts a row of the shipment id followed by the columns. A malformed id becomes -1, which no row has. */
    public static ObservedRow fromDriverRow(Row row) {
        ByteBuffer id = row.getBytesUnsafe(0);
        @Nullable ByteBuffer[] values = new ByteBuffer[row.size() - 1];
        for (int index = 0; index < values.length; index++) {
            values[index] = row.getBytesUnsafe(index + 1);
        }
        return new ObservedRow(id != null && id.remaining() == Long.BYTES ? id.getLong(id.position()) : -1, values);
    }

    @Nullable
    public ByteBuffer getValue(ShipmentColumn column) {
        return values[column.ordinal()];
    }

    public int getColumnMask() {
        return (1 << values.length) - 1;
    }

    public int getKey(ShipmentView view) {
        ByteBuffer value = getValue(ShipmentColumn.getKeyColumn(view));
        if (value == null || value.remaining() != Integer.BYTES) {
            return ShipmentModel.NO_KEY;
        }
        return value.getInt(value.position());
    }

    public ObservedRow withoutManifest() {
        return new ObservedRow(shipmentId, Arrays.copyOf(values, ShipmentColumn.SMALL.size()));
    }
}
