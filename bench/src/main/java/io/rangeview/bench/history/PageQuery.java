package io.rangeview.bench.history;

/** A read of one view partition: at most {@code rowLimit} rows with ids in an inclusive range, in ascending order. */
public record PageQuery(
        ShipmentView view, int key, int firstShipmentId, int lastShipmentId, int rowLimit, boolean selectsManifest) {
    /** Creates a read of the small columns. */
    public PageQuery(ShipmentView view, int key, int firstShipmentId, int lastShipmentId, int rowLimit) {
        this(view, key, firstShipmentId, lastShipmentId, rowLimit, false);
    }

    public static PageQuery ofRow(ShipmentView view, int key, int row) {
        int shipmentId = ShipmentIds.getShipmentId(row);
        return new PageQuery(view, key, shipmentId, shipmentId, 1);
    }

    public static PageQuery ofPage(ShipmentView view, int key, int firstShipmentId) {
        return new PageQuery(view, key, firstShipmentId, ShipmentIds.MAX_SHIPMENT_ID, view.getPageRowLimit());
    }

    public PageQuery withManifest() {
        return new PageQuery(view, key, firstShipmentId, lastShipmentId, rowLimit, true);
    }

    public boolean isSingleRow() {
        return firstShipmentId == lastShipmentId;
    }
}
