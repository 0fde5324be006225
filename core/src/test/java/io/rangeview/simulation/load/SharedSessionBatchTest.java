package io.rangeview.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Attempt;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** 300 threads of one session with the client jar await logged batches on 2 of 8 rows. All times are simulated. */
final class SharedSessionBatchTest {
    private static final long CLIENT = 5;
    private static final long OTHER_CLIENT = 6;
    private static final int THREAD_COUNT = 300;
    private static final int COST_FACTOR = 30;
    private static final Duration DRIVER_TIMEOUT = Duration.ofSeconds(2);

    private final ShipmentCluster cluster = new ShipmentCluster(1, 3);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Duration> latencies = new ArrayList<>();
    private long lastTimestampMicros;
    private int runningThreadCount;
    private boolean isStopped;

    @Test
    void batchesEndInTime() {
        assertBatchesEndInTime(false);
    }

    @Test
    @ExpectedFailure(message = "[batches that exceeded the driver's timeout]")
    void batchesEndInTimeWhileAnotherClientWritesTheirCells() {
        assertBatchesEndInTime(true);
    }

    private void assertBatchesEndInTime(boolean hasOtherClient) {
        cluster.runFor(Duration.ofSeconds(10)); // The arrival logs must cover the tolerance for clocks.
        cluster.getCluster().setCostFactor(COST_FACTOR);
        runningThreadCount = THREAD_COUNT + (hasOtherClient ? 1 : 0);
        for (int thread = 0; thread < runningThreadCount; thread++) {
            sendBatches(thread < THREAD_COUNT ? CLIENT : OTHER_CLIENT);
        }
        cluster.runFor(Duration.ofSeconds(4));
        isStopped = true;
        cluster.waitUntil("all batches end", () -> runningThreadCount == 0);

        assertThat(latencies).hasSizeGreaterThan(THREAD_COUNT);
        assertThat(latencies.stream()
                        .filter(latency -> latency.compareTo(DRIVER_TIMEOUT) > 0)
                        .count())
                .as("batches that exceeded the driver's timeout")
                .isZero();
    }

    private void sendBatches(long writerId) {
        if (isStopped) {
            runningThreadCount--;
            return;
        }
        Machine coordinator = cluster.getMachine(random.nextInt(3));
        List<PartitionWrite> batch = createBatch(coordinator, writerId);
        long startNanos = cluster.getSimulator().getNowNanos();
        var _ = cluster.call(coordinator, node -> node.getDatabase().writeBatch(batch))
                .whenComplete((_, _) -> {
                    latencies.add(Duration.ofNanos(cluster.getSimulator().getNowNanos() - startNanos));
                    cluster.getSimulator().schedule(1000, () -> sendBatches(writerId));
                });
    }

    private List<PartitionWrite> createBatch(Machine coordinator, long writerId) {
        long nowMicros = coordinator.getProcess().getShard(0).clusterClock().getTimeMicros();
        lastTimestampMicros = Math.max(lastTimestampMicros + 1, nowMicros);
        WriteTimestamp timestamp = WriteTimestamp.ofDriver(lastTimestampMicros, writerId)
                .withIssueTime(IssueTime.createMonotonic(nowMicros))
                .withAttempt(new Attempt(
                        writerId,
                        lastTimestampMicros,
                        Attempt.Declaration.MONOTONIC,
                        false,
                        Attempt.Confirmation.NONE));
        return random.ints(0, 8)
                .distinct()
                .limit(2)
                .mapToObj(id -> new PartitionWrite(
                        Shipments.TABLE.id(),
                        coordinator.getMetadata().schema().version(),
                        List.of(Values.encodeInt(id)),
                        List.of(ShipmentCluster.createUpsert(0, latencies.size(), 10)),
                        timestamp,
                        true))
                .toList();
    }
}
