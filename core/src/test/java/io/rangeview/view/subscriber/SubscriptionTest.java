package io.rangeview.view.subscriber;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.rangeview.view.stream.ProbeStamp;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubscriptionTest {
    private final Subscription subscription = new Subscription();

    @BeforeEach
    void startSubscription() {
        subscription.start(1, 2, 0);
    }

    @Test
    void timesOutWhileOnlyProofsArriveThatAreLaterThanAdmissionAllows() {
        subscription.markLive(0);
        subscription.addProof(createStamp(2), new StreamProof(createStamp(3)));
        assertThat(subscription.getProof()).isEqualTo(createStamp(2));
        assertThat(subscription.hasTimedOut(SECONDS.toNanos(4), false, false)).isFalse();
        subscription.addProof(createStamp(3), new StreamProof(createStamp(5)));
        assertThat(subscription.hasTimedOut(SECONDS.toNanos(5), false, false)).isTrue();
    }

    @Test
    void leavesLiveSourceThatStarvesItsCatchUp() {
        subscription.recordBulkFrame(SECONDS.toNanos(1));
        subscription.markQueued();
        assertThat(subscription.hasTimedOut(SECONDS.toNanos(10), false, false)).isFalse();
        assertThat(subscription.hasTimedOut(SECONDS.toNanos(11), false, false)).isTrue();
        assertThat(subscription.hasTimedOut(SECONDS.toNanos(1_000), true, false))
                .as("a copy waits")
                .isFalse();
    }

    @Test
    void doublesAShortenedCatchUpTimeoutBeforeItCountsFailures() {
        subscription.shortenCatchUpTimeout();
        for (long seconds : new long[] {1, 2, 4, 8, 10}) {
            assertThat(subscription.getFailureCount()).isZero();
            subscription.markQueued();
            assertThat(subscription.hasTimedOut(SECONDS.toNanos(seconds) - 1, false, false))
                    .isFalse();
            assertThat(subscription.hasTimedOut(SECONDS.toNanos(seconds), false, false))
                    .isTrue();
            subscription.recordFailure();
            subscription.stop();
            subscription.start(1, 2, 0);
        }

        assertThat(subscription.getFailureCount()).isOne();
        assertThat(subscription.getSlotOffset()).isEqualTo(5);
    }

    @Test
    void followsTheStreamOnlyWhileCovered() {
        StreamProof streamProof = new StreamProof(createStamp(1));
        subscription.markLive(0);
        subscription.addProof(createStamp(1), streamProof);
        streamProof.setStamp(createStamp(2));
        assertThat(subscription.getProof()).isEqualTo(createStamp(2));
        subscription.stop();
        streamProof.setStamp(createStamp(3));
        assertThat(subscription.getProof()).isEqualTo(createStamp(2));
    }

    @Test
    void refusesProofBeforeTheFeedIsLive() {
        assertThatIllegalStateException()
                .isThrownBy(() -> subscription.addProof(createStamp(1), new StreamProof(createStamp(1))))
                .withMessage("feed 2 cannot go from JOINING to COVERED");
    }

    @Test
    void returnsToThePairedSourceOnlyAfterItHasBeenReadyForTheWholeDelay() {
        assertThat(subscription.startPairingIfDue(false, SECONDS.toNanos(60))).isFalse();
        assertThat(subscription.startPairingIfDue(true, SECONDS.toNanos(65))).isFalse();
        assertThat(subscription.startPairingIfDue(false, SECONDS.toNanos(66))).isFalse();
        assertThat(subscription.startPairingIfDue(true, SECONDS.toNanos(71))).isFalse();
        assertThat(subscription.startPairingIfDue(true, SECONDS.toNanos(72))).isTrue();
    }

    private static ProbeStamp createStamp(long seconds) {
        return new ProbeStamp(SECONDS.toNanos(seconds), SECONDS.toMicros(seconds));
    }
}
