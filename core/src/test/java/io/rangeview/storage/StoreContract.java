package io.rangeview.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.codec.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The behaviour that the simulated store and the RocksDB store share. */
public abstract class StoreContract {
    protected static final byte[] MIN_KEY = {};
    protected static final byte[] MAX_KEY = {-1, -1, -1, -1, -1};

    private static final byte[] KEY = {1};
    private static final byte[] KEY_BYTES = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};

    protected abstract Store getStore();

    /** Returns the store that a restart after a crash now would find. */
    protected abstract Store recoverFromCrash() throws Exception;

    @Test
    void matchesSortedMapUnderRandomWritesAndFlushes() {
        SplittableRandom random = new SplittableRandom(1);
        Map<Family, NavigableMap<byte[], byte[]>> model = new EnumMap<>(Family.class);
        for (Family family : Family.values()) {
            model.put(family, new TreeMap<>(Arrays::compareUnsigned));
        }
        for (int round = 1; round <= 1500; round++) {
            WriteSet writes = new WriteSet();
            for (int count = random.nextInt(6); count > 0; count--) {
                Family family = Family.values()[random.nextInt(Family.values().length)];
                addRandomWrite(random, family, writes, model.get(family));
            }
            getStore().write(writes);
            if (round % 150 == 0) {
                getStore().flush();
            }
            model.forEach((family, expected) -> checkRandomReads(random, family, expected));
        }
    }

    @Test
    void snapshotIgnoresLaterWritesAndFlushes() {
        put(getStore(), Family.ROWS, KEY, new byte[] {1});
        try (StoreSnapshot snapshot = getStore().openSnapshot()) {
            put(getStore(), Family.ROWS, KEY, new byte[] {2});
            put(getStore(), Family.STATE, KEY, new byte[] {2});
            getStore().flush();

            assertThat(snapshot.get(Family.ROWS, KEY)).containsExactly(1);
            assertThat(snapshot.get(Family.STATE, KEY)).isNull();
            assertThat(scan(snapshot, Family.ROWS, MIN_KEY, MAX_KEY, false)).containsExactly("01=01");
        }
    }

    @Test
    void iteratorIgnoresWritesAfterItWasOpened() {
        try (StoreIterator iterator = getStore().openIterator(Family.ROWS, MIN_KEY, MAX_KEY, false, false)) {
            put(getStore(), Family.ROWS, KEY, KEY);

            assertThat(iterator.next()).isFalse();
            assertThat(iterator.next()).isFalse();
            assertThatThrownBy(iterator::getKey).isInstanceOf(IllegalStateException.class);
        }
    }

    @Test
    void crashRewindsAllFamiliesToTheSameFlushedWrite() throws Exception {
        for (int version = 1; version <= 20; version++) {
            WriteSet writes = new WriteSet();
            for (Family family : Family.values()) {
                writes.put(family, KEY, new byte[] {(byte) version});
            }
            getStore().write(writes);
            if (version == 10) {
                getStore().flush();
            }
        }

        Store recovered = recoverFromCrash();

        for (Family family : Family.values()) {
            assertThat(recovered.get(family, KEY)).containsExactly(10);
        }
    }

    protected static void put(Store store, Family family, byte[] key, byte[] value) {
        WriteSet writes = new WriteSet();
        writes.put(family, key, value);
        store.write(writes);
    }

    protected static List<String> scan(
            StoreReader reader, Family family, byte[] start, byte[] end, boolean isReversed) {
        List<String> records = new ArrayList<>();
        try (StoreIterator iterator = reader.openIterator(family, start, end, isReversed, start.length == 1)) {
            while (iterator.next()) {
                ByteReader borrowedValue = iterator.borrowValue();
                assertThat(borrowedValue.readRaw(borrowedValue.getRemaining())).isEqualTo(iterator.getValue());
                records.add(formatRecord(iterator.getKey(), iterator.getValue()));
            }
        }
        return records;
    }

    private static void addRandomWrite(
            SplittableRandom random, Family family, WriteSet writes, NavigableMap<byte[], byte[]> model) {
        byte[] key = drawKey(random);
        int choice = random.nextInt(40);
        if (choice == 0) {
            byte[] end = drawKey(random);
            writes.deleteRange(family, key, end);
            selectRange(model, key, end).clear();
        } else if (choice < 10) {
            writes.delete(family, key);
            model.remove(key);
        } else {
            byte[] value = new byte[choice == 10 ? random.nextInt(6000) : random.nextInt(8)];
            random.nextBytes(value);
            writes.put(family, key, value);
            model.put(key, value);
        }
    }

    private void checkRandomReads(SplittableRandom random, Family family, NavigableMap<byte[], byte[]> expected) {
        byte[] start = drawKey(random);
        byte[] end = drawKey(random);
        boolean isReversed = random.nextBoolean();
        List<String> expectedRecords = new ArrayList<>();
        selectRange(expected, start, end).forEach((key, value) -> expectedRecords.add(formatRecord(key, value)));

        assertThat(getStore().get(family, start)).isEqualTo(expected.get(start));
        assertThat(scan(getStore(), family, start, end, isReversed))
                .isEqualTo(isReversed ? expectedRecords.reversed() : expectedRecords);
    }

    private static Map<byte[], byte[]> selectRange(NavigableMap<byte[], byte[]> map, byte[] start, byte[] end) {
        return map.subMap(start, Arrays.compareUnsigned(start, end) < 0 ? end : start);
    }

    private static byte[] drawKey(SplittableRandom random) {
        byte[] key = new byte[random.nextInt(4)];
        for (int index = 0; index < key.length; index++) {
            key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return key;
    }

    private static String formatRecord(byte[] key, byte[] value) {
        return HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value);
    }
}
