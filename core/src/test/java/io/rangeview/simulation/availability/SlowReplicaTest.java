package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.node.Node;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six nodes, of which the last becomes too slow for its share of the writes. All times are simulated. */
final class SlowReplicaTest {
    private static final int RANGE_COUNT = 8;
    private static final int ROW_COUNT = 100;
    private static final int WRITES_PER_SECOND = 100;

    private ShipmentCluster cluster;
    private Machine slowMachine;
    private long slowId;

    @ParameterizedTest
    @ValueSource(ints = {7, 8})
    void writesSucceedWhenTheOtherPartnerOfASlowReplicaStops(int featureVersion) {
        createCluster(ReplicaLayout.TWO_WITNESSES, featureVersion);
        starveSlowMachine();
        Machine stoppedMachine = cluster.getMachines().subList(1, 5).stream()
                .filter(machine -> listSlowPlacements().stream()
                        .anyMatch(placement ->
                                placement.replicas().contains(machine.getDisk().getNodeId())))
                .findFirst()
                .orElseThrow();

        stoppedMachine.crash();
        countFailedWrites(15);

        assertThat(countFailedWrites(10)).isZero();
        stoppedMachine.start();
        assertConvergenceAfterRecovery();
    }

    /** The slow node applies about 250 of 500 writes a second, and is the only replica that can confirm a proof. */
    @Test
    void viewReadsResumeBesideASlowAndADeadNodeOfThree() {
        cluster = new ShipmentCluster(1, 3, 1);
        cluster.createView(DRIVER_VIEW);
        cluster.getMachine(2)
                .getProcess()
                .setWorkerDelayNanos(Duration.ofSeconds(1).toNanos());
        countFailedWrites(25, 500);

        cluster.getMachine(1).crash();
        countFailedWrites(35, 500);

        List<CompletableFuture<?>> reads = new ArrayList<>();
        long failedWriteCount = 0;
        for (int second = 0; second < 10; second++) {
            reads.add(cluster.startRead(cluster.getMachine(0), DRIVER_VIEW, 0, false));
            failedWriteCount += countFailedWrites(1, 500);
        }
        assertThat(reads).as("view reads").allMatch(read -> read.state() == Future.State.SUCCESS);
        assertThat(failedWriteCount).isLessThan(10 * 500);
    }

    @Test
    void replicasThatStayBehindAreReplacedAfterTheTimeoutWithoutAFailedWrite() {
        createCluster(ReplicaLayout.THREE_REPLICAS, 8);
        int replicaCount = listSlowPlacements().size();
        starveSlowMachine();
        assertThat(countFailedWrites(30)).isZero();
        assertThat(listSlowPlacements()).hasSize(replicaCount).allMatch(placement -> placement.move() == null);

        assertThat(countFailedWrites(60)).isZero();

        assertThat(listSlowPlacements()).hasSizeLessThan(replicaCount);
        assertConvergenceAfterRecovery();
    }

    @Test
    void clientsLeaveASlowNodeOnlyOnceTheirRequestsQueueAndUntilItRecovers() {
        createCluster(ReplicaLayout.THREE_REPLICAS, 8);
        slowMachine.getDisk().setLatencyNanos(Duration.ofMillis(100).toNanos());
        countFailedWrites(5);
        assertThat(cluster.getStatus(slowMachine).maintenance().isSlow()).isTrue();
        assertThat(isSlowCoordinator()).isFalse();

        cluster.getCluster()
                .getNetwork()
                .setSlowLink(slowMachine.getAddress(), Duration.ofMillis(200).toNanos(), 0);
        for (int driver = 1; driver <= 5; driver++) { // One burst can fall between two samples.
            cluster.writeRows(slowMachine, ROW_COUNT, driver, 10);
        }
        countFailedWrites(15);
        assertThat(isSlowCoordinator()).isTrue();

        cluster.getCluster().getNetwork().clearSlowLink(slowMachine.getAddress());
        slowMachine.getDisk().setLatencyNanos(Duration.ofMillis(1).toNanos());
        countFailedWrites(20);
        assertThat(isSlowCoordinator()).isFalse();
    }

    @Test
    void slowNodeHandsOverTheMetadataLeadership() {
        createCluster(ReplicaLayout.THREE_REPLICAS, 8);
        long leaderId = getFromFirstNode(node -> node.getMetadataService().getLeaderId());
        Machine leader = cluster.getMachines().stream()
                .filter(machine -> machine.getDisk().getNodeId() == leaderId)
                .findFirst()
                .orElseThrow();

        leader.getDisk().setLatencyNanos(Duration.ofMillis(100).toNanos());
        countFailedWrites(15);

        assertThat((long) getFromFirstNode(node -> node.getMetadataService().getLeaderId()))
                .isNotIn(leaderId, 0L);
    }

    private void createCluster(ReplicaLayout layout, int featureVersion) {
        cluster = ShipmentCluster.createWithFeatureVersion(
                new ClusterIdentity(new UUID(0, 1), "scripted", RANGE_COUNT, 1, 6, layout),
                ShipmentCluster.LARGE_LOG_OPTIONS,
                featureVersion);
        cluster.getCluster().setCostFactor(1);
        cluster.createView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(5));
        slowMachine = cluster.getMachine(5);
        slowId = slowMachine.getDisk().getNodeId();
    }

    /** Its loop stays responsive, as in a real node, where the workers have a lower priority. */
    private void starveSlowMachine() {
        slowMachine.getProcess().setWorkerDelayNanos(Duration.ofSeconds(6).toNanos());
        countFailedWrites(20);
        assertThat(cluster.getStatus(slowMachine).maintenance().behindRanges()).isNotEmpty();
    }

    private void assertConvergenceAfterRecovery() {
        slowMachine.getProcess().setWorkerDelayNanos(0);
        cluster.runFor(Duration.ofSeconds(30));
        cluster.assertConvergence(ROW_COUNT);
        assertThat(cluster.getStatus(slowMachine).maintenance().behindRanges()).isEmpty();
    }

    private List<RangePlacement> listSlowPlacements() {
        return cluster.getMachine(0).getMetadata().ranges().stream()
                .filter(placement -> placement.replicas().contains(slowId))
                .toList();
    }

    private boolean isSlowCoordinator() {
        return getFromFirstNode(node -> node.getDatabase().isSlowCoordinator(slowId));
    }

    private <T> T getFromFirstNode(Function<Node, T> getter) {
        return cluster.waitFor(
                cluster.call(cluster.getMachine(0), node -> CompletableFuture.completedFuture(getter.apply(node))));
    }

    private long countFailedWrites(int seconds) {
        return countFailedWrites(seconds, WRITES_PER_SECOND);
    }

    private long countFailedWrites(int seconds, int writesPerSecond) {
        List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
        for (int index = 0; index < seconds * writesPerSecond; index++) {
            outcomes.add(cluster.startWrite(
                            cluster.getMachine(0), index % ROW_COUNT, List.of(createUpsert(0, index % 7, 10)))
                    .handle((_, failure) -> failure != null));
            cluster.runFor(Duration.ofSeconds(1).dividedBy(writesPerSecond));
        }
        return outcomes.stream().filter(cluster::waitFor).count();
    }
}
