package io.rangeview.query.restriction;

import io.rangeview.query.api.QueryException;
import io.rangeview.query.parse.Relation;
import io.rangeview.schema.Operator;
import io.rangeview.schema.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether a statement's filters need {@code ALLOW FILTERING}. As in Cassandra, one filter with an index does not, and neither do
 * several that all have storage-attached indexes. No index here is ordered, so a slice also needs another filter or the partition key.
 */
final class FilteringCheck {
    private final Table table;
    private final List<Table> indexes;
    private final List<Relation> relations = new ArrayList<>();
    private boolean hasLookup;
    private boolean areAllStorageAttached = true;

    FilteringCheck(Table table, List<Table> indexes) {
        this.table = table;
        this.indexes = indexes;
    }

    /** The error makes the node refresh its schema, which may lack a new index. */
    static QueryException createError(Relation relation) {
        return QueryException.createUndefined(
                "the restriction of " + String.join(", ", relation.columnNames())
                        + " needs ALLOW FILTERING, which reads every candidate row; a key restriction has = or IN on"
                        + " the whole partition key and on a prefix of the clustering columns, and may slice the next. An index answers =, CONTAINS and CONTAINS KEY");
    }

    void addFilter(Relation relation, List<IndexedFilter> matches) {
        relations.add(relation);
        if (!matches.isEmpty() && (relation.operator() != Operator.IN || ReadRestrictions.hasSingleValue(relation))) {
            hasLookup = true;
            areAllStorageAttached &=
                    matches.stream().anyMatch(match -> match.index().getIndex().isStorageAttached());
        } else if (!matches.isEmpty()) {
            throw QueryException.createInvalid("an index finds one value at a time, so instead of IN on "
                    + relation.columnNames().getFirst()
                    + ", send one query with = for each value. With ALLOW FILTERING, IN reads every candidate row");
        } else if (!IndexedFilter.isIndexedSlice(relation, table, indexes)) {
            throw createError(relation);
        }
    }

    void checkFilters(boolean hasPartitionKey) {
        if (!relations.isEmpty() && !hasLookup && !hasPartitionKey) {
            throw QueryException.createUndefined(
                    "the slice of " + relations.getFirst().columnNames().getFirst()
                            + " needs ALLOW FILTERING, which reads every row: its index finds only equal values. A materialized view can order rows by that column");
        }
        if (relations.size() > 1 && !areAllStorageAttached) {
            throw QueryException.createUndefined(
                    "a statement with several indexed restrictions needs ALLOW FILTERING, unless all their indexes are USING 'sai'");
        }
    }
}
