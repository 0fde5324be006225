package io.rangeview.storage.tablet;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.Family;
import io.rangeview.storage.StorageException;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TabletSet} as records of the wrapped tier's {@link Family#ROWS}. Each key starts with FF FE, above the keys of all tables:
 *
 * <pre>
 * 0                          format version, last run number, {@link ValueCodes}
 * 1, start key               a tablet: end key, run number, main extent, delta extents, bytes of delta extents written
 * 2, run number, start key   a range deletion: end key
 * 3, run number, start key   a segment: end key, extent
 * </pre>
 */
final class TabletDescriptors {
    private static final int FORMAT_VERSION = 4;
    private static final byte[] PREFIX = {(byte) 0xFF, (byte) 0xFE};
    private static final int HEADER = 0;
    private static final int TABLET = 1;
    private static final int DELETION = 2;
    private static final int SEGMENT = 3;

    /** One record. */
    record Descriptor(byte[] key, byte[] value) {}

    /** A run whose extents are not open yet. */
    private record StoredRun(long number, List<KeyRange> deletions, Map<ExtentLocation, KeyRange> segments) {
        StoredRun(long number) {
            this(number, new ArrayList<>(), new LinkedHashMap<>());
        }

        void readPart(int type, KeyRange keys, ByteReader value, List<ExtentLocation> locations) {
            if (type == DELETION) {
                deletions.add(keys);
            } else {
                locations.add(ExtentLocation.readFrom(value));
                segments.put(locations.getLast(), keys);
            }
        }

        Run createRun(Map<ExtentLocation, Extent> extents) {
            return new Run(
                    number,
                    deletions,
                    segments.entrySet().stream()
                            .map(entry ->
                                    new Segment(entry.getValue(), Objects.requireNonNull(extents.get(entry.getKey()))))
                            .toList());
        }
    }

    private TabletDescriptors() {}

    /** Returns the stored set with its extents opened. It has no tablet if none was ever stored. */
    static TabletSet readSet(StoreReader store, ExtentFiles files, Path storeDirectory) {
        List<ExtentLocation> locations = new ArrayList<>();
        List<Function<Map<ExtentLocation, Extent>, Tablet>> tabletFactories = new ArrayList<>();
        NavigableMap<Long, StoredRun> runsByNumber = new TreeMap<>();
        long lastRunNumber = 0;
        KeyRange allKeys = TabletSet.getAllKeys();
        try (StoreIterator records = store.openIterator(Family.ROWS, allKeys.start(), allKeys.end(), false, true)) {
            while (records.next()) {
                if (!KeyRange.ofPrefix(PREFIX).contains(records.getKey())) {
                    throw new StorageException("the store in " + storeDirectory + " has rows outside tablets");
                }
                ByteReader key = new ByteReader(records.getKey());
                ByteReader value = new ByteReader(records.getValue());
                key.skip(PREFIX.length);
                int type = key.readByte();
                if (type == HEADER) {
                    lastRunNumber = readHeader(value, storeDirectory);
                    files.getValueCodes().readFrom(value);
                } else if (type == TABLET) {
                    tabletFactories.add(readTablet(readKeys(key, value), value, locations));
                } else {
                    runsByNumber
                            .computeIfAbsent(key.readLong(), StoredRun::new)
                            .readPart(type, readKeys(key, value), value, locations);
                }
            }
        }
        Map<ExtentLocation, Extent> extents = files.openExtents(locations);
        List<Tablet> tablets =
                tabletFactories.stream().map(factory -> factory.apply(extents)).toList();
        checkCoverage(tablets, storeDirectory);
        return new TabletSet(
                tablets,
                runsByNumber.descendingMap().values().stream()
                        .map(run -> run.createRun(extents))
                        .toList(),
                lastRunNumber);
    }

