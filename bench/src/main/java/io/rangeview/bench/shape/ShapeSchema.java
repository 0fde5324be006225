package io.rangeview.bench.shape;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The CQL text of one shape. A SELECT returns the regular columns in index order, and then the base key. */
record ShapeSchema(String baseName, TableLayout layout) {
    /** The view index that stands for the base table. */
    static final int BASE_TABLE = -1;

    List<String> formatCreateStatements() {
        String definitions = IntStream.range(0, layout.getColumnCount())
                .mapToObj(column -> getColumnName(column) + (column < layout.viewCount() ? " int" : " text"))
                .collect(Collectors.joining(", "));
        String key = joinKeyNames("", ", ");
        List<String> statements = new ArrayList<>();
        statements.add("CREATE TABLE IF NOT EXISTS %s (%s, %s, PRIMARY KEY (%s))"
                .formatted(baseName, layout.key().getColumnDefinitions(), definitions, key));
        for (int viewIndex = 0; viewIndex < layout.viewCount(); viewIndex++) {
            String viewKey = getColumnName(viewIndex);
            String filter = viewKey + " IS NOT NULL AND " + joinKeyNames(" IS NOT NULL", " AND ");
            statements.add("CREATE MATERIALIZED VIEW IF NOT EXISTS %s AS SELECT * FROM %s WHERE %s PRIMARY KEY (%s, %s)"
                    .formatted(getTableName(viewIndex), baseName, filter, viewKey, key));
        }
        return statements;
    }

    /** The bind markers are the columns from {@code firstColumn} to before {@code endColumn}, then the key. */
    String formatUpdate(int firstColumn, int endColumn) {
        return "UPDATE %s SET %s WHERE %s"
                .formatted(baseName, joinColumnNames(firstColumn, endColumn, " = ?"), joinKeyNames(" = ?", " AND "));
    }

    String formatRowRead() {
        return formatSelect(BASE_TABLE) + joinKeyNames(" = ?", " AND ");
    }

    /** Selects a partition of the first view. */
    String formatPageRead() {
        return formatSelect(0) + getColumnName(0) + " = ?";
    }

    /** Selects an inclusive token range. */
    String formatScan(int viewIndex) {
        String token = "token(" + (viewIndex == BASE_TABLE ? "id" : getColumnName(viewIndex)) + ")";
        return formatSelect(viewIndex) + token + " >= ? AND " + token + " <= ?";
    }

    String getTableName(int viewIndex) {
        return viewIndex == BASE_TABLE ? baseName : baseName + "_by_" + getColumnName(viewIndex);
    }

    private String formatSelect(int viewIndex) {
        String columns = joinColumnNames(0, layout.getColumnCount(), "");
        return "SELECT %s, %s FROM %s WHERE ".formatted(columns, joinKeyNames("", ", "), getTableName(viewIndex));
    }

    private String joinKeyNames(String suffix, String delimiter) {
        return layout.key().getColumnNames().stream().map(name -> name + suffix).collect(Collectors.joining(delimiter));
    }

    private static String joinColumnNames(int firstColumn, int endColumn, String suffix) {
        return IntStream.range(firstColumn, endColumn)
                .mapToObj(column -> getColumnName(column) + suffix)
                .collect(Collectors.joining(", "));
    }

    private static String getColumnName(int column) {
        return "c" + column;
    }
}
