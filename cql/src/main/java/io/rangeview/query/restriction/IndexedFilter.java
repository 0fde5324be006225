package io.rangeview.query.restriction;

import io.rangeview.coordinator.read.IndexLookup;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.parse.Relation;
import io.rangeview.query.term.Scope;
import io.rangeview.query.term.Term;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.IndexDefinition;
import io.rangeview.schema.IndexDefinition.Target;
import io.rangeview.schema.IndexKeys;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A filter for which {@code index} can find the candidate rows. */
public record IndexedFilter(Table index, RowFilter filter) {
    /** Each value of an {@code IN} takes a read of each bucket of the index. */
    private static final int MAX_READS_PER_FILTER = 128;

    private static final int MAX_FILTERS_PER_LOOKUP = 4;

    /** Returns {@code filter}, which was compiled from {@code relation}, with each of {@code indexes} that suits it. Those that may lag come last. */
    static List<IndexedFilter> matchIndexes(Relation relation, RowFilter filter, Table table, List<Table> indexes) {
        Target target = findTarget(relation);
        return indexes.stream()
                .filter(index -> index.getIndex().target() == target && isIndexOf(index, relation, table))
                .sorted(Comparator.comparing(index -> index.getIndex().allowsStaleLookups()))
                .map(index -> new IndexedFilter(index, filter))
                .toList();
    }

    /** Returns whether Cassandra would answer {@code relation} as a range of one of {@code indexes}. */
    static boolean isIndexedSlice(Relation relation, Table table, List<Table> indexes) {
        return relation.kind() == Relation.Kind.COLUMN
                && relation.operator().isSlice()
                && indexes.stream()
                        .anyMatch(index -> index.getIndex().isStorageAttached() && isIndexOf(index, relation, table));
    }

    /** Returns the restrictions for one lookup: those of the first few {@code filters}, each with one of its indexes. */
    public static List<IndexLookup.Restriction> bindFilters(List<IndexedFilter> filters, Table table, Scope scope) {
        List<IndexLookup.Restriction> restrictions = new ArrayList<>(1);
        RowFilter lastFilter = null;
        for (IndexedFilter match : filters) {
            IndexLookup.Restriction restriction =
                    restrictions.size() == MAX_FILTERS_PER_LOOKUP || match.filter.equals(lastFilter)
                            ? null
                            : match.bindOperands(table, scope);
            if (restriction != null) {
                restrictions.add(restriction);
                lastFilter = match.filter;
            }
        }
        return restrictions;
    }

    /**
     * Returns null if the filter has too many values, or several of a column outside the primary key. Each value's entries are read at
     * another time, so a row that changes from one value to another could be among neither.
     */
    private IndexLookup.@Nullable Restriction bindOperands(Table table, Scope scope) {
        List<List<byte[]>> operands = filter.alternatives().evaluateTuples(scope);
        if (operands.size() * Objects.requireNonNull(index.view()).bucketCount() > MAX_READS_PER_FILTER) {
            return null;
        }
        IndexDefinition definition = index.getIndex();
        if (definition.target() == Target.ENTRIES) {
            byte[] mapKey = ((Term.Call) filter.values().getFirst())
                    .arguments()
                    .getLast()
                    .evaluate(scope);
            if (QueryOptions.isUnset(mapKey)) {
                throw QueryException.createInvalid("invalid unset map key for "
                        + definition.getColumn(table).name());
            }
            operands = mapKey == null
                    ? List.of()
                    : operands.stream()
                            .map(operand -> List.of(mapKey, operand.getFirst()))
                            .toList();
        }
        List<CqlType> types =
                definition.target().getTermTypes(definition.getColumn(table).type());
        List<Long> termHashes = operands.stream()
                .map(term -> IndexKeys.hashTerm(types, term))
                .distinct()
                .toList();
        ColumnKind kind = definition.getColumn(table).kind();
        if (termHashes.size() > 1 && kind != ColumnKind.PARTITION_KEY && kind != ColumnKind.CLUSTERING) {
            return null;
        }
        // Without an operand no row matches, so any termHash gives the right result.
        return new IndexLookup.Restriction(index, termHashes.isEmpty() ? List.of(Long.MIN_VALUE) : termHashes);
    }

    private static boolean isIndexOf(Table index, Relation relation, Table table) {
        return index.getIndex()
                .getColumn(table)
                .name()
                .equals(relation.columnNames().getFirst());
    }

    private static @Nullable Target findTarget(Relation relation) {
        boolean isEquality = relation.operator() == Operator.EQUAL || relation.operator() == Operator.IN;
        if (relation.part() != null) {
            return isEquality && relation.part() instanceof Expression.Element(Expression.ColumnName _, Expression _)
                    ? Target.ENTRIES
                    : null;
        }
        if (isEquality) {
            return relation.columnNames().size() == 1 ? Target.WHOLE_VALUE : null;
        }
        return switch (relation.operator()) {
            case CONTAINS -> Target.VALUES;
            case CONTAINS_KEY -> Target.KEYS;
            default -> null;
        };
    }
}
