package io.rangeview.table.transaction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Searches for a serial order of whole writes that explains the stored values, the reads and the results of conditions. The order keeps
 * real time, and each client's order on shared rows. A refused write is not in it, and one with an unknown outcome is optional.
 *
 * <p>Two writes of a client have no order in a row where the client overwrites the second again, because nothing can show it.
 */
public record SerialOrderSearch(List<Operation> operations, Map<CellId, String> storedValues) {
    public enum Outcome {
        PENDING,
        APPLIED,
        CONDITION_FAILED,
        REFUSED,
        UNKNOWN
    }

    public record CellId(int partition, int row, int column) {
        @Override
        public String toString() {
            return partition + "." + row + "." + column;
        }
    }

    public static final class Operation {
        public final long client;

        /** Null for a delete. */
        public final String value;

        public final List<CellId> cells;
        public final long issueStep;
        public final List<Integer> deliverySteps = new ArrayList<>();
        public long answerStep = Long.MAX_VALUE;
        public Outcome outcome = Outcome.PENDING;

        /** Null without a condition. */
        public CellId testedCell;

        public String expectedValue;

        /** Those of {@link #cells} that are lists, to which it appends its value. A list's value is the concatenation of its elements. */
        public List<CellId> appendedCells = List.of();

        /** What a read has returned, with null values. A read has no {@link #cells}. */
        public final Map<CellId, String> readValues = new HashMap<>();

        /** Whether it follows its client's earlier writes to its partitions, as in an ordered session. */
        public boolean ordersPartitions;

        public Operation(long client, String value, List<CellId> cells, long issueStep) {
            this.client = client;
            this.value = value;
            this.cells = cells;
            this.issueStep = issueStep;
        }

        @Override
        public String toString() {
            return "client " + client + " sets " + cells + " to " + value
                    + (readValues.isEmpty() ? "" : ", reads " + readValues)
                    + (testedCell == null ? "" : " if " + testedCell + " = " + expectedValue) + ": issued " + issueStep
                    + ", delivered " + deliverySteps + ", " + outcome
                    + (answerStep == Long.MAX_VALUE ? "" : " " + answerStep);
        }
    }

    public boolean hasSerialOrder() {
        return hasSerialSubset(0, List.of());
    }

    /** Tries each choice of the optional operations from {@code index} on. */
    private boolean hasSerialSubset(int index, List<Operation> chosen) {
        if (index == operations.size()) {
            return hasSerialOrder(chosen, Map.of());
        }
        Operation operation = operations.get(index);
        boolean mayLackEffect = operation.outcome != Outcome.APPLIED && operation.outcome != Outcome.CONDITION_FAILED;
        return (mayLackEffect && hasSerialSubset(index + 1, chosen))
                || (operation.outcome != Outcome.REFUSED
                        && hasSerialSubset(
                                index + 1,
                                Stream.concat(chosen.stream(), Stream.of(operation))
                                        .toList()));
    }

    private boolean hasSerialOrder(List<Operation> remaining, Map<CellId, String> values) {
        for (Operation operation : remaining) {
            List<Operation> others =
                    remaining.stream().filter(other -> other != operation).toList();
            if (others.stream().anyMatch(other -> mustPrecede(other, operation))) {
                continue;
            }
            if (operation.readValues.entrySet().stream()
                    .anyMatch(read -> !Objects.equals(values.get(read.getKey()), read.getValue()))) {
                continue;
            }
            boolean isMet = operation.testedCell == null
                    || Objects.equals(values.get(operation.testedCell), operation.expectedValue);
            Map<CellId, String> newValues = new HashMap<>(values);
            if (isMet) {
                operation.cells.forEach(cell -> newValues.compute(
                        cell,
                        (_, old) -> old != null && operation.appendedCells.contains(cell)
                                ? old + operation.value
                                : operation.value));
            }
            if (isMet == (operation.outcome != Outcome.CONDITION_FAILED) && hasSerialOrder(others, newValues)) {
                return true;
            }
        }
        return remaining.isEmpty() && values.equals(storedValues);
    }

    private boolean mustPrecede(Operation first, Operation second) {
        return first.answerStep < second.issueStep
                || (first.client == second.client
                        && first.issueStep < second.issueStep
                        && sharesOrderedRow(first, second));
    }

    private boolean sharesOrderedRow(Operation first, Operation second) {
        return second.cells.stream()
                .filter(cell -> second.ordersPartitions || !isOverwrittenByItsClient(second, cell))
                .anyMatch(cell -> first.cells.stream()
                        .anyMatch(otherCell -> cell.partition() == otherCell.partition()
                                && (second.ordersPartitions || cell.row() == otherCell.row())));
    }

    private boolean isOverwrittenByItsClient(Operation operation, CellId cell) {
        return operations.stream()
                .anyMatch(later -> later.client == operation.client
                        && later.issueStep > operation.issueStep
                        && later.outcome != Outcome.REFUSED
                        && later.cells.contains(cell)
                        && !later.appendedCells.contains(cell));
    }
}
