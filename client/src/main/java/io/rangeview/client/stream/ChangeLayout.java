package io.rangeview.client.stream;

import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import java.util.ArrayList;
import java.util.List;

/** The table's columns in one page of changes. All changes of a page have the same instance. */
public final class ChangeLayout {
    private final List<ChangeColumn> keyColumns;
    private final List<ChangeColumn> staticRowColumns;
    private final List<ChangeColumn> rowColumns;
    private final List<ChangeColumn> allColumns;

    ChangeLayout(ColumnDefinitions definitions) {
        keyColumns = selectColumns(definitions, "key_");
        staticRowColumns = selectColumns(definitions, "key_", "static_old_");
        rowColumns = selectColumns(definitions, "key_", "old_");
        allColumns = selectColumns(definitions, "key_", "static_old_", "old_");
    }

    public List<ChangeColumn> getKeyColumns() {
        return keyColumns;
    }

    /** Returns the key, static and regular columns. */
    public List<ChangeColumn> getAllColumns() {
        return allColumns;
    }

    List<ChangeColumn> getRowColumns(boolean isStatic) {
        return isStatic ? staticRowColumns : rowColumns;
    }

    private static List<ChangeColumn> selectColumns(ColumnDefinitions definitions, String... prefixes) {
        List<ChangeColumn> columns = new ArrayList<>();
        for (int index = 0; index < definitions.size(); index++) {
            String name = definitions.get(index).getName().asInternal();
            for (String prefix : prefixes) {
                if (name.startsWith(prefix)) {
                    int newIndex = prefix.endsWith("old_") ? index + 1 : index;
                    columns.add(new ChangeColumn(
                            name.substring(prefix.length()),
                            definitions.get(index).getType(),
                            index,
                            newIndex));
                }
            }
        }
        return List.copyOf(columns);
    }
}
