package io.rangeview.view.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.RangeLayout;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.StreamEvent;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentGroupTest {
    private static final FeedPosition CATCHING_UP = new FeedPosition(SegmentState.COMPLETE, 10, 20, 0L, null);

    @Test
    void acceptsLiveFrameOnlyAtCursorAndHighWaterMark() {
        StreamEvent.Frame frame = createFrame(FrameKind.LIVE, 10, FeedPosition.createExact(30, 0));
        assertThat(createGroup(FeedPosition.createExact(10, 0)).canApply(frame)).isTrue();
        assertThat(createGroup(FeedPosition.createExact(9, 0)).canApply(frame)).isFalse();
        assertThat(createGroup(CATCHING_UP).canApply(frame)).isFalse();
    }

    @Test
    void refusesRowsReadBelowTheHighWaterMark() {
        SegmentGroup group = createGroup(FeedPosition.createUnbuilt(SegmentState.COPYING, 20));
        assertThat(group.canApply(createFrame(FrameKind.COPY, 0, FeedPosition.createExact(19, 0))))
                .isFalse();
        assertThat(group.canApply(createFrame(FrameKind.COPY, 0, FeedPosition.createExact(20, 0))))
                .isTrue();
    }

    @Test
    void isReadyOnlyWhileExactAndProven() {
        SegmentGroup group = createGroup(FeedPosition.createExact(10, 0));
        assertThat(group.getGateStatus().condition()).isEqualTo(GateStatus.Condition.UNPROVEN);
        proveGroup(group, new ProbeStamp(1, 1));
        assertThat(group.getGateStatus().condition()).isEqualTo(GateStatus.Condition.READY);
        group.setPosition(CATCHING_UP);
        assertThat(group.getGateStatus().condition()).isEqualTo(GateStatus.Condition.CATCHING_UP);
    }

    @Test
    void skipsIndexesOnlyWhileLive() {
        SegmentGroup group = createGroup(FeedPosition.createExact(10, 0));
        group.getSubscription().start(1, 1, 0);
        assertThat(group.advanceCursor(FeedPosition.createExact(20, 0))).isFalse();
        group.getSubscription().markLive(0);
        assertThat(group.advanceCursor(FeedPosition.createExact(20, 0))).isTrue();
    }

    @Test
    void keepsTheOlderProofOfMergedGroups() {
        SegmentGroup group = createGroup(FeedPosition.createExact(10, 0));
        SegmentGroup other = createGroup(FeedPosition.createExact(10, 0));
        proveGroup(group, new ProbeStamp(2, 2));
        proveGroup(other, new ProbeStamp(1, 1));
        group.mergeGroup(other);
        assertThat(group.getGateStatus().oldestProof()).isEqualTo(new ProbeStamp(1, 1));
    }

    /** Leaves the group with {@code stamp} and without a source. */
    private static void proveGroup(SegmentGroup group, ProbeStamp stamp) {
        group.getSubscription().start(1, 1, 0);
        group.getSubscription().markLive(0);
        group.getSubscription().addProof(stamp, new StreamProof(stamp));
        group.getSubscription().stop();
    }

    private static SegmentGroup createGroup(FeedPosition position) {
        return new SegmentGroup(new IncomingFeed(1, 0, new RangeLayout(1)), BitSet.valueOf(new long[] {1}), position);
    }

    private static StreamEvent.Frame createFrame(FrameKind kind, long fromCursor, FeedPosition position) {
        return new StreamEvent.Frame(1, kind, fromCursor, position, 0, List.of());
    }
}
