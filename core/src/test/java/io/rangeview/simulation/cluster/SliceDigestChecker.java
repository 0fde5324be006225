package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.ChangeLog;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowStorage;
import io.rangeview.table.slice.SliceDigests;
import io.rangeview.table.slice.StoredSlices;
import io.rangeview.table.state.RangeState;

/** Checks the invariant of {@link SliceDigests} against the stored rows of one replica. */
public final class SliceDigestChecker {
    private SliceDigestChecker() {}

    /**
     * Checks the digests that an audit would use now, and the stored ones that it would use after a restart. The replica must apply no entry
     * meanwhile. Returns the number of stored slices that it has compared.
     */
    public static int checkSlices(Machine machine, RangeKeyspace keyspace) {
        StoreReader store = machine.getDisk().getBaseStore();
        RangeState state = RangeState.load(store, keyspace);
        BaseReplica replica = machine.findReplica(keyspace.range()).orElseThrow();
        int liveCount = compareSlices(replica.getVerifier().getSliceDigests().copyDigests(), store, state, keyspace);
        StoredSlices stored = StoredSlices.loadRecord(store, keyspace);
        if (liveCount > 0 && machine.getMetadata().features().activeVersion() >= FeatureVersions.DATA_PATH) {
            assertThat(stored)
                    .as("stored slices of range %d on %s", keyspace.range(), machine)
                    .isNotNull();
        }
        // A restart discards a record that is behind the trimmed change log.
        return stored != null && stored.digests().addEntries(new ChangeLog(store, keyspace), stored.index(), 1)
                ? compareSlices(stored.digests(), store, state, keyspace)
                : 0;
    }

    /** It skips a table whose rows have drifted from its digest. */
    private static int compareSlices(SliceDigests slices, StoreReader store, RangeState state, RangeKeyspace keyspace) {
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
