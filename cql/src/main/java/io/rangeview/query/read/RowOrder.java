package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createInvalid;

import io.rangeview.query.parse.Ordering;
import io.rangeview.query.restriction.ReadRestrictions;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@code ORDER BY} of a {@code SELECT}, which is the storage order of a partition or its reverse.
 *
 * @param columns empty if the statement has no {@code ORDER BY}
 */
record RowOrder(List<Column> columns, boolean isReversed) {
    static RowOrder compileOrderings(List<Ordering> orderings, ReadRestrictions restrictions, TermCompiler compiler) {
        if (!orderings.isEmpty() && !restrictions.keys().hasPartitionKey()) {
            throw createInvalid("ORDER BY requires = or IN on the partition key");
        }
        List<Column> clusteringKey = compiler.getTable().clusteringKey();
        List<Column> columns = new ArrayList<>();
        boolean isReversed = false;
        int nextIndex = 0;
        for (Ordering ordering : orderings) {
            Column column = compiler.getColumn(ordering.columnName());
            int index = clusteringKey.indexOf(column);
            if (index < nextIndex
                    || !restrictions.singleValuedColumns().containsAll(clusteringKey.subList(nextIndex, index))) {
                throw createInvalid("ORDER BY must list clustering columns in key order and skip only those restricted"
                        + " by =, got " + column.name());
            }
            boolean isColumnReversed = ordering.isDescending() != column.isDescending();
            if (!columns.isEmpty() && isColumnReversed != isReversed) {
                throw createInvalid("ORDER BY must follow the clustering order of all its columns, or reverse all");
            }
            columns.add(column);
            isReversed = isColumnReversed;
            nextIndex = index + 1;
        }
        return new RowOrder(columns, isReversed);
    }
}
