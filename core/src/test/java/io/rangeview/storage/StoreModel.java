package io.rangeview.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.KeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The records that a store should have, in sorted maps. */
public final class StoreModel {
    public static final KeyRange ALL_KEYS = new KeyRange(new byte[0], RangeBounds.getEndOfKeys());

    private final Map<Family, NavigableMap<byte[], byte[]>> records = new EnumMap<>(Family.class);

    public StoreModel() {
        Arrays.stream(Family.values()).forEach(family -> records.put(family, new TreeMap<>(Arrays::compareUnsigned)));
    }

    /** Returns a line for each record that a scan of {@code reader} finds. */
    public static List<String> describeRecords(StoreReader reader, Family family, KeyRange keys, boolean isReversed) {
        try (StoreIterator iterator = reader.openIterator(family, keys.start(), keys.end(), isReversed, false)) {
            return describeRecords(iterator);
        }
    }

    public static List<String> describeRecords(StoreIterator iterator) {
        List<String> lines = new ArrayList<>();
        while (iterator.next()) {
            lines.add(describeRecord(iterator.getKey(), iterator.getValue()));
        }
        return lines;
    }

    public StoreModel copyRecords() {
        StoreModel copy = new StoreModel();
        records.forEach((family, values) -> copy.records.get(family).putAll(values));
        return copy;
    }

    public void applyWrites(WriteSet writes) {
        for (WriteSet.Operation operation : writes.getOperations()) {
            NavigableMap<byte[], byte[]> values = records.get(operation.family());
            switch (operation) {
                case WriteSet.Put put -> values.put(put.key(), put.value());
                case WriteSet.Delete delete -> values.remove(delete.key());
                case WriteSet.DeleteRange range ->
                    values.subMap(range.start(), range.end()).clear();
            }
        }
    }

    public NavigableMap<byte[], byte[]> getRecords(Family family) {
        return records.get(family);
    }

    public List<String> describeRecords(Family family, KeyRange keys) {
        return records.get(family).subMap(keys.start(), keys.isEmpty() ? keys.start() : keys.end()).entrySet().stream()
                .map(record -> describeRecord(record.getKey(), record.getValue()))
                .toList();
    }

    /** Scans all families in both directions, and reads each record by its key. */
    public void assertEqualRecords(StoreReader reader) {
        for (Family family : Family.values()) {
            assertEqualScans(reader, family, ALL_KEYS);
            records.get(family)
                    .forEach((key, value) -> assertThat(reader.get(family, key)).isEqualTo(value));
        }
    }

    public void assertEqualScans(StoreReader reader, Family family, KeyRange keys) {
        List<String> expectedLines = describeRecords(family, keys);
        assertThat(describeRecords(reader, family, keys, false))
                .as("%s in %s", family, keys)
                .isEqualTo(expectedLines);
        assertThat(describeRecords(reader, family, keys, true))
                .as("%s in %s, reversed", family, keys)
                .isEqualTo(expectedLines.reversed());
    }

    private static String describeRecord(byte[] key, byte[] value) {
        return HexFormat.of().formatHex(key) + "=" + value.length + "/" + Arrays.hashCode(value);
    }
}
