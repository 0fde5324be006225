package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;

/**
 * The timestamp that a client gave a write, and where it came from.
 *
 * @param micros for {@link Source#NONE}, 0, or in a part of a logged batch the time at which the batch was logged
 * @param writerId for {@link Source#DRIVER}, a non-zero hash of the driver's {@code CLIENT_ID}, else of the connection
 */
public record WriteTimestamp(Source source, long micros, long writerId) implements Encodable {
    /** A write without a timestamp. It takes the leader's time. */
    public static final WriteTimestamp NONE = new WriteTimestamp(Source.NONE, 0, 0);

    private static final Source[] SOURCES = Source.values();

    /** Where a timestamp came from. */
    public enum Source {
        NONE,
        /** The default timestamp of the native protocol. */
        DRIVER,
        /** {@code USING TIMESTAMP}. */
        EXPLICIT
    }

    public static WriteTimestamp ofDriver(long micros, long writerId) {
        return new WriteTimestamp(Source.DRIVER, micros, writerId);
    }

    public static WriteTimestamp ofExplicit(long micros) {
        return new WriteTimestamp(Source.EXPLICIT, micros, 0);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeEnum(source).writeLong(micros).writeLong(writerId);
    }

    public static WriteTimestamp readFrom(ByteReader reader) {
        return new WriteTimestamp(reader.readEnum(SOURCES), reader.readLong(), reader.readLong());
    }
}
