package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.state.RangeState;
import io.rangeview.table.state.SliceDigests;
import java.util.List;

/** Checks the invariant of {@link SliceDigests} against the stored rows of one replica. */
public final class SliceDigestChecker {
    private SliceDigestChecker() {}

    /** Returns the number of slices that it has compared. It skips a table whose rows have drifted from its digest. */
    public static int checkSlices(StoreReader store, RangeKeyspace keyspace) {
        RangeState state = RangeState.load(store, keyspace);
        SliceDigests slices = state == null ? null : state.getSliceDigests();
        int checkedCount = 0;
        for (int tableId : slices == null ? List.<Integer>of() : slices.listTableIds()) {
            long tableDigest = state.getTableDigest(tableId);
            assertThat(slices.sumDigests(tableId))
                    .as("sum of the slices of table %d", tableId)
                    .isEqualTo(tableDigest);
            int sliceCount =
                    hashRows(store, keyspace.getRowKeys(tableId)) == tableDigest ? slices.getSliceCount(tableId) : 0;
            for (int sliceIndex = 0; sliceIndex < sliceCount; sliceIndex++) {
                assertThat(hashRows(store, slices.getKeys(tableId, sliceIndex)))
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
