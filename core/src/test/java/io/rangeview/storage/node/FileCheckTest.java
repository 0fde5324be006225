package io.rangeview.storage.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.FileCheck;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.WriteSet;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file check finds damage that scans miss, because the store has the file open and its blocks cached. */
final class FileCheckTest {
    private static final int ROW_COUNT = 500;

    @TempDir
    Path directory;

    private RocksStores stores;
    private Store store;

    @BeforeEach
    void storeAndReadRows() {
        stores = RocksStores.open(directory, 256 << 20);
        store = stores.getViewStore();
        WriteSet writes = new WriteSet();
        for (int id = 0; id < ROW_COUNT; id++) {
            writes.put(Family.ROWS, new ByteWriter().writeInt(id).toByteArray(), new byte[300]);
        }
        writes.put(Family.LARGE_CELLS, new byte[4], new byte[5000]);
        store.write(writes);
        store.flush();
        assertThat(countRows(false)).isEqualTo(ROW_COUNT);
        assertThat(runFileCheck()).isPositive();
    }

    @AfterEach
    void closeStores() {
        stores.close();
    }

    @Test
    void findsAFlippedBitInACachedBlock() throws IOException {
        try (var file = new RandomAccessFile(findLargestFile(".sst").toFile(), "rw")) {
            file.seek(100);
            int original = file.read();
            file.seek(100);
            file.write(original ^ 1);
        }

        assertThat(countRows(true)).isEqualTo(ROW_COUNT);
        assertThatThrownBy(this::runFileCheck).isInstanceOf(CorruptionException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void findsADeletedFile(String suffix) throws IOException {
        Path file = findLargestFile(suffix);
        Files.delete(file);

        assertThat(countRows(true)).isEqualTo(ROW_COUNT);
        assertThatThrownBy(this::runFileCheck)
                .isInstanceOf(CorruptionException.class)
                .hasMessageContaining(file.getFileName().toString());
    }

    private long runFileCheck() {
        FileCheck check = requireNonNull(store.openFileCheck());
        long totalBytes = 0;
        for (long byteCount = 0; byteCount != FileCheck.END; byteCount = check.runNextStep()) {
            totalBytes += byteCount;
        }
        return totalBytes;
    }

    private int countRows(boolean isBulkScan) {
        int rowCount = 0;
        try (StoreSnapshot snapshot = store.openSnapshot();
                StoreIterator rows = snapshot.openIterator(
                        Family.ROWS, new byte[0], RangeBounds.getEndOfKeys(), false, isBulkScan)) {
            while (rows.next()) {
                rowCount++;
            }
        }
        return rowCount;
    }

    private Path findLargestFile(String suffix) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("view"))) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }
}
