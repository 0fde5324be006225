package io.rangeview.request.transaction;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import java.util.BitSet;

/**
 * What a coordinator has learned from the {@link OrderVote}s of its transaction, as it tells the parts.
 *
 * @param rowSetHash equal for transactions that write the same rows
 * @param hasResendHash whether the decision recognizes the other attempts of the batch
 * @param foreignMicros the time of the last foreign write that the transaction follows in any partition, or 0
 * @param isFinal whether {@code foreignMicros} includes all that the other parts follow
 * @param awaitedParts before it votes, the part waits until none of these precedes it
 * @param omittedPartIndexes the parts that are committed without effect. It is never changed
 */
public record PartOrder(
        long rowSetHash,
        boolean hasResendHash,
        long foreignMicros,
        boolean isFinal,
        OwnParts awaitedParts,
        BitSet omittedPartIndexes) {
    /** A set of the undecided parts of a client that precede another of its parts in one of its rows. The ordinals are stored. */
    public enum OwnParts {
        NONE,
        UNDECIDED,
        /** Those of {@link #UNDECIDED} that may follow a foreign write of which the partition does not know. */
        UNRESOLVED;

        private static final OwnParts[] VALUES = values();

        static OwnParts readFrom(ByteReader reader) {
            return reader.readEnum(VALUES);
        }
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(rowSetHash)
                .writeBoolean(hasResendHash)
                .writeVarLong(foreignMicros)
                .writeBoolean(isFinal)
                .writeEnum(awaitedParts);
        writer.writeBytes(omittedPartIndexes.toByteArray());
    }

    static PartOrder readFrom(ByteReader reader) {
        return new PartOrder(
                reader.readLong(),
                reader.readBoolean(),
                reader.readVarLong(),
                reader.readBoolean(),
                OwnParts.readFrom(reader),
                BitSet.valueOf(reader.readBytes()));
    }
}
