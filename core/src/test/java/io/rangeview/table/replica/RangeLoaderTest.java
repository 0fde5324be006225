package io.rangeview.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.RangePlacement;
import io.rangeview.raft.Entry;
import io.rangeview.raft.EntryType;
import io.rangeview.schema.RangeLayout;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.log.StoredHardState;
import io.rangeview.table.changelog.RangeKeyspace;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RangeLoaderTest {
    @ParameterizedTest(name = "log of epoch {0}")
    @CsvSource({"0, 1", "1, 0"})
    void overrideAppliesOnlyALogOfTheEpochOfItsRows(int logEpoch, long expectedIndex) {
        var simulator = new Simulator(1);
        var disk = new SimulatedDisk(simulator);
        RaftLog log = new SimulatedProcess(new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), disk, 1)
                .getRaftLog();
        loadAsFounder(disk, log, 0);
        log.saveHardState(0, new StoredHardState(logEpoch, 1, 0));
        log.append(0, List.of(new Entry(1, 1, EntryType.NO_OP, new byte[0])));

        assertThat(loadAsFounder(disk, log, 2).position().index()).isEqualTo(expectedIndex);
    }

    private static StoredRange loadAsFounder(SimulatedDisk disk, RaftLog log, int epoch) {
        List<Long> replicas = List.of(disk.getNodeId());
        return new RangeLoader(
                        disk.getBaseStore(),
                        log,
                        new RangeKeyspace(new RangeLayout(1), 0),
                        new RangePlacement(1, epoch, replicas, replicas, null),
                        disk.getNodeId())
                .loadRange();
    }
}
