package io.rangeview.view.subscriber;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubscriptionTest {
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
