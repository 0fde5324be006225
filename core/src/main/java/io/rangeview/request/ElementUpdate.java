package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * A change to some elements of a collection or user type that is not frozen, or to a counter. List indexes and removals from a list refer
 * to the list as it was before the {@link PartitionWrite}, with the earlier updates of their own upsert applied.
 *
 * @param key null unless {@code kind} is {@link Kind#SET} or {@link Kind#COPY}
 * @param value null only to delete an element with {@link Kind#SET}
 */
public record ElementUpdate(int columnId, Kind kind, byte @Nullable [] key, byte @Nullable [] value)
        implements Encodable {
    private static final Kind[] KINDS = Kind.values();

    /** What the update does. */
    public enum Kind {
        /** {@code c = c + value}, where {@code value} is a list, set or map of the column's type. */
        ADD,
        /** {@code c = value + c}, where {@code value} is a list. */
        PREPEND,
        /** {@code c = c - value}, where {@code value} is a list of values, a set of elements, or a set of map keys. */
        REMOVE,
        /**
         * {@code c[key] = value} or {@code c.field = value}. The key is a map key, or a list or field index as an {@code
         * int}. A list index that is out of bounds refuses the write. For a set, use {@link #ADD} and {@link #REMOVE}.
         */
        SET,
        /**
         * Elements of a collection that each have their own write time and TTL, which the key holds as {@link TimeRun}s. It equals a
         * copying {@link #ADD}, or in a list a {@link #PREPEND}, for each run from the last to the first. It is the only update of
         * its upsert, whose timestamp is the highest of them.
         */
        COPY,
        /** {@code c = c + value} for a counter, which wraps around on overflow. A counter without a value counts as 0. */
        INCREMENT
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(columnId).writeEnum(kind).writeNullableBytes(key).writeNullableBytes(value);
    }

    static ElementUpdate readFrom(ByteReader reader) {
        return new ElementUpdate(
                reader.readVarInt(), reader.readEnum(KINDS), reader.readNullableBytes(), reader.readNullableBytes());
    }
}
