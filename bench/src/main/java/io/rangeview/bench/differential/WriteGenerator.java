package io.rangeview.bench.differential;

import io.rangeview.bench.differential.RandomColumn.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates {@code INSERT}, {@code UPDATE} and {@code DELETE} statements on one table. */
final class WriteGenerator {
    /**
     * The choices that the statements of a batch share.
     *
     * @param partitionKey a value for each partition key column, or empty for random ones
     * @param isInConditionalRequest whether this statement or another of its batch has a condition
     * @param isAlone whether the statement is not in a batch
     * @param timestampMicros the operand of {@code USING TIMESTAMP}, or 0 for none
     * @param ttlSeconds the operand of {@code USING TTL}, or -1 for none
     */
    record Options(
            List<ValueType.Value> partitionKey,
            boolean isConditional,
            boolean isInConditionalRequest,
            boolean isAlone,
            int timestampMicros,
            int ttlSeconds) {
        /** Returns the probability that a key column is restricted by {@code IN}. */
        int getInPercent() {
            return isInConditionalRequest ? 0 : 12;
        }
    }

    private final RandomTable table;
    private final Choices choices;
    private final ClauseGenerator clauses;
    private final Options options;

    WriteGenerator(RandomTable table, Choices choices, Options options) {
        this.table = table;
        this.choices = choices;
        this.clauses = new ClauseGenerator(table, choices);
        this.options = options;
    }

    String generateWrite() {
        int percentile = choices.pickNumber(0, 99);
        if (percentile < 30) {
            return generateInsert();
        }
        if (percentile < 78) {
            return generateUpdate();
        }
        return percentile < 90 ? generateCellDeletion() : generateRowDeletion();
    }

    String generateInsert() {
        List<RandomColumn> cells = choices.pickSubset(table.listCellColumns(), 70);
        List<RandomColumn> key = table.listColumns(Role.PARTITION_KEY);
        if (!table.listColumns(Role.STATIC).isEmpty() && !options.isInConditionalRequest() && choices.isChosen(15)) {
            cells = table.listColumns(Role.STATIC);
        } else {
            key = table.listKeyColumns();
        }
        List<RandomColumn> columns = Stream.concat(key.stream(), cells.stream()).toList();
        String content = choices.isChosen(20) ? generateJson(columns) : generateValues(columns);
        return "INSERT INTO " + table.getName() + content + (options.isConditional() ? " IF NOT EXISTS" : "")
                + formatUsing(true);
    }

    private String generateValues(List<RandomColumn> columns) {
        return columns.stream()
                .map(column -> column.isKey()
                        ? column.formatOperand(generateValue(column))
                        : clauses.generateCellOperand(column))
                .collect(Collectors.joining(", ", " (" + RandomColumn.joinNames(columns) + ") VALUES (", ")"));
    }

    private String generateJson(List<RandomColumn> columns) {
        String json = columns.stream()
                .map(column ->
                        '"' + column.name() + "\": " + generateValue(column).json())
                .collect(Collectors.joining(", ", "{", "}"));
        return " JSON " + Step.markValue(ClauseGenerator.quoteText(json))
                + choices.pickText("", " DEFAULT NULL", " DEFAULT UNSET");
    }

    private String generateUpdate() {
        List<RandomColumn> columns = pickChangedColumns();
        ValueType firstType = columns.getFirst().type();
        if (options.isAlone()
                && options.timestampMicros() == 0
                && firstType.isCollection()
                && firstType.isMultiCell()
                && choices.isChosen(25)) {
            columns = List.of(columns.getFirst(), columns.getFirst());
        }
        List<String> assignments =
                columns.stream().map(clauses::generateAssignment).toList();
        return "UPDATE " + table.getName() + formatUsing(true) + " SET " + String.join(", ", assignments)
                + generateRowClauses(columns);
    }

    private String generateCellDeletion() {
        List<RandomColumn> columns = pickChangedColumns();
        List<String> targets =
                columns.stream().map(clauses::generateDeletionTarget).toList();
        return "DELETE " + String.join(", ", targets) + " FROM " + table.getName() + formatUsing(false)
                + generateRowClauses(columns);
    }

