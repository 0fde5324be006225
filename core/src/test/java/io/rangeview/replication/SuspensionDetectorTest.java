package io.rangeview.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class SuspensionDetectorTest {
    private long nowMillis;

    private final class Node {
        final SuspensionDetector detector;
        long missedMillis;
        int suspensionCount;

        Node(long originNanos) {
            detector = new SuspensionDetector(
                    () -> originNanos + TimeUnit.MILLISECONDS.toNanos(nowMillis - missedMillis),
                    () -> suspensionCount++);
        }

        void receiveBatch(Node sender) {
            SuspensionDetector.RunningTime time = sender.detector.findRunningTime();
            if (time != null) {
                detector.checkPeerTime(time);
            }
            detector.recordContact();
        }
    }

    @Test
    void nodeThatOutlastsTheRestartOfAllOthersIsNoSignOfTheirSuspension() {
        Node survivor = new Node(1);
        survivor.detector.recordContact();
        nowMillis += 60_000;
        Node first = new Node(2);
        Node second = new Node(3);
        exchangeBatches(first, second);
        nowMillis += 500;

        exchangeBatches(first, survivor);
        exchangeBatches(first, second);

        assertThat(first.suspensionCount + second.suspensionCount + survivor.suspensionCount)
                .isZero();
        second.missedMillis = 2000;
        nowMillis += 2000;
        exchangeBatches(second, survivor);
        assertThat(second.suspensionCount).as("suspensions after the merge").isOne();
    }

    @Test
    void nodesThatStartTogetherDetectALaterSuspension() {
        Node first = new Node(1);
        Node second = new Node(2);
        first.detector.recordContact();
        second.detector.recordContact();
        exchangeBatches(first, second);
        nowMillis += 2000;

        first.missedMillis = 2000;
        exchangeBatches(first, second);

        assertThat(first.suspensionCount).isOne();
        assertThat(second.suspensionCount).isZero();
    }

    private static void exchangeBatches(Node first, Node second) {
        first.receiveBatch(second);
        second.receiveBatch(first);
    }
}
