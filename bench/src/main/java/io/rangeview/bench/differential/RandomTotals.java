package io.rangeview.bench.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An aggregate view of a {@link RandomTable}, and a plain view with the rows of its groups.
 *
 * @param rowView has the group's columns first in its key, in the same order
 * @param groupQuery selects from {@code rowView} what {@code query} must return
 */
public record RandomTotals(String name, String definition, String query, RandomView rowView, String groupQuery) {
    private static final List<String> SUMMED_TYPES = List.of("tinyint", "smallint", "int", "bigint", "varint");

    static RandomTotals generateTotals(String name, RandomTable table, Choices choices) {
        List<RandomColumn> cells = RandomView.listPermanentCells(table);
        List<RandomColumn> candidates = new ArrayList<>(table.listKeyColumns());
        cells.stream().filter(RandomView::canBeKey).forEach(candidates::add);
        List<RandomColumn> group =
                choices.shuffleElements(candidates).subList(0, choices.pickNumber(1, Math.min(3, candidates.size())));
        int partitionKeySize = choices.pickNumber(1, Math.min(2, group.size()));
        List<RandomColumn> partitionKey = group.subList(0, partitionKeySize);
        List<RandomColumn> clustering = group.subList(partitionKeySize, group.size());
        List<RandomColumn> rowClustering = Stream.concat(clustering.stream(), table.listKeyColumns().stream())
                .filter(column -> !partitionKey.contains(column))
                .distinct()
                .toList();

        List<String> restrictions = Stream.concat(partitionKey.stream(), choices.pickSubset(clustering, 50).stream())
                .map(column -> column.name() + " IS NOT NULL")
                .collect(Collectors.toCollection(ArrayList::new));
        restrictions.addAll(RandomView.generateFilters(table, cells, group, choices));
        String source = " FROM " + table.getName() + " WHERE " + String.join(" AND ", restrictions) + " ";
        String order = RandomTable.generateOrder(clustering, choices);
        String options = " WITH max_staleness = '8s'" + order;

        List<String> aggregates = new ArrayList<>(List.of("count(*) AS total0"));
        List<String> groupSelectors = new ArrayList<>(List.of("count(*)"));
        for (RandomColumn column : cells) {
            aggregates.add("count(" + column.name() + ") AS total" + aggregates.size());
            groupSelectors.add("count(" + column.name() + ")");
            if (SUMMED_TYPES.contains(column.type().name())) {
                aggregates.add("sum(" + column.name() + ") AS total" + aggregates.size());
                groupSelectors.add("sum(CAST(" + column.name() + " AS varint))");
            }
        }
        String groupNames = RandomColumn.joinNames(group);
        String rowViewName = name + "_rows";
        String rowDefinition = "CREATE MATERIALIZED VIEW " + rowViewName + " AS SELECT " + RandomColumn.joinNames(cells)
                + source + RandomTable.formatPrimaryKey(partitionKey, rowClustering) + options;
        return new RandomTotals(
                name,
                "CREATE MATERIALIZED VIEW " + name + " AS SELECT " + String.join(", ", aggregates) + source
                        + "GROUP BY " + groupNames + " " + RandomTable.formatPrimaryKey(partitionKey, clustering)
                        + options,
                IntStream.range(0, aggregates.size())
                        .mapToObj(index -> "total" + index)
                        .collect(Collectors.joining(", ", "SELECT " + groupNames + ", ", " FROM " + name)),
                new RandomView(rowViewName, table.getName(), rowDefinition, List.of("number"), 0, ""),
                "SELECT " + groupNames + ", " + String.join(", ", groupSelectors) + " FROM " + rowViewName
                        + " GROUP BY " + groupNames);
    }
}
