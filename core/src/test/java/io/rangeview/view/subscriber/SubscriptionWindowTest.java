package io.rangeview.view.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.RangeLayout;
import io.rangeview.view.stream.FeedPosition;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SubscriptionWindowTest {
    private final IncomingFeed feed = new IncomingFeed(1, 0, new RangeLayout(1));
    private final List<SegmentGroup> groups = Stream.generate(
                    () -> new SegmentGroup(feed, new BitSet(), FeedPosition.createExact(1, 1)))
            .limit(3)
            .toList();

    @Test
    void admitsWaitingGroupsInOrderAsSlotsBecomeFree() {
        var window = new SubscriptionWindow(1);
        assertThat(groups.stream().map(window::tryAdmit)).containsExactly(true, false, false);
        assertThat(window.release(groups.get(2))).isFalse();
        assertThat(window.pollWaitingGroup()).isNull();

        assertThat(window.release(groups.get(0))).isTrue();
        assertThat(window.pollWaitingGroup()).isSameAs(groups.get(1));
        assertThat(window.tryAdmit(groups.get(1))).isTrue();
        assertThat(window.pollWaitingGroup()).isNull();
    }
}
