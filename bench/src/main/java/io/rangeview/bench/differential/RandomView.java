package io.rangeview.bench.differential;

import io.rangeview.bench.differential.RandomColumn.Role;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A view of a {@link RandomTable}. It may have several non-key columns in its key, nullable clustering columns and a filter, which Cassandra refuses.
 *
 * @param columnNames the selected columns, those that must not be null first
 * @param keyColumnCount the number of {@code columnNames} that must not be null
 * @param filter a restriction of the base table, or the empty string
 */
public record RandomView(
        String name, String tableName, String definition, List<String> columnNames, int keyColumnCount, String filter) {
    static RandomView generateView(String name, RandomTable table, Choices choices) {
        List<RandomColumn> cells = listPermanentCells(table);
        List<RandomColumn> candidates =
                cells.stream().filter(RandomView::canBeKey).toList();
        List<RandomColumn> unorderedKey = choices.pickSubset(candidates, 45);
        unorderedKey.addAll(table.listKeyColumns());
        List<RandomColumn> key = choices.shuffleElements(unorderedKey);
        int partitionKeySize = choices.pickNumber(1, Math.min(2, key.size()));
        List<RandomColumn> clustering = key.subList(partitionKeySize, key.size());
        List<RandomColumn> requiredKey = new ArrayList<>(key);
        requiredKey.removeAll(choices.pickSubset(clustering, 50));
        Set<RandomColumn> columns = new LinkedHashSet<>(requiredKey);
        columns.addAll(key);
        columns.addAll(choices.pickSubset(cells, 65));

        String filter = String.join(" AND ", generateFilters(table, cells, key, choices));
        String restrictions = requiredKey.stream()
                .map(column -> column.name() + " IS NOT NULL")
                .collect(Collectors.joining(" AND "));
        String definition = "CREATE MATERIALIZED VIEW " + name + " AS SELECT "
                + RandomColumn.joinNames(List.copyOf(columns))
                + " FROM " + table.getName() + " WHERE " + restrictions + (filter.isEmpty() ? "" : " AND " + filter)
                + " "
                + RandomTable.formatPrimaryKey(key.subList(0, partitionKeySize), clustering)
                + " WITH buckets = " + choices.pickText("1", "1", "3") + " AND large_cells = "
                + choices.pickText("'copy'", "'reference'") + RandomTable.generateOrder(clustering, choices);
        return new RandomView(
                name,
                table.getName(),
                definition,
                columns.stream().map(RandomColumn::name).toList(),
                requiredKey.size(),
                filter);
    }

    /** Returns the regular columns that no step drops. */
    static List<RandomColumn> listPermanentCells(RandomTable table) {
        return table.listColumns(Role.REGULAR).stream()
                .filter(column -> !column.name().startsWith("added"))
                .toList();
    }

    static boolean canBeKey(RandomColumn column) {
        return !column.type().isMultiCell() && !column.type().name().equals("duration");
    }

    static List<String> generateFilters(
            RandomTable table, List<RandomColumn> cells, List<RandomColumn> key, Choices choices) {
        List<String> filters = new ArrayList<>();
        if (choices.isChosen(40)) {
            filters.add("number " + choices.pickText("= 1", ">= 1", "< abs(-2)", "IN (0, 2)", "NOT IN (0, 2)", "!= 1"));
        }
        List<RandomColumn> nullableCells =
                cells.stream().filter(column -> !key.contains(column)).toList();
        if (!nullableCells.isEmpty() && choices.isChosen(40)) {
            filters.add(choices.pickElement(nullableCells).name() + " IS NULL");
        }
        if (choices.isChosen(30)) {
            List<String> restrictions = new ClauseGenerator(table, choices).generateClusteringRange(50);
            restrictions.forEach(restriction -> filters.add(Step.formatWithLiterals(restriction)));
        }
        return filters;
    }
}
