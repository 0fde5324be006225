package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import java.util.BitSet;
import java.util.List;

/** One element of a {@link SourceMessage}. The subscriber numbers a stream's feeds, and uses no number twice. */
public sealed interface StreamRequest extends Encodable {
    int JOIN_TAG = 0;
    int LEAVE_TAG = 1;
    int ACKNOWLEDGEMENT_TAG = 2;
    int CREDIT_TAG = 3;
    int PROBE_TAG = 4;

    /** Starts feeds of {@code viewRanges}, a set that nobody changes. */
    record Join(int viewId, BitSet viewRanges, List<FeedStart> feeds) implements StreamRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(JOIN_TAG).writeVarLong(viewId).writeBytes(viewRanges.toByteArray());
            writer.writeList(feeds, FeedStart::writeTo);
        }
    }

    /** One feed of a {@link Join}. In the state {@code AWAITING_PEER} it has no rows, and starts wherever the source is. */
    record FeedStart(int feedNumber, int baseRange, int epoch, FeedPosition position) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            position.writeTo(
                    writer.writeVarLong(feedNumber).writeVarLong(baseRange).writeVarLong(epoch));
        }

        static FeedStart readFrom(ByteReader reader) {
            return new FeedStart(
                    reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), FeedPosition.readFrom(reader));
        }
    }

    /** Ends a feed. */
    record Leave(int feedNumber) implements StreamRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(LEAVE_TAG).writeVarLong(feedNumber);
        }
    }

    /** One more of the feed's copy and catch-up frames is in the view store, and the subscriber is ready for another. */
    record Acknowledgement(int feedNumber) implements StreamRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(ACKNOWLEDGEMENT_TAG).writeVarLong(feedNumber);
        }
    }

    /** The lane's first {@code storedBytes} are stored. The source may send while fewer than {@code windowBytes} follow them. */
    record Credit(Lane lane, long storedBytes, long windowBytes) implements StreamRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(CREDIT_TAG)
                    .writeEnum(lane)
                    .writeVarLong(storedBytes)
                    .writeVarLong(windowBytes);
        }
    }

    /**
     * Asks for a {@link StreamEvent.Proof}.
     *
     * @param isUrgent whether anything waits for it
     * @param needsCursors whether {@link StreamEvent.Cursors} must precede it
     */
    record Probe(ProbeStamp stamp, boolean isUrgent, boolean needsCursors) implements StreamRequest {
        @Override
        public void writeTo(ByteWriter writer) {
            stamp.writeTo(writer.writeByte(PROBE_TAG));
            writer.writeBoolean(isUrgent).writeBoolean(needsCursors);
        }
    }

    static StreamRequest readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case JOIN_TAG ->
                new Join(reader.readVarInt(), BitSet.valueOf(reader.readBytes()), reader.readList(FeedStart::readFrom));
            case LEAVE_TAG -> new Leave(reader.readVarInt());
            case ACKNOWLEDGEMENT_TAG -> new Acknowledgement(reader.readVarInt());
            case CREDIT_TAG -> new Credit(reader.readEnum(Lane.values()), reader.readVarLong(), reader.readVarLong());
            case PROBE_TAG -> new Probe(ProbeStamp.readFrom(reader), reader.readBoolean(), reader.readBoolean());
            default -> throw new DecodingException("unknown stream request tag " + tag);
        };
    }
}
