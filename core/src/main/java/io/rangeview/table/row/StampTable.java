package io.rangeview.table.row;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes or decodes the stamps of one record, each distinct stamp once. A reference is a varint: 0 for no stamp, the
 * number of an earlier stamp, counting from 1, or the next unused number followed by the stamp.
 */
final class StampTable {
    /** Bounds the search for an equal stamp, so that a collection with many stamps is encoded in linear time. */
    private static final int MAX_SEARCHED_STAMPS = 32;

    private static final int MAX_UNFILTERED_STAMPS = 12;
    private static final int FILTER_BIT_COUNT = 1024;

    /** The filter is rebuilt after this many stamps, because a large collection would set all its bits. */
    private static final int STAMPS_PER_FILTER = 128;

    private final List<Stamp> stamps = new ArrayList<>();

    /** In a record with many stamps, the low bits of their times. Most are unique, and this saves their search. */
    private @Nullable BitSet timeFilter;

    void writeStamp(@Nullable Stamp stamp, ByteWriter writer) {
        if (stamp == null) {
            writer.writeByte(0);
            return;
        }
        boolean isNew = timeFilter != null && !timeFilter.get(getFilterIndex(stamp));
        int lowestIndex = isNew ? stamps.size() : Math.max(0, stamps.size() - MAX_SEARCHED_STAMPS);
        for (int index = stamps.size() - 1; index >= lowestIndex; index--) {
            if (stamps.get(index).micros() == stamp.micros()
                    && stamps.get(index).equals(stamp)) {
                writer.writeVarLong(index + 1L);
                return;
            }
        }
        addStamp(stamp);
        stamp.writeTo(writer.writeVarLong(stamps.size()));
    }

    @Nullable
    Stamp readNullableStamp(ByteReader reader) {
        int number = reader.readVarInt();
        if (number == stamps.size() + 1) {
            stamps.add(Stamp.readFrom(reader));
        } else if (number > stamps.size()) {
            throw new DecodingException("stamp number " + number + " exceeds the stamp count " + stamps.size());
        }
        return number == 0 ? null : stamps.get(number - 1);
    }

    Stamp readStamp(ByteReader reader) {
        Stamp stamp = readNullableStamp(reader);
        if (stamp == null) {
            throw new DecodingException("a tombstone has no stamp");
        }
        return stamp;
    }

    private void addStamp(Stamp stamp) {
        stamps.add(stamp);
        if (timeFilter != null && stamps.size() % STAMPS_PER_FILTER != 0) {
            timeFilter.set(getFilterIndex(stamp));
        } else if (stamps.size() > MAX_UNFILTERED_STAMPS) {
            timeFilter = new BitSet(FILTER_BIT_COUNT);
            for (Stamp knownStamp : stamps.subList(Math.max(0, stamps.size() - MAX_SEARCHED_STAMPS), stamps.size())) {
                timeFilter.set(getFilterIndex(knownStamp));
            }
        }
    }

    private static int getFilterIndex(Stamp stamp) {
        return (int) stamp.micros() & (FILTER_BIT_COUNT - 1);
    }
}
