package io.rangeview.peercopy;

import io.rangeview.codec.protobuf.OneofField;
import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.schema.KeyRange;
import io.rangeview.view.subscriber.ViewRangeId;
import java.util.BitSet;
import java.util.List;

/** What the receiver of a peer copy asks of a peer. */
sealed interface PeerCopyRequest extends ProtobufMessage {
    ViewRangeId id();

    /**
     * Opens a snapshot, and asks for its summary and then for its parts.
     *
     * @param requestedKeys ascending and disjoint; empty for only the summary
     */
    @OneofField(1)
    record Snapshot(ViewRangeId id, List<KeyRange> requestedKeys, long maxPartBytes) implements PeerCopyRequest {}

    /** Asks for the parts of an open snapshot that no other stream takes. */
    @OneofField(2)
    record ExtraStream(ViewRangeId id, long snapshotId) implements PeerCopyRequest {}

    /** The request of a {@link DriftNotification}. {@code differingSegments} is indexed by base range. */
    @OneofField(3)
    record Rebuild(ViewRangeId id, BitSet differingSegments) implements PeerCopyRequest {}

    /** Asks any node to send a {@link Rebuild} to {@code peerId}. It needs feature version 7. */
    @OneofField(4)
    record RelayedRebuild(ViewRangeId id, BitSet differingSegments, long peerId) implements PeerCopyRequest {}
}
