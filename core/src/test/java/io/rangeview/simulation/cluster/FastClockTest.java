package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.RowOperation;
import io.rangeview.schema.Values;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FastClockTest {
    private static final int TTL_SECONDS = 120;

    @Test
    @ExpectedFailure(message = "[rows before their expiry]")
    void oneFastClockBesideADeadNodeExpiresNoRowEarly() {
        ScriptedCluster cluster = new ScriptedCluster(3, Duration.ofDays(1), List.of(Shipments.TABLE));
        List<byte[]> key = List.of(Values.encodeInt(0));
        cluster.write(
                Shipments.TABLE, key, List.of(new RowOperation.Upsert(key, true, List.of(), List.of(), TTL_SECONDS)));
        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(1);
        cluster.getMachine(1).crash();

        for (int step = 0; step < 100 * (TTL_SECONDS - 5); step++) {
            cluster.runFor(Duration.ofMillis(10));
            cluster.getMachine(2).getProcess().getClock().shiftClocks(Duration.ofNanos(800_000));
        }

        assertThat(cluster.countRows(0, Shipments.TABLE))
                .as("rows before their expiry")
                .isEqualTo(1);
    }
}
