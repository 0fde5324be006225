package io.rangeview.table.edit;

import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Column;
import io.rangeview.schema.ScalarType;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.row.ViewFunction;
import java.util.List;

/**
 * Refuses a write of a value that a view's key cannot hold: one that is too long for a view which the coordinator did not
 * know of yet, or a zero-length value in a column that {@link Column#refusesZeroLength}.
 */
public final class ViewKeyCheck {
    private ViewKeyCheck() {}

    /** @throws RequestException if {@code write} is refused */
    public static void checkWrite(BaseTable table, PartitionWrite write) {
        for (RowOperation operation : write.operations()) {
            checkOperation(table, write, operation);
        }
    }

    private static void checkOperation(BaseTable table, PartitionWrite write, RowOperation operation) {
        if (operation instanceof RowOperation.Timestamped timestamped) {
            checkOperation(table, write, timestamped.operation());
        } else if (operation instanceof RowOperation.Upsert upsert) {
            checkKey(table, table.getTable().partitionKey(), write.partitionKey());
            checkKey(table, table.getTable().clusteringKey(), upsert.clustering());
            for (RowOperation.Assignment assignment : upsert.assignments()) {
                Column column = table.findColumn(assignment.columnId());
                if (column != null && assignment.value() != null) {
                    checkValue(table, column, assignment.value());
                }
            }
        }
    }

    private static void checkKey(BaseTable table, List<Column> columns, List<byte[]> values) {
        for (int index = 0; index < values.size(); index++) {
            checkValue(table, columns.get(index), values.get(index));
        }
    }

    private static void checkValue(BaseTable table, Column column, byte[] value) {
        for (int index = 0; index < table.getAggregates().size(); index++) {
            table.getAggregates().get(index).checkValue(column, value);
        }
        boolean isOversized = value.length > ViewFunction.MAX_KEY_VALUE_BYTES;
        if (!isOversized && value.length > 0 && column.type() instanceof ScalarType) {
            return;
        }
        for (ViewFunction view : table.getViews()) {
            Column keyColumn = view.isKeyColumn(column.id()) ? view.getView().findColumn(column.id()) : null;
            if (keyColumn != null && isOversized) {
                throw new RequestException(
                        RequestException.Kind.INVALID,
                        "A value of " + value.length + " bytes is too long for the key of view "
                                + view.getView().getQualifiedName() + "; the limit is "
                                + ViewFunction.MAX_KEY_VALUE_BYTES);
            }
            if (keyColumn != null && !keyColumn.canStoreValue(value)) {
                throw new RequestException(
                        RequestException.Kind.INVALID,
                        "Column " + column.name()
                                + " cannot take a zero-length value, because it is a clustering column of view "
                                + view.getView().getQualifiedName() + " from release 0.1.0; create the view again");
            }
        }
    }
}
