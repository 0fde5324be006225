package io.rangeview.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.MetadataCommand;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ScriptedCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client's batch inserts two rows through node 0, after its later write has inserted the first through node 1. Another client
 * deletes the second. Node 0 cannot see the batch's delay.
 */
final class LateBatchTest {
    private static final long CLIENT = 5;
    private static final long OTHER_CLIENT = 6;
    private static final Duration STEP = Duration.ofMillis(100);
    private static final List<byte[]> STOP = List.of(Values.encodeInt(0));
    private static final RowOperation INSERTION = new RowOperation.Upsert(STOP, true, List.of());

    private final ScriptedCluster cluster = new ScriptedCluster(3, Duration.ofDays(1), List.of(Shipments.TABLE));

    @BeforeEach
    void fillArrivalLogs() {
        cluster.runFor(Duration.ofSeconds(10));
    }

    @ParameterizedTest
    @ValueSource(longs = {-1_000_000, 0, 1_000_000})
    void replacesAWriteThatWasAcknowledgedBeforeItsIssue(long clockOffsetMicros) {
        deleteSecondRow();
        long timestampMicros = writeFirstRow(clockOffsetMicros) - 1;

        assertThat(sendBatch(timestampMicros)).isNull();
        assertThat(cluster.countRows(0, Shipments.TABLE)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1_000_000, 0, 1_000_000})
    void isRefusedAfterAWriteThatFollowedItsOvertake(long clockOffsetMicros) {
        long timestampMicros = writeFirstRow(clockOffsetMicros) - 1;
        deleteSecondRow();

        assertRefused(sendBatch(timestampMicros));
    }

    @Test
    void isRefusedIfTheCoordinatorOfItsOvertakeHasStopped() {
        long timestampMicros = writeFirstRow(1_000_000) - 1;
        deleteSecondRow();
        cluster.getMachine(1).getProcess().pause();

        assertRefused(sendBatch(timestampMicros));
    }

    @Test
    void isRefusedIfTheCoordinatorOfItsOvertakeHasBeenRemoved() {
        Machine coordinator = cluster.addMachine();
        cluster.runFor(Duration.ofSeconds(20));
        WriteTimestamp timestamp = createTimestamp(readClockMicros() + 1_000_000);
        cluster.callNode(3, node -> node.getDatabase().write(createWrite(0, timestamp, INSERTION)));
        deleteSecondRow();
        var removal = new MetadataCommand.RemoveNode(coordinator.getDisk().getNodeId());
        cluster.callNode(0, node -> node.getMetadataService().submit(removal));
        cluster.waitUntil("the node is removed", Duration.ofSeconds(3), coordinator::isRetired);

        assertRefused(sendBatch(timestamp.micros() - 1));
    }

    @Test
    void restoresNoDeletedRowAfterALongDelay() {
        assertNoRowIsRestoredAfterALongDelay(1_000_000);
    }

    @Test
    @ExpectedFailure(message = "[rows after the late batch]")
    void restoresNoDeletedRowAfterALongDelayIfItsClockIsFarAhead() {
        assertNoRowIsRestoredAfterALongDelay(3_000_000);
    }

    private void assertNoRowIsRestoredAfterALongDelay(long clockOffsetMicros) {
        long timestampMicros = writeFirstRow(clockOffsetMicros) - 1;
        deleteSecondRow();
        cluster.runFor(Duration.ofSeconds(3));

        sendBatch(timestampMicros);

        assertThat(cluster.countRows(0, Shipments.TABLE))
                .as("rows after the late batch")
                .isOne();
    }

    private void deleteSecondRow() {
        PartitionWrite write = createWrite(
                1, WriteTimestamp.ofDriver(readClockMicros(), OTHER_CLIENT), new RowOperation.DeleteRow(STOP));
        cluster.callNode(2, node -> node.getDatabase().write(write));
        cluster.runFor(STEP);
    }

    /** Returns its timestamp. */
    private long writeFirstRow(long clockOffsetMicros) {
        WriteTimestamp timestamp = createTimestamp(readClockMicros() + clockOffsetMicros);
        cluster.callNode(1, node -> node.getDatabase().write(createWrite(0, timestamp, INSERTION)));
        return timestamp.micros();
    }

    private Throwable sendBatch(long timestampMicros) {
        WriteTimestamp timestamp = createTimestamp(timestampMicros);
        List<PartitionWrite> batch =
                List.of(createWrite(0, timestamp, INSERTION), createWrite(1, timestamp, INSERTION));
        return cluster.callNode(0, node -> node.getDatabase().writeBatch(batch).handle((_, cause) -> cause));
    }

    private void assertRefused(Throwable failure) {
        assertThat(failure).cause().extracting("kind").isEqualTo(RequestException.Kind.INVALID);
        assertThat(cluster.countRows(0, Shipments.TABLE)).isOne();
    }

    private WriteTimestamp createTimestamp(long micros) {
        return WriteTimestamp.ofDriver(micros, CLIENT).withIssueTime(IssueTime.createMonotonic(readClockMicros()));
    }

    private long readClockMicros() {
        return cluster.callNode(
                0,
                node -> CompletableFuture.completedFuture(
                        node.getDatabase().findClusterTimeMicros().orElseThrow()));
    }

    private static PartitionWrite createWrite(int id, WriteTimestamp timestamp, RowOperation operation) {
        return new PartitionWrite(
                Shipments.TABLE.id(), 1, List.of(Values.encodeInt(id)), List.of(operation), timestamp, false);
    }
}