    static Descriptor encodeHeader(long lastRunNumber, ValueCodes valueCodes) {
        ByteWriter value = new ByteWriter().writeVarLong(FORMAT_VERSION).writeVarLong(lastRunNumber);
        valueCodes.writeTo(value);
        return new Descriptor(startKey(HEADER).toByteArray(), value.toByteArray());
    }

    static Descriptor encodeTablet(Tablet tablet) {
        ByteWriter value = new ByteWriter().writeBytes(tablet.keys().end()).writeVarLong(tablet.runNumber());
        writeExtent(tablet.main(), value);
        value.writeList(tablet.deltas(), (delta, writer) -> delta.getLocation().writeTo(writer));
        return new Descriptor(
                startKey(TABLET).writeRaw(tablet.keys().start()).toByteArray(),
                value.writeVarLong(tablet.deltaWrittenBytes()).toByteArray());
    }

    static Descriptor encodeDeletion(long runNumber, KeyRange keys) {
        return new Descriptor(
                startKey(DELETION).writeLong(runNumber).writeRaw(keys.start()).toByteArray(),
                new ByteWriter().writeBytes(keys.end()).toByteArray());
    }

    static Descriptor encodeSegment(long runNumber, Segment segment) {
        ByteWriter value = new ByteWriter().writeBytes(segment.keys().end());
        segment.extent().getLocation().writeTo(value);
        return new Descriptor(
                startKey(SEGMENT)
                        .writeLong(runNumber)
                        .writeRaw(segment.keys().start())
                        .toByteArray(),
                value.toByteArray());
    }

    private static ByteWriter startKey(int type) {
        return new ByteWriter().writeRaw(PREFIX).writeByte(type);
    }

    private static long readHeader(ByteReader value, Path storeDirectory) {
        int version = value.readVarInt();
        if (version != FORMAT_VERSION) {
            throw new StorageException("the tablets in " + storeDirectory + " have format " + version
                    + ", but this build reads only " + FORMAT_VERSION);
        }
        return value.readVarLong();
    }

    private static KeyRange readKeys(ByteReader key, ByteReader value) {
        return new KeyRange(key.readRaw(key.getRemaining()), value.readBytes());
    }

    private static Function<Map<ExtentLocation, Extent>, Tablet> readTablet(
            KeyRange keys, ByteReader value, List<ExtentLocation> locations) {
        long runNumber = value.readVarLong();
        ExtentLocation main = readLocation(value, locations);
        List<ExtentLocation> deltas = value.readList(ExtentLocation::readFrom);
        locations.addAll(deltas);
        long deltaWrittenBytes = value.readVarLong();
        return extents -> new Tablet(
                keys,
                runNumber,
                extents.get(main),
                deltas.stream().map(extents::get).toList(),
                deltaWrittenBytes);
    }

    private static void writeExtent(@Nullable Extent extent, ByteWriter value) {
        value.writeBoolean(extent != null);
        if (extent != null) {
            extent.getLocation().writeTo(value);
        }
    }

    private static @Nullable ExtentLocation readLocation(ByteReader value, List<ExtentLocation> locations) {
        if (!value.readBoolean()) {
            return null;
        }
        locations.add(ExtentLocation.readFrom(value));
        return locations.getLast();
    }

    private static void checkCoverage(List<Tablet> tablets, Path storeDirectory) {
        KeyRange allKeys = TabletSet.getAllKeys();
        for (int index = 0; !tablets.isEmpty() && index <= tablets.size(); index++) {
            byte[] gapStart =
                    index == 0 ? allKeys.start() : tablets.get(index - 1).keys().end();
            byte[] gapEnd = index == tablets.size()
                    ? allKeys.end()
                    : tablets.get(index).keys().start();
            if (!Arrays.equals(gapStart, gapEnd)) {
                throw new CorruptionException(
                                "no tablet in " + storeDirectory + " has the keys " + new KeyRange(gapStart, gapEnd))
                        .confineToStore(storeDirectory);
            }
        }
    }
}
