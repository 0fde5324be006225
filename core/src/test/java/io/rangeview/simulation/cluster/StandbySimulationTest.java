package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A quick fixed set of runs with a {@link StandbyRun}. {@code scripts/simulate --standby true} runs more. */
final class StandbySimulationTest {
    @ParameterizedTest
    @CsvSource({"CRASHES, LEDGER, 1", "NETWORK, COUNTERS, 2", "TRUNCATION, TOTALS, 3", "OPERATIONS, TRANSACTIONS, 4"})
    void replacesPrimaryBesideFaults(Scenario scenario, Workload workload, long seed) {
        var simulation = new ClusterSimulation(scenario, workload, seed);
        simulation.addStandby();

        simulation.run();

        assertThat(simulation.getCluster().getEventCounts()).containsKey(seed % 2 == 0 ? "switchover" : "failover");
    }
}
