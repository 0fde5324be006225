package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import java.util.BitSet;

/** The FEED_SOURCE channel: what a view replica sends to a base replica. {@link SubscriberMessage} is the other direction. */
public sealed interface SourceMessage extends Encodable {
    int SUBSCRIBE_TAG = 0;
    int UNSUBSCRIBE_TAG = 1;
    int ACKNOWLEDGEMENT_TAG = 2;
    int PROBE_TAG = 3;

    /**
     * Asks for the segments of {@code viewRanges} from {@code position} on. It is also a probe.
     *
     * @param subscriptionId random, and new with every attempt, so that frames of an earlier one are recognized
     */
    record Subscribe(
            long subscriptionId,
            int viewId,
            int baseRange,
            int epoch,
            BitSet viewRanges,
            FeedPosition position,
            ProbeStamp stamp)
            implements SourceMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SUBSCRIBE_TAG)
                    .writeLong(subscriptionId)
                    .writeVarLong(viewId)
                    .writeVarLong(baseRange);
            writer.writeVarLong(epoch).writeBytes(viewRanges.toByteArray());
            position.writeTo(writer);
            stamp.writeTo(writer);
        }
    }

    /** Ends a subscription. */
    record Unsubscribe(long subscriptionId) implements SourceMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(UNSUBSCRIBE_TAG).writeLong(subscriptionId);
        }
    }

    /** The first {@code frameCount} frames are in the view store. It paces copy and catch-up frames. */
    record Acknowledgement(long subscriptionId, long frameCount) implements SourceMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(ACKNOWLEDGEMENT_TAG).writeLong(subscriptionId).writeVarLong(frameCount);
        }
    }

    /**
     * Asks for a proof on each of the sender's subscriptions.
     *
     * @param urgentViewId 0 for a periodic probe; otherwise only this view's subscriptions are meant, and a read waits
     */
    record Probe(ProbeStamp stamp, int urgentViewId) implements SourceMessage {
        @Override
        public void writeTo(ByteWriter writer) {
            stamp.writeTo(writer.writeByte(PROBE_TAG));
            writer.writeVarLong(urgentViewId);
        }
    }

    static SourceMessage readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case SUBSCRIBE_TAG ->
                new Subscribe(
                        reader.readLong(),
                        reader.readVarInt(),
                        reader.readVarInt(),
                        reader.readVarInt(),
                        BitSet.valueOf(reader.readBytes()),
                        FeedPosition.readFrom(reader),
                        ProbeStamp.readFrom(reader));
            case UNSUBSCRIBE_TAG -> new Unsubscribe(reader.readLong());
            case ACKNOWLEDGEMENT_TAG -> new Acknowledgement(reader.readLong(), reader.readVarLong());
            case PROBE_TAG -> new Probe(ProbeStamp.readFrom(reader), reader.readVarInt());
            default -> throw new DecodingException("unknown feed source message tag " + tag);
        };
    }
}
