package io.rangeview.storage.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.RangeStore;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.storage.Stores;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.node.RocksStores;
import io.rangeview.storage.space.DiskReservations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Real stores with four ranges, and a model of their records. A range gets its own store at 256 KiB. */
public final class RangeFixture implements AutoCloseable {
    static final RangeLayout LAYOUT = new RangeLayout(4);
    static final int TABLE_COUNT = 2;
    static final int VALUE_BYTES = 2000;

    private final Path directory;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Family, NavigableMap<byte[], byte[]>> model = new EnumMap<>(Family.class);
    private RocksStores stores;

    RangeFixture(Path directory) {
        this.directory = directory;
        Arrays.stream(Family.values()).forEach(family -> model.put(family, new TreeMap<>(Arrays::compareUnsigned)));
        stores = openStores(directory);
    }

    static RocksStores openStores(Path directory) {
        return RocksStores.open(
                directory, 64 << 20, 0, 0, 256 << 10, false, DiskReservations.createBlocking(directory));
    }

    static RangeBounds getBounds(int range) {
        return RangeBounds.ofRange(LAYOUT, range);
    }

    static byte[] encodeRowKey(int range, int tableId, int id) {
        // The lowest ids have the first and the last token of the range.
        long token = id % 2 == 0 ? LAYOUT.getFirstToken(range) + id : LAYOUT.getLastToken(range) - (id - 1);
        return new ByteWriter()
                .writeInt(tableId)
                .writeLong(token ^ Long.MIN_VALUE)
                .writeInt(id)
                .toByteArray();
    }

    public static void waitUntil(String description, BooleanSupplier condition) {
        for (int attempt = 0; attempt < 6000 && !condition.getAsBoolean(); attempt++) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
        assertThat(condition.getAsBoolean()).as(description).isTrue();
    }

    Stores getStores() {
        return stores.getBaseStore();
    }

    RangeStore getRange(int range) {
        return getStores().forRange(getBounds(range));
    }

    List<Path> listRangeDirectories() {
        return RangeDirectories.listEntries(directory.resolve("base/ranges"));
    }

    void startMaintenance() {
        getStores().startMaintenance((_, onGranted) -> onGranted.run());
    }

    void reopenStores() {
        stores.close();
        stores = openStores(directory);
    }

    /** Writes a state record and {@code rowCount} rows of each table, with large cells of 2 KB, and flushes. */
    void loadRange(int range, int rowCount) {
        for (int id = 0; id < rowCount; id++) {
            for (int tableId = 1; tableId <= TABLE_COUNT; tableId++) {
                write(createRow(range, tableId, id));
            }
        }
        getStores().flush();
    }

    /** Loads the ranges, and waits until each has its own store. */
    void extractRanges(int... ranges) {
        Arrays.stream(ranges).forEach(range -> loadRange(range, 300));
        reopenStores();
        startMaintenance();
        waitUntil(
                "the ranges have their own files",
                () -> Arrays.stream(ranges).allMatch(range -> getRange(range).hasOwnFiles()));
    }

    /** Writes to a random range, of which the last stays small. */
    void writeRandomly() {
        int range = random.nextInt(LAYOUT.rangeCount());
        int tableId = 1 + random.nextInt(TABLE_COUNT);
        int id = random.nextInt(range == LAYOUT.rangeCount() - 1 ? 10 : 2000);
        byte[] key = encodeRowKey(range, tableId, id);
        WriteSet writes = new WriteSet();
        switch (random.nextInt(40)) {
            case 0 ->
                writes.deleteRange(Family.CHANGE_LOG, encodeChangeLogKey(range, 0), encodeChangeLogKey(range, id / 10));
            case 1 ->
                writes.put(
                        Family.LARGE_CELLS,
                        new ByteWriter()
                                .writeByte(RangeBounds.STAGING_TAG & 0xFF)
                                .writeLong(LAYOUT.getFirstToken(range))
                                .writeInt(id)
                                .toByteArray(),
                        drawBytes(100));
            case 2 -> {
                // With an odd id, this ends in the next range or table.
                byte[] end = id % 2 == 0
                        ? encodeRowKey(range, tableId, id + 6)
                        : encodeRowKey(
                                (range + 1) % LAYOUT.rangeCount(), tableId + (range + 1) / LAYOUT.rangeCount(), 4);
                byte[] start = id % 2 == 0 ? key : encodeRowKey(range, tableId, 5);
                writes.deleteRange(Family.ROWS, start, end);
                writes.deleteRange(Family.LARGE_CELLS, start, end);
            }
            case 3, 4, 5, 6 -> {
                writes.delete(Family.ROWS, key);
                writes.delete(Family.LARGE_CELLS, key);
            }
            default -> writes = createRow(range, tableId, id);
        }
        write(writes);
    }

