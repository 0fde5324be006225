package io.rangeview.query.read;

import static io.rangeview.query.api.QueryException.createInvalid;
import static io.rangeview.query.api.QueryException.createUnsupported;

import io.rangeview.query.parse.CqlFormatter;
import io.rangeview.query.parse.Expression;
import io.rangeview.query.restriction.ReadRestrictions;
import io.rangeview.query.term.TermCompiler;
import io.rangeview.schema.Column;
import java.util.List;

/**
 * Which rows of a {@code SELECT} become one result row.
 *
 * @param clusteringCount the clustering columns that a group's rows share, besides their partition
 */
record Grouping(Kind kind, int clusteringCount) {
    enum Kind {
        /** Each row is a result row. */
        NONE,
        /** Aggregates without {@code GROUP BY}: one result row, even for no rows. */
        ALL_ROWS,
        KEY_PREFIX
    }

    static Grouping compileGroupBy(
            List<Expression> groupBy, Selection selection, ReadRestrictions restrictions, TermCompiler compiler) {
        if (groupBy.isEmpty()) {
            return new Grouping(selection.aggregates().isEmpty() ? Kind.NONE : Kind.ALL_ROWS, 0);
        }
        List<Column> primaryKey = compiler.getTable().getPrimaryKey();
        int columnCount = 0;
        for (Expression expression : groupBy) {
            if (!(expression instanceof Expression.ColumnName(String name))) {
                throw createUnsupported(
                        "GROUP BY " + CqlFormatter.formatExpression(expression) + "; group by key columns");
            }
            int index = primaryKey.indexOf(compiler.getColumn(name));
            if (index < columnCount
                    || !restrictions.singleValuedColumns().containsAll(primaryKey.subList(columnCount, index))) {
                throw createInvalid(
                        "GROUP BY must list primary key columns in key order and skip only those restricted by =, got "
                                + name);
            }
            columnCount = index + 1;
        }
        int clusteringCount = columnCount - compiler.getTable().partitionKey().size();
        if (clusteringCount < 0) {
            throw createInvalid("GROUP BY must include the whole partition key");
        }
        return new Grouping(Kind.KEY_PREFIX, clusteringCount);
    }
}
