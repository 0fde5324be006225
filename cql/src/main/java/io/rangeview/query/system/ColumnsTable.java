package io.rangeview.query.system;

import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The {@code columns} table, which {@code system_schema} and {@code system_virtual_schema} both have. */
final class ColumnsTable {
    private ColumnsTable() {}

    static SystemTableBuilder defineTable(String keyspace) {
        return new SystemTableBuilder(keyspace, "columns")
                .addPartitionKey("text", "keyspace_name")
                .addClustering("text", "table_name", "column_name")
                .addRegular("text", "clustering_order", "kind", "type")
                .addRegular("blob", "column_name_bytes")
                .addRegular("int", "position");
    }

    static List<SystemRow> describeColumns(List<Table> tables) {
        List<SystemRow> rows = new ArrayList<>();
        for (Table table : tables) {
            table.getColumns().stream()
                    .sorted(Comparator.comparing(Column::name))
                    .forEach(column -> rows.add(describeColumn(table, column)));
        }
        return rows;
    }

    private static SystemRow describeColumn(Table table, Column column) {
        List<Column> key = column.kind() == ColumnKind.PARTITION_KEY ? table.partitionKey() : table.clusteringKey();
        String direction = column.isDescending() ? "desc" : "asc";
        return new SystemRow()
                .putText("keyspace_name", table.keyspace())
                .putText("table_name", table.name())
                .putText("column_name", column.name())
                .putBytes("column_name_bytes", Values.encodeText(column.name()))
                .putText("clustering_order", column.kind() == ColumnKind.CLUSTERING ? direction : "none")
                .putText("kind", column.kind().name().toLowerCase(Locale.ROOT))
                .putInt("position", key.indexOf(column))
                .putText("type", column.type().getCqlName());
    }
}
