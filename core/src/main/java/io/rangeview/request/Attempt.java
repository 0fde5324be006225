package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.FeatureVersions;
import org.jspecify.annotations.Nullable;

/**
 * One transmission of a write by a driver that sends timestamps, also if the statement has {@code USING TIMESTAMP}. Only
 * entries of format 5 have one, so its presence selects the rules of that format for write order.
 *
 * @param writerId as in {@link WriteTimestamp}
 * @param sendMicros the client's time of the transmission. Without a declaration, that is the driver timestamp
 * @param isOld whether {@code sendMicros} was further behind the coordinator's time than clocks may differ
 * @param sequence null unless an ordered session has sent it, and {@link FeatureVersions#CORRECTED_APPLY} is active
 * @param earliestMicros 0, or a time before which no node received this or a later write of its client
 * @param mayBeSpeculative whether its driver may send concurrent attempts with this timestamp without declaring it, and {@link FeatureVersions#CORRECTED_APPLY} is active
 * @param steadyIssueMicros for {@link Declaration#BLOCKING_BATCH}, the cluster time by which it was sent unless its clock has stepped back. If its connection has not measured that clock, the later of its timestamp and the opening of that connection; 0 if the cluster time is unknown
 */
public record Attempt(
        long writerId,
        long sendMicros,
        Declaration declaration,
        boolean isOld,
        Confirmation confirmation,
        @Nullable SessionSequence sequence,
        long earliestMicros,
        boolean mayBeSpeculative,
        long steadyIssueMicros) {
    private static final Declaration[] DECLARATIONS = Declaration.values();
    private static final Confirmation[] CONFIRMATIONS = Confirmation.values();
    private static final int OLD_FLAG = 1;
    private static final int DERIVED_FLAG = 2;
    private static final int SEQUENCE_FLAG = 4;
    private static final int EARLIEST_FLAG = 8;
    private static final int SPECULATIVE_FLAG = 16;
    private static final int STEADY_ISSUE_FLAG = 32;

    /** What the client has stated about its timestamps. The ordinal is stored. */
    public enum Declaration {
        NONE,
        /** They increase in the order of submission, and all attempts of a write have the same one. */
        MONOTONIC,
        /** As {@link #MONOTONIC}, and the client sends no later write to the partition while it awaits this one. */
        SEQUENTIAL,
        /**
         * Inferred from the driver: each attempt has a new timestamp, but every call blocks, so the resend after a challenge passes
         * no later write. It needs {@link FeatureVersions#CORRECTED_APPLY}.
         */
        BLOCKING,
        /** As {@link #BLOCKING}, for a batch. The driver resends it even after its call has returned, so a challenge becomes a timeout. */
        BLOCKING_BATCH
    }

    /** Whether a range may {@linkplain RequestException#createChallenge challenge} the attempt. The ordinal is stored. */
    public enum Confirmation {
        NONE,
        /** As {@link #NONE}, just after a change of its table, which makes a challenge likely. */
        DOUBTFUL,
        /** Every range of its statement has just passed a {@link WriteKind#CHECK}, which has no resend hash. */
        CHECKED,
        /** The driver has resent it after a challenge, so its client still awaits it. */
        AWAITED,
        /** As {@link #DOUBTFUL}, and its partition key is generated, so its other attempts are in other partitions. */
        DOUBTFUL_WITH_GENERATED_KEY
    }

    public Attempt(long writerId, long sendMicros, Declaration declaration, boolean isOld, Confirmation confirmation) {
        this(writerId, sendMicros, declaration, isOld, confirmation, null);
    }

    public Attempt(
            long writerId,
            long sendMicros,
            Declaration declaration,
            boolean isOld,
            Confirmation confirmation,
            @Nullable SessionSequence sequence) {
        this(writerId, sendMicros, declaration, isOld, confirmation, sequence, 0, false, 0);
    }

    public boolean isMonotonic() {
        return declaration == Declaration.MONOTONIC || declaration == Declaration.SEQUENTIAL;
    }

    public boolean isBlocking() {
        return declaration == Declaration.BLOCKING || declaration == Declaration.BLOCKING_BATCH;
    }

    public boolean isConfirmed() {
        return confirmation == Confirmation.CHECKED || confirmation == Confirmation.AWAITED;
    }

    public boolean isDoubtful() {
        return confirmation == Confirmation.DOUBTFUL || confirmation == Confirmation.DOUBTFUL_WITH_GENERATED_KEY;
    }

    public Attempt withConfirmation(Confirmation newConfirmation) {
        return new Attempt(
                writerId,
                sendMicros,
                declaration,
                isOld,
                newConfirmation,
                sequence,
                earliestMicros,
                mayBeSpeculative,
                steadyIssueMicros);
    }

    public Attempt withEarliestMicros(long newEarliestMicros) {
        return new Attempt(
                writerId,
                sendMicros,
                declaration,
                isOld,
                confirmation,
                sequence,
                newEarliestMicros,
                mayBeSpeculative,
                steadyIssueMicros);
    }

    /** Omits the writer and the time if they are those of the write's timestamp. */
    void writeTo(ByteWriter writer, long timestampWriterId, long timestampMicros) {
        boolean isDerived = writerId == timestampWriterId && sendMicros == timestampMicros;
        writer.writeByte((isOld ? OLD_FLAG : 0)
                | (isDerived ? DERIVED_FLAG : 0)
                | (sequence == null ? 0 : SEQUENCE_FLAG)
                | (earliestMicros == 0 ? 0 : EARLIEST_FLAG)
                | (mayBeSpeculative ? SPECULATIVE_FLAG : 0)
                | (steadyIssueMicros == 0 ? 0 : STEADY_ISSUE_FLAG));
        writer.writeEnum(declaration).writeEnum(confirmation);
        if (!isDerived) {
            writer.writeLong(writerId).writeLong(sendMicros);
        }
        if (sequence != null) {
            sequence.writeTo(writer);
        }
        if (earliestMicros != 0) {
            writer.writeLong(earliestMicros);
        }
        if (steadyIssueMicros != 0) {
            writer.writeLong(steadyIssueMicros);
        }
    }

    static Attempt readFrom(ByteReader reader, long timestampWriterId, long timestampMicros) {
        int flags = reader.readByte();
        Declaration declaration = reader.readEnum(DECLARATIONS);
        Confirmation confirmation = reader.readEnum(CONFIRMATIONS);
        boolean isDerived = (flags & DERIVED_FLAG) != 0;
        long writerId = isDerived ? timestampWriterId : reader.readLong();
        long sendMicros = isDerived ? timestampMicros : reader.readLong();
        return new Attempt(
                writerId,
                sendMicros,
                declaration,
                (flags & OLD_FLAG) != 0,
                confirmation,
                (flags & SEQUENCE_FLAG) == 0 ? null : SessionSequence.readFrom(reader),
                (flags & EARLIEST_FLAG) == 0 ? 0 : reader.readLong(),
                (flags & SPECULATIVE_FLAG) != 0,
                (flags & STEADY_ISSUE_FLAG) == 0 ? 0 : reader.readLong());
    }
}
