package io.rangeview.simulation.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangeview.request.Condition;
import io.rangeview.request.Conditions;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FastClockTest {
    private static final int TTL_SECONDS = 120;

    private final ScriptedCluster cluster = new ScriptedCluster(3, Duration.ofDays(1), List.of(Shipments.TABLE));

    @BeforeEach
    void insertFirstRow() {
        insertRow(0, TTL_SECONDS);
        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(1);
    }

    @Test
    void oneFastClockBesideADeadNodeExpiresNoRowEarly() {
        cluster.getMachine(1).crash();

        runWithDrift(TTL_SECONDS - 12, 8);

        assertThat(cluster.countRows(0, Shipments.TABLE)).isOne();
        assertThat(cluster.countRows(2, Shipments.TABLE)).isOne();
        runWithDrift(10, 8);
        assertRefused(() -> cluster.countRows(2, Shipments.TABLE));
        runWithDrift(4, 8);
        assertRowHasExpired();
    }

    @Test
    void clockThatWasSlowBeforeANodeDiedDelaysNoExpiry() {
        runWithDrift(15, -8);
        cluster.getMachine(1).crash();

        runWithDrift(TTL_SECONDS - 13, -8);

        assertRowHasExpired();
    }

    @Test
    void clockThatBecomesSlowBesideADeadNodeReturnsNoExpiredRow() {
        cluster.getMachine(1).crash();

        runWithDrift(TTL_SECONDS + 2, -8);

        assertRefused(() -> cluster.countRows(0, Shipments.TABLE));
        assertRefused(() -> cluster.countRows(2, Shipments.TABLE));
        runWithDrift(12, -8);
        assertRowHasExpired();
    }

    @Test
    void rowThatIsWrittenBesideASlowClockKeepsItsWholeTtl() {
        cluster.getMachine(1).crash();
        runWithDrift(TTL_SECONDS + 15, -8);
        insertRow(1, 30);

        cluster.startMachine(cluster.getMachine(1));
        cluster.runFor(Duration.ofSeconds(28));

        assertThat(cluster.countRows(0, Shipments.TABLE)).isOne();
        cluster.runFor(Duration.ofSeconds(4));
        assertRowHasExpired();
    }

    @Test
    @ExpectedFailure(message = "[rows after their expiry]")
    void rowThatIsWrittenBesideAFastClockExpiresOnTime() {
        cluster.getMachine(1).crash();
        runWithDrift(TTL_SECONDS + 15, 8);
        insertRow(1, 30);

        cluster.startMachine(cluster.getMachine(1));
        cluster.runFor(Duration.ofSeconds(32));

        assertRowHasExpired();
    }

    @Test
    void clockThatRanFastDuringAPartitionBesideADeadNodeExpiresNoRowEarly() {
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        cluster.getMachine(1).crash();
        network.isolate(SimulatedNetwork.getAddress(2));
        runWithDrift(TTL_SECONDS - 20, 8);

        network.healPartitions();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.countRows(0, Shipments.TABLE))
                .as("rows that both clocks consider live")
                .isOne();
        assertThat(cluster.getMachine(0).getStatus().clock().uncertaintyMillis())
                .isBetween(7_900L, 8_100L);
        cluster.runFor(Duration.ofSeconds(9));
        assertRefused(() -> cluster.countRows(0, Shipments.TABLE));

        cluster.getMachine(2).setWallClockOffsetMicros(-8_000_000);
        cluster.runFor(Duration.ofMillis(2500));
        assertThat(cluster.countRows(0, Shipments.TABLE))
                .as("rows before their expiry")
                .isOne();
    }

    @Test
    void refusesOnlyAConditionOnARowWhoseExpiryTheClocksDispute() {
        cluster.getMachine(1).crash();
        runWithDrift(TTL_SECONDS - 4, 8);

        assertRefused(() -> insertIfAbsent(0));
        assertThat(insertIfAbsent(1)).isTrue();
        assertThat(insertIfAbsent(1)).isFalse();
        runWithDrift(6, 8);
        assertThat(insertIfAbsent(0)).isTrue();
    }

    private void insertRow(int id, int ttlSeconds) {
        List<byte[]> key = List.of(Values.encodeInt(id));
        cluster.write(
                Shipments.TABLE, key, List.of(new RowOperation.Upsert(key, true, List.of(), List.of(), ttlSeconds)));
    }

    private boolean insertIfAbsent(int id) {
        List<byte[]> key = List.of(Values.encodeInt(id));
        PartitionWrite write = new PartitionWrite(
                        Shipments.TABLE.id(),
                        cluster.getMachine(0).getMetadata().schema().version(),
                        key,
                        List.of(new RowOperation.Upsert(key, true, List.of(), List.of(), TTL_SECONDS)),
                        WriteTimestamp.NONE,
                        true)
                .withConditions(new Conditions(List.of(new Condition.RowExists(key, false)), List.of()));
        return cluster.callNode(0, node -> node.getDatabase().writeIf(write)).isApplied();
    }

    private static void assertRefused(ThrowingCallable request) {
        assertThatThrownBy(request).hasMessageContaining("no majority tells whether a value has expired");
    }

    private void runWithDrift(int durationSeconds, int driftPercent) {
        for (int step = 0; step < 100 * durationSeconds; step++) {
            cluster.runFor(Duration.ofMillis(10));
            cluster.getMachine(2).getProcess().getClock().shiftClocks(Duration.ofNanos(100_000L * driftPercent));
        }
    }

    private void assertRowHasExpired() {
        assertThat(cluster.countRows(0, Shipments.TABLE))
                .as("rows after their expiry")
                .isZero();
    }
}
