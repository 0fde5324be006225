package io.rangeview.bench.workload;

import io.rangeview.bench.checker.RowChecker;
import io.rangeview.bench.history.ObservedRow;
import io.rangeview.bench.history.RowHistory;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentIds;
import io.rangeview.bench.history.ShipmentModel;
import io.rangeview.bench.history.WriteRecord;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The lossless text form of a returned row: the shipment id, then one field for each column, separated by commas. A
 * field is the version of the row that wrote this value, {@code null}, or {@code x} and the hexadecimal bytes of a
 * value that no write contained.
 */
final class HistoryRows {
    private static final String NULL_FIELD = "null";
    private static final String BYTES_PREFIX = "x";

    private HistoryRows() {}

    static void appendRow(WriteRecord record, ObservedRow observed, StringBuilder line) {
        RowHistory history = record.getCurrentHistory(ShipmentIds.getRow(observed.shipmentId()));
        line.append(observed.shipmentId());
        for (int index = 0; index < observed.values().length; index++) {
            ByteBuffer value = observed.values()[index];
            line.append(',');
            if (value == null) {
                line.append(NULL_FIELD);
                continue;
            }
            int version = RowChecker.findVersionOfValue(history, ShipmentColumn.ALL.get(index), value);
            if (version >= 0) {
                line.append(version);
            } else {
                byte[] bytes = new byte[value.remaining()];
                value.get(value.position(), bytes);
                line.append(BYTES_PREFIX).append(HexFormat.of().formatHex(bytes));
            }
        }
    }

    static ObservedRow parseRow(ShipmentModel model, String text) {
        String[] fields = text.split(",", -1);
        long shipmentId = Long.parseLong(fields[0]);
        @Nullable ByteBuffer[] values = new ByteBuffer[fields.length - 1];
        for (int index = 0; index < values.length; index++) {
            String field = fields[index + 1];
            if (field.startsWith(BYTES_PREFIX)) {
                values[index] = ByteBuffer.wrap(HexFormat.of().parseHex(field.substring(BYTES_PREFIX.length())));
            } else if (!field.equals(NULL_FIELD)) {
                values[index] = model.createValue(
                        ShipmentColumn.ALL.get(index), ShipmentIds.getRow(shipmentId), Integer.parseInt(field));
            }
        }
        return new ObservedRow(shipmentId, values);
    }
}
