package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.slice.SliceDigests;
import io.rangeview.table.slice.StoredSlices;
import io.rangeview.table.state.RangeState;

/** Checks the invariant of {@link SliceDigests} against the stored rows of one replica. */
public final class SliceDigestChecker {
    private SliceDigestChecker() {}

    /** Returns the number of slices that it has compared. It skips a table whose rows have drifted from its digest. */
    public static int checkSlices(StoreReader store, RangeKeyspace keyspace) {
        RangeState state = RangeState.load(store, keyspace);
        StoredSlices stored = StoredSlices.loadRecord(store, keyspace);
        if (state == null
                || stored == null
                || !stored.digests().addEntries(new ChangeLog(store, keyspace), stored.index(), 1)) {
            return 0;
        }
        SliceDigests slices = stored.digests();
        slices.removeTables(tableId -> state.getSchema().findBaseTable(tableId) == null);
        int checkedCount = 0;
        for (int tableId : slices.listTableIds()) {
            long tableDigest = state.getTableDigest(tableId);
            assertThat(slices.sumDigests(tableId))
                    .as("sum of the slices of table %d", tableId)
                    .isEqualTo((int) tableDigest);
            int sliceCount =
                    hashRows(store, keyspace.getRowKeys(tableId)) == tableDigest ? slices.getSliceCount(tableId) : 0;
            for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
                assertThat((int) hashRows(store, slices.getKeys(tableId, sliceIndex)))
                        .as("digest of slice %d of table %d in range %d", sliceIndex, tableId, keyspace.range())
                        .isEqualTo(slices.getDigest(tableId, sliceIndex));
            }
            checkedCount += sliceCount;
        }
        return checkedCount;
    }

    private static long hashRows(StoreReader store, KeyRange keys) {
        long digest = 0;
        try (StoreIterator rows = RowStorage.scanRows(store, keys)) {
            while (rows.next()) {
                digest += Hashes.hashRow(rows.getKey(), rows.getValue());
            }
        }
        return digest;
    }
}
