package io.rangeview.table.image;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;

/**
 * The start of a record of an image log. Consecutive {@link Image}s follow it, up to the end of the record.
 *
 * @param previousPosition that of the image before the record's first. The log has no image between the two
 * @param byteOffset the size of the log's earlier images, trimmed ones included
 * @param timeMicros the latest time of the record's images, or 0 if it has none
 */
record RecordHeader(ImagePosition previousPosition, long byteOffset, long timeMicros) implements Encodable {
    private static final int FORMAT_VERSION = 1;

    /** The length does not depend on {@code timeMicros}. */
    @Override
    public void writeTo(ByteWriter writer) {
        previousPosition.writeTo(writer.writeByte(FORMAT_VERSION));
        writer.writeVarLong(byteOffset).writeLong(timeMicros);
    }

    static RecordHeader readFrom(ByteReader reader) {
        int formatVersion = reader.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new DecodingException(
                    "an image log record must have format " + FORMAT_VERSION + ", got " + formatVersion);
        }
        return new RecordHeader(ImagePosition.readFrom(reader), reader.readVarLong(), reader.readLong());
    }
}
