package io.rangeview.simulation.view;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.metrics.ViewLag;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lag that nodes report for the rows of live frames, in simulated time. */
final class MeasuredLagTest {
    private static final int ROW_COUNT = 20;
    private static final Duration MAX_HEALTHY_LAG = Duration.ofMillis(50);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final Machine machine = cluster.getMachine(2);

    @BeforeEach
    void createView() {
        cluster.createView(DRIVER_VIEW);
    }

    @Test
    void countsEachRowOnceAndKeepsItRecentForTenToTwentySeconds() {
        assertThat(measureMeanLag()).isPositive().isLessThan(MAX_HEALTHY_LAG);
        assertThat(getLag().recent().countRequests()).isEqualTo(ROW_COUNT);

        cluster.runFor(Duration.ofSeconds(20));

        assertThat(getLag().recent()).isEqualTo(LatencyHistogram.EMPTY);
        assertThat(getLag().total().countRequests()).isEqualTo(ROW_COUNT);
    }

    @Test
    void includesTheDelayOfReplication() {
        Duration roundTrip = Duration.ofMillis(200);
        for (Machine other : cluster.getMachines().subList(0, 2)) {
            cluster.getCluster()
                    .getNetwork()
                    .setDistance(machine.getAddress(), other.getAddress(), roundTrip.toNanos());
        }

        assertThat(measureMeanLag()).isBetween(roundTrip.dividedBy(2), roundTrip.multipliedBy(3));
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, -400, 400, 3_600_000})
    void ignoresOneWrongWallClock(long offsetMillis) {
        machine.setWallClockOffsetMicros(offsetMillis * 1000);
        machine.stop();
        machine.start();
        cluster.waitUntilHealthy();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(measureMeanLag()).isPositive().isLessThan(MAX_HEALTHY_LAG);
    }

    private Duration measureMeanLag() {
        cluster.writeRows(cluster.getMachine(0), ROW_COUNT, 1, 10);
        cluster.runFor(Duration.ofSeconds(2));
        LatencyHistogram lags = getLag().total();
        return Duration.ofNanos(lags.totalNanos() / lags.countRequests());
    }

    private ViewLag getLag() {
        return cluster.getStatus(machine).findView(DRIVER_VIEW.id()).lag();
    }
}
