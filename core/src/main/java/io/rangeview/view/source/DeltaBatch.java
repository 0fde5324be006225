package io.rangeview.view.source;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.table.apply.ViewDelta;
import io.rangeview.table.row.RowMutation;
import io.rangeview.view.stream.FeedPosition;
import java.util.List;

/**
 * The view deltas of one applied batch, which ends at {@code end}.
 *
 * @param writeTimeMicros the cluster time of the first delta's log entry
 */
record DeltaBatch(FeedPosition end, long writeTimeMicros, List<ViewDelta> deltas) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        end.writeTo(writer);
        writer.writeLong(writeTimeMicros).writeVarLong(deltas.size());
        for (ViewDelta delta : deltas) {
            writer.writeVarLong(delta.index()).writeVarLong(delta.viewId()).writeVarLong(delta.viewRange());
            delta.mutation().writeToFeed(writer);
        }
    }

    static DeltaBatch readFrom(ByteReader reader) {
        return new DeltaBatch(FeedPosition.readFrom(reader), reader.readLong(), reader.readList(DeltaBatch::readDelta));
    }

    private static ViewDelta readDelta(ByteReader reader) {
        return new ViewDelta(
                reader.readVarLong(), reader.readVarInt(), reader.readVarInt(), RowMutation.readFromFeed(reader));
    }
}
