package io.rangeview.simulation.load;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static io.rangeview.simulation.cluster.ShipmentCluster.createUpsert;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.node.NodeOptions;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.cluster.SiteLayout;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Two of three nodes carry 1,000 writes a second, and then the third returns. All times are simulated. */
final class ReturnUnderLoadTest {
    private static final int BUSY_COST_FACTOR = 70;
    private static final int COLD_NODE_SLOWDOWN = 3;
    private static final Duration OUTAGE = Duration.ofSeconds(30);
    private static final Duration CATCH_UP = Duration.ofSeconds(10);
    private static final long MAX_P99_MILLIS = 50;

    private ShipmentCluster cluster;
    private int writeCount;

    private record LoadResult(List<Throwable> failures, List<Long> latenciesMillis) {
        long computeP99Millis() {
            return latenciesMillis.stream().sorted().toList().get(latenciesMillis.size() * 99 / 100);
        }
    }

    @Test
    @ExpectedFailure(message = "[failed writes after the return]")
    void writesSucceedWhileAColdNodeCatchesUp() {
        assertThat(writeWithoutThirdNode(BUSY_COST_FACTOR).failures()).isEmpty();

        LoadResult result = writeBesideColdThirdNode(BUSY_COST_FACTOR);

        assertThat(result.failures().size())
                .as("failed writes after the return")
                .isZero();
    }

    @Test
    @ExpectedFailure(message = "[write p99 after the return]")
    void writeLatencyStaysWithinItsLimitWhileAColdNodeCatchesUp() {
        int costFactor = 15;
        assertThat(writeWithoutThirdNode(costFactor).computeP99Millis()).isLessThan(MAX_P99_MILLIS);

        LoadResult result = writeBesideColdThirdNode(costFactor);

        assertThat(result.computeP99Millis()).as("write p99 after the return").isLessThan(MAX_P99_MILLIS);
    }

    @Test
    @ExpectedFailure(message = "[failed writes after the return]")
    void writesSucceedWhileASiteCatchesUp() {
        createCluster(new SiteLayout(Collections.nCopies(3, 30)));
        cluster.getCluster().getNetwork().isolate(cluster.getMachine(2).getAddress());
        cluster.runFor(Duration.ofSeconds(5));
        cluster.getCluster().setCostFactor(BUSY_COST_FACTOR);
        assertThat(writeSteadily(OUTAGE).failures()).isEmpty();

        cluster.getCluster().getNetwork().healPartitions();

        assertThat(writeSteadily(CATCH_UP).failures().size())
                .as("failed writes after the return")
                .isZero();
    }

    private void createCluster(SiteLayout sites) {
        var identity = new ClusterIdentity(new UUID(0, 1), "scripted", 8, 1, 3);
        cluster = new ShipmentCluster(1, identity, NodeOptions.DEFAULT, ShipmentCluster.LARGE_LOG_OPTIONS, sites);
        cluster.createView(DRIVER_VIEW);
        cluster.runFor(Duration.ofSeconds(5));
    }

    private LoadResult writeWithoutThirdNode(int costFactor) {
        createCluster(new SiteLayout(List.of()));
        cluster.getMachine(2).crash();
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getMachines().subList(0, 2).forEach(machine -> setCostFactor(machine, costFactor));
        return writeSteadily(OUTAGE);
    }

    private LoadResult writeBesideColdThirdNode(int costFactor) {
        cluster.getMachine(2).start();
        setCostFactor(cluster.getMachine(2), COLD_NODE_SLOWDOWN * costFactor);
        return writeSteadily(CATCH_UP);
    }

    private static void setCostFactor(Machine machine, int costFactor) {
        machine.getProcess().getProcessor().setCostFactor(costFactor);
    }

    private LoadResult writeSteadily(Duration duration) {
        var result = new LoadResult(new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < duration.toMillis(); index++) {
            long startNanos = cluster.getSimulator().getNowNanos();
            var _ = cluster.startWrite(
                            cluster.getMachine(index % 2), index % 500, List.of(createUpsert(0, writeCount++, 500)))
                    .whenComplete((_, failure) -> {
                        result.latenciesMillis().add((cluster.getSimulator().getNowNanos() - startNanos) / 1_000_000);
                        if (failure != null) {
                            result.failures().add(failure);
                        }
                    });
            cluster.runFor(Duration.ofMillis(1));
        }
        return result;
    }
}
