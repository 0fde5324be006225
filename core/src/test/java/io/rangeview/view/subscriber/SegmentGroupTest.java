package io.rangeview.view.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.RangeLayout;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentGroupTest {
    private static final FeedPosition CATCHING_UP = new FeedPosition(SegmentState.COMPLETE, 10, 20, 0L, null);

    @Test
    void acceptsLiveFrameOnlyAtCursorAndHighWaterMark() {
        SubscriberMessage.Frame frame =
                createFrame(SubscriberMessage.FrameKind.LIVE, 10, FeedPosition.createExact(30, 0), null);
        assertThat(createGroup(FeedPosition.createExact(10, 0)).canApply(frame)).isTrue();
        assertThat(createGroup(FeedPosition.createExact(9, 0)).canApply(frame)).isFalse();
        assertThat(createGroup(CATCHING_UP).canApply(frame)).isFalse();
    }

    @Test
    void refusesRowsReadBelowTheHighWaterMark() {
        SegmentGroup group = createGroup(FeedPosition.createUnbuilt(SegmentState.COPYING, 20));
        assertThat(group.canApply(
                        createFrame(SubscriberMessage.FrameKind.COPY, 0, FeedPosition.createExact(19, 0), null)))
                .isFalse();
        assertThat(group.canApply(
                        createFrame(SubscriberMessage.FrameKind.COPY, 0, FeedPosition.createExact(20, 0), null)))
                .isTrue();
    }

    @Test
    void isReadyOnlyWhileExactAndProven() {
        SegmentGroup group = createGroup(FeedPosition.createExact(10, 0));
        assertThat(group.getGateStatus().condition()).isEqualTo(GateStatus.Condition.UNPROVEN);
        group.applyFrame(createFrame(
                SubscriberMessage.FrameKind.LIVE, 10, FeedPosition.createExact(10, 0), new ProbeStamp(1, 1)));
        assertThat(group.getGateStatus().condition()).isEqualTo(GateStatus.Condition.READY);
        group.applyFrame(createFrame(SubscriberMessage.FrameKind.CATCH_UP, 10, CATCHING_UP, null));
        assertThat(group.getGateStatus().condition()).isEqualTo(GateStatus.Condition.CATCHING_UP);
    }

    private static SegmentGroup createGroup(FeedPosition position) {
        return new SegmentGroup(new IncomingFeed(1, 0, new RangeLayout(1)), BitSet.valueOf(new long[] {1}), position);
    }

    private static SubscriberMessage.Frame createFrame(
            SubscriberMessage.FrameKind kind, long fromCursor, FeedPosition position, ProbeStamp proof) {
        return new SubscriberMessage.Frame(1, 0, kind, fromCursor, position, List.of(), proof);
    }
}
