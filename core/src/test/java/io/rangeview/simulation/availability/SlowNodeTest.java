package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.simulation.cluster.FeedTraffic;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.testing.ExpectedFailure;
import io.rangeview.transport.Channel;
import io.rangeview.view.stream.FrameKind;
import io.rangeview.view.stream.SourceMessage;
import io.rangeview.view.stream.StreamRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One slow node must not slow the writes that other nodes coordinate (I18). All times are simulated. */
final class SlowNodeTest {
    private static final int RANGE_COUNT = 32;
    private static final int WRITES_PER_SECOND = 500;

    enum Outage {
        CRASH,
        PARTITION
    }

    enum Cause {
        CPU,
        DISK,
        LINK
    }

    @ParameterizedTest
    @EnumSource(Cause.class)
    void handsOverItsRangesWithinFiveSecondsAndTakesThemBackLater(Cause cause) {
        ShipmentCluster cluster = createCluster(6);
        Machine slowMachine = cluster.getMachine(0);
        List<Machine> coordinators = cluster.getMachines().subList(1, 6);
        long normalLeaderCount = countLedRanges(cluster, slowMachine);
        long normalP99Nanos = measureWriteP99Nanos(cluster, coordinators, 3);

        setSlow(cluster, slowMachine, cause, true);
        assertThat(measureWriteP99Nanos(cluster, coordinators, 5)).isGreaterThan(10 * normalP99Nanos);
        assertThat(measureWriteP99Nanos(cluster, coordinators, 5)).isLessThan(2 * normalP99Nanos);
        assertThat(countFramesOfNewWrites(cluster, slowMachine, 200)).isZero();

        setSlow(cluster, slowMachine, cause, false);
        assertThat(countLedRanges(cluster, slowMachine)).isZero();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(countLedRanges(cluster, slowMachine)).isEqualTo(normalLeaderCount);
        // Feeds wait for their pairing delay after the node counts as healthy.
        cluster.runFor(Duration.ofSeconds(6));
        assertThat(countFramesOfNewWrites(cluster, slowMachine, 300)).isPositive();
    }

    /** From a cost factor of about 50 on, the node has more work than CPU time. */
    @ParameterizedTest
    @ValueSource(ints = {65, 75})
    void handsOverItsRangesBeforeTheQueueOfItsCpuFailsAWrite(int costFactor) {
        ShipmentCluster cluster = createCluster(6);
        List<Machine> coordinators = cluster.getMachines().subList(1, 6);
        measureWriteP99Nanos(cluster, coordinators, 1);

        cluster.getMachine(0).getProcess().getProcessor().setCostFactor(costFactor);

        measureWriteP99Nanos(cluster, coordinators, 4);
        assertThat(countLedRanges(cluster, cluster.getMachine(0))).isZero();
    }

    @Test
    @ExpectedFailure(message = "no replica answered in time")
    void handsOverItsRangesInTimeWithAThirdOfTheCpuTimeThatItsEventLoopNeeds() {
        handsOverItsRangesBeforeTheQueueOfItsCpuFailsAWrite(150);
    }

    @Test
    void spreadsTheRangesOfADeadLeaderOverBothSurvivors() {
        ShipmentCluster cluster = createCluster(3);
        cluster.getMachine(0).getProcess().kill();
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(countLedRanges(cluster, cluster.getMachine(1))).isBetween(13L, 19L);
    }

