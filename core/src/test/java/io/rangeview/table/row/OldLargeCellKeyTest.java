package io.rangeview.table.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.testing.ExpectedFailure;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class OldLargeCellKeyTest {
    @Test
    @ExpectedFailure(message = "[value under the key of store format 3]")
    void removalDeletesACellThatWasStoredBeforeItsKeyWasHashed() {
        int columnId = 100;
        byte[] rowKey = new byte[60_000];
        var store = new SimulatedStore(new SplittableRandom(1));
        WriteSet writes = new WriteSet();
        writes.put(Family.LARGE_CELLS, new LargeCellKeys(rowKey).encodeFullKey(columnId), new byte[1]);

        new RowMutation(rowKey, null, List.of(), List.of(columnId)).addTo(writes);
        store.write(writes);

        assertThat(LargeCells.findStoredValue(store, rowKey, columnId))
                .as("value under the key of store format 3")
                .isNull();
    }
}
