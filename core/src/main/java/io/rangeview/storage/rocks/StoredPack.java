package io.rangeview.storage.rocks;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import io.rangeview.storage.StoreIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The records of the {@link RecordPack} at which a cursor stands. It is valid until the cursor moves. Of a large pack it reads only the
 * start, which has all keys, until a caller needs more.
 */
final class StoredPack {
    /** Leaves room for the key of the last record. */
    private static final int INITIAL_BYTES = 2 * RecordPack.PACK_BYTES;

    /** The key of a record, and the position of its value in the pack. */
    record Slot(byte[] key, int offset, int length) {
        boolean precedesKey(byte[] otherKey) {
            return Arrays.compareUnsigned(key, otherKey) < 0;
        }
    }

    private final StoreIterator cursor;
    private final int byteCount;
    private final List<Slot> slots = new ArrayList<>();
    private byte[] prefix = {};

    StoredPack(StoreIterator cursor) {
        this.cursor = cursor;
        this.byteCount = cursor.getValueLength();
        loadPrefix(INITIAL_BYTES);
        if (!RecordPack.hasMarker(new ByteReader(prefix))) {
            slots.add(new Slot(cursor.getKey(), 0, byteCount));
            return;
        }
        byte[] key = {};
        for (int offset = RecordPack.MARKER_BYTES; offset < byteCount; ) {
            loadPrefix(offset + RecordPack.PACK_BYTES);
            ByteReader reader = new ByteReader(prefix, offset, prefix.length - offset);
            int sharedLength = reader.readVarInt();
            int suffixLength = reader.readCount();
            key = Arrays.copyOf(key, sharedLength + suffixLength);
            System.arraycopy(prefix, reader.skip(suffixLength), key, sharedLength, suffixLength);
            int length = reader.readVarInt();
            if (length > byteCount - reader.getPosition()) {
                throw new DecodingException(
                        "a record of " + length + " bytes exceeds its pack of " + byteCount + " bytes");
            }
            slots.add(new Slot(key, reader.getPosition(), length));
            offset = reader.getPosition() + length;
        }
    }

    /** Returns the records in key order. */
    List<Slot> getSlots() {
        return slots;
    }

    /** Returns a reader of at least the first {@code minBytes} of a value, or all of it. */
    ByteReader borrowValuePrefix(Slot slot, int minBytes) {
        loadPrefix(slot.offset() + Math.min(minBytes, slot.length()));
        return new ByteReader(prefix, slot.offset(), Math.min(slot.length(), prefix.length - slot.offset()));
    }

    byte[] getValue(Slot slot) {
        loadPrefix(slot.offset() + slot.length());
        return slot.length() == byteCount
                ? prefix
                : Arrays.copyOfRange(prefix, slot.offset(), slot.offset() + slot.length());
    }

    List<RecordPack.Entry> listEntries() {
        return slots.stream()
                .map(slot -> new RecordPack.Entry(slot.key(), getValue(slot)))
                .toList();
    }

    private void loadPrefix(int minBytes) {
        if (prefix.length >= Math.min(minBytes, byteCount)) {
            return;
        }
        prefix = minBytes >= byteCount
                ? cursor.getValue()
                : cursor.borrowValuePrefix(minBytes).readRaw(minBytes);
    }
}
