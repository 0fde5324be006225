package io.rangeview.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.storage.ChecksummedFile;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreContract;
import io.rangeview.storage.StoreSnapshot;
import io.rangeview.storage.node.RocksStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

final class RocksStoreTest extends StoreContract {
    private static final long MEMORY_BYTES = 64 << 20;

    @TempDir
    Path directory;

    private RocksStores stores;

    @BeforeEach
    void openStores() {
        stores = RocksStores.open(directory, MEMORY_BYTES);
    }

    @AfterEach
    void closeStores() {
        stores.close();
    }

    @Override
    protected Store getStore() {
        return stores.getBaseStore();
    }

    /** Without a WAL, the files of an open store are what a killed process leaves. */
    @Override
    protected Store recoverFromCrash() throws IOException {
        Path copy = Files.createDirectories(directory.resolve("copy/base"));
        for (Path file : listBaseFiles("")) {
            Files.copy(file, copy.resolve(file.getFileName()));
        }
        stores.close();
        stores = RocksStores.open(copy.getParent(), MEMORY_BYTES);
        return stores.getBaseStore();
    }

    @Test
    void closeKeepsUnflushedWritesOfEachStoreApart() {
        put(stores.getBaseStore(), Family.ROWS, new byte[] {1}, new byte[] {1});
        put(stores.getViewStore(), Family.ROWS, new byte[] {2}, new byte[] {2});
        stores.close();
        openStores();

        assertThat(scan(stores.getBaseStore(), Family.ROWS, MIN_KEY, MAX_KEY, false))
                .containsExactly("01=01");
        assertThat(scan(stores.getViewStore(), Family.ROWS, MIN_KEY, MAX_KEY, false))
                .containsExactly("02=02");
        assertThat(stores.getBaseStore().getDiskBytes()).isPositive();
        assertThat(stores.getBaseStore().isNearWriteStall()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob", "CURRENT", "MANIFEST", "FORMAT"})
    void reportsDeletedFileAsCorruption(String namePart) throws IOException {
        fillAndClose();
        Files.delete(listBaseFiles(namePart).getFirst());

        assertThatThrownBy(this::reopenAndReadEverything).isInstanceOf(CorruptionException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob", "MANIFEST", "FORMAT"})
    void reportsFlippedByteAsCorruption(String namePart) throws IOException {
        fillAndClose();
        Path file = listBaseFiles(namePart).getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 3] ^= 1;
        Files.write(file, bytes);

        assertThatThrownBy(this::reopenAndReadEverything).isInstanceOf(CorruptionException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void reportsTruncatedFileAsCorruption(String namePart) throws IOException {
        fillAndClose();
        Files.write(listBaseFiles(namePart).getFirst(), new byte[100]);

        assertThatThrownBy(this::reopenAndReadEverything).isInstanceOf(CorruptionException.class);
    }

    @Test
    void refusesOtherFormatVersionWithoutCallingItCorruption() {
        stores.close();
        new ChecksummedFile(directory.resolve("view/FORMAT")).write(new byte[] {99});

        assertThatThrownBy(this::openStores)
                .isExactlyInstanceOf(StorageException.class)
                .hasMessageContaining("format version [99]");
    }

    @Test
    void refusesDirectoryInUseWithoutCallingItCorruption() {
        assertThatThrownBy(this::openStores).isExactlyInstanceOf(StorageException.class);
    }

    @Test
    void namesFullDiskWithoutCallingItCorruption() {
        var status = new Status(Status.Code.IOError, Status.SubCode.NoSpace, "while appending to 000012.sst");

        assertThat(RocksErrors.translate(directory, new RocksDBException(status)))
                .isExactlyInstanceOf(StorageException.class)
                .hasMessageContaining("is full");
    }

    @Test
    void closeFailsActiveWorkersInsteadOfCrashing() throws InterruptedException {
        Store store = getStore();
        CountDownLatch started = new CountDownLatch(4);
        List<Future<?>> workers = new ArrayList<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            for (int index = 0; index < 4; index++) {
                workers.add(executor.submit(() -> useUntilClosed(store, started)));
            }
            started.await();
            stores.close();
        }

        assertThat(workers)
                .allSatisfy(worker -> assertThat(worker.exceptionNow())
                        .isExactlyInstanceOf(StorageException.class)
                        .hasMessageContaining("is closed"));
    }

    private static void useUntilClosed(Store store, CountDownLatch started) {
        for (int round = 0; round < Integer.MAX_VALUE; round++) {
            byte[] key = encodeKey(round);
            put(store, Family.ROWS, key, key);
            try (StoreSnapshot snapshot = store.openSnapshot()) {
                assertThat(snapshot.get(Family.ROWS, key)).isEqualTo(key);
                assertThat(scan(snapshot, Family.ROWS, MIN_KEY, MAX_KEY, false)).isNotEmpty();
            }
            if (round == 200) {
                started.countDown();
            }
        }
    }

    private void fillAndClose() {
        for (int index = 0; index < 500; index++) {
            put(getStore(), Family.ROWS, encodeKey(index), new byte[300]);
            put(getStore(), Family.LARGE_CELLS, encodeKey(index), new byte[2000]);
        }
        stores.close();
    }

    private void reopenAndReadEverything() {
        openStores();
        for (Family family : Family.values()) {
            scan(getStore(), family, MIN_KEY, MAX_KEY, false);
        }
    }

    private List<Path> listBaseFiles(String namePart) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("base"))) {
            return files.filter(file -> file.getFileName().toString().contains(namePart))
                    .sorted()
                    .toList();
        }
    }

    private static byte[] encodeKey(int index) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    }
}
