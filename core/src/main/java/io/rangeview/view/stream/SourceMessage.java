package io.rangeview.view.stream;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.List;

/**
 * The FEED_SOURCE channel: what a subscriber sends to a source. {@link SubscriberMessage} is the other direction.
 *
 * @param streamId chosen at random by the subscriber
 * @param sequence counts the stream's messages from 1, which opens the stream; 0 resets it
 */
public record SourceMessage(long streamId, long sequence, List<StreamRequest> requests) implements Encodable {
    public static SourceMessage createReset(long streamId) {
        return new SourceMessage(streamId, 0, List.of());
    }

    public boolean isReset() {
        return sequence == 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(streamId).writeVarLong(sequence).writeList(requests, StreamRequest::writeTo);
    }

    public static SourceMessage readFrom(ByteReader reader) {
        return new SourceMessage(reader.readLong(), reader.readVarLong(), reader.readList(StreamRequest::readFrom));
    }
}
