package io.rangeview.query.system;

import io.rangeview.schema.DroppedColumn;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The table {@code system_schema.dropped_columns}. */
final class DroppedColumnsTable {
    private DroppedColumnsTable() {}

    static SystemTableBuilder defineTable(String keyspace) {
        return new SystemTableBuilder(keyspace, "dropped_columns")
                .addPartitionKey("text", "keyspace_name")
                .addClustering("text", "table_name", "column_name")
                .addRegular("timestamp", "dropped_time")
                .addRegular("text", "kind", "type");
    }

    static List<SystemRow> describeColumns(List<Table> tables) {
        List<SystemRow> rows = new ArrayList<>();
        for (Table table : tables) {
            table.droppedColumns().forEach((name, column) -> rows.add(describeColumn(table, name, column)));
        }
        return rows;
    }

    private static SystemRow describeColumn(Table table, String name, DroppedColumn column) {
        SystemRow row = new SystemRow()
                .putText("keyspace_name", table.keyspace())
                .putText("table_name", table.name())
                .putText("column_name", name)
                .putText("type", column.typeName());
        if (column.kind() != null) {
            row.putText("kind", column.kind().name().toLowerCase(Locale.ROOT))
                    .putBytes("dropped_time", Values.encodeBigint(column.droppedAtMillis()));
        }
        return row;
    }
}
