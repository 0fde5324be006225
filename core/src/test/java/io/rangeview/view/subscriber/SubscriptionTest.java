package io.rangeview.view.subscriber;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.ProbeStamp;
import io.rangeview.view.stream.SubscriberMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscriptionTest {
    @Test
    void timesOutWhileOnlyLateProofsArrive() {
        var frame = new SubscriberMessage.Frame(
                1,
                0,
                SubscriberMessage.FrameKind.LIVE,
                5,
                FeedPosition.createExact(5, 0),
                List.of(),
                new ProbeStamp(0, 0));
        Subscription subscription = new Subscription();
        subscription.start(1, 2, 0);
        subscription.recordFrame(frame, true, SECONDS.toNanos(1));
        subscription.recordFrame(frame, false, SECONDS.toNanos(2));
        assertThat(subscription.hasTimedOut(SECONDS.toNanos(2), false)).isFalse();
        assertThat(subscription.hasTimedOut(SECONDS.toNanos(3), false)).isTrue();
    }

    @Test
    void returnsToThePairedSourceOnlyAfterItHasBeenReadyForTheWholeDelay() {
        Subscription subscription = new Subscription();
        subscription.start(1, 2, 0);
        assertThat(subscription.startPairingIfDue(false, SECONDS.toNanos(60))).isFalse();
        assertThat(subscription.startPairingIfDue(true, SECONDS.toNanos(61))).isFalse();
        assertThat(subscription.startPairingIfDue(false, SECONDS.toNanos(62))).isFalse();
        assertThat(subscription.startPairingIfDue(true, SECONDS.toNanos(63))).isFalse();
        assertThat(subscription.startPairingIfDue(true, SECONDS.toNanos(64))).isTrue();
    }
}
