package io.rangeview.view.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.RangeLayout;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.gate.GateStatus.Condition;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SegmentState;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GateSummaryTest {
    private static final RangeLayout LAYOUT = new RangeLayout(8);

    private final StreamProof streamProof = new StreamProof(createStamp(1));
    private final List<IncomingFeed> feeds = IntStream.range(0, LAYOUT.rangeCount())
            .mapToObj(this::createCoveredFeed)
            .toList();
    private final GateSummary summary = new GateSummary(createRanges(0, 1), feeds);
    private final IncomingFeed feed = feeds.get(5);
    private final SegmentGroup group = feed.getGroups().getFirst();

    @Test
    void keepsTheStampOfAFeedThatHasLeftItsStream() {
        assertThat(getStatus(0).oldestProof()).isEqualTo(createStamp(1));
        streamProof.setStamp(createStamp(2));
        assertThat(getStatus(0).oldestProof()).isEqualTo(createStamp(2));

        group.getSubscription().stop();
        summary.markFeedChanged(feed);
        streamProof.setStamp(createStamp(3));

        assertThat(getStatus(0)).isEqualTo(new GateStatus(Condition.READY, 5, createStamp(2)));
    }

    @Test
    void readsOnlyTheFeedsThatWereMarked() {
        summary.computeState();
        group.setPosition(new FeedPosition(SegmentState.COMPLETE, 1, 2, 0L, null));

        summary.markFeedChanged(feeds.getFirst());
        assertThat(getStatus(0).isReady()).isTrue();

        summary.markFeedChanged(feed);
        assertThat(getStatus(0)).isEqualTo(new GateStatus(Condition.CATCHING_UP, 5, null));
    }

    @Test
    void followsAGroupThatIsDividedAndMergedAgain() {
        summary.computeState();
        group.getViewRanges().clear(1);
        feed.getGroups()
                .add(new SegmentGroup(feed, createRanges(1), FeedPosition.createUnbuilt(SegmentState.COPYING, 0)));
        summary.markFeedChanged(feed);
        assertThat(getStatus(0).isReady()).isTrue();
        assertThat(getStatus(1)).isEqualTo(new GateStatus(Condition.BUILDING, 5, null));

        feed.getGroups().removeLast();
        group.getViewRanges().set(1);
        summary.markFeedChanged(feed);

        assertThat(summary.computeState().exceptions()).isEmpty();
        assertThat(getStatus(1).isReady()).isTrue();
    }

    private GateStatus getStatus(int viewRange) {
        return summary.computeState().getStatus(viewRange);
    }

    private IncomingFeed createCoveredFeed(int baseRange) {
        IncomingFeed newFeed = new IncomingFeed(2, baseRange, LAYOUT);
        SegmentGroup newGroup = new SegmentGroup(newFeed, createRanges(0, 1), FeedPosition.createExact(1, 0));
        newGroup.getSubscription().start(1, baseRange, 0);
        newGroup.getSubscription().markLive(0);
        newGroup.getSubscription().addProof(streamProof.getStamp(), streamProof);
        newFeed.getGroups().add(newGroup);
        return newFeed;
    }

    private static BitSet createRanges(int... viewRanges) {
        BitSet ranges = new BitSet();
        IntStream.of(viewRanges).forEach(ranges::set);
        return ranges;
    }

    private static ProbeStamp createStamp(long nanos) {
        return new ProbeStamp(nanos, nanos);
    }
}
