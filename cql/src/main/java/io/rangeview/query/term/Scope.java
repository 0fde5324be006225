package io.rangeview.query.term;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.ScalarType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The inputs of a {@link Term}.
 *
 * @param variables for each bind marker, null, {@link QueryOptions#UNSET} or a valid value
 * @param row the values of the row that was read; empty outside the selectors of a {@code SELECT}
 */
public record Scope(
        List<byte @Nullable []> variables,
        List<byte @Nullable []> row,
        ValueGenerator generator,
        FunctionBudget budget) {
    /** Creates a scope without variables. */
    public Scope(ValueGenerator generator, FunctionBudget budget) {
        this(List.of(), List.of(), generator, budget);
    }

    /** Matches the values of {@code options} to {@code variables} and validates and normalizes them. */
    public static Scope bindValues(
            List<ColumnSpecification> variables,
            QueryOptions options,
            ValueGenerator generator,
            FunctionBudget budget) {
        List<String> valueNames = options.valueNames();
        List<byte @Nullable []> values =
                valueNames == null ? options.values() : orderByName(variables, valueNames, options.values());
        if (values.size() != variables.size()) {
            throw QueryException.createInvalid(
                    "the statement has " + variables.size() + " bind markers, got " + values.size() + " values");
        }
        List<byte @Nullable []> normalizedValues = null;
        for (int index = 0; index < values.size(); index++) {
            byte[] value = values.get(index);
            if (value == null || QueryOptions.isUnset(value)) {
                continue;
            }
            ColumnSpecification variable = variables.get(index);
            validateValue(variable, value);
            if (!(variable.type() instanceof ScalarType)) {
                normalizedValues = normalizedValues == null ? new ArrayList<>(values) : normalizedValues;
                normalizedValues.set(index, variable.type().normalize(value));
            }
        }
        return new Scope(normalizedValues == null ? values : normalizedValues, List.of(), generator, budget);
    }

    public Scope withGenerator(ValueGenerator newGenerator) {
        return new Scope(variables, row, newGenerator, budget);
    }

    /** Also starts the budget's allowance for that row. */
    public Scope withRow(List<byte @Nullable []> newRow) {
        budget.startRow();
        return new Scope(variables, newRow, generator, budget);
    }

    private static void validateValue(ColumnSpecification variable, byte[] value) {
        try {
            variable.type().validate(value);
        } catch (InvalidValueException exception) {
            throw QueryException.createInvalid("invalid value for " + variable.name() + ": " + exception.getMessage());
        }
    }

    private static List<byte @Nullable []> orderByName(
            List<ColumnSpecification> variables, List<String> valueNames, List<byte @Nullable []> values) {
        Map<String, Integer> indexesByName = new HashMap<>();
        for (int index = 0; index < valueNames.size(); index++) {
            indexesByName.put(valueNames.get(index), index);
        }
        List<byte @Nullable []> orderedValues = new ArrayList<>(variables.size());
        for (ColumnSpecification variable : variables) {
            Integer index = indexesByName.get(variable.name());
            if (index == null) {
                throw QueryException.createInvalid("no value is named " + variable.name());
            }
            orderedValues.add(values.get(index));
        }
        return orderedValues;
    }
}
