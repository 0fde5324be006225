package io.rangeview.simulation.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Admission counts a write by its own size, not by that of the row which it moves in a view. All times are simulated. */
final class LargeRowMoveTest {
    private static final int ROW_COUNT = 12;
    private static final int ROW_BYTES = 512 << 10;

    @Test
    @ExpectedFailure(message = "[writes that timed out]")
    void excessWritesThatMoveLargeRowsAreRefused() {
        ShipmentCluster cluster = new ShipmentCluster(1, 6);
        Machine coordinator = cluster.getMachine(0);
        cluster.createView(ShipmentCluster.DRIVER_VIEW);
        for (int id = 0; id < ROW_COUNT; id++) {
            cluster.waitFor(
                    cluster.startWrite(coordinator, id, List.of(ShipmentCluster.createUpsert(0, 1, ROW_BYTES))));
        }
        cluster.runFor(Duration.ofSeconds(2));
        cluster.getCluster().setCostFactor(24);

        List<CompletableFuture<Void>> writes = new ArrayList<>();
        for (int driver = 0; driver < 2500; driver++) {
            var assignment = new RowOperation.Assignment(Shipments.DRIVER, Values.encodeInt(driver));
            var move = new RowOperation.Upsert(List.of(Values.encodeInt(0)), false, List.of(assignment));
            writes.add(cluster.startWrite(coordinator, driver % ROW_COUNT, List.of(move)));
            cluster.runFor(Duration.ofMillis(1));
        }
        cluster.waitUntil("all writes end", () -> writes.stream().allMatch(CompletableFuture::isDone));

        assertThat(writes.stream().filter(LargeRowMoveTest::hasTimedOut).count())
                .as("writes that timed out")
                .isZero();
    }

    private static boolean hasTimedOut(CompletableFuture<?> write) {
        return write.isCompletedExceptionally()
                && write.exceptionNow() instanceof RequestException failure
                && failure.getKind() == RequestException.Kind.TIMEOUT;
    }
}
