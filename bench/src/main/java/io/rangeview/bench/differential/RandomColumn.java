package io.rangeview.bench.differential;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** @param keyValues for a key column, the values that statements use; otherwise empty */
record RandomColumn(String name, ValueType type, Role role, List<ValueType.Value> keyValues) {
    enum Role {
        PARTITION_KEY,
        CLUSTERING,
        STATIC,
        REGULAR
    }

    static RandomColumn generateKeyColumn(String name, Role role, Choices choices) {
        ValueType type = ValueTypes.generateKeyType(choices);
        int valueCount = role == Role.PARTITION_KEY ? 2 : 3;
        // Cassandra fails with a ClassCastException on the literal {} for a descending map.
        List<ValueType.Value> values = Stream.generate(() -> type.generateValue(choices))
                .filter(value ->
                        type.kind() != ValueType.Kind.MAP || !value.literal().equals("{}"))
                .limit(valueCount)
                .toList();
        return new RandomColumn(name, type, role, values);
    }

    static RandomColumn generateCellColumn(String name, Role role, Choices choices) {
        return new RandomColumn(name, ValueTypes.generateColumnType(choices), role, List.of());
    }

    boolean isKey() {
        return !keyValues.isEmpty();
    }

    ValueType.Value generateValue(Choices choices) {
        if (isKey()) {
            return choices.pickElement(keyValues);
        }
        return choices.isChosen(10) ? ValueType.Value.NULL : type.generateValue(choices);
    }

    /** Returns a value that a prepared statement binds. */
    String generateOperand(Choices choices) {
        return formatOperand(generateValue(choices));
    }

    /** Cassandra also does not sort a bound set or map of a descending column. */
    String formatOperand(ValueType.Value value) {
        return role == Role.CLUSTERING && value.literal().startsWith("{")
                ? value.literal()
                : Step.markValue(value.literal());
    }

    String formatDefinition() {
        return name + " " + type.name() + (role == Role.STATIC ? " STATIC" : "");
    }

    static String joinNames(List<RandomColumn> columns) {
        return columns.stream().map(RandomColumn::name).collect(Collectors.joining(", "));
    }
}
