package io.rangeview.storage.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RowPrefetchTest {
    private static final long MEMORY_BYTES = 64 << 20;
    private static final List<byte[]> KEYS = IntStream.range(0, 50)
            .mapToObj(row -> new byte[] {(byte) (50 - row)})
            .toList();

    @TempDir
    Path directory;

    @Test
    void storeNeverReturnsRowPrefetchedBeforeItsFlush() {
        writeRowsAndClose(100);
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            Store store = stores.getBaseStore();
            store.prefetchRows(KEYS);
            writeRows(store, 10_000);
            store.prefetchRows(KEYS);
            store.flush();

            checkRows(store, 10_000);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 10_000, 100_000})
    void storeReturnsPrefetchedRowsOfAnySize(int valueBytes) {
        writeRowsAndClose(valueBytes);
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            stores.getBaseStore().prefetchRows(KEYS);

            checkRows(stores.getBaseStore(), valueBytes);
        }
    }

    @Test
    void storeDoesNotTakeDamagedRowForAbsent() throws IOException {
        writeRowsAndClose(1000);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("base"), "*.sst")) {
            Path file = files.iterator().next();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 3] ^= 1;
            Files.write(file, bytes);
        }

        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            stores.getBaseStore().prefetchRows(KEYS);

            assertThatThrownBy(() -> checkRows(stores.getBaseStore(), 1000)).isInstanceOf(CorruptionException.class);
        }
    }

    private void writeRowsAndClose(int valueBytes) {
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            writeRows(stores.getBaseStore(), valueBytes);
        }
    }

    private static void writeRows(Store store, int valueBytes) {
        WriteSet writes = new WriteSet();
        KEYS.forEach(key -> writes.put(Family.ROWS, key, new byte[valueBytes + key[0]]));
        store.write(writes);
    }

    private static void checkRows(Store store, int valueBytes) {
        KEYS.forEach(key -> assertThat(store.get(Family.ROWS, key)).hasSize(valueBytes + key[0]));
    }
}
