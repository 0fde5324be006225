package io.rangeview.bench.differential;

import io.rangeview.bench.differential.RandomColumn.Role;
import io.rangeview.bench.differential.ValueType.Kind;
import java.util.List;

/** Generates queries of one table. With {@code selectsAllCells}, each selects every column. */
record SelectGenerator(RandomTable table, Choices choices, boolean selectsAllCells) {
    String generateSelect() {
        ClauseGenerator clauses = new ClauseGenerator(table, choices);
        List<RandomColumn> partitionKey = table.listColumns(Role.PARTITION_KEY);
        boolean isScan = choices.isChosen(35);
        List<String> restrictions = clauses.generateEqualities(isScan ? List.of() : partitionKey, 20);
        String limit = choices.isChosen(25) ? " LIMIT " + Step.markValue(choices.pickText("1", "2", "5")) : "";
        if (!selectsAllCells && choices.isChosen(8)) {
            return formatSelect(
                            "DISTINCT " + RandomColumn.joinNames(table.listColumns(Role.PARTITION_KEY, Role.STATIC)),
                            restrictions)
                    + limit;
        }
        if (!isScan || choices.isChosen(20)) {
            restrictions.addAll(clauses.generateClusteringRange(15));
        }
        if (choices.isChosen(30)) {
            restrictions.add(generateFilter(clauses));
        }
        if (!selectsAllCells && choices.isChosen(15)) {
            return generateAggregation(restrictions) + limit + " ALLOW FILTERING";
        }
        List<RandomColumn> clustering = table.listColumns(Role.CLUSTERING);
        boolean isOnePartition =
                !isScan && restrictions.stream().noneMatch(restriction -> restriction.matches("p. IN .*"));
        String order = isOnePartition && !clustering.isEmpty() && choices.isChosen(40)
                ? " ORDER BY " + clustering.getFirst().name() + choices.pickText(" ASC", " DESC")
                : "";
        String partitionLimit = choices.isChosen(15) ? " PER PARTITION LIMIT " + choices.pickNumber(1, 2) : "";
        String selectors = selectsAllCells || choices.isChosen(40)
                ? "*"
                : "number, " + String.join(", ", choices.generateList(1, 3, () -> generateSelector(clauses)));
        return formatSelect((choices.isChosen(25) ? "JSON " : "") + selectors, restrictions)
                + order
                + partitionLimit
                + limit
                + (choices.isChosen(90) ? " ALLOW FILTERING" : "");
    }

    private String generateAggregation(List<String> restrictions) {
        List<RandomColumn> key = table.listKeyColumns();
        List<RandomColumn> groupKey = choices.isChosen(40)
                ? List.of()
                : key.subList(
                        0,
                        choices.pickNumber(table.listColumns(Role.PARTITION_KEY).size(), key.size()));
        String aggregates = "count(*), sum(number), avg(number), min(number), max(number), count("
                + choices.pickElement(table.listCellColumns()).name() + ")";
        String names = RandomColumn.joinNames(groupKey);
        return groupKey.isEmpty()
                ? formatSelect(aggregates, restrictions)
                : formatSelect(names + ", " + aggregates, restrictions) + " GROUP BY " + names;
    }

    /** Avoids {@code CONTAINS} on a static column, for which Cassandra can return the wrong rows. */
    private String generateFilter(ClauseGenerator clauses) {
        RandomColumn column = choices.pickElement(table.listCellColumns().stream()
                .filter(cell -> cell.role() == Role.REGULAR || !cell.type().isCollection())
                .toList());
        if (column.type().isCollection() && (column.type().isMultiCell() || choices.isChosen(50))) {
            return clauses.generateContains(column);
        }
        return column.name() + choices.pickText(" = ", " < ", " >= ") + clauses.generateOperand(column.type());
    }

    private String generateSelector(ClauseGenerator clauses) {
        RandomColumn column = choices.pickElement(table.listColumns(Role.values()));
        Kind kind = column.type().kind();
        // Cassandra finds no overload of some functions for a descending column.
        if (choices.isChosen(25) || (column.role() == Role.CLUSTERING && (kind == Kind.LIST || kind == Kind.SCALAR))) {
            return choices.pickText(column.name(), "toJson(" + column.name() + ")");
        }
        return switch (kind) {
            case SCALAR -> generateComputation(column).formatted(column.name()) + " AS result";
            case LIST ->
                choices.pickText("collection_count(%s)", "collection_max(%s)").formatted(column.name());
            case SET, MAP, USER ->
                Step.formatWithLiterals(clauses.generatePart(column).text()) + " AS part";
            case TUPLE -> column.name();
        };
    }

    /** Avoids arithmetic on decimals, whose results have another scale in Cassandra. */
    private String generateComputation(RandomColumn column) {
        return choices.isChosen(50) || column.type().name().equals("decimal")
                ? choices.pickText("cast(%s AS text)", "cast(%s AS int)", "cast(%s AS double)", "abs(%s)")
                : choices.pickText("%s + number", "%s * 2", "-(%s)");
    }

    private String formatSelect(String selectors, List<String> restrictions) {
        return "SELECT " + selectors + " FROM " + table.getName() + table.formatVersionComment()
                + (restrictions.isEmpty() ? "" : " WHERE " + String.join(" AND ", restrictions));
    }
}
