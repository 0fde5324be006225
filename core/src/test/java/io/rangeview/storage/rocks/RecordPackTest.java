package io.rangeview.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.storage.Family;
import io.rangeview.storage.Scan;
import io.rangeview.storage.Store;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;

final class RecordPackTest {
    private static final long MEMORY_BYTES = 64 << 20;
    private static final int RANGE_COUNT = 3;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Store model = new SimulatedStore(random.split());
    private int nextIndex;
    private boolean hasLargeRecords;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void matchesUnpackedStoreUnderAppendsOverwritesAndDeletions(boolean includesLargeRecords) {
        hasLargeRecords = includesLargeRecords;
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            Store store = stores.getBaseStore();
            for (int round = 0; round < 30; round++) {
                WriteSet writes = drawWrites();
                model.write(writes);
                store.write(writes);
                store.flush();
                try (var snapshot = store.openSnapshot()) {
                    checkRandomReads(snapshot);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsEachRecordOnceDuringSplitAndBesideRecordsOfFormat2(boolean isReversed) {
        WriteSet writes = new WriteSet();
        writes.put(Family.CHANGE_LOG, encodeKey(0, 0), new byte[] {0, 2});
        for (int lastIndex : new int[] {2, 4}) {
            RecordPack pack = new RecordPack();
            for (int index = 1; index <= lastIndex; index++) {
                pack.addRecord(encodeKey(0, index), new byte[] {0, 2});
            }
            RecordPack.Entry storedEntry = pack.takeStoredEntry();
            writes.put(Family.CHANGE_LOG, storedEntry.key(), storedEntry.value());
        }
        model.write(writes);
        List<String> expected = Stream.of(0, 1, 2, 3, 4)
                .map(index -> formatRecord(encodeKey(0, index), new byte[] {0, 2}))
                .toList();

        Scan scan = new Scan(encodeKey(0, 0), encodeKey(1, 0), isReversed, false);
        assertThat(listRecords(new UnpackingIterator(scan, packScan -> openIterator(model, packScan))))
                .isEqualTo(isReversed ? expected.reversed() : expected);
    }

    @Test
    void readsALargeRecordThatAnEarlierReleaseHasPacked() {
        byte[] largeValue = new byte[1 << 20];
        random.nextBytes(largeValue);
        RecordPack pack = new RecordPack();
        pack.addRecord(encodeKey(0, 1), new byte[60_000]);
        pack.addRecord(encodeKey(0, 2), largeValue);
        RecordPack.Entry storedEntry = pack.takeStoredEntry();
        WriteSet writes = new WriteSet();
        writes.put(Family.CHANGE_LOG, storedEntry.key(), storedEntry.value());
        model.write(writes);
        Scan scan = new Scan(encodeKey(0, 2), encodeKey(1, 0), false, false);

        try (var records = new UnpackingIterator(scan, packScan -> openIterator(model, packScan))) {
            assertThat(records.next()).isTrue();
            assertThat(records.getValueLength()).isEqualTo(largeValue.length);
            ByteReader prefix = records.borrowValuePrefix(100_000);
            assertThat(prefix.readRaw(prefix.getRemaining())).isEqualTo(Arrays.copyOf(largeValue, 100_000));
            assertThat(records.getValue()).isEqualTo(largeValue);
        }
    }

    @Test
    void deletesBlobFileOfTrimmedRecordsAndKeepsOthersUnchanged() throws IOException {
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            Store store = stores.getBaseStore();
            appendAndFlush(store, new WriteSet());
            int trimmedCount = nextIndex;
            appendAndFlush(store, new WriteSet());
            List<Path> files = listBlobFiles();
            assertThat(files).hasSize(2);

            WriteSet trim = new WriteSet();
            for (int range = 0; range < RANGE_COUNT; range++) {
                trim.deleteRange(Family.CHANGE_LOG, encodeKey(range, 0), encodeKey(range, trimmedCount));
            }
            appendAndFlush(store, trim);
            for (int flushCount = 0; flushCount < 100 && Files.exists(files.getFirst()); flushCount++) {
                appendAndFlush(store, new WriteSet());
            }

            assertThat(files.getFirst()).doesNotExist();
            assertThat(files.getLast()).exists();
        }
    }

    @Test
    void freesTrimmedRecordsOfABusyRangeWhileAnotherRangeKeepsAPackInEveryFile() {
        RocksLibrary.load();
        try (Cache cache = new LRUCache(1 << 20);
                FlushPacer pacer = new FlushPacer();
                var store =
                        new RocksStore(directory, new RocksOptions(RocksOptions.Role.BASE, cache, pacer, 1 << 20))) {
            int maxDiskBytes = 8 << 20;
            while (nextIndex < 80 || (store.getDiskBytes() > maxDiskBytes && nextIndex < 200)) {
                flushSkewedRecords(store, nextIndex++);
                store.refreshStatistics();
            }

            assertThat(store.getDiskBytes()).isLessThanOrEqualTo(maxDiskBytes);
            Scan scan = new Scan(encodeKey(0, 0), encodeKey(2, 0), false, false);
            assertThat(listRecords(openIterator(store, scan))).hasSize(1 + nextIndex);
        }
    }

    /** A restart repeats the writes of an interrupted snapshot installation. */
    @Test
    void rewritesEachPackOnceWhenAllRecordsAreRepeated() throws IOException {
        WriteSet writes = new WriteSet();
        addAppends(writes, 600);
        model.write(writes);
        try (RocksStores stores = RocksStores.open(directory, MEMORY_BYTES)) {
            for (int round = 0; round < 2; round++) {
                stores.getBaseStore().write(writes);
                stores.getBaseStore().flush();
            }

            checkRandomReads(stores.getBaseStore());
            List<Path> files = listBlobFiles();
            assertThat(files).hasSize(2);
            assertThat(files.getLast()).hasSize(Files.size(files.getFirst()));
        }
    }

    /** Range 0 keeps only its last record, and range 1 all. */
    private static void flushSkewedRecords(RocksStore store, int index) {
        store.write(sink -> {
            sink.deleteRange(Family.CHANGE_LOG, encodeKey(0, 0), encodeKey(0, index));
            sink.put(Family.CHANGE_LOG, encodeKey(0, index), new byte[200_000]);
            sink.put(Family.CHANGE_LOG, encodeKey(1, index), new byte[5_000]);
        });
        store.flush();
    }

    private List<Path> listBlobFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("base"))) {
            return files.filter(file -> file.toString().endsWith(".blob"))
                    .sorted()
                    .toList();
        }
    }

    private void appendAndFlush(Store store, WriteSet writes) {
        addAppends(writes, 300);
        store.write(writes);
        store.flush();
    }

    private void addAppends(WriteSet writes, int recordCount) {
        for (int count = 0; count < recordCount; count++) {
            writes.put(Family.CHANGE_LOG, encodeKey(random.nextInt(RANGE_COUNT), nextIndex++), drawValue());
        }
    }

    private WriteSet drawWrites() {
        WriteSet writes = new WriteSet();
        addAppends(writes, random.nextInt(1, 150));
        for (int count = random.nextInt(40); count > 0; count--) {
            writes.put(Family.CHANGE_LOG, drawKey(0), drawValue());
        }
        for (int count = random.nextInt(6); count > 0; count--) {
            int range = random.nextInt(RANGE_COUNT);
            switch (random.nextInt(3)) {
                case 0 -> writes.put(Family.CHANGE_LOG, drawKey(range), drawValue());
                case 1 -> writes.delete(Family.CHANGE_LOG, drawKey(range));
                default -> writes.deleteRange(Family.CHANGE_LOG, drawKey(range), drawKey(range));
            }
        }
        return writes;
    }

    private void checkRandomReads(StoreReader store) {
        for (int count = 0; count < 20; count++) {
            byte[] start = drawKey(random.nextInt(RANGE_COUNT));
            Scan scan = new Scan(start, drawKey(random.nextInt(RANGE_COUNT)), random.nextBoolean(), false);
            assertThat(store.get(Family.CHANGE_LOG, start)).isEqualTo(model.get(Family.CHANGE_LOG, start));
            assertThat(listRecords(openIterator(store, scan))).isEqualTo(listRecords(openIterator(model, scan)));
        }
    }

    private byte[] drawKey(int range) {
        return encodeKey(range, random.nextInt(nextIndex + 5));
    }

    private byte[] drawValue() {
        byte[] value = new byte[random.nextInt(hasLargeRecords && random.nextInt(100) == 0 ? 500_000 : 5000)];
        random.nextBytes(value);
        return value;
    }

    private static byte[] encodeKey(long range, long index) {
        return new ByteWriter().writeLong(range).writeLong(index).toByteArray();
    }

    private static StoreIterator openIterator(StoreReader store, Scan scan) {
        return store.openIterator(Family.CHANGE_LOG, scan.start(), scan.end(), scan.isReversed(), false);
    }

    private static List<String> listRecords(StoreIterator iterator) {
        List<String> records = new ArrayList<>();
        try (iterator) {
            while (iterator.next()) {
                records.add(formatRecord(iterator.getKey(), iterator.getValue()));
            }
        }
        return records;
    }

    private static String formatRecord(byte[] key, byte[] value) {
        return HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value);
    }
}
