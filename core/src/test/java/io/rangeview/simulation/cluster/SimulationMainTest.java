package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationMainTest {
    private static final List<Scenario> SCENARIOS = List.of(Scenario.values());
    private static final List<Workload> WORKLOADS = List.of(Workload.values());

    /** The divisors are those by which {@link ClusterSimulation} selects its modes. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5, 7})
    void runsEachScenarioAndWorkloadWithEachRemainderOfTheSeed(int divisor) {
        assertThat(countCombinations(SCENARIOS, divisor)).isEqualTo(SCENARIOS.size() * WORKLOADS.size() * divisor);
        assertThat(countCombinations(List.of(Scenario.CRASHES), divisor)).isEqualTo(WORKLOADS.size() * divisor);
    }

    private static int countCombinations(List<Scenario> scenarios, int divisor) {
        return (int) LongStream.range(0, 100_000)
                .mapToObj(seed -> List.of(SimulationMain.selectRun(scenarios, WORKLOADS, seed), seed % divisor))
                .distinct()
                .count();
    }
}
