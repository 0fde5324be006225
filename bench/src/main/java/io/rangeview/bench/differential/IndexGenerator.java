package io.rangeview.bench.differential;

import io.rangeview.bench.differential.RandomColumn.Role;
import io.rangeview.bench.differential.ValueType.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Generates indexes of one table, and queries that use them. A few of both are invalid. */
final class IndexGenerator {
    /** Cassandra's default limit of storage-attached indexes for a table. */
    private static final int MAX_INDEX_COUNT = 10;

    private final RandomTable table;
    private final Choices choices;
    private final ClauseGenerator clauses;
    private final List<Target> targets = new ArrayList<>();

    /** @param part the function around the column in {@code CREATE INDEX}, or the empty text */
    private record Target(RandomColumn column, String part) {}

    IndexGenerator(RandomTable table, Choices choices) {
        this.table = table;
        this.choices = choices;
        this.clauses = new ClauseGenerator(table, choices);
        for (RandomColumn column : table.listColumns(Role.values())) {
            choices.pickSubset(listParts(column.type()), column.name().equals("number") ? 100 : 75)
                    .forEach(part -> targets.add(new Target(column, part)));
        }
        targets.subList(Math.min(targets.size(), MAX_INDEX_COUNT), targets.size())
                .clear();
    }

    List<String> generateDefinitions() {
        // Cassandra has no storage-attached index of blobs.
        boolean hasBlob = targets.stream()
                .anyMatch(target -> target.column().type().name().contains("blob"));
        String using = hasBlob ? "" : choices.pickText("", " USING 'sai'");
        return targets.stream()
                .map(target -> target.part().isEmpty()
                        ? target.column().name()
                        : target.part() + "(" + target.column().name() + ")")
                .map(target -> "CREATE INDEX ON " + table.getName() + " (" + target + ")" + using)
                .toList();
    }

    String formatMetadataQuery(String keyspace) {
        return "SELECT * FROM system_schema.indexes WHERE keyspace_name = '" + keyspace + "' AND table_name = '"
                + table.getName() + "'";
    }

    Step generateQuery() {
        List<String> restrictions = new ArrayList<>();
        Set<RandomColumn> columns = new HashSet<>();
        for (Target target :
                choices.generateList(1, choices.isChosen(25) ? 2 : 1, () -> choices.pickElement(targets))) {
            if (columns.add(target.column())) {
                restrictions.add(generateRestriction(target));
            }
        }
        List<RandomColumn> partitionKey = table.listColumns(Role.PARTITION_KEY);
        int percentile = choices.pickNumber(0, 99);
        if (percentile < 15) {
            restrictions.addAll(clauses.generateEqualities(
                    partitionKey.stream().filter(columns::add).toList(), 0));
        } else if (percentile < 25 && partitionKey.stream().noneMatch(columns::contains)) {
            restrictions.add("token(" + RandomColumn.joinNames(partitionKey) + ")" + choices.pickText(" > 0", " <= 0"));
        } else if (percentile < 35
                && columns.stream().noneMatch(column -> column.name().equals("number"))) {
            restrictions.add("number = " + clauses.generateOperand(ValueTypes.INT));
        }
        String query = "SELECT " + choices.pickText("*", "*", "JSON *", "count(*)") + " FROM " + table.getName()
                + table.formatVersionComment()
                + " WHERE " + String.join(" AND ", restrictions)
                + choices.pickText("", "", "", " LIMIT 2", " PER PARTITION LIMIT 1")
                + (choices.isChosen(30) ? " ALLOW FILTERING" : "");
        return new Step(Step.Kind.STATEMENT, List.of(query), choices.isChosen(30), 0);
    }

    private String generateRestriction(Target target) {
        RandomColumn column = target.column();
        List<ValueType> subtypes = column.type().subtypes();
        return column.name()
                + switch (target.part()) {
                    case "keys" -> " CONTAINS KEY " + clauses.generateOperand(subtypes.getFirst());
                    case "values" -> " CONTAINS " + clauses.generateOperand(subtypes.getLast());
                    case "entries" ->
                        "[" + clauses.generateOperand(subtypes.getFirst()) + "] = "
                                + clauses.generateOperand(subtypes.getLast());
                    default ->
                        " = "
                                + (column.isKey()
                                        ? column.generateOperand(choices)
                                        : clauses.generateOperand(column.type()));
                };
    }

    private static List<String> listParts(ValueType type) {
        if (!type.isCollection()) {
            return List.of("");
        }
        if (!type.isMultiCell()) {
            return List.of("full");
        }
        return type.kind() == Kind.MAP ? List.of("keys", "values", "entries") : List.of("values");
    }
}
