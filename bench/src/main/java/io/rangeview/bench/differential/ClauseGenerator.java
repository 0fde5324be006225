package io.rangeview.bench.differential;

import io.rangeview.bench.differential.RandomColumn.Role;
import io.rangeview.bench.differential.ValueType.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates restrictions, assignments and conditions on one table. A few of them are invalid. */
record ClauseGenerator(RandomTable table, Choices choices) {
    /** Restricts each of {@code columns} by {@code =}, or with probability {@code inPercent} by {@code IN}. */
    List<String> generateEqualities(List<RandomColumn> columns, int inPercent) {
        List<String> restrictions = new ArrayList<>();
        for (RandomColumn column : columns) {
            restrictions.add(column.name()
                    + (choices.isChosen(inPercent)
                            ? generateInList(() -> column.generateOperand(choices))
                            : " = " + column.generateOperand(choices)));
        }
        return restrictions;
    }

    /** Restricts a prefix of the clustering columns, and maybe a slice of the next ones. */
    List<String> generateClusteringRange(int inPercent) {
        List<RandomColumn> clustering = table.listColumns(Role.CLUSTERING);
        int prefixLength = choices.pickNumber(0, clustering.size());
        List<String> restrictions = generateEqualities(clustering.subList(0, prefixLength), inPercent);
        if (prefixLength == clustering.size()) {
            return restrictions;
        }
        boolean isTuple = choices.isChosen(25);
        for (String operator : choices.pickSubset(List.of(" >", " <"), 55)) {
            List<RandomColumn> columns = clustering.subList(
                    prefixLength, isTuple ? choices.pickNumber(prefixLength + 1, clustering.size()) : prefixLength + 1);
            String values = columns.stream()
                    .map(column -> column.generateOperand(choices))
                    .collect(Collectors.joining(", "));
            restrictions.add((isTuple ? "(%s)%s (%s)" : "%s%s %s")
                    .formatted(RandomColumn.joinNames(columns), operator + choices.pickText("", "="), values));
        }
        return restrictions;
    }

    String generateAssignment(RandomColumn column) {
        ValueType type = column.type();
        String name = column.name();
        if (!canChangeParts(type) || choices.isChosen(20)) {
            return name + " = " + generateCellOperand(column);
        }
        if (type.kind() == Kind.USER || (type.kind() != Kind.SET && choices.isChosen(30))) {
            Part part = generatePart(column);
            return part.text() + " = "
                    + (choices.isChosen(15)
                            ? Step.markValue(type.kind() == Kind.LIST ? "null" : choices.pickText("null", Step.UNSET))
                            : generateOperand(part.type()));
        }
        if (choices.isChosen(30)) {
            ValueType removedType = type.kind() == Kind.MAP
                    ? ValueType.ofParameters(Kind.SET, type.subtypes().getFirst())
                    : type;
            return choices.pickText(name + " = " + name + " - ", name + " -= ") + generateOperand(removedType);
        }
        if (type.kind() == Kind.LIST && choices.isChosen(35)) {
            return name + " = " + generateOperand(type) + " + " + name;
        }
        return choices.pickText(name + " = " + name + " + ", name + " += ")
                + (type.kind() == Kind.LIST ? column.generateOperand(choices) : generateCellOperand(column));
    }

    String generateCellOperand(RandomColumn column) {
        if (choices.isChosen(6)) {
            return "fromJson("
                    + Step.markValue(quoteText(column.generateValue(choices).json())) + ")";
        }
        return choices.isChosen(5) ? Step.markValue(Step.UNSET) : column.generateOperand(choices);
    }

    String generateDeletionTarget(RandomColumn column) {
        return canChangeParts(column.type()) && choices.isChosen(60)
                ? generatePart(column).text()
                : column.name();
    }

    /** Returns a comparison for an {@code IF} clause. */
    String generateComparison(RandomColumn column) {
        ValueType type = column.type();
        if (type.isCollection() && choices.isChosen(25)) {
            return generateContains(column);
        }
        // Cassandra compares the values of a map as if they had the type of its keys.
        boolean hasParts = type.kind() == Kind.LIST
                || type.kind() == Kind.USER
                || (type.kind() == Kind.MAP
                        && type.subtypes().getFirst().equals(type.subtypes().getLast()));
        Part part = hasParts && choices.isChosen(40) ? generatePart(column) : new Part(column.name(), type);
        Supplier<String> operands = () -> choices.isChosen(25) ? Step.markValue("null") : generateOperand(part.type());
        return part.text()
                + switch (choices.pickNumber(0, 5)) {
                    case 0 -> generateInList(operands);
                    case 4, 5 -> choices.pickText(" < ", " <= ", " > ", " >= ") + generateBound(part.type());
                    default -> choices.pickText(" = ", " != ") + operands.get();
                };
    }

    String generateContains(RandomColumn column) {
        List<ValueType> subtypes = column.type().subtypes();
        return column.type().kind() == Kind.MAP && choices.isChosen(50)
                ? column.name() + " CONTAINS KEY " + generateOperand(subtypes.getFirst())
                : column.name() + " CONTAINS " + generateOperand(subtypes.getLast());
    }

    /** An element or field, as in {@code column[1]}. */
    record Part(String text, ValueType type) {}

    Part generatePart(RandomColumn column) {
        ValueType type = column.type();
        if (type.kind() == Kind.USER) {
            int index = choices.pickNumber(0, type.labels().size() - 1);
            return new Part(
                    column.name() + "." + type.labels().get(index),
                    type.subtypes().get(index));
        }
        String key = type.kind() == Kind.LIST
                ? Step.markValue(choices.pickText("0", "0", "1", "2"))
                : generateOperand(type.subtypes().getFirst());
        return new Part(column.name() + "[" + key + "]", type.subtypes().getLast());
    }

    String generateOperand(ValueType type) {
        return Step.markValue(type.generateLiteral(choices));
    }

    static String quoteText(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    /** Cassandra refuses some empty collections as bounds. */
    private String generateBound(ValueType type) {
        return Stream.generate(() -> generateOperand(type))
                .filter(operand -> !operand.matches(".(\\[]|\\{})."))
                .findFirst()
                .orElseThrow();
    }

    private boolean canChangeParts(ValueType type) {
        return type.isMultiCell() || (type.isCollection() && choices.isChosen(5));
    }

    private String generateInList(Supplier<String> operands) {
        return " IN (" + String.join(", ", choices.generateList(choices.isChosen(10) ? 0 : 1, 3, operands)) + ")";
    }
}
