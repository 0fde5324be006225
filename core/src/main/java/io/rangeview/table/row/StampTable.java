package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.DecodingException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the stamps of one record, which holds each distinct stamp once. A reference is a varint: 0 for no stamp, the
 * number of an earlier stamp, counting from 1, or the next unused number followed by the stamp. {@link StampWriter} encodes them.
 */
final class StampTable {
    private static final int INITIAL_CAPACITY = 12;
    private static final Stamp[] NO_STAMPS = {};

    private int[] offsets = new int[INITIAL_CAPACITY];

    /** The stamps that were returned as objects, so that the elements of a large collection share them. */
    private @Nullable Stamp[] stamps = NO_STAMPS;

    private int stampCount;

    /** Prepares the table for another record. */
    void clearStamps() {
        stampCount = 0;
        if (stamps.length > 0) {
            stamps = NO_STAMPS;
        }
    }

    /** Reads a reference, and returns the offset of its stamp in the array of {@code reader}, or {@link RowImage#NO_STAMP}. */
    int readNullableOffset(ByteReader reader) {
        int number = readNumber(reader);
        return number == 0 ? RowImage.NO_STAMP : offsets[number - 1];
    }

    int readOffset(ByteReader reader) {
        int number = checkNumber(readNumber(reader));
        return offsets[number - 1];
    }

    @Nullable
    Stamp readNullableStamp(ByteReader reader) {
        int number = readNumber(reader);
        return number == 0 ? null : getStamp(number - 1, reader);
    }

    Stamp readStamp(ByteReader reader) {
        return getStamp(checkNumber(readNumber(reader)) - 1, reader);
    }

    private Stamp getStamp(int index, ByteReader reader) {
        if (index >= stamps.length) {
            stamps = Arrays.copyOf(stamps, offsets.length);
        }
        Stamp stamp = stamps[index];
        if (stamp == null) {
            stamp = Stamp.readAt(reader.getArray(), offsets[index]);
            stamps[index] = stamp;
        }
        return stamp;
    }

    private int readNumber(ByteReader reader) {
        int number = reader.readVarInt();
        if (number == stampCount + 1) {
            if (stampCount == offsets.length) {
                offsets = Arrays.copyOf(offsets, stampCount + stampCount / 2);
            }
            offsets[stampCount++] = Stamp.skipStamp(reader);
        } else if (number > stampCount) {
            throw new DecodingException("stamp number " + number + " exceeds the stamp count " + stampCount);
        }
        return number;
    }

    private static int checkNumber(int number) {
        if (number == 0) {
            throw new DecodingException("a tombstone has no stamp");
        }
        return number;
    }
}
