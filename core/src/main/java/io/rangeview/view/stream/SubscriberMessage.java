package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;

/**
 * The FEED_SUBSCRIBER channel: what a source sends to a subscriber.
 *
 * @param incarnation chosen at random by the source when it opens the stream. A late duplicate of the first request can open a
 *     stream again that the source has forgotten, and the events of the two must not be mixed
 * @param sequence counts the lane's messages from 1; 0 resets the stream
 * @param lagMillis the lag that the wait for credit has added to the events of the live lane
 */
public record SubscriberMessage(
        long streamId, long incarnation, Lane lane, long sequence, int lagMillis, List<StreamEvent> events)
        implements Encodable {
    private static final Lane[] LANES = Lane.values();

    public static SubscriberMessage createReset(long streamId) {
        return new SubscriberMessage(streamId, 0, Lane.LIVE, 0, 0, List.of());
    }

    public boolean isReset() {
        return sequence == 0;
    }

    /** Returns the credit that the message uses. */
    public long getByteCount() {
        long byteCount = 0;
        for (StreamEvent event : events) {
            byteCount += event.getByteCount();
        }
        return byteCount;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(streamId).writeLong(incarnation).writeEnum(lane).writeVarLong(sequence);
        writer.writeVarLong(lagMillis).writeList(events, StreamEvent::writeTo);
    }

    public static SubscriberMessage readFrom(ByteReader reader) {
        return new SubscriberMessage(
                reader.readLong(),
                reader.readLong(),
                reader.readEnum(LANES),
                reader.readVarLong(),
                reader.readVarInt(),
                reader.readList(StreamEvent::readFrom));
    }
}
