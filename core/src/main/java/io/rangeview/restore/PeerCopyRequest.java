package io.rangeview.restore;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.view.subscriber.ViewRangeId;
import org.jspecify.annotations.Nullable;

/**
 * Asks a peer for the {@link PeerCopyChunk}s of one view range, all from one snapshot.
 *
 * @param startKey the first key to send, or null for only the summary
 */
record PeerCopyRequest(ViewRangeId id, byte @Nullable [] startKey) implements Encodable {
    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(id.viewId()).writeVarLong(id.range()).writeNullableBytes(startKey);
    }

    static PeerCopyRequest readFrom(ByteReader reader) {
        return new PeerCopyRequest(
                new ViewRangeId(reader.readVarInt(), reader.readVarInt()), reader.readNullableBytes());
    }
}
