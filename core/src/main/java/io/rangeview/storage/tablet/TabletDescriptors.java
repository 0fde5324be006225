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
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@link TabletSet} as records of the wrapped tier's {@link Family#ROWS}. Each key starts with FF FE, above the keys of all tables:
 *
 * <pre>
 * 0                          format version, last run number
 * 1, start key               a tablet: end key, run number, main extent, delta extent, bytes of delta extents written
 * 2, run number, start key   a range deletion: end key
 * 3, run number, start key   a segment: end key, extent
 * </pre>
 */
final class TabletDescriptors {
    private static final int FORMAT_VERSION = 1;
    private static final byte[] PREFIX = {(byte) 0xFF, (byte) 0xFE};
    private static final int HEADER = 0;
    private static final int TABLET = 1;
    private static final int DELETION = 2;
    private static final int SEGMENT = 3;

    /** One record. */
    record Descriptor(byte[] key, byte[] value) {}

    private TabletDescriptors() {}

    /** Returns the stored set with its extents opened. It has no tablet if none was ever stored. */
    static TabletSet readSet(StoreReader store, ExtentFiles files, Path storeDirectory) {
        List<Tablet> tablets = new ArrayList<>();
        NavigableMap<Long, Run> runsByNumber = new TreeMap<>();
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
                } else if (type == TABLET) {
                    tablets.add(readTablet(readKeys(key, value), value, files));
                } else {
                    Run run = runsByNumber.computeIfAbsent(
                            key.readLong(), number -> new Run(number, new ArrayList<>(), new ArrayList<>()));
                    readRunPart(type, readKeys(key, value), value, run, files);
                }
            }
        }
        checkCoverage(tablets, storeDirectory);
        return new TabletSet(tablets, List.copyOf(runsByNumber.descendingMap().values()), lastRunNumber);
    }

    static Descriptor encodeHeader(long lastRunNumber) {
        return new Descriptor(
                startKey(HEADER).toByteArray(),
                new ByteWriter()
                        .writeVarLong(FORMAT_VERSION)
                        .writeVarLong(lastRunNumber)
                        .toByteArray());
    }

    static Descriptor encodeTablet(Tablet tablet) {
        ByteWriter value = new ByteWriter().writeBytes(tablet.keys().end()).writeVarLong(tablet.runNumber());
        writeExtent(tablet.main(), value);
        writeExtent(tablet.delta(), value);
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

    private static Tablet readTablet(KeyRange keys, ByteReader value, ExtentFiles files) {
        return new Tablet(
                keys, value.readVarLong(), readExtent(value, files), readExtent(value, files), value.readVarLong());
    }

    private static void readRunPart(int type, KeyRange keys, ByteReader value, Run run, ExtentFiles files) {
        if (type == DELETION) {
            run.deletions().add(keys);
        } else {
            Extent extent = files.openExtent(ExtentLocation.readFrom(value));
            extent.loadContent();
            run.segments().add(new Segment(keys, extent));
        }
    }

    private static void writeExtent(@Nullable Extent extent, ByteWriter value) {
        value.writeBoolean(extent != null);
        if (extent != null) {
            extent.getLocation().writeTo(value);
        }
    }

    private static @Nullable Extent readExtent(ByteReader value, ExtentFiles files) {
        return value.readBoolean() ? files.openExtent(ExtentLocation.readFrom(value)) : null;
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
