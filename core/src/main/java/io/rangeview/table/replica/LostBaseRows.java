package io.rangeview.table.replica;

import io.rangeview.schema.RangeLayout;
import io.rangeview.storage.RowSalvage;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.state.RangeState;

/** Makes a stopped node replace the base replicas that a {@link RowSalvage} takes rows from, as after a {@link RangeSalvage}. */
public final class LostBaseRows {
    private LostBaseRows() {}

    /** Adds their restore markers to the writes of {@code salvage}. Returns false if the tables of a stored range are unknown. */
    public static boolean tryMarkRanges(StoreReader store, RangeLayout layout, RowSalvage salvage) {
        for (int range : RangeKeyspace.listStoredRanges(store, layout)) {
            var keyspace = new RangeKeyspace(layout, range);
            RangeState state = RangeState.load(store, keyspace);
            if (state == null) {
                return false;
            }
            if (state.getSchema().listBaseTableIds().stream()
                    .anyMatch(tableId -> salvage.losesKeys(keyspace.getRowKeys(tableId)))) {
                new StoredRange(state.getEpoch(), state.getPosition(), null)
                        .writeRestoreMarker(keyspace, salvage.writes());
            }
        }
        return true;
    }
}
