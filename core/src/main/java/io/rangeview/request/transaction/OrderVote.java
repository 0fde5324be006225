package io.rangeview.request.transaction;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.transaction.PartOrder.OwnParts;

/**
 * What precedes a part in its partition. A <em>foreign</em> write is one of another client, or one with conditions.
 *
 * @param flags a sum of the constants of this class
 * @param foreignMicros the time of the last foreign write to its cells, or to those of its client's earlier writes that it follows; or 0
 * @param conditionMicros the time of the last condition whose result it could have changed, or 0
 * @param pendingParts {@code UNRESOLVED} if such a part precedes it, otherwise {@code UNDECIDED} if such a part does
 * @param foreignTimes for a prepare, the writers for whose undecided parts it may become a foreign write. For a reservation, what the range stores for the writers of the request
 */
public record OrderVote(
        int flags, long foreignMicros, long conditionMicros, OwnParts pendingParts, WriterTimes foreignTimes) {
    /** A later write of its client, or another attempt, precedes it in one of its rows. */
    public static final int IS_LATE = 1;

    /** Its range has evicted a later write of its client, in any partition. */
    public static final int HAS_EVICTED_SUCCESSOR = 2;

    /** Committed writes that make it late overwrite all its cells. */
    public static final int IS_OVERWRITTEN = 4;

    public static final int MAY_BE_DUPLICATE = 8;

    /** Another attempt of its batch has committed. */
    public static final int IS_DUPLICATE = 16;

    public static final OrderVote NONE = new OrderVote(0, 0, 0, OwnParts.NONE);

    public OrderVote(int flags, long foreignMicros, long conditionMicros, OwnParts pendingParts) {
        this(flags, foreignMicros, conditionMicros, pendingParts, WriterTimes.NONE);
    }

    public OrderVote withForeignTimes(WriterTimes newForeignTimes) {
        return new OrderVote(flags, foreignMicros, conditionMicros, pendingParts, newForeignTimes);
    }

    public boolean hasFlag(int flag) {
        return (flags & flag) != 0;
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(flags)
                .writeVarLong(foreignMicros)
                .writeVarLong(conditionMicros)
                .writeEnum(pendingParts);
        foreignTimes.writeTo(writer);
    }

    static OrderVote readFrom(ByteReader reader) {
        return new OrderVote(
                reader.readByte(),
                reader.readVarLong(),
                reader.readVarLong(),
                OwnParts.readFrom(reader),
                WriterTimes.readFrom(reader));
    }
}
