package io.rangeview.view.segment;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.table.row.ViewRow;
import java.util.Arrays;

/**
 * The generation of a stored view row. Messages and digests use only the record of the {@link ViewRow}, without a tag.
 *
 * <pre>
 * generation 0        record
 * other generations   0x00, generation (8 bytes), record
 * </pre>
 *
 * A record never starts with 0x00, because a view row has key cells. So each row of store format 1 has generation 0.
 */
public final class GenerationTag {
    private static final int MARKER = 0;
    private static final int TAG_BYTES = 1 + Long.BYTES;

    private GenerationTag() {}

    public static byte[] addTag(byte[] record, long generation) {
        if (generation == 0) {
            return record;
        }
        return new ByteWriter(TAG_BYTES + record.length)
                .writeByte(MARKER)
                .writeLong(generation)
                .writeRaw(record)
                .finishArray();
    }

    public static byte[] removeTag(byte[] storedRecord) {
        return hasTag(new ByteReader(storedRecord))
                ? Arrays.copyOfRange(storedRecord, TAG_BYTES, storedRecord.length)
                : storedRecord;
    }

    /** Returns the generation, and advances {@code storedRecord} to the record that follows the tag. */
    public static long readGeneration(ByteReader storedRecord) {
        if (!hasTag(storedRecord)) {
            return 0;
        }
        storedRecord.skip(1);
        return storedRecord.readLong();
    }

    private static boolean hasTag(ByteReader storedRecord) {
        return storedRecord.getRemaining() >= TAG_BYTES
                && storedRecord.getArray()[storedRecord.getPosition()] == MARKER;
    }
}
