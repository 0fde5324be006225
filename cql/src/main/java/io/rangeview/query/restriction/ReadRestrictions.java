package io.rangeview.query.restriction;

import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@code WHERE} clause of a {@code SELECT}: the restrictions that select key ranges, and filters for the others.
 *
 * @param indexedFilters those of {@code filters} that have an index, once for each index
 * @param restrictedColumns the columns of all restrictions except those of the token
 * @param singleValuedColumns the columns that have the same value in all selected rows, whatever is bound
 */
public record ReadRestrictions(
        KeyRestrictions keys,
        List<RowFilter> filters,
        List<IndexedFilter> indexedFilters,
        Set<Column> restrictedColumns,
        Set<Column> singleValuedColumns) {
    /** Whether restrictions may become filters. */
    public enum Filtering {
        REFUSED,
        ALLOWED,
        /** For a table that is not stored by key. */
        ONLY
    }

    /** {@code rowCompiler} reads columns, and {@code compiler} does not. */
    public static ReadRestrictions compileRelations(
            List<Relation> relations,
            Filtering filtering,
            List<Table> indexes,
            TermCompiler compiler,
            TermCompiler rowCompiler) {
        checkConflicts(relations, compiler);
        List<Relation> keyRelations = new ArrayList<>();
        List<RowFilter> filters = new ArrayList<>();
        List<IndexedFilter> indexedFilters = new ArrayList<>(0);
        FilteringCheck filteringCheck = new FilteringCheck(compiler.getTable(), indexes);
        Set<Column> restrictedColumns = new HashSet<>();
        Set<Column> singleValuedColumns = new HashSet<>();
        Table table = compiler.getTable();
        Set<String> equalityNames = findEqualityNames(relations, table);
        Set<String> keyStarts = filtering == Filtering.ONLY ? Set.of() : findKeyStarts(equalityNames, table);
        for (Relation relation : relations) {
            if (relation.kind() == Relation.Kind.TOKEN) {
                keyRelations.add(relation);
                continue;
            }
            List<Column> columns =
                    relation.columnNames().stream().map(compiler::getColumn).toList();
            restrictedColumns.addAll(columns);
            if (hasSingleValue(relation) || selectsNullKey(relation, table)) {
                singleValuedColumns.addAll(columns);
            }
            String name = columns.getFirst().name();
            boolean selectsKeys = isComparison(relation)
                    || selectsNullKey(relation, table)
                    || (isNullableKeyTest(relation, table) && !equalityNames.contains(name));
            if (selectsKeys && keyStarts.contains(name)) {
                keyRelations.add(relation);
            } else if (filtering == Filtering.REFUSED && indexes.isEmpty()) {
                throw FilteringCheck.createError(relation);
            } else {
                QueryLimits.checkLimit("the number of filters", filters.size() + 1L, QueryLimits.MAX_FILTER_COUNT);
                filters.add(RowFilter.compileRelation(relation, compiler, rowCompiler));
                List<IndexedFilter> matches =
                        IndexedFilter.matchIndexes(relation, filters.getLast(), compiler.getTable(), indexes);
                indexedFilters.addAll(matches);
                if (filtering == Filtering.REFUSED) {
                    filteringCheck.addFilter(relation, matches);
                }
            }
        }
        KeyRestrictions keys = RestrictionCompiler.compileForRead(keyRelations, compiler);
        filteringCheck.checkFilters(keys.hasPartitionKey());
        return new ReadRestrictions(keys, filters, indexedFilters, restrictedColumns, singleValuedColumns);
    }

    /** Returns whether an index selects the rows. The rows of given partitions are filtered instead, which waits for no proof. */
    public boolean usesIndex() {
        return !indexedFilters.isEmpty() && !keys.hasPartitionKey();
    }

    /** Returns the operand of each filter that is an {@code =}, by its name, which for a whole column is the column's. */
    public Map<String, byte[]> evaluateEqualityFilters(Scope scope) {
        Map<String, byte[]> operands = new HashMap<>();
        for (RowFilter filter : filters) {
            if (filter.operator() == Operator.EQUAL) {
                Equality equality = filter.alternatives();
                equality.evaluateTuples(scope)
                        .forEach(tuple ->
                                operands.put(equality.columns().getFirst().name(), tuple.getFirst()));
            }
        }
        return operands;
    }

    public boolean restrictsColumnOfKind(ColumnKind kind) {
        return restrictedColumns.stream().anyMatch(column -> column.kind() == kind);
    }

    private static Set<String> findEqualityNames(List<Relation> relations, Table table) {
        Set<String> equalityNames = new HashSet<>();
        for (Relation relation : relations) {
            if ((isComparison(relation) && !relation.operator().isSlice()) || selectsNullKey(relation, table)) {
                equalityNames.addAll(relation.columnNames());
            }
        }
        return equalityNames;
    }

    /** Returns the columns whose comparisons select key ranges: a prefix with equalities, and the column after it. */
    private static Set<String> findKeyStarts(Set<String> equalityNames, Table table) {
        Set<String> names = new HashSet<>();
        for (Column column : table.getPrimaryKey()) {
            names.add(column.name());
            if (!equalityNames.contains(column.name())) {
                return column.kind() == ColumnKind.PARTITION_KEY ? Set.of() : names;
            }
        }
        return names;
    }

    /** Returns whether {@code relation} compares whole columns with values. */
    private static boolean isComparison(Relation relation) {
        boolean hasWholeColumns =
                relation.kind() == Relation.Kind.COLUMN || relation.kind() == Relation.Kind.COLUMN_TUPLE;
        return hasWholeColumns && relation.operator().selectsKeys();
    }

    /** Returns whether {@code relation} is {@code IS NULL} or {@code IS NOT NULL} on a nullable clustering column. */
    static boolean isNullableKeyTest(Relation relation, Table table) {
        return relation.kind() == Relation.Kind.COLUMN
                && relation.operator().isNullTest()
                && table.clusteringKey().stream()
                        .anyMatch(column -> column.isNullableKey()
                                && column.name().equals(relation.columnNames().getFirst()));
    }

    /** Such a relation restricts like {@code =}. */
    private static boolean selectsNullKey(Relation relation, Table table) {
        return relation.operator() == Operator.IS_NULL && isNullableKeyTest(relation, table);
    }

    static boolean hasSingleValue(Relation relation) {
        boolean isShortList = relation.operator() == Operator.IN
                && relation.operand() instanceof Expression.Tuple list
                && list.elements().size() == 1;
        return isComparison(relation) && (relation.operator() == Operator.EQUAL || isShortList);
    }

    /** A column has either one equality, or at most one bound at each end. */
    private static void checkConflicts(List<Relation> relations, TermCompiler compiler) {
        Map<String, List<Operator>> operatorsByColumn = new HashMap<>();
        for (Relation relation : relations) {
            RestrictionCompiler.resolveColumns(relation, compiler);
            if (!isComparison(relation) && !selectsNullKey(relation, compiler.getTable())) {
                continue;
            }
            Operator operator = relation.operator();
            for (String name : operator.isSlice() ? relation.columnNames().subList(0, 1) : relation.columnNames()) {
                List<Operator> operators = operatorsByColumn.computeIfAbsent(name, _ -> new ArrayList<>());
                for (Operator other : operators) {
                    if (!operator.isSlice() || !other.isSlice()) {
                        throw RestrictionCompiler.createConflictError(name);
                    }
                    if (operator.isLowerBound() == other.isLowerBound()) {
                        throw Slice.createRepeatedBoundError("column " + name);
                    }
                }
                operators.add(operator);
            }
        }
    }
}
