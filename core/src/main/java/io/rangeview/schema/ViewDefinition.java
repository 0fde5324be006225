package io.rangeview.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What makes a {@link Table} a view. A live base row has a view row if it matches every filter and none of the view's
 * key columns is null.
 *
 * @param whereClause the CQL text of {@code filters}
 * @param includesAllColumns whether the view was created with {@code SELECT *}
 * @param maxStalenessMillis how far a read that is not serial may lag behind the base table
 * @param bucketCount the number of ranges that each partition of the view is spread over, at least 1
 * @param referencesLargeCells whether large cells stay in the base table, where reads fetch them. That
 *     saves their copies, and costs the reads that select them. See journal/design/view-references.md
 * @param index null for a materialized view
 * @param formerName the name before the latest rename or swap, under which paged reads may have begun; otherwise null
 * @param aggregates null unless the view has {@code GROUP BY}. It then has one row for each key, whose regular columns are these
 */
public record ViewDefinition(
        int baseTableId,
        List<ColumnFilter> filters,
        String whereClause,
        boolean includesAllColumns,
        long maxStalenessMillis,
        int bucketCount,
        boolean referencesLargeCells,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable IndexDefinition index,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String formerName,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<ViewAggregate> aggregates) {

    public ViewDefinition {
        if (bucketCount < 1) {
            throw new IllegalArgumentException("bucketCount must be positive, got " + bucketCount);
        }
        filters = List.copyOf(filters);
        aggregates = aggregates == null ? null : List.copyOf(aggregates);
    }

    /** Defines a materialized view. */
    public ViewDefinition(
            int baseTableId,
            List<ColumnFilter> filters,
            String whereClause,
            boolean includesAllColumns,
            long maxStalenessMillis,
            int bucketCount,
            boolean referencesLargeCells) {
        this(
                baseTableId,
                filters,
                whereClause,
                includesAllColumns,
                maxStalenessMillis,
                bucketCount,
                referencesLargeCells,
                null,
                null,
                null);
    }

    /** Defines a view with one bucket that copies large cells. */
    public ViewDefinition(
            int baseTableId,
            List<ColumnFilter> filters,
            String whereClause,
            boolean includesAllColumns,
            long maxStalenessMillis) {
        this(baseTableId, filters, whereClause, includesAllColumns, maxStalenessMillis, 1, false);
    }

    public ViewDefinition withAggregates(List<ViewAggregate> newAggregates) {
        return new ViewDefinition(
                baseTableId,
                filters,
                whereClause,
                includesAllColumns,
                maxStalenessMillis,
                bucketCount,
                referencesLargeCells,
                index,
                formerName,
                newAggregates);
    }

    public ViewDefinition withBaseTableId(int newBaseTableId) {
        return new ViewDefinition(
                newBaseTableId,
                filters,
                whereClause,
                includesAllColumns,
                maxStalenessMillis,
                bucketCount,
                referencesLargeCells,
                index,
                formerName,
                aggregates);
    }

    public ViewDefinition withColumnIds(IntUnaryOperator idMapper) {
        return new ViewDefinition(
                baseTableId,
                filters.stream()
                        .map(filter -> filter.withColumnId(idMapper.applyAsInt(filter.columnId())))
                        .toList(),
                whereClause,
                includesAllColumns,
                maxStalenessMillis,
                bucketCount,
                referencesLargeCells,
                index == null ? null : index.withColumnId(idMapper.applyAsInt(index.columnId())),
                formerName,
                aggregates == null
                        ? null
                        : aggregates.stream()
                                .map(aggregate -> aggregate.withArgumentId(idMapper))
                                .toList());
    }

    public ViewDefinition withMaxStalenessMillis(long newMaxStalenessMillis) {
        return new ViewDefinition(
                baseTableId,
                filters,
                whereClause,
                includesAllColumns,
                newMaxStalenessMillis,
                bucketCount,
                referencesLargeCells,
                index,
                formerName,
                aggregates);
    }

    public ViewDefinition withFormerName(String newFormerName) {
        return new ViewDefinition(
                baseTableId,
                filters,
                whereClause,
                includesAllColumns,
                maxStalenessMillis,
                bucketCount,
                referencesLargeCells,
                index,
                newFormerName,
                aggregates);
    }

    public ViewDefinition withFilters(List<ColumnFilter> newFilters, String newWhereClause) {
        return new ViewDefinition(
                baseTableId,
                newFilters,
                newWhereClause,
                includesAllColumns,
                maxStalenessMillis,
                bucketCount,
                referencesLargeCells,
                index,
                formerName,
                aggregates);
    }

    /**
     * Returns the definition whose filters select the partitions that a read of {@code baseTable} would: by their bytes if
     * {@code =} or {@code IN} restricts every partition key column. A view of release 0.2.0 compares them by order.
     */
    public ViewDefinition withPartitionSelection(Table baseTable) {
        Set<Integer> keyColumnIds =
                baseTable.partitionKey().stream().map(Column::id).collect(Collectors.toSet());
        List<ColumnFilter> keyFilters = filters.stream()
                .filter(filter -> keyColumnIds.contains(filter.columnId()))
                .filter(filter -> filter.operator() == Operator.EQUAL || filter.operator() == Operator.IN)
                .toList();
        if (keyFilters.stream().map(ColumnFilter::columnId).distinct().count() < keyColumnIds.size()) {
            return this;
        }
        return withFilters(
                filters.stream()
                        .map(filter -> keyFilters.contains(filter) ? filter.toPartitionSelection() : filter)
                        .toList(),
                whereClause);
    }
}
