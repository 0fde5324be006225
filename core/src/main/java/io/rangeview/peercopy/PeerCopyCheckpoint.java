package io.rangeview.peercopy;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.Store;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowStorage;
import io.rangeview.view.subscriber.CopiedSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a peer copy has come. It is stored with the rows that it describes, as two large cells of the view range's
 * start key, which is no row's key. So whatever deletes the range's rows deletes it too.
 *
 * <pre>
 * column 0   list of {@link CopiedSegment}, by base range
 * column 2   missingKeys
 * </pre>
 *
 * Each ends with its XXH3 (8 bytes), because reads of large cells skip the store's checksums. Formats up to 4 have a single key in column 1
 * instead; a copy that they have interrupted starts again.
 *
 * @param segments cover every snapshot from which rows were copied; empty before the first
 * @param missingKeys ascending; all other rows of the range are stored
 */
record PeerCopyCheckpoint(List<CopiedSegment> segments, List<KeyRange> missingKeys) {
    private static final int SEGMENTS_COLUMN = 0;
    private static final int MISSING_KEYS_COLUMN = 2;

    /** Returns the stored checkpoint of {@code keys}, or else an empty one, and deletes the rows that it does not describe. */
    static PeerCopyCheckpoint loadOrReset(Store store, KeyRange keys) {
        byte[] encodedSegments = readValue(store, keys, SEGMENTS_COLUMN);
        byte[] encodedKeys = readValue(store, keys, MISSING_KEYS_COLUMN);
        if (encodedSegments == null || encodedKeys == null) {
            deleteRows(store, keys);
            return new PeerCopyCheckpoint(List.of(), List.of(keys));
        }
        List<KeyRange> missingKeys = new ByteReader(encodedKeys).readList(KeyRange::readFrom);
        // A crash can keep the rows of a part without its large cells and its checkpoint.
        WriteSet writes = new WriteSet();
        missingKeys.forEach(missing -> writes.deleteRange(Family.ROWS, missing.start(), missing.end()));
        store.write(writes);
        return new PeerCopyCheckpoint(new ByteReader(encodedSegments).readList(CopiedSegment::readFrom), missingKeys);
    }

    /** Deletes the rows in {@code keys} and their checkpoint. */
    static void deleteRows(Store store, KeyRange keys) {
        store.flushDeferredRows();
        if (RowStorage.hasRecords(store, keys)) {
            WriteSet writes = new WriteSet();
            RowStorage.deleteRows(keys, writes);
            store.write(writes);
        }
    }

    static void deleteCheckpoint(Store store, KeyRange keys) {
        WriteSet writes = new WriteSet();
        writes.delete(Family.LARGE_CELLS, getKey(keys, SEGMENTS_COLUMN));
        writes.delete(Family.LARGE_CELLS, getKey(keys, MISSING_KEYS_COLUMN));
        store.write(writes);
    }

    /** Returns the checkpoint of a copy that continues from a snapshot with {@code snapshotSegments}. */
    PeerCopyCheckpoint addSnapshot(List<CopiedSegment> snapshotSegments) {
        List<CopiedSegment> combined = new ArrayList<>(snapshotSegments);
        for (int baseRange = 0; baseRange < segments.size(); baseRange++) {
            combined.set(baseRange, combined.get(baseRange).combine(segments.get(baseRange)));
        }
        return new PeerCopyCheckpoint(combined, missingKeys);
    }

    /** Returns the checkpoint of a copy that has also stored the rows in {@code partKeys}. */
    PeerCopyCheckpoint addPart(KeyRange partKeys) {
        List<KeyRange> remainingKeys = missingKeys.stream()
                .flatMap(missing -> Stream.of(missing.withEnd(partKeys.start()), missing.withStart(partKeys.end()))
                        .map(missing::intersect))
                .filter(missing -> !missing.isEmpty())
                .toList();
        return new PeerCopyCheckpoint(segments, remainingKeys);
    }

    void writeSegments(KeyRange keys, WriteSet writes) {
        byte[] encodedSegments =
                new ByteWriter().writeList(segments, CopiedSegment::writeTo).toByteArray();
        writeValue(keys, SEGMENTS_COLUMN, encodedSegments, writes);
    }

    void writeMissingKeys(KeyRange keys, WriteSet writes) {
        writeValue(
                keys,
                MISSING_KEYS_COLUMN,
                new ByteWriter().writeList(missingKeys, KeyRange::writeTo).toByteArray(),
                writes);
    }

    private static void writeValue(KeyRange keys, int columnId, byte[] value, WriteSet writes) {
        byte[] record = new ByteWriter()
                .writeRaw(value)
                .writeLong(Hashes.hashBytes(value))
                .toByteArray();
        writes.put(Family.LARGE_CELLS, getKey(keys, columnId), record);
    }

    /** Returns null if the value is missing or damaged. */
    private static byte @Nullable [] readValue(Store store, KeyRange keys, int columnId) {
        byte[] record = store.get(Family.LARGE_CELLS, getKey(keys, columnId));
        if (record == null || record.length < Long.BYTES) {
            return null;
        }
        ByteReader reader = new ByteReader(record);
        byte[] value = reader.readRaw(record.length - Long.BYTES);
        return reader.readLong() == Hashes.hashBytes(value) ? value : null;
    }

    private static byte[] getKey(KeyRange keys, int columnId) {
        return LargeCells.encodeKey(keys.start(), columnId);
    }
}
