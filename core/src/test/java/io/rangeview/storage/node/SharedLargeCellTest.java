package io.rangeview.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SharedLargeCellTest {
    private static final int VALUE_BYTES = 100_000;

    @TempDir
    Path directory;

    @Test
    void movedCellIsReadableInEveryLayerAndAfterItsRelocation() throws InterruptedException {
        try (RocksStores stores = RocksStores.open(directory, 16 << 20)) {
            Store store = stores.getViewStore();
            WriteSet inserts = new WriteSet();
            inserts.put(Family.LARGE_CELLS, new byte[] {1}, createValue(1));
            inserts.put(Family.LARGE_CELLS, new byte[] {2}, createValue(2));
            store.write(inserts);
            store.flush();
            WriteSet move = new WriteSet();
            move.delete(Family.LARGE_CELLS, new byte[] {1});
            move.delete(Family.LARGE_CELLS, new byte[] {2});
            move.put(Family.LARGE_CELLS, new byte[] {3}, createValue(1));
            store.write(move);

            assertMovedCell(store);
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                store.flush();
                assertMovedCell(snapshot);
            }
            assertThat(directory.resolve("view/cells-2.blob")).doesNotExist();
            store.startMaintenance((_, onGranted) -> onGranted.run());
            while (Files.exists(directory.resolve("view/cells-1.blob"))) {
                Thread.sleep(10);
            }
            assertMovedCell(store);
        }
    }

    private static void assertMovedCell(StoreReader reader) {
        assertThat(reader.get(Family.LARGE_CELLS, new byte[] {3})).isEqualTo(createValue(1));
        try (StoreIterator cells = reader.openIterator(Family.LARGE_CELLS, new byte[0], new byte[] {9}, false, true)) {
            assertThat(cells.next()).isTrue();
            assertThat(cells.getValue()).isEqualTo(createValue(1));
            assertThat(cells.next()).isFalse();
        }
    }

    private static byte[] createValue(long seed) {
        byte[] value = new byte[VALUE_BYTES];
        new SplittableRandom(seed).nextBytes(value);
        return value;
    }
}
