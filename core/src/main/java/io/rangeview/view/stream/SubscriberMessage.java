package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The FEED_SUBSCRIBER channel: what a base replica sends to a view replica. */
public sealed interface SubscriberMessage extends Encodable {
    int FRAME_TAG = 0;
    int REJECTION_TAG = 1;

    long subscriptionId();

    /** What a frame's mutations are. */
    enum FrameKind {
        /** The deltas of the indexes after the old cursor, up to the new one. */
        LIVE,
        /** The truth, at the new high-water mark, of each row that changed between the old and the new cursor. */
        CATCH_UP,
        /** The view rows, at the new high-water mark, of the base rows between the old and the new checkpoint key. */
        COPY,
        /** None: the source is alive and the subscription waits for its turn. */
        KEEP_ALIVE
    }

    /** Why a source ends a subscription. */
    enum RejectionCause {
        /** Another source may be able to serve it. */
        UNAVAILABLE,
        /** The source's change log starts after the cursor. */
        CHANGE_LOG_TRIMMED,
        /** The segments hold deltas that the majority did not derive. */
        CHAIN_MISMATCH
    }

    /**
     * Moves a subscription's segments from {@code fromCursor} to {@code position}.
     *
     * @param sequence counts the subscription's frames from 0; a gap ends the subscription
     * @param proof if not null, {@code position} includes every write that was acknowledged before this stamp
     */
    record Frame(
            long subscriptionId,
            long sequence,
            FrameKind kind,
            long fromCursor,
            FeedPosition position,
            List<RowMutation> mutations,
            @Nullable ProbeStamp proof)
            implements SubscriberMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(FRAME_TAG)
                    .writeLong(subscriptionId)
                    .writeVarLong(sequence)
                    .writeEnum(kind)
                    .writeVarLong(fromCursor);
            position.writeTo(writer);
            writer.writeList(mutations, RowMutation::writeTo).writeBoolean(proof != null);
            if (proof != null) {
                proof.writeTo(writer);
            }
        }
    }

    /** The source has ended the subscription. */
    record Rejection(long subscriptionId, RejectionCause cause) implements SubscriberMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(REJECTION_TAG).writeLong(subscriptionId).writeEnum(cause);
        }
    }

    static SubscriberMessage readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case FRAME_TAG ->
                new Frame(
                        reader.readLong(),
                        reader.readVarLong(),
                        reader.readEnum(FrameKind.values()),
                        reader.readVarLong(),
                        FeedPosition.readFrom(reader),
                        reader.readList(RowMutation::readFrom),
                        reader.readBoolean() ? ProbeStamp.readFrom(reader) : null);
            case REJECTION_TAG -> new Rejection(reader.readLong(), reader.readEnum(RejectionCause.values()));
            default -> throw new DecodingException("unknown feed subscriber message tag " + tag);
        };
    }
}
