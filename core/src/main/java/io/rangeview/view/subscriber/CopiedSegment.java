package io.rangeview.view.subscriber;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;

/**
 * What the rows of one segment reflect after a peer copy.
 *
 * @param position {@code COMPLETE}, or {@code CLEARING} if the segment must be rebuilt from the base
 */
public record CopiedSegment(int epoch, FeedPosition position) implements Encodable {
    /** A segment of which the copy holds no rows. */
    public static final CopiedSegment REJECTED =
            new CopiedSegment(0, FeedPosition.createUnbuilt(SegmentState.CLEARING, 0));

    public boolean isComplete() {
        return position.state() == SegmentState.COMPLETE;
    }

    /** Describes a segment with some rows as of this and the others as of {@code other}: a catch-up must cover both. */
    public CopiedSegment combine(CopiedSegment other) {
        boolean isOtherLater =
                epoch == other.epoch ? other.position.highWaterMark() > position.highWaterMark() : other.epoch > epoch;
        CopiedSegment later = isOtherLater ? other : this;
        long highWaterMark = later.position.highWaterMark();
        if (epoch != other.epoch || !isComplete() || !other.isComplete()) {
            return new CopiedSegment(later.epoch, FeedPosition.createUnbuilt(SegmentState.CLEARING, highWaterMark));
        }
        long cursor = Math.min(position.cursor(), other.position.cursor());
        return new CopiedSegment(
                epoch, new FeedPosition(SegmentState.COMPLETE, cursor, highWaterMark, later.position.chain(), null));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        position.writeTo(writer.writeVarLong(epoch));
    }

    public static CopiedSegment readFrom(ByteReader reader) {
        return new CopiedSegment(reader.readVarInt(), FeedPosition.readFrom(reader));
    }
}
