package io.rangeview.table.row;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.ScratchBuffer;
import io.rangeview.schema.Column;
import io.rangeview.schema.InvalidValueException;
import io.rangeview.schema.PartitionKeys;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The layout of one view's keys and records at one schema version. It copies their bytes from a {@link RowImage}. Immutable. */
final class ViewPlan {
    private static final int ESTIMATED_KEY_BYTES = 64;

    private final Table view;
    private final int[] partitionKeyIds;
    private final Column[] clusteringColumns;

    /** Whether the serialized partition key is the value of one cell. */
    private final boolean hasPlainPartitionKey;

    /** Null for all stored cells. */
    private final @Nullable ColumnSet selectedColumns;

    private final ColumnSet requiredKeyColumns;

    private final boolean referencesLargeCells;

    ViewPlan(Table view) {
        ViewDefinition definition = requireNonNull(view.view());
        this.view = view;
        this.partitionKeyIds = view.partitionKey().stream().mapToInt(Column::id).toArray();
        this.clusteringColumns = view.clusteringKey().toArray(Column[]::new);
        this.hasPlainPartitionKey = partitionKeyIds.length == 1 && !PartitionKeys.hasFields(view);
        this.referencesLargeCells = definition.referencesLargeCells();
        this.selectedColumns = definition.includesAllColumns() ? null : ColumnSet.ofColumns(view.getColumns());
        this.requiredKeyColumns = ColumnSet.ofColumns(view.getPrimaryKey().stream()
                .filter(column -> !column.isNullableKey())
                .toList());
    }

    boolean isSelectedColumn(int columnId) {
        return selectedColumns == null || selectedColumns.containsColumn(columnId);
    }

    /** Returns the {@linkplain ColumnSet folded mask} of the selected columns. */
    long getSelectedMask() {
        return selectedColumns == null ? -1 : selectedColumns.getFoldedMask();
    }

    /** Returns whether both views store the same cells of each base row that both contain. */
    boolean hasSelectionOf(ViewPlan other) {
        if (selectedColumns == null) {
            return referencesLargeCells == other.referencesLargeCells && other.selectedColumns == null;
        }
        return referencesLargeCells == other.referencesLargeCells
                && other.selectedColumns != null
                && selectedColumns.hasColumnsOf(other.selectedColumns);
    }

    /** Returns whether only nullable key columns of the view are null in {@code cells}. */
    boolean hasKeyCells(RowImage cells) {
        return cells.hasLiveCells(requiredKeyColumns);
    }

    /** Returns a writer with the view's {@linkplain RowKeys row key}. Requires {@link #hasKeyCells}. */
    ByteWriter writeKey(RowImage cells, ValueLoader loader, @Nullable ScratchBuffer scratch) {
        ByteWriter writer = scratch == null ? new ByteWriter(ESTIMATED_KEY_BYTES) : scratch.createWriter();
        int index = cells.findIndex(partitionKeyIds[0]);
        if (hasPlainPartitionKey && cells.getKind(index) != Cell.Kind.LARGE) {
            RowKeys.writePartitionPrefix(
                    view,
                    cells.getPayloadArray(index),
                    cells.getPayloadOffset(index),
                    cells.getPayloadLength(index),
                    writer);
        } else {
            RowKeys.writePartitionPrefix(view, loadPartitionKey(cells, loader), writer);
        }
        RowKeys.writeRowSuffix(view, List.of(), writer);
        for (Column column : clusteringColumns) {
            writeClusteringValue(column, loadKeyValue(column, cells, loader), writer);
        }
        return writer;
    }

    /** Returns the canonical values. Requires {@link #hasKeyCells}. */
    List<byte[]> loadPartitionKey(RowImage cells, ValueLoader loader) {
        try {
            return PartitionKeys.toCanonicalKey(view, loadValues(view.partitionKey(), cells, loader));
        } catch (InvalidValueException exception) {
            throw new DriftException(
                    "a stored value of the view's partition key is invalid: " + exception.getMessage());
        }
    }

    /** Requires {@link #hasKeyCells}. */
    List<byte[]> loadClustering(RowImage cells, ValueLoader loader) {
        return loadValues(view.clusteringKey(), cells, loader);
    }

    /** Writes the record of a {@link ViewRow}, and returns whether it has a large cell. */
    boolean writeRecord(RowImage cells, @Nullable RowExpiry expiry, long baseToken, ByteWriter writer) {
        writer.ensureCapacity(cells.estimateSectionBytes(referencesLargeCells) + Integer.BYTES);
        boolean hasLargeCell = cells.writeSection(false, expiry, selectedColumns, referencesLargeCells, writer);
        ViewRow.writeBaseToken(baseToken, writer);
        return hasLargeCell;
    }

    /** Every written value was validated, so a stored one is validated again only to explain a failure. */
    private static void writeClusteringValue(Column column, byte[] value, ByteWriter writer) {
        try {
            column.writeComparable(value, writer);
        } catch (RuntimeException failure) {
            ViewFunction.validateStoredValue(column, value);
            throw failure;
        }
    }

    private static List<byte[]> loadValues(List<Column> columns, RowImage cells, ValueLoader loader) {
        List<byte[]> values = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            values.add(loadKeyValue(columns.get(index), cells, loader));
        }
        return values;
    }

    private static byte[] loadKeyValue(Column column, RowImage cells, ValueLoader loader) {
        int index = cells.findLiveIndex(column.id());
        return index < 0 ? RowKeys.getNullValue() : cells.loadValue(index, loader);
    }
}
