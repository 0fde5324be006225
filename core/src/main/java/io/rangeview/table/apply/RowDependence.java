package io.rangeview.table.apply;

import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.table.command.Command;
import io.rangeview.table.edit.MemoryCosts;
import io.rangeview.table.edit.PendingDeleteMask;
import io.rangeview.table.edit.WriteOrder;
import io.rangeview.table.entry.BaseTable;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.state.RowBounds;

/**
 * Tells whether other stored rows could refuse a write. It reads only the entry and the {@link RangeState}, so the result is also right on a
 * replica whose rows have drifted.
 */
final class RowDependence {
    /** So many operations on rows of {@link RowBounds#MAX_ORDINARY_BYTES} reach no limit. */
    private static final int MAX_OPERATION_COUNT = 4;

    /** An ordinary row has view keys below 1 MiB, so this many stay within the limit on their total size. */
    private static final int MAX_VIEW_ROW_COUNT = 16;

    /** The partial rows that one base row can change in an aggregate view take less memory than this many view rows. */
    private static final int AGGREGATE_WEIGHT = 4;

    private RowDependence() {}

    /** @param writeBytes as from {@link MemoryCosts#estimateWrite} */
    static boolean mayRowsRefuseWrite(
            RangeState state, BaseTable table, Command.Write command, WriteOrder order, long writeBytes) {
        PartitionWrite write = command.write();
        if (command.refusedViewRanges() != null
                || order.isRefusableByAge()
                || (order.overtake() != null && !order.overtake().isNone())
                || state.getRowBounds().mayRefuseWrite(write.tableId(), order.timestamp())
                || write.operations().size() > MAX_OPERATION_COUNT
                || write.operations().size()
                                * (table.getViews().size()
                                        + AGGREGATE_WEIGHT
                                                * table.getAggregates().size())
                        > MAX_VIEW_ROW_COUNT
                || writeBytes > RowBounds.MAX_ORDINARY_BYTES) {
            return true;
        }
        for (RowOperation operation : write.operations()) {
            if (mayRowsRefuseOperation(table, operation)) {
                return true;
            }
        }
        return false;
    }

    private static boolean mayRowsRefuseOperation(BaseTable table, RowOperation operation) {
        return switch (operation) {
            case RowOperation.Upsert upsert -> mayRowsRefuseUpdates(table, upsert);
            case RowOperation.DeleteRow deletion -> table.isStaticClustering(deletion.clustering());
            case RowOperation.DeleteRange _ -> true;
            case RowOperation.Timestamped statement -> mayRowsRefuseOperation(table, statement.operation());
        };
    }

    private static boolean mayRowsRefuseUpdates(BaseTable table, RowOperation.Upsert upsert) {
        for (int index = 0; index < upsert.elementUpdates().size(); index++) {
            ElementUpdate update = upsert.elementUpdates().get(index);
            if (PendingDeleteMask.namesListIndex(table, update)
                    || update.kind() == ElementUpdate.Kind.COPY
                    || (update.kind() == ElementUpdate.Kind.PREPEND
                            && upsert.readMicros() != RowOperation.NO_READ_TIME)) {
                return true;
            }
        }
        return false;
    }
}
