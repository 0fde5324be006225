package io.rangeview.simulation.load;

import static io.rangeview.simulation.cluster.ShipmentCluster.DRIVER_VIEW;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.metrics.Counters.Counter;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One range, whose syncs are so slow that one step at a time removes under 3,000 rows a second. All times are simulated. */
final class ExpiryRateTest {
    private static final int ROWS_PER_WRITE = 50;
    private static final int WRITES_PER_SECOND = 100;

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3, 1);
    private final Machine machine = cluster.getMachine(0);
    private final List<CompletableFuture<Void>> writes = new ArrayList<>();
    private int nextId;

    ExpiryRateTest() {
        cluster.createView(DRIVER_VIEW);
        cluster.getMachines()
                .forEach(member -> member.getDisk()
                        .setSyncDelayNanos(Duration.ofMillis(150).toNanos()));
    }

    @Test
    void removesRowsAsFastAsTheyAreInserted() {
        for (int second = 0; second < 14; second++) {
            insertForOneSecond(2);
            assertThat(getExpiryLagMillis()).as("lag in second " + second).isLessThan(3000);
        }

        cluster.waitUntil(
                "all rows expire",
                () -> machine.getStatus().getCounter(Counter.EXPIRED_ROWS) == (long) nextId * ROWS_PER_WRITE);
        cluster.assertConvergence(0);
        assertThat(getExpiryLagMillis()).isZero();
    }

    @Test
    void leavesRowsThatFallDueAtOnceToTheBudgetAndReportsTheirAge() {
        for (int ttlSeconds = 12; ttlSeconds > 4; ttlSeconds--) {
            insertForOneSecond(ttlSeconds);
        }
        cluster.waitUntil(
                "the rows are due", () -> machine.getStatus().maintenance().expiryLagMillis() > 0);

        for (int second = 0; second < 5; second++) {
            insertForOneSecond(0);
        }

        assertThat(cluster.getCounter(machine, Counter.EXPIRED_ROWS)).isBetween(1L, 15_000L);
        assertThat(getExpiryLagMillis()).isGreaterThan(3000);
    }

    private long getExpiryLagMillis() {
        return machine.getStatus().maintenance().expiryLagMillis();
    }

    private void insertForOneSecond(int ttlSeconds) {
        List<RowOperation> rows = IntStream.range(0, ROWS_PER_WRITE)
                .<RowOperation>mapToObj(stop -> new RowOperation.Upsert(
                        List.of(Values.encodeInt(stop)),
                        true,
                        List.of(new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(stop))),
                        List.of(),
                        ttlSeconds))
                .toList();
        for (int count = 0; count < WRITES_PER_SECOND; count++) {
            writes.add(cluster.startWrite(machine, nextId++, rows));
            cluster.runFor(Duration.ofSeconds(1).dividedBy(WRITES_PER_SECOND));
        }
        assertThat(writes).noneMatch(CompletableFuture::isCompletedExceptionally);
    }
}
