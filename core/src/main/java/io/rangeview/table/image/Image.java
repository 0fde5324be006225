package io.rangeview.table.image;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * One element of an image log.
 *
 * @param timeMicros the leader's time in the log entry. It can fall when the leader changes
 */
public record Image(ImagePosition position, long timeMicros, ByteReader payload) {
    static void writeImage(ImagePosition position, long timeMicros, Encodable payload, ByteWriter writer) {
        position.writeTo(writer);
        int payloadOffset = writer.writeLong(timeMicros).writeInt(0).getLength();
        payload.writeTo(writer);
        writer.setInt(payloadOffset - Integer.BYTES, writer.getLength() - payloadOffset);
    }

    static Image readFrom(ByteReader reader, boolean mayBeTruncated) {
        ImagePosition position = ImagePosition.readFrom(reader);
        long timeMicros = reader.readLong();
        int length = reader.readInt();
        int readableLength = mayBeTruncated ? Math.min(length, reader.getRemaining()) : length;
        return new Image(
                position, timeMicros, new ByteReader(reader.getArray(), reader.skip(readableLength), readableLength));
    }
}
