package io.rangeview.view.paging;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.KeyRange;
import io.rangeview.simulation.RetainedBytes;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpilledSnapshotTest {
    private static final int BUFFER_BYTES = 2 << 20;
    private static final int KEY_COUNT = 120;
    private static final int SNAPSHOT_COUNT = 16;
    private static final KeyRange KEYS = new KeyRange(createKey(0), createKey(KEY_COUNT));
    private static final List<Family> FAMILIES = List.of(Family.ROWS, Family.LARGE_CELLS);

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void snapshotsOfManyWriteBuffersKeepTheirRecordsWithinTheMemoryLimit(@TempDir Path directory) {
        try (RocksStores stores = RocksStores.open(directory, 8L * BUFFER_BYTES)) {
            Store store = stores.getBaseStore();
            Map<StoreSnapshot, List<String>> expectedRecords = new LinkedHashMap<>();
            while (expectedRecords.size() < SNAPSHOT_COUNT) {
                // Two of these exceed one buffer, so some snapshots also pin a flushing buffer.
                for (int count = random.nextInt(1, 4); count > 0; count--) {
                    writeRecords(store, 100);
                }
                StoreSnapshot snapshot = store.openSnapshot();
                expectedRecords.put(snapshot, describeRecords(snapshot));
                writeRecords(store, 20);
                store.flush();
            }
            List<StoreSnapshot> snapshots = List.copyOf(expectedRecords.keySet());

            snapshots.forEach(snapshot -> new ViewSnapshot(snapshot, KEYS, (_, _, _, _) -> null).narrowToRange());

            expectedRecords.forEach(
                    (snapshot, records) -> assertThat(describeRecords(snapshot)).isEqualTo(records));
            long heapBytes =
                    RetainedBytes.countArrayBytes(List.of(store, snapshots)) - RetainedBytes.countArrayBytes(store);
            long pageBytes = countPageBytes(stores);
            snapshots.forEach(StoreSnapshot::close);
            assertThat(heapBytes + pageBytes - countPageBytes(stores))
                    .as("bytes that the snapshots retain")
                    .isLessThan(2L * BUFFER_BYTES);
        }
    }

    /** Deletes all records, so that only the snapshots keep pages. */
    private static long countPageBytes(RocksStores stores) {
        WriteSet deletions = new WriteSet();
        FAMILIES.forEach(family -> deletions.deleteRange(family, KEYS.start(), KEYS.end()));
        stores.getBaseStore().write(deletions);
        stores.getBaseStore().flush();
        return stores.getStatistics().rowCache().usedBytes();
    }

    private void writeRecords(Store store, int writeCount) {
        WriteSet writes = new WriteSet();
        for (int index = 0; index < writeCount; index++) {
            Family family = FAMILIES.get(random.nextInt(FAMILIES.size()));
            int keyIndex = random.nextInt(KEY_COUNT);
            byte[] value = new byte[20_000];
            random.nextBytes(value);
            switch (random.nextInt(20)) {
                case 0 -> writes.deleteRange(family, createKey(keyIndex), createKey(keyIndex + 5));
                case 1, 2, 3 -> writes.delete(family, createKey(keyIndex));
                case 4 -> writes.put(Family.ROWS, createKey(keyIndex), new byte[0]);
                default -> writes.put(family, createKey(keyIndex), value);
            }
        }
        store.write(writes);
    }

    private static List<String> describeRecords(StoreSnapshot snapshot) {
        List<String> records = new ArrayList<>();
        for (Family family : FAMILIES) {
            for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
                byte[] key = createKey(keyIndex);
                records.add("get " + keyIndex + ": " + Arrays.hashCode(snapshot.get(family, key)));
                byte[] end = createKey(Math.min(keyIndex + 10, KEY_COUNT));
                try (StoreIterator iterator = snapshot.openIterator(family, key, end, keyIndex % 2 == 0, false)) {
                    while (iterator.next()) {
                        records.add(iterator.getKey()[0] + ": " + Arrays.hashCode(iterator.getValue()));
                    }
                }
            }
        }
        return records;
    }

    private static byte[] createKey(int keyIndex) {
        return new byte[] {(byte) keyIndex};
    }
}