    void deleteRange(int range) {
        write(planDeletion(getStores(), getBounds(range)));
    }

    static WriteSet planDeletion(Stores stores, RangeBounds bounds) {
        WriteSet writes = new WriteSet();
        for (Family family : Family.values()) {
            bounds.listStoredKeys(stores, family).forEach(keys -> writes.deleteRange(family, keys.start(), keys.end()));
        }
        return writes;
    }

    static byte[] encodeStateKey(int range) {
        return new ByteWriter()
                .writeLong(LAYOUT.getFirstToken(range) ^ Long.MIN_VALUE)
                .writeLong(LAYOUT.getLastToken(range) ^ Long.MIN_VALUE)
                .writeByte(0)
                .toByteArray();
    }

    void write(WriteSet writes) {
        getStores().write(writes);
        for (WriteSet.Operation operation : writes.getOperations()) {
            NavigableMap<byte[], byte[]> records = model.get(operation.family());
            switch (operation) {
                case WriteSet.Put put -> records.put(put.key(), put.value());
                case WriteSet.Delete delete -> records.remove(delete.key());
                case WriteSet.DeleteRange range ->
                    records.subMap(range.start(), range.end()).clear();
            }
        }
    }

    /** Compares scans in both directions and reads by key with the model. */
    void assertRecords(StoreReader reader) {
        model.forEach((family, records) -> {
            for (boolean isReversed : List.of(false, true)) {
                assertThat(describeRecords(
                                reader, family, new KeyRange(new byte[0], RangeBounds.getEndOfKeys()), isReversed))
                        .as("%s", family)
                        .isEqualTo((isReversed ? records.descendingMap() : records)
                                .entrySet().stream()
                                        .map(record -> describeRecord(record.getKey(), record.getValue()))
                                        .toList());
            }
            records.forEach((key, value) -> assertThat(reader.get(family, key)).isEqualTo(value));
        });
    }

    /** Returns the keys of a range, each with a hash of its value. */
    static List<String> describeRange(StoreReader reader, int range) {
        List<String> records = new ArrayList<>();
        for (Family family : Family.values()) {
            Stream.of(1, 2)
                    .map(tableId -> getBounds(range).getKeys(family, Values.encodeInt(tableId)))
                    .distinct()
                    .forEach(keys -> records.addAll(describeRecords(reader, family, keys, false)));
        }
        return records;
    }

    /** Copies the files as a kill would leave them. Nothing may flush meanwhile, and a compaction repeats the copy. */
    void copyDirectory(Path target) {
        List<String> files;
        do {
            files = listFiles();
            IoUtil.delete(target.toFile(), false);
        } while (!tryCopyFiles(target) || !files.equals(listFiles()));
    }

    @Override
    public void close() {
        stores.close();
    }

    private boolean tryCopyFiles(Path target) {
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.toList()) {
                Files.copy(file, target.resolve(directory.relativize(file)));
            }
            return true;
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }

    private List<String> listFiles() {
        return Stream.concat(Stream.of(directory.resolve("base")), listRangeDirectories().stream())
                .flatMap(store -> RangeDirectories.listEntries(store).stream())
                .map(file -> file + " " + file.toFile().length())
                .toList();
    }

    private WriteSet createRow(int range, int tableId, int id) {
        WriteSet writes = new WriteSet();
        writes.put(Family.ROWS, encodeRowKey(range, tableId, id), drawBytes(100));
        writes.put(Family.LARGE_CELLS, encodeRowKey(range, tableId, id), drawBytes(VALUE_BYTES));
        writes.put(Family.CHANGE_LOG, encodeChangeLogKey(range, id), drawBytes(50));
        writes.put(Family.STATE, encodeStateKey(range), drawBytes(50));
        return writes;
    }

    static byte[] encodeChangeLogKey(int range, long index) {
        return new ByteWriter()
                .writeLong(LAYOUT.getFirstToken(range) ^ Long.MIN_VALUE)
                .writeLong(index)
                .toByteArray();
    }

    private byte[] drawBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static List<String> describeRecords(StoreReader reader, Family family, KeyRange keys, boolean isReversed) {
        List<String> records = new ArrayList<>();
        try (StoreIterator iterator = reader.openIterator(family, keys.start(), keys.end(), isReversed, false)) {
            while (iterator.next()) {
                records.add(describeRecord(iterator.getKey(), iterator.getValue()));
            }
        }
        return records;
    }

    private static String describeRecord(byte[] key, byte[] value) {
        return HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value);
    }
}
