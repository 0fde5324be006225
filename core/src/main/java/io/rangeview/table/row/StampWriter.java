package io.rangeview.table.row;

import io.rangeview.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Encodes the stamps of one record as the references of a {@link StampTable}. Reusable; not thread-safe. */
final class StampWriter {
    /** Bounds the search for an equal stamp, so that a collection with many stamps is encoded in linear time. A power of two. */
    private static final int MAX_SEARCHED_STAMPS = 32;

    private static final int MAX_UNFILTERED_STAMPS = 12;
    private static final int FILTER_BIT_COUNT = 1024;

    /** The filter is rebuilt after this many stamps, because a large collection would set all its bits. */
    private static final int STAMPS_PER_FILTER = 128;

    // The fields of a stamp in recentStamps.
    private static final int MICROS = 0;
    private static final int ORIGIN = 1;
    private static final int EXPIRY = 2;
    private static final int IS_OF_CURRENT_WRITE = 3;
    private static final int FIELD_COUNT = 4;
    private static final long[] NO_STAMPS = {};

    /** A ring of the stamps that a search can reach. */
    private long[] recentStamps = NO_STAMPS;

    private int stampCount;

    /** The offset of the previous stamp if that was a stored one, and its number. The cells of one write mostly follow each other. */
    private int lastOffset = RowImage.NO_STAMP;

    private int lastNumber;

    /** In a record with many stamps, the low bits of their times. Most are unique, and this saves their search. */
    private @Nullable BitSet timeFilter;

    void clearStamps() {
        stampCount = 0;
        lastOffset = RowImage.NO_STAMP;
        if (timeFilter != null) {
            timeFilter = null;
        }
    }

    void writeStamp(@Nullable Stamp stamp, ByteWriter writer) {
        if (stamp == null) {
            writer.writeByte(0);
        } else {
            lastOffset = RowImage.NO_STAMP;
            writeStamp(stamp.micros(), stamp.origin(), stamp.expiresAtSeconds(), stamp.isOfCurrentWrite(), writer);
        }
    }

    /** Writes the stamp at {@code offset} of {@code record}, which must be the same in all calls for one encoding. */
    void writeStoredStamp(byte[] record, int offset, ByteWriter writer) {
        if (offset == lastOffset) {
            writer.writeVarLong(lastNumber);
            return;
        }
        lastNumber = writeStamp(
                Stamp.readMicrosAt(record, offset),
                Stamp.readOriginAt(record, offset),
                Stamp.readExpiryAt(record, offset),
                false,
                writer);
        lastOffset = offset;
    }

    /** Returns the number of the stamp. */
    private int writeStamp(long micros, long origin, long expirySeconds, boolean isOfCurrentWrite, ByteWriter writer) {
        long currentFlag = isOfCurrentWrite ? 1 : 0;
        boolean isNew = timeFilter != null && !timeFilter.get(getFilterIndex(micros));
        int lowestIndex = isNew ? stampCount : Math.max(0, stampCount - MAX_SEARCHED_STAMPS);
        for (int index = stampCount - 1; index >= lowestIndex; index--) {
            int offset = getOffset(index);
            if (recentStamps[offset + MICROS] == micros
                    && recentStamps[offset + ORIGIN] == origin
                    && recentStamps[offset + EXPIRY] == expirySeconds
                    && recentStamps[offset + IS_OF_CURRENT_WRITE] == currentFlag) {
                writer.writeVarLong(index + 1L);
                return index + 1;
            }
        }
        int offset = getOffset(stampCount++);
        if (offset == recentStamps.length) {
            recentStamps = Arrays.copyOf(recentStamps, Math.max(2 * FIELD_COUNT, 2 * offset));
        }
        recentStamps[offset + MICROS] = micros;
        recentStamps[offset + ORIGIN] = origin;
        recentStamps[offset + EXPIRY] = expirySeconds;
        recentStamps[offset + IS_OF_CURRENT_WRITE] = currentFlag;
        if (stampCount > MAX_UNFILTERED_STAMPS) {
            addToFilter(micros);
        }
        Stamp.writeFields(micros, origin, expirySeconds, writer.writeVarLong(stampCount));
        return stampCount;
    }

    private void addToFilter(long micros) {
        if (timeFilter != null && stampCount % STAMPS_PER_FILTER != 0) {
            timeFilter.set(getFilterIndex(micros));
            return;
        }
        timeFilter = new BitSet(FILTER_BIT_COUNT);
        for (int index = Math.max(0, stampCount - MAX_SEARCHED_STAMPS); index < stampCount; index++) {
            timeFilter.set(getFilterIndex(recentStamps[getOffset(index) + MICROS]));
        }
    }

    private static int getOffset(int stampIndex) {
        return (stampIndex & (MAX_SEARCHED_STAMPS - 1)) * FIELD_COUNT;
    }

    private static int getFilterIndex(long micros) {
        return (int) micros & (FILTER_BIT_COUNT - 1);
    }
}
