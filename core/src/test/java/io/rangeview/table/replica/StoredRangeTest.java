package io.rangeview.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.changelog.RangeKeyspace;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StoredRangeTest {
    /** An incremental snapshot deletes a dropped table's changed rows one by one, without their unchanged cells. */
    @Test
    void deletesLargeCellsOfDroppedTableThatHasNoRowsLeft() {
        SimulatedStore store = new SimulatedStore(new SplittableRandom(1));
        RangeKeyspace keyspace = new RangeKeyspace(new RangeLayout(2), 1);
        byte[] droppedKey = keyspace.getRowKeys(4).start();
        byte[] keptKey = keyspace.getRowKeys(5).start();
        WriteSet writes = new WriteSet();
        writes.put(Family.LARGE_CELLS, droppedKey, new byte[1]);
        writes.put(Family.LARGE_CELLS, keptKey, new byte[1]);
        store.write(writes);

        store.write(StoredRange.planTableDeletion(store, keyspace, tableId -> tableId == 4));

        assertThat(store.get(Family.LARGE_CELLS, droppedKey)).isNull();
        assertThat(store.get(Family.LARGE_CELLS, keptKey)).isNotNull();
    }
}