    private String generateRowDeletion() {
        String prefix = "DELETE FROM " + table.getName() + formatUsing(false);
        if (choices.isChosen(options.isConditional() ? 80 : 40)) {
            return prefix + generateRowClauses(List.of());
        }
        List<String> restrictions = generatePartitionRestrictions();
        restrictions.addAll(clauses.generateClusteringRange(options.getInPercent()));
        return prefix + " WHERE " + String.join(" AND ", restrictions) + generateCondition(pickCellColumns());
    }

    /** Returns the {@code WHERE} and {@code IF} clauses of a statement on {@code changedColumns} of whole rows. */
    private String generateRowClauses(List<RandomColumn> changedColumns) {
        // A failed test for the existence of static cells may show another row than in Cassandra.
        boolean changesStaticColumn = changedColumns.stream().anyMatch(column -> column.role() == Role.STATIC);
        List<RandomColumn> testedColumns = !changesStaticColumn && choices.isChosen(25) ? List.of() : pickCellColumns();
        List<RandomColumn> columns = new ArrayList<>(changedColumns);
        columns.addAll(options.isConditional() ? testedColumns : List.of());
        boolean isStaticOnly =
                !changedColumns.isEmpty() && columns.stream().allMatch(column -> column.role() == Role.STATIC);
        List<String> restrictions = generatePartitionRestrictions();
        if (!isStaticOnly || choices.isChosen(options.getInPercent() / 3)) {
            // Cassandra would append to a static list once for each row.
            int inPercent = changesStaticColumn ? 0 : options.getInPercent();
            restrictions.addAll(clauses.generateEqualities(table.listColumns(Role.CLUSTERING), inPercent));
        }
        return " WHERE " + String.join(" AND ", restrictions) + generateCondition(testedColumns);
    }

    private List<String> generatePartitionRestrictions() {
        List<RandomColumn> key = table.listColumns(Role.PARTITION_KEY);
        if (options.partitionKey().isEmpty()) {
            return clauses.generateEqualities(key, options.getInPercent());
        }
        return key.stream()
                .map(column -> column.name() + " = " + column.formatOperand(generateValue(column)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private String generateCondition(List<RandomColumn> columns) {
        if (!options.isConditional()) {
            return "";
        }
        return columns.isEmpty()
                ? " IF EXISTS"
                : columns.stream().map(clauses::generateComparison).collect(Collectors.joining(" AND ", " IF ", ""));
    }

    private ValueType.Value generateValue(RandomColumn column) {
        return column.role() == Role.PARTITION_KEY && !options.partitionKey().isEmpty()
                ? options.partitionKey()
                        .get(table.listColumns(Role.PARTITION_KEY).indexOf(column))
                : column.generateValue(choices);
    }

    /** In a conditional write, Cassandra does not read the lists of a row that has no condition on its own cells. */
    private List<RandomColumn> pickChangedColumns() {
        boolean avoidsLists = options.isInConditionalRequest()
                && (!options.isAlone() || !table.listColumns(Role.STATIC).isEmpty());
        return Stream.generate(this::pickCellColumns)
                .filter(columns -> !avoidsLists
                        || columns.stream().noneMatch(column -> column.type().kind() == ValueType.Kind.LIST))
                .findFirst()
                .orElseThrow();
    }

    private List<RandomColumn> pickCellColumns() {
        List<RandomColumn> columns = choices.shuffleElements(table.listCellColumns());
        return columns.subList(0, choices.isChosen(60) ? 1 : 2);
    }

    private String formatUsing(boolean allowsTtl) {
        StringJoiner clause = new StringJoiner(" AND ", " USING ", "").setEmptyValue("");
        if (options.timestampMicros() != 0) {
            clause.add("TIMESTAMP " + Step.markValue(String.valueOf(options.timestampMicros())));
        }
        if (allowsTtl && options.ttlSeconds() >= 0) {
            clause.add("TTL " + Step.markValue(String.valueOf(options.ttlSeconds())));
        }
        return clause.toString();
    }
}
