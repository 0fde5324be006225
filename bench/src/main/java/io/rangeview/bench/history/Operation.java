package io.rangeview.bench.history;

import java.util.List;

/** The kinds of write, with the columns that each one sets. */
public enum Operation {
    INSERT(ShipmentColumn.values()),
    DRIVER_MOVE(ShipmentColumn.DRIVER_ID),
    DEPOT_MOVE(ShipmentColumn.DEPOT_ID),
    STATUS_UPDATE(ShipmentColumn.STATUS, ShipmentColumn.ESTIMATED_ARRIVAL),
    LOCATION_UPDATE(ShipmentColumn.LOCATION),
    NOTES_UPDATE(ShipmentColumn.NOTES),
    DELETE;

    @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
    private final List<ShipmentColumn> columns;

    private final int columnMask;

    Operation(ShipmentColumn... columns) {
        this.columns = List.of(columns);
        this.columnMask =
                this.columns.stream().mapToInt(ShipmentColumn::getMask).sum();
    }

    public List<ShipmentColumn> getColumns() {
        return columns;
    }

    public int getColumnMask() {
        return columnMask;
    }

    public boolean setsColumn(ShipmentColumn column) {
        return (columnMask & column.getMask()) != 0;
    }
}
