package io.rangeview.simulation.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.metrics.Counters;
import io.rangeview.node.NodeOptions;
import io.rangeview.request.stream.ChangeCursor;
import io.rangeview.request.stream.ChangeRequest;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.RangeLayout;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.cluster.Machine;
import io.rangeview.simulation.cluster.ShipmentCluster;
import io.rangeview.simulation.model.Shipments;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.image.ImageLog;
import io.rangeview.table.stream.ResultChange;
import io.rangeview.transport.Channel;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class StreamRetentionTest {
    private static final long MAX_BYTES = 100_000;

    private final NodeOptions defaults = NodeOptions.DEFAULT;
    private final ShipmentCluster cluster = new ShipmentCluster(
            1,
            new ClusterIdentity(new UUID(0, 1), "scripted", 1, 1, 3),
            new NodeOptions(
                    defaults.requestTimeout(),
                    defaults.changeLogRetention(),
                    defaults.changeLogMaxBytes(),
                    MAX_BYTES,
                    defaults.memoryBytesPerShard()),
            ShipmentCluster.LARGE_LOG_OPTIONS);
    private final Machine machine = cluster.getMachine(0);
    private ChangeCursor firstCursor;

    @BeforeEach
    void startStream() {
        Table table = ChangeStreams.setEnabled(Shipments.TABLE, true);
        cluster.waitFor(cluster.call(
                machine, node -> node.getDatabase().changeSchema(schema -> schema.withTables(List.of(table)))));
        Schema schema = machine.getMetadata().schema();
        firstCursor = readChanges(
                        ResultChange.createEarliestCursor(schema, schema.findTable(table.id()), new RangeLayout(1), 0))
                .getLast()
                .cursor();
    }

    @Test
    void theByteLimitExpiresAnOldCursorAndRefusesNoWrite() {
        for (int driver = 0; driver < 300; driver++) {
            cluster.writeRows(machine, 1, driver, 900);
        }
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getCounter(machine, Counters.Counter.CHANGE_STREAM_BYTES))
                .isBetween(MAX_BYTES - 2000, MAX_BYTES);
        assertThat(cluster.getCounter(machine, Counters.Counter.CHANGE_STREAM_EVICTED_BYTES))
                .isPositive();
        assertThatThrownBy(() -> readChanges(firstCursor)).hasMessageContaining("The cursor has expired");
    }

    @Test
    void fullDisksKeepTheRecentChanges() {
        cluster.writeRows(machine, 10, 1, 900);
        cluster.getMachines().forEach(fullMachine -> fullMachine.setFreeDiskBytes(() -> 0));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(readChanges(firstCursor)).hasSize(11);
    }

    @Test
    void anotherReplicaServesWhatTheLocalOneHasTrimmed() {
        cluster.writeRows(machine, 10, 1, 900);
        trimLocalStream();

        assertThat(readChanges(firstCursor)).hasSize(11);
    }

    @Test
    void cursorDoesNotExpireWhileTheReplicasThatHaveItsChangesAreSlow() {
        cluster.writeRows(machine, 10, 1, 900);
        trimLocalStream();
        cluster.getCluster().getNetwork().setFilter((_, _, channel, _) -> channel == Channel.REQUEST);

        Throwable failure = catchThrowable(() -> readChanges(firstCursor));

        cluster.getCluster().getNetwork().setFilter((_, _, _, _) -> false);
        assertThat(readChanges(firstCursor)).hasSize(11);
        assertThat(String.valueOf(failure)).as("failure of the read").doesNotContain("The cursor has expired");
    }

    @Test
    void cursorDoesNotExpireWhileTheReplicasThatHaveItsChangesArePaused() {
        cluster.runFor(Duration.ofMinutes(1));
        cluster.writeRows(machine, 10, 1, 900);
        trimStream(machine);
        trimStream(cluster.getMachine(1));
        cluster.getMachine(2).getProcess().pause();
        cluster.runFor(Duration.ofSeconds(2));

        Throwable failure = catchThrowable(() -> readChanges(firstCursor));

        assertThat(failure).as("failure of the read").hasMessageContaining("may have them");
        cluster.runFor(Duration.ofSeconds(20));
        assertThatThrownBy(() -> readChanges(firstCursor))
                .hasMessageContainingAll("The cursor has expired", "may work again");
        cluster.getMachine(2).getProcess().resume();
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(readChanges(firstCursor)).hasSize(11);
    }

    @Test
    void isolationOfTheCoordinatorDoesNotCountTowardTheExpiryDelay() {
        cluster.writeRows(machine, 10, 1, 900);
        trimStream(machine);
        trimStream(cluster.getMachine(1));
        SimulatedNetwork network = cluster.getCluster().getNetwork();
        network.isolate(machine.getAddress());
        cluster.runFor(Duration.ofSeconds(22));
        network.healPartitions();
        network.partition(
                List.of(machine.getAddress()), List.of(cluster.getMachine(2).getAddress()));
        cluster.runFor(Duration.ofSeconds(5));

        Throwable failure = catchThrowable(() -> readChanges(firstCursor));

        assertThat(failure).as("failure of the read").hasMessageContaining("may have them");
        cluster.runFor(Duration.ofSeconds(20));
        assertThatThrownBy(() -> readChanges(firstCursor))
                .hasMessageContainingAll("The cursor has expired", "may work again");
        network.healPartitions();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(readChanges(firstCursor)).hasSize(11);
    }

    @Test
    void cursorExpiresBesideADeadReplica() {
        for (int driver = 0; driver < 300; driver++) {
            cluster.writeRows(machine, 1, driver, 900);
        }
        cluster.getMachine(2).crash();
        cluster.runFor(Duration.ofSeconds(30));

        assertThatThrownBy(() -> readChanges(firstCursor)).hasMessageContaining("The cursor has expired");
    }

    private void trimLocalStream() {
        trimStream(machine);
    }

    private void trimStream(Machine replica) {
        cluster.runFor(Duration.ofSeconds(1));
        SimulatedStore store = replica.getDisk().getBaseStore();
        store.write(new ImageLog(
                        store,
                        new RangeKeyspace(new RangeLayout(1), 0),
                        ChangeStreams.getChangeLogId(firstCursor.streamId()))
                .planTrim(0, 0, 0));
    }

    private List<ResultChange> readChanges(ChangeCursor cursor) {
        ChangeRequest request =
                ResultChange.createRequest(machine.getMetadata().schema(), Shipments.TABLE, cursor, 1000);
        return ResultChange.decodeRows(
                Shipments.TABLE,
                cluster.waitFor(cluster.call(machine, node -> node.getDatabase().readChanges(request))));
    }
}
