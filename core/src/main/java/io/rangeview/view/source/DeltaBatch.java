package io.rangeview.view.source;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.apply.ViewDeltas;
import io.rangeview.view.stream.FeedPosition;

/**
 * The view deltas of one applied batch, which ends at {@code end}.
 *
 * @param writeTimeMicros the cluster time of the first delta's log entry
 */
record DeltaBatch(FeedPosition end, long writeTimeMicros, ViewDeltas deltas) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        end.writeTo(writer);
        deltas.writeTo(writer.writeLong(writeTimeMicros));
    }

    static DeltaBatch readFrom(ByteReader reader) {
        return new DeltaBatch(FeedPosition.readFrom(reader), reader.readLong(), ViewDeltas.readFrom(reader));
    }
}
