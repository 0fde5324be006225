package io.rangeview.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.storage.Family;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.SstFileReader;

/** Which table files get whole indexes and filters. */
final class IndexBudgetTest {
    /** The filter of a file has 50,000 bytes. */
    private static final int ROWS_PER_FILE = 40_000;

    private final Cache cache = new LRUCache(4 << 20);
    private final FlushPacer pacer = new FlushPacer();
    private final IndexBudget budget = new IndexBudget(90_000);

    @TempDir
    private Path directory;

    @BeforeAll
    static void loadLibrary() {
        RocksLibrary.load();
    }

    @AfterEach
    void closeNativeObjects() {
        pacer.close();
        cache.close();
    }

    @Test
    void partitionsNewFilesOnceTheBudgetIsUsed() throws RocksDBException {
        try (RocksStore store = openStore("base", RocksOptions.Role.BASE)) {
            IntStream.range(0, 4).forEach(fileIndex -> writeFile(store, fileIndex, 0));

            assertThat(listWholeIndexFlags(store)).containsExactly(true, true, false, false);
            assertThat(budget.sumUsedBytes()).isBetween(100_000L, 150_000L);
        }
        assertThat(budget.sumUsedBytes()).isZero();
    }

    @Test
    void storesShareTheBudgetAfterARestart() throws RocksDBException {
        try (RocksStore store = openStore("first", RocksOptions.Role.BASE)) {
            IntStream.range(0, 2).forEach(fileIndex -> writeFile(store, fileIndex, 0));
        }
        try (RocksStore _ = openStore("first", RocksOptions.Role.BASE);
                RocksStore store = openStore("second", RocksOptions.Role.BASE)) {
            writeFile(store, 0, 0);

            assertThat(listWholeIndexFlags(store)).containsExactly(false);
        }
    }

    @Test
    void partitionsTheFilesOfViewsAndOfLongKeys() throws RocksDBException {
        try (RocksStore viewStore = openStore("view", RocksOptions.Role.VIEW);
                RocksStore baseStore = openStore("base", RocksOptions.Role.BASE)) {
            writeFile(viewStore, 0, 0);
            writeFile(baseStore, 0, 200);

            assertThat(listWholeIndexFlags(viewStore)).containsExactly(false);
            assertThat(listWholeIndexFlags(baseStore)).containsExactly(false);
        }
    }

    /** Those are the options of release 0.5.0. */
    @Test
    void storeWithoutABudgetReadsBothKindsOfFiles() {
        try (RocksStore store = openStore("base", RocksOptions.Role.BASE)) {
            IntStream.range(0, 3).forEach(fileIndex -> writeFile(store, fileIndex, 0));
        }
        var options = new RocksOptions(RocksOptions.Role.BASE, cache, pacer, 32 << 20);
        try (RocksStore store = new RocksStore(directory.resolve("base"), options)) {
            assertThat(IntStream.range(0, 3 * ROWS_PER_FILE))
                    .allMatch(id -> store.get(Family.ROWS, encodeKey(id, 0)) != null);
            assertThat(store.get(Family.ROWS, encodeKey(3 * ROWS_PER_FILE, 0))).isNull();
        }
    }

    private RocksStore openStore(String name, RocksOptions.Role role) {
        return new RocksStore(
                directory.resolve(name), new RocksOptions(role, cache, pacer, 32 << 20).setIndexBudget(budget));
    }

    private static void writeFile(RocksStore store, int fileIndex, int paddingBytes) {
        store.write(sink -> IntStream.range(fileIndex * ROWS_PER_FILE, (fileIndex + 1) * ROWS_PER_FILE)
                .forEach(id -> sink.put(Family.ROWS, encodeKey(id, paddingBytes), new byte[1])));
        store.flush();
    }

    private static byte[] encodeKey(int id, int paddingBytes) {
        return new ByteWriter().writeInt(id).writeRaw(new byte[paddingBytes]).toByteArray();
    }

    /** Returns a flag for each file, the oldest first. */
    private static List<Boolean> listWholeIndexFlags(RocksStore store) throws RocksDBException {
        List<Boolean> flags = new ArrayList<>();
        for (SstFileMetaData file : store.listLevels(Family.ROWS).getFirst().files().stream()
                .sorted(Comparator.comparingLong(SstFileMetaData::smallestSeqno))
                .toList()) {
            try (Options options = new Options();
                    SstFileReader reader = new SstFileReader(options)) {
                reader.open(TableFileChecks.getPath(store, file).toString());
                flags.add(reader.getTableProperties().getIndexPartitions() == 0);
            }
        }
        return flags;
    }
}
