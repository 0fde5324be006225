package io.rangeview.view.subscriber;

import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.RowKeys;
import java.util.BitSet;

/** One token range of one view. */
public record ViewRangeId(int viewId, int range) implements ProtobufMessage, Comparable<ViewRangeId> {
    public KeyRange getKeys(RangeLayout layout) {
        return RowKeys.getKeyRange(viewId, layout, range);
    }

    BitSet toRangeSet() {
        BitSet ranges = new BitSet();
        ranges.set(range);
        return ranges;
    }

    /** Returns a number that identifies this range and orders as {@link #compareTo} does. */
    public long toLong() {
        return (long) viewId << Integer.SIZE | range;
    }

    @Override
    public int compareTo(ViewRangeId other) {
        return Long.compare(toLong(), other.toLong());
    }
}
