package io.rangeview.view.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteOverlayTest {
    private static final int KEY_COUNT = 12;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalsAStoreThatHasAppliedTheWrites(boolean isReversed) {
        for (int round = 0; round < 500; round++) {
            SimulatedStore snapshot = new SimulatedStore(random.split());
            snapshot.write(drawWrites());
            WriteSet writes = drawWrites();
            SimulatedStore expected = snapshot.copy();
            expected.write(writes);
            StoreReader actual = new WriteOverlay(writes).applyTo(snapshot);
            int start = random.nextInt(KEY_COUNT);
            KeyRange keys =
                    new KeyRange(Values.encodeInt(start), Values.encodeInt(start + random.nextInt(1, KEY_COUNT)));

            assertThat(listRecords(actual, keys, isReversed)).isEqualTo(listRecords(expected, keys, isReversed));
            assertThat(actual.get(Family.ROWS, keys.start())).isEqualTo(expected.get(Family.ROWS, keys.start()));
        }
    }

    private WriteSet drawWrites() {
        WriteSet writes = new WriteSet();
        for (int count = random.nextInt(KEY_COUNT); count > 0; count--) {
            byte[] key = Values.encodeInt(random.nextInt(KEY_COUNT));
            if (random.nextInt(3) == 0) {
                writes.delete(Family.ROWS, key);
            } else {
                writes.put(Family.ROWS, key, Values.encodeInt(random.nextInt()));
            }
        }
        return writes;
    }

    private static List<String> listRecords(StoreReader store, KeyRange keys, boolean isReversed) {
        List<String> records = new ArrayList<>();
        try (StoreIterator iterator = store.openIterator(Family.ROWS, keys.start(), keys.end(), isReversed, false)) {
            while (iterator.next()) {
                records.add(Arrays.toString(iterator.getKey())
                        + Arrays.toString(iterator.getValue())
                        + iterator.borrowValue().readInt());
            }
        }
        return records;
    }
}
