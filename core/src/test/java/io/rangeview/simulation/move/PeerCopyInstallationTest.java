package io.rangeview.simulation.move;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters.Counter;
import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.view.stream.FeedPosition;
import io.rangeview.view.stream.SegmentState;
import io.rangeview.view.subscriber.IncomingFeed;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard has so many feeds that it installs each peer copy in several steps, between which rows move. */
final class PeerCopyInstallationTest {
    private static final int RANGE_COUNT = 64;
    private static final int ROW_COUNT = 200;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, RANGE_COUNT);
    private final Machine target = cluster.getMachine(2);

    @BeforeEach
    void emptyTargetDisk() {
        cluster.createView(DRIVER_VIEW);
        for (int id = 0; id < ROW_COUNT; id++) {
            cluster.waitFor(startRowMove(id));
        }
        target.replaceDisk(new SimulatedDisk(cluster.getSimulator()));
        target.start();
        cluster.waitUntil("the target has started", target::isRunning);
    }

    @Test
    void scansNoBaseRow() {
        moveRowsUntilCopyCount(RANGE_COUNT);

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isZero();
    }

    @Test
    void rebuildsTheRemainingSegmentsAfterAPowerLossBetweenSteps() {
        moveRowsUntilPartialInstallation();
        target.getDisk().getViewStore().flush();
        target.getProcess().cutPower();
        target.start();

        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.sumCounter(Counter.SCANNED_BASE_ROWS)).isPositive();
    }

    private void moveRowsUntilCopyCount(int copyCount) {
        for (int count = 0; cluster.getCounter(target, Counter.PEER_COPIES) < copyCount; count++) {
            assertThat(count).as("writes before copy %d", copyCount).isLessThan(200 * ROW_COUNT);
            cluster.waitFor(startRowMove(count % ROW_COUNT));
        }
    }

    /** Checks the store after each event, because one write can outlast a whole installation. */
    private void moveRowsUntilPartialInstallation() {
        for (int count = 0; !storesPartialInstallation(); count++) {
            assertThat(count).as("writes before a partial installation").isLessThan(10 * ROW_COUNT);
            CompletableFuture<?> write = startRowMove(count % ROW_COUNT);
            cluster.getSimulator()
                    .waitUntil(
                            "the write ends",
                            Duration.ofSeconds(30),
                            () -> write.isDone() || storesPartialInstallation());
            assertThat(write).isNotCompletedExceptionally();
        }
    }

    /** Returns whether half of the target's view ranges have complete segments, and one of them also has awaiting ones. */
    private boolean storesPartialInstallation() {
        BitSet completeRanges = new BitSet();
        BitSet awaitingRanges = new BitSet();
        for (IncomingFeed feed : IncomingFeed.loadFeeds(
                target.getDisk().getViewStore(), new RangeLayout(RANGE_COUNT), DRIVER_VIEW.id(), DRIVER_VIEW.id())) {
            for (int range = 0; range < RANGE_COUNT; range++) {
                FeedPosition position = feed.findPosition(range);
                if (position != null && position.state() == SegmentState.COMPLETE) {
                    completeRanges.set(range);
                } else if (position != null && position.state() == SegmentState.AWAITING_PEER) {
                    awaitingRanges.set(range);
                }
            }
        }
        return completeRanges.cardinality() >= RANGE_COUNT / 2 && completeRanges.intersects(awaitingRanges);
    }

    private CompletableFuture<?> startRowMove(int id) {
        int driver = cluster.getSimulator().getRandom().nextInt();
        return cluster.startWrite(cluster.getMachine(0), id, List.of(createUpsert(0, driver, 10)));
    }
}