    @ParameterizedTest
    @CsvSource({"CRASH, 0", "CRASH, 1", "PARTITION, 0", "PARTITION, 1"})
    void movesNoFeedToAReturnedNodeThatStillCopiesSnapshots(Outage outage, int slowMachineIndex) {
        ShipmentCluster cluster = new ShipmentCluster(1, 3, 2);
        cluster.createView(DRIVER_VIEW);
        Machine returnedMachine = cluster.getMachine(2);
        long returnedId = returnedMachine.getDisk().getNodeId();
        if (outage == Outage.CRASH) {
            returnedMachine.crash();
        } else {
            cluster.runFor(Duration.ofSeconds(35)); // Outlasts the replay timeout after the node's start.
            cluster.getCluster().getNetwork().isolate(returnedMachine.getAddress());
        }
        cluster.runFor(Duration.ofSeconds(4));
        for (int driver = 10; driver < 70; driver++) {
            cluster.writeRows(cluster.getMachine(0), 200, driver, 1_500);
        }
        Set<Channel> usedChannels = EnumSet.noneOf(Channel.class);
        List<StreamRequest> requests = new ArrayList<>();
        cluster.getCluster().getNetwork().setFilter((_, receiverId, channel, bytes) -> {
            if (channel == Channel.FEED_SOURCE && receiverId == returnedId) {
                requests.addAll(SourceMessage.readFrom(new ByteReader(bytes)).requests());
            }
            usedChannels.add(channel);
            return channel == Channel.SNAPSHOT;
        });
        if (outage == Outage.CRASH) {
            returnedMachine.start();
        } else {
            cluster.getCluster().getNetwork().healPartitions();
        }
        // The chain reports of new writes tell the node how far behind it is.
        for (int id = 0; id < 200; id++) {
            cluster.startWrite(cluster.getMachine(0), id, List.of(createUpsert(0, 1, 10)));
            cluster.runFor(Duration.ofMillis(5));
        }
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(usedChannels).contains(Channel.SNAPSHOT);
        boolean isReportedAsUp = cluster.waitFor(cluster.call(
                cluster.getMachine(0),
                node -> CompletableFuture.completedFuture(node.getDatabase().isReachable(returnedId))));
        assertThat(isReportedAsUp).isEqualTo(outage == Outage.PARTITION);

        requests.clear();
        setSlow(cluster, cluster.getMachine(slowMachineIndex), Cause.DISK, true);
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(requests).noneMatch(StreamRequest.Join.class::isInstance);

        setSlow(cluster, cluster.getMachine(slowMachineIndex), Cause.DISK, false);
        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.assertConvergence(200);
        cluster.runFor(Duration.ofSeconds(20));
        FeedTraffic traffic = new FeedTraffic(cluster);
        cluster.writeRows(cluster.getMachine(0), RANGE_COUNT, 2, 10);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(traffic.listFrames(FrameKind.LIVE))
                .as("frames once each node is its own source again")
                .isEmpty();
    }

    private static ShipmentCluster createCluster(int nodeCount) {
        ShipmentCluster cluster = new ShipmentCluster(1, nodeCount, RANGE_COUNT);
        cluster.getCluster().setCostFactor(1);
        cluster.createView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(5));
        return cluster;
    }

    private static void setSlow(ShipmentCluster cluster, Machine machine, Cause cause, boolean isSlow) {
        switch (cause) {
            case CPU -> machine.getProcess().getProcessor().setCostFactor(isSlow ? 50 : 1);
            case DISK ->
                machine.getDisk()
                        .setLatencyNanos(Duration.ofMillis(isSlow ? 100 : 1).toNanos());
            case LINK ->
                cluster.getCluster()
                        .getNetwork()
                        .setSlowLink(
                                machine.getAddress(),
                                Duration.ofMillis(isSlow ? 200 : 0).toNanos(),
                                isSlow ? 0.05 : 0);
        }
    }

    /** Moves rows to drivers from {@code firstDriver} on, and counts the frames that {@code source} sends to other nodes. */
    private static long countFramesOfNewWrites(ShipmentCluster cluster, Machine source, int firstDriver) {
        FeedTraffic traffic = new FeedTraffic(cluster);
        for (int driver = firstDriver; driver < firstDriver + 10; driver++) {
            cluster.writeRows(cluster.getMachine(1), RANGE_COUNT, driver, 10);
        }
        cluster.runFor(Duration.ofSeconds(1));
        return traffic.countFramesFrom(source);
    }

    /** Writes in an open loop, and requires every write to succeed. */
    private static long measureWriteP99Nanos(ShipmentCluster cluster, List<Machine> coordinators, int seconds) {
        List<CompletableFuture<Long>> latencies = new ArrayList<>();
        for (int index = 0; index < seconds * WRITES_PER_SECOND; index++) {
            long startNanos = cluster.getSimulator().getNowNanos();
            latencies.add(cluster.startWrite(
                            coordinators.get(index % coordinators.size()),
                            index,
                            List.of(createUpsert(0, index % 100, 10)))
                    .thenApply(_ -> cluster.getSimulator().getNowNanos() - startNanos));
            cluster.runFor(Duration.ofSeconds(1).dividedBy(WRITES_PER_SECOND));
        }
        return latencies.stream().map(cluster::waitFor).sorted().toList().get(latencies.size() * 99 / 100);
    }

    private static long countLedRanges(ShipmentCluster cluster, Machine machine) {
        return cluster.getStatus(machine).replicas().stream()
                .filter(replica -> replica.leaderId() == machine.getDisk().getNodeId())
                .count();
    }
}
