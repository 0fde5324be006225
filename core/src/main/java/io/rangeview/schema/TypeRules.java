package io.rangeview.schema;

import java.util.List;
import java.util.function.Function;

/**
 * The rules on types that hold after every statement and every restore.
 *
 * @param errorFactory creates the exception that a check throws, from its message
 */
public record TypeRules(Function<String, RuntimeException> errorFactory) {
    public static final int MAX_NESTING_DEPTH = 16;

    /** The most types in a type, counting each use of a user type with its fields. */
    private static final int MAX_NESTED_TYPE_COUNT = 4096;

    /** Refuses {@code newType} unless {@code table} could have been created with it, and keeps its partitions. */
    public void checkAddedFields(Table table, UserType newType) {
        for (Column oldColumn : listColumnsOfType(table, newType)) {
            Column column = oldColumn.withType(checkType(oldColumn.type().withUserType(newType)));
            String subject = "column " + column.name() + " of " + table.name();
            if (column.kind() == ColumnKind.PARTITION_KEY) {
                // A driver would encode the same key with one more field, and so with another token.
                throw errorFactory.apply(
                        "cannot add a field to type " + newType.name() + " in partition key " + subject);
            }
            if (column.isPrimaryKey()) {
                checkIsOrdered("PRIMARY KEY " + subject, column.type());
            }
            if (column.type().isMultiCell()
                    && column.type().getSubtypes().stream().anyMatch(CqlType::isMultiCell)) {
                throw errorFactory.apply(subject + " is not frozen, so a collection in its type must be frozen");
            }
        }
        for (ColumnFilter filter : listFiltersOfType(table, newType)) {
            if (filter.operator().isSlice()) {
                checkIsOrdered(
                        "a column that view " + table.name() + " filters",
                        filter.type().withUserType(newType));
            }
        }
    }

    public CqlType checkType(CqlType type) {
        if (checkSize(type).containsType(TypeRules::hasUnorderedKeys)) {
            throw errorFactory.apply(
                    type.getCqlName() + " would hold a duration in a set or a map key, which need an order");
        }
        return type;
    }

    public CqlType checkSize(CqlType type) {
        countTypes(type, 1, 0);
        return type;
    }

    public static List<Column> listColumnsOfType(Table table, UserType type) {
        return table.getColumns().stream()
                .filter(column -> column.type().containsType(type::hasSameName))
                .toList();
    }

    /** Returns the filters of a view that have a literal for a column that uses {@code type}. */
    public static List<ColumnFilter> listFiltersOfType(Table table, UserType type) {
        ViewDefinition view = table.view();
        List<ColumnFilter> filters = view == null ? List.of() : view.filters();
        return filters.stream()
                .filter(filter -> !filter.operands().isEmpty() && filter.type().containsType(type::hasSameName))
                .toList();
    }

    private void checkIsOrdered(String subject, CqlType type) {
        if (!type.isOrdered()) {
            throw errorFactory.apply(subject + " has type " + type.getCqlName() + ", and a duration has no order");
        }
    }

    private int countTypes(CqlType type, int depth, int earlierCount) {
        int typeCount = earlierCount + 1;
        checkLimit("the nesting depth of a type", depth, MAX_NESTING_DEPTH);
        checkLimit("the number of types nested in a type", typeCount, MAX_NESTED_TYPE_COUNT);
        for (CqlType subtype : type.getSubtypes()) {
            typeCount = countTypes(subtype, depth + 1, typeCount);
        }
        return typeCount;
    }

    private void checkLimit(String quantity, int actualValue, int limit) {
        if (actualValue > limit) {
            throw errorFactory.apply(quantity + " is " + actualValue + ", above the limit of " + limit);
        }
    }

    private static boolean hasUnorderedKeys(CqlType type) {
        return type instanceof CollectionType collection
                && collection.kind() != CollectionType.Kind.LIST
                && !collection.getKeyType().isOrdered();
    }
}
