package io.rangeview.request.subscription;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * How far a subscriber's copy of one stored partition has advanced. A client can give any values.
 *
 * @param sequence the copy includes the changes of the watch up to this number
 * @param readSeconds the copy includes the expiries up to this Unix time
 * @param unscannedSuffix the first key that the subscriber has not scanned, without the partition's prefix, or null after the scan
 */
public record WatchPosition(
        long nodeId, long watchId, long sequence, long readSeconds, byte @Nullable [] unscannedSuffix)
        implements Encodable {

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(nodeId).writeLong(watchId).writeVarLong(sequence).writeVarLong(readSeconds);
        writer.writeNullableBytes(unscannedSuffix);
    }

    public static WatchPosition readFrom(ByteReader reader) {
        return new WatchPosition(
                reader.readLong(),
                reader.readLong(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readNullableBytes());
    }
}
