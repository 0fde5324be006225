package io.rangeview.simulation.availability;

import static io.rangeview.simulation.cluster.ClusterFixtures.findMachine;
import static io.rangeview.simulation.cluster.ClusterFixtures.isSuccessful;
import static io.rangeview.simulation.cluster.ClusterFixtures.readRange;
import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.metrics.Counters.Counter;
import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.storage.log.RaftLogOptions;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One range with witnesses on seven nodes loses two replicas. The snapshot of the replacement does not arrive until a test lets it. */
final class ReplacementLogTest {
    private static final int ROW_COUNT = 4;
    private static final int MANIFEST_BYTES = 4000;
    private static final RaftLogOptions LOG_OPTIONS = new RaftLogOptions(16 << 10, 64 << 10, 512 << 10, 0);

    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 7, ReplicaLayout.TWO_WITNESSES),
            NodeOptions.DEFAULT,
            LOG_OPTIONS);
    private final List<Machine> voters = getPlacement().getVoters().stream()
            .map(nodeId -> findMachine(cluster, nodeId))
            .toList();
    private final Machine survivor = voters.get(2);
    private final Machine coordinator = voters.get(3);

    @BeforeEach
    void killTwoReplicas() {
        cluster.createView(DRIVER_VIEW);
        for (int round = 0; round < 40; round++) {
            cluster.writeRows(coordinator, ROW_COUNT, 1, MANIFEST_BYTES);
        }
        cluster.runFor(Duration.ofSeconds(3));
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.SNAPSHOT);
        voters.subList(0, 2).forEach(Machine::crash);
        cluster.runFor(Duration.ofSeconds(8));
    }

    @Test
    void acceptsWritesBeforeTheCopyEndsAndReplaysThem() {
        Machine replacement = getReplacement();
        writeDrivers(2, 10);

        assertThat(cluster.listStoredRows(replacement, Shipments.TABLE)).isEmpty();
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(ShipmentCluster.listValues(readRange(cluster, coordinator, DRIVER_VIEW, 0), Shipments.DRIVER))
                .containsExactly(10, 10, 10, 10);

        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        // Writes continue through the promotion, and through the end of the survivor's state.
        for (int driver = 11; driver <= 1000; driver++) {
            cluster.writeRows(coordinator, 1, driver, 10);
            cluster.runFor(Duration.ofMillis(10));
        }
        assertThat(getPlacement().replicas()).contains(replacement.getDisk().getNodeId());
        assertThat(ShipmentCluster.listValues(cluster.listStoredRows(replacement, Shipments.TABLE), Shipments.DRIVER))
                .containsExactlyInAnyOrder(1000, 10, 10, 10);
        assertThat(cluster.getCounter(replacement, Counter.DRIFTED_BASE_REPLICAS))
                .isZero();
    }

    @Test
    void witnessesKeepTheWritesForAReturningReplicaIfTheSurvivorAndTheReplacementAreLost() {
        writeDrivers(2, 20);
        cluster.runFor(Duration.ofSeconds(5));

        getReplacement().retire();
        survivor.retire();
        voters.subList(0, 2).forEach(Machine::start);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getMachines().stream()
                .filter(Machine::isRunning)
                .forEach(machine ->
                        machine.callNode(node -> node.getMetadataService().confirmDisks()));
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(ShipmentCluster.listValues(readRange(cluster, coordinator, Shipments.TABLE, 0), Shipments.DRIVER))
                .containsExactly(20, 20, 20, 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgesNoWriteThatTheReplacementHasNotSynced(boolean isRestarted) {
        Machine replacement = getReplacement();
        writeDrivers(2, 3);
        if (isRestarted) {
            replacement.crash();
            replacement.start();
            cluster.runFor(Duration.ofSeconds(3));
            writeDrivers(4, 5);
        }
        replacement.getDisk().setSyncDelayNanos(Duration.ofMillis(100).toNanos());

        CompletableFuture<Void> write = startUpdate(6);
        cluster.runFor(Duration.ofMillis(80));

        assertThat(write).isNotDone();
        assertThat(isSuccessful(cluster, write)).isTrue();
    }

    @Test
    void refusesWritesAtTheSizeLimitOfTheLog() {
        assertThatThrownBy(() -> writeDrivers(2, (int) (LOG_OPTIONS.maxBytes() / MANIFEST_BYTES)))
                .hasMessageContaining("it has one live replica");

        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(isSuccessful(cluster, startUpdate(1))).isTrue();
    }

    private void writeDrivers(int firstDriver, int lastDriver) {
        for (int driver = firstDriver; driver <= lastDriver; driver++) {
            cluster.writeRows(coordinator, ROW_COUNT, driver, MANIFEST_BYTES);
        }
    }

    private CompletableFuture<Void> startUpdate(int driver) {
        return cluster.startWrite(coordinator, 0, List.of(ShipmentCluster.createUpsert(0, driver, 10)));
    }

    private Machine getReplacement() {
        return findMachine(cluster, getPlacement().move().targetId());
    }

    private RangePlacement getPlacement() {
        return cluster.getCluster().getLatestMetadata().ranges().getFirst();
    }
}
