package io.rangeview.storage.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Counts the read system calls of lookups in a store whose rows are 130 times its block cache. */
@EnabledOnOs(OS.LINUX)
final class IndexCacheTest {
    private static final int ROW_COUNT = 1_000_000;
    private static final int LOOKUP_COUNT = 20_000;
    private static final long MEMORY_BYTES = 48 << 20;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void readsOneBlockForAnUncachedRow(@TempDir Path directory) throws IOException {
        try (RocksStores stores = RocksStores.open(directory, 512 << 20)) {
            for (int id = 0; id < ROW_COUNT; id++) {
                WriteSet writes = new WriteSet();
                writes.put(Family.ROWS, encodeKey(id), new byte[400]);
                stores.getBaseStore().write(writes);
            }
        }

        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            readRandomRows(stores.getBaseStore());
            long initialReadCount = countReadCalls();
            readRandomRows(stores.getBaseStore());

            assertThat((countReadCalls() - initialReadCount) / (double) LOOKUP_COUNT)
                    .isBetween(0.9, 1.1);
        }
    }

    private void readRandomRows(Store store) {
        for (int count = 0; count < LOOKUP_COUNT; count++) {
            assertThat(store.get(Family.ROWS, encodeKey(random.nextInt(ROW_COUNT))))
                    .hasSize(400);
        }
    }

    private static byte[] encodeKey(int id) {
        return new ByteWriter()
                .writeInt(1)
                .writeLong(id * 0x9E3779B97F4A7C15L)
                .writeLong(id)
                .toByteArray();
    }

    private static long countReadCalls() throws IOException {
        return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
                .filter(line -> line.startsWith("syscr: "))
                .mapToLong(line -> Long.parseLong(line.substring("syscr: ".length())))
                .sum();
    }
}
