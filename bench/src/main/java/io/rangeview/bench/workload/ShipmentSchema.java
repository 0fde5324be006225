package io.rangeview.bench.workload;

import io.rangeview.bench.history.Operation;
import io.rangeview.bench.history.Profile;
import io.rangeview.bench.history.ShipmentColumn;
import io.rangeview.bench.history.ShipmentView;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The workload's CQL text, which Rangeview and Cassandra both accept. A null view means the base table. */
public record ShipmentSchema(String keyspace, Profile profile) {
    String formatCreateTable() {
        String definitions = getColumns(null).stream()
                .map(column -> column.getCqlName() + " " + column.getCqlType())
                .collect(Collectors.joining(", "));
        return "CREATE TABLE IF NOT EXISTS %s (shipment_id bigint PRIMARY KEY, %s)"
                .formatted(getQualifiedName(null), definitions);
    }

    String formatDropView(ShipmentView view) {
        return "DROP MATERIALIZED VIEW IF EXISTS " + getQualifiedName(view);
    }

    String formatCreateView(ShipmentView view) {
        String keyName = getPartitionKeyName(view);
        String selection = profile == Profile.FULL ? "*" : formatSelection(ShipmentColumn.SMALL);
        return "CREATE MATERIALIZED VIEW IF NOT EXISTS " + getQualifiedName(view)
                + " AS SELECT " + selection + " FROM " + getQualifiedName(null)
                + " WHERE " + keyName + " IS NOT NULL AND shipment_id IS NOT NULL"
                + " PRIMARY KEY (" + keyName + ", shipment_id)";
    }

    /** Cassandra has no such view. */
    String formatCreateTotalsView() {
        return "CREATE MATERIALIZED VIEW IF NOT EXISTS " + keyspace + "." + Workload.TOTALS_VIEW_NAME
                + " AS SELECT depot_id, count(*) AS shipments, sum(weight_grams) AS grams FROM "
                + getQualifiedName(null) + " WHERE depot_id IS NOT NULL GROUP BY depot_id PRIMARY KEY (depot_id)";
    }

    String formatTotalsRead() {
        return "SELECT depot_id, shipments, grams FROM " + keyspace + "." + Workload.TOTALS_VIEW_NAME;
    }

    /** Selects the small columns of one driver. The bind markers are the driver and the cursor. */
    String formatSubscription() {
        List<ShipmentColumn> columns = ShipmentColumn.SMALL.stream()
                .filter(column -> column != ShipmentColumn.DRIVER_ID)
                .toList();
        return "SELECT " + joinNames(columns, "") + " FROM changes(" + getQualifiedName(ShipmentView.BY_DRIVER)
                + ") WHERE driver_id = ? AND cursor = ?";
    }

    /** The bind markers are the operation's columns, then the shipment id. */
    String formatWrite(Operation operation) {
        List<ShipmentColumn> columns = getWrittenColumns(operation);
        String table = getQualifiedName(null);
        return switch (operation) {
            case INSERT ->
                "INSERT INTO %s (%s, shipment_id) VALUES (%s?)"
                        .formatted(table, joinNames(columns, ""), "?, ".repeat(columns.size()));
            case DELETE -> "DELETE FROM " + table + " WHERE shipment_id = ?";
            default -> "UPDATE " + table + " SET " + joinNames(columns, " = ?") + " WHERE shipment_id = ?";
        };
    }

    String formatBaseRowRead() {
        return formatSelect(null, getColumns(null)) + "shipment_id = ?";
    }

    String formatViewRowRead(ShipmentView view) {
        return formatSelect(view, ShipmentColumn.SMALL) + getPartitionKeyName(view) + " = ? AND shipment_id = ?";
    }

    String formatPageRead(ShipmentView view, List<ShipmentColumn> columns) {
        return formatSelect(view, columns) + getPartitionKeyName(view) + " = ? AND shipment_id >= ? LIMIT "
                + view.getPageRowLimit();
    }

    /** Selects {@code columns} of an inclusive token range. */
    String formatScan(@Nullable ShipmentView view, List<ShipmentColumn> columns) {
        String token = "token(" + getPartitionKeyName(view) + ")";
        return formatSelect(view, columns) + token + " >= ? AND " + token + " <= ?";
    }

    List<ShipmentColumn> getColumns(@Nullable ShipmentView view) {
        return view == null ? ShipmentColumn.getBaseColumns(profile) : ShipmentColumn.getViewColumns(profile);
    }

    List<ShipmentColumn> getWrittenColumns(Operation operation) {
        return operation == Operation.INSERT ? getColumns(null) : operation.getColumns();
    }

    private String formatSelect(@Nullable ShipmentView view, List<ShipmentColumn> columns) {
        return "SELECT " + formatSelection(columns) + " FROM " + getQualifiedName(view) + " WHERE ";
    }

    private String getQualifiedName(@Nullable ShipmentView view) {
        return keyspace + "." + ShipmentView.getTableNameOrBase(view);
    }

    private static String getPartitionKeyName(@Nullable ShipmentView view) {
        return view == null ? "shipment_id" : ShipmentColumn.getKeyColumn(view).getCqlName();
    }

    private static String formatSelection(List<ShipmentColumn> columns) {
        return "shipment_id, " + joinNames(columns, "");
    }

    private static String joinNames(List<ShipmentColumn> columns, String suffix) {
        return columns.stream().map(column -> column.getCqlName() + suffix).collect(Collectors.joining(", "));
    }
}
