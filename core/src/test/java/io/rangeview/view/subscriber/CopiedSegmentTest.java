package io.rangeview.view.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CopiedSegmentTest {
    private final CopiedSegment earlier = new CopiedSegment(0, FeedPosition.createExact(10, 111));
    private final CopiedSegment later = new CopiedSegment(0, FeedPosition.createExact(20, 222));

    @Test
    void keepsLowestCursorAndHighestHighWaterMarkWithItsChain() {
        var expected = new CopiedSegment(0, new FeedPosition(SegmentState.COMPLETE, 10, 20, 222L, null));

        assertThat(List.of(earlier.combine(later), later.combine(earlier))).containsOnly(expected);
    }

    @Test
    void rejectsRowsOfTwoEpochs() {
        var overridden = new CopiedSegment(1, FeedPosition.createExact(5, 333));

        assertThat(later.combine(overridden))
                .isEqualTo(new CopiedSegment(1, FeedPosition.createUnbuilt(SegmentState.CLEARING, 5)));
    }

    @Test
    void keepsHighWaterMarkOfRejectedSegment() {
        assertThat(CopiedSegment.REJECTED.combine(later).position())
                .isEqualTo(FeedPosition.createUnbuilt(SegmentState.CLEARING, 20));
    }
}
