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
 * @param decisionMicros the coordinator's cluster time between the last vote and the decision, or 0
 */
public record PartOrder(
        long rowSetHash,
        boolean hasResendHash,
        long foreignMicros,
        boolean isFinal,
        OwnParts awaitedParts,
        BitSet omittedPartIndexes,
        long decisionMicros) {
    private static final int FINAL_FLAG = 1;
    private static final int DECISION_FLAG = 2;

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
                .writeByte((isFinal ? FINAL_FLAG : 0) | (decisionMicros == 0 ? 0 : DECISION_FLAG))
                .writeEnum(awaitedParts);
        writer.writeBytes(omittedPartIndexes.toByteArray());
        if (decisionMicros != 0) {
            writer.writeLong(decisionMicros);
        }
    }

    static PartOrder readFrom(ByteReader reader) {
        long rowSetHash = reader.readLong();
        boolean hasResendHash = reader.readBoolean();
        long foreignMicros = reader.readVarLong();
        int flags = reader.readByte();
        return new PartOrder(
                rowSetHash,
                hasResendHash,
                foreignMicros,
                (flags & FINAL_FLAG) != 0,
                OwnParts.readFrom(reader),
                BitSet.valueOf(reader.readBytes()),
                (flags & DECISION_FLAG) == 0 ? 0 : reader.readLong());
    }
}
