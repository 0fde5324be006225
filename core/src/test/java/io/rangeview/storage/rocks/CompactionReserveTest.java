package io.rangeview.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.storage.Family;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;

final class CompactionReserveTest {
    @ParameterizedTest
    @EnumSource
    void reservesTheSizeOfItsTableFilesUpToSixteenBuffers(RocksOptions.Role role, @TempDir Path directory) {
        RocksLibrary.load();
        try (Cache cache = new LRUCache(1 << 20);
                FlushPacer pacer = new FlushPacer();
                RocksStore store = new RocksStore(directory, new RocksOptions(role, cache, pacer, 1 << 20))) {
            store.write(writes -> writes.put(Family.ROWS, new byte[] {1}, new byte[100]));
            store.flush();
            store.refreshStatistics();

            assertThat(store.computeCompactionReserveBytes(7)).isGreaterThan(7).isEqualTo(store.getDiskBytes() + 7);
            assertThat(store.computeCompactionReserveBytes(1 << 30)).isEqualTo(16 << 20);
        }
    }
}
