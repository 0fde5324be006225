package io.rangeview.query.read;

import io.rangeview.query.restriction.RowFilter;
import io.rangeview.query.term.Scope;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Filters rows, groups them and limits them per partition, in that order. {@code DISTINCT} keeps the first row of each
 * partition before grouping. Not thread-safe.
 *
 * <p>A page ends only between groups, so the only state that a later page
 * needs is {@link #getPartitionProgress}.
 */
final class RowProcessor {
    private final CompiledSelect select;
    private final Scope scope;
    private final RowOutput output;
    private final Predicate<Scope> filter;
    private final long partitionLimit;
    private final boolean tracksPartitions;
    private byte[] partitionKey;
    private long partitionRowCount;
    private long skippedRowCount;
    private long filterBytes;
    private @Nullable Group openGroup;

    RowProcessor(CompiledSelect select, Scope scope, PartitionProgress progress, RowOutput output) {
        this.select = select;
        this.scope = scope;
        this.output = output;
        this.filter =
                RowFilter.bindFilters(select.restrictions.filters(), scope, byteCount -> filterBytes += byteCount);
        this.partitionLimit = select.isDistinct ? 1 : select.partitionLimit.evaluateLimit(scope);
        this.tracksPartitions = select.limitsPartitions() || select.grouping.kind() == Grouping.Kind.KEY_PREFIX;
        this.partitionKey = progress.partitionKey();
        this.partitionRowCount = progress.rowCount();
    }

    long getFilterBytes() {
        return filterBytes;
    }

    /** Takes the next row. Returns false, and ignores the row, if the output is full or due before it. */
    boolean addRow(List<byte @Nullable []> row) {
        byte[] rowPartitionKey = tracksPartitions ? getKeyLayout().serializePartitionKey(row) : partitionKey;
        boolean isNewPartition = !Arrays.equals(rowPartitionKey, partitionKey);
        boolean isGroupFinished = openGroup != null && !isInGroup(row, isNewPartition, openGroup);
        if (isGroupFinished) {
            closeGroup();
        }
        if (openGroup == null && (output.isFull() || (isGroupFinished && output.isDue()))) {
            return false;
        }
        if (isNewPartition) {
            partitionKey = rowPartitionKey;
            partitionRowCount = 0;
        }
        Scope rowScope = scope.withRow(row);
        if (isPartitionFinished()) {
            skippedRowCount++;
        } else if (filter.test(rowScope)) {
            keepRow(row, rowScope);
        }
        return true;
    }

    /** Returns whether no further row of the last row's partition can be kept. */
    boolean isPartitionFinished() {
        return partitionRowCount >= partitionLimit && (select.isDistinct || openGroup == null);
    }

    boolean isInFinishedPartition(List<byte @Nullable []> row) {
        return isPartitionFinished() && Arrays.equals(getKeyLayout().serializePartitionKey(row), partitionKey);
    }

    /** Returns the number of rows that came after their partition was finished. */
    long getSkippedRowCount() {
        return skippedRowCount;
    }

    long countGroupBytes() {
        return openGroup == null ? 0 : openGroup.countBytes();
    }

    boolean hasOpenGroup() {
        return openGroup != null;
    }

    /** Outputs the last group, once every row has been added. */
    void finishRows() {
        if (openGroup == null && select.grouping.kind() == Grouping.Kind.ALL_ROWS) {
            openGroup = new Group(select.selection.aggregates(), select.layout.createRow());
        }
        closeGroup();
    }

    PartitionProgress getPartitionProgress() {
        return select.limitsPartitions()
                ? new PartitionProgress(partitionKey, partitionRowCount)
                : PartitionProgress.NONE;
    }

    RowKeyLayout getKeyLayout() {
        return Objects.requireNonNull(select.keyLayout);
    }

    private boolean isInGroup(List<byte @Nullable []> row, boolean isNewPartition, Group group) {
        Grouping grouping = select.grouping;
        return grouping.kind() == Grouping.Kind.ALL_ROWS
                || (!isNewPartition
                        && getKeyLayout().hasEqualClustering(row, group.getFirstRow(), grouping.clusteringCount()));
    }

    private void keepRow(List<byte @Nullable []> row, Scope rowScope) {
        if (select.isDistinct || openGroup == null) {
            partitionRowCount++;
        }
        if (select.grouping.kind() == Grouping.Kind.NONE) {
            output.addRow(row);
            return;
        }
        if (openGroup == null) {
            openGroup = new Group(select.selection.aggregates(), row);
        }
        openGroup.addRow(rowScope);
    }

    private void closeGroup() {
        if (openGroup != null) {
            output.addRow(openGroup.computeRow());
            openGroup = null;
        }
    }
}
