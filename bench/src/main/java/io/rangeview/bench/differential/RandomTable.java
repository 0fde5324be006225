package io.rangeview.bench.differential;

import io.rangeview.bench.differential.RandomColumn.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A table with random key, static and regular columns. Every table has the {@code int} column {@code number}. */
final class RandomTable {
    private final String name;
    private final List<RandomColumn> columns = new ArrayList<>();
    private int alterationCount;

    RandomTable(String name, Choices choices) {
        this.name = name;
        for (int index = choices.isChosen(25) ? 2 : 1; index > 0; index--) {
            columns.add(RandomColumn.generateKeyColumn("p" + index, Role.PARTITION_KEY, choices));
        }
        int clusteringCount = choices.pickNumber(0, 2);
        for (int index = 0; index < clusteringCount; index++) {
            columns.add(RandomColumn.generateKeyColumn("c" + index, Role.CLUSTERING, choices));
        }
        for (int index = clusteringCount == 0 ? 0 : choices.pickNumber(0, 2); index > 0; index--) {
            columns.add(RandomColumn.generateCellColumn("s" + index, Role.STATIC, choices));
        }
        columns.add(new RandomColumn("number", ValueTypes.INT, Role.REGULAR, List.of()));
        if (choices.isChosen(25)) {
            columns.add(new RandomColumn("note", ValueTypes.LONG_TEXT, Role.REGULAR, List.of()));
        }
        for (int index = choices.pickNumber(1, 4); index > 0; index--) {
            columns.add(RandomColumn.generateCellColumn("v" + index, Role.REGULAR, choices));
        }
    }

    String getName() {
        return name;
    }

    List<RandomColumn> listColumns(Role... roles) {
        return columns.stream()
                .filter(column -> List.of(roles).contains(column.role()))
                .toList();
    }

    List<RandomColumn> listKeyColumns() {
        return listColumns(Role.PARTITION_KEY, Role.CLUSTERING);
    }

    List<RandomColumn> listCellColumns() {
        return listColumns(Role.STATIC, Role.REGULAR);
    }

    String generateDefinition(Choices choices, int defaultTtlSeconds) {
        String definitions =
                columns.stream().map(RandomColumn::formatDefinition).collect(Collectors.joining(", "));
        List<RandomColumn> clustering = listColumns(Role.CLUSTERING);
        return "CREATE TABLE " + name + " (" + definitions + ", "
                + formatPrimaryKey(listColumns(Role.PARTITION_KEY), clustering) + ") WITH default_time_to_live = "
                + defaultTtlSeconds + generateOrder(clustering, choices);
    }

    /** Adds a column, or drops the column that was added last. */
    String generateAlteration(Choices choices) {
        alterationCount++;
        // Cassandra cannot drop a column of a user type that is not frozen.
        if (columns.getLast().name().startsWith("added")
                && columns.getLast().type().kind() != ValueType.Kind.USER
                && choices.isChosen(50)) {
            return "ALTER TABLE " + name + " DROP " + columns.removeLast().name();
        }
        Role role = !listColumns(Role.CLUSTERING).isEmpty() && choices.isChosen(25) ? Role.STATIC : Role.REGULAR;
        columns.add(RandomColumn.generateCellColumn("added" + alterationCount, role, choices));
        return "ALTER TABLE " + name + " ADD " + columns.getLast().formatDefinition();
    }

    /** Makes the driver prepare a query again after a schema change, which protocol version 4 cannot signal. */
    String formatVersionComment() {
        return " /* " + alterationCount + " */";
    }

    /** Returns a query for every value with its timestamp and TTL. */
    String formatContentQuery() {
        StringBuilder selectors = new StringBuilder(RandomColumn.joinNames(columns));
        for (RandomColumn column : listCellColumns()) {
            selectors.append(", maxwritetime(%1$s), ttl(%1$s)".formatted(column.name()));
        }
        return "SELECT " + selectors + " FROM " + name;
    }

    static String formatPrimaryKey(List<RandomColumn> partitionKey, List<RandomColumn> clustering) {
        return "PRIMARY KEY ((" + RandomColumn.joinNames(partitionKey) + ")" + (clustering.isEmpty() ? "" : ", ")
                + RandomColumn.joinNames(clustering) + ")";
    }

    static String generateOrder(List<RandomColumn> clustering, Choices choices) {
        if (clustering.isEmpty()) {
            return "";
        }
        return clustering.stream()
                .map(column -> column.name() + choices.pickText(" ASC", " DESC"))
                .collect(Collectors.joining(", ", " AND CLUSTERING ORDER BY (", ")"));
    }
}
