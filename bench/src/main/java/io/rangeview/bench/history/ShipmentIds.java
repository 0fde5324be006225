package io.rangeview.bench.history;

/**
 * A bijection on 31-bit integers between row numbers, which follow insertion order, and shipment ids. It scatters
 * the newest rows over each view partition, as random ids would, so that every page has both hot and cold rows.
 */
public final class ShipmentIds {
    public static final int MAX_SHIPMENT_ID = Integer.MAX_VALUE;

    private static final int MULTIPLIER = 0x9E37_79B1;
    private static final int INVERSE_MULTIPLIER = 0x0E8B_2F51; // MULTIPLIER * INVERSE_MULTIPLIER == 1 (mod 2^32)

    private ShipmentIds() {}

    public static int getShipmentId(int row) {
        return (row * MULTIPLIER) & MAX_SHIPMENT_ID;
    }

    /** Returns the row number, or -1 if {@code shipmentId} is outside the range of ids. */
    public static int getRow(long shipmentId) {
        if (shipmentId < 0 || shipmentId > MAX_SHIPMENT_ID) {
            return -1;
        }
        return ((int) shipmentId * INVERSE_MULTIPLIER) & MAX_SHIPMENT_ID;
    }
}
