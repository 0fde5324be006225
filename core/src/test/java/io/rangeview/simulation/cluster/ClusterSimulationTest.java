package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.Values;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.slf4j.LoggerFactory;

/** A quick fixed set of seeds. scripts/simulate runs more. */
final class ClusterSimulationTest {
    private final Logger rootLogger = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    private final Level originalLevel = rootLogger.getLevel();

    @BeforeEach
    void disableLogging() {
        rootLogger.setLevel(Level.OFF);
    }

    @AfterEach
    void restoreLogging() {
        rootLogger.setLevel(originalLevel);
    }

    @ParameterizedTest
    @EnumSource(Scenario.class)
    void keepsEveryPromise(Scenario scenario) {
        ClusterSimulation.Result result = new ClusterSimulation(scenario, scenario.ordinal()).run();

        assertThat(result.writeCount()).isPositive();
        assertThat(result.readCount()).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = {"OPERATIONS", "CRASHES", "NETWORK", "DRIFT"})
    void keepsThePromisesOfConditionsBatchesAndExpiry(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.LEDGER, scenario.ordinal());
        simulation.run();

        assertThat(simulation.getCluster().getEventCounts())
                .containsKeys("logged_batch", "applied_condition", "failed_condition", "write_with_ttl", "ledger_read");
    }

    @ParameterizedTest
    @EnumSource(names = {"OPERATIONS", "CRASHES", "NETWORK", "TIMING"})
    void keepsTransactionsSerializable(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.TRANSACTIONS, scenario.ordinal());
        simulation.run();

        assertThat(simulation.getCluster().getEventCounts())
                .containsKeys("committed_conditional_batch", "failed_conditional_batch", "transaction_read");
    }

    @ParameterizedTest
    @EnumSource(names = {"CRASHES", "NETWORK"})
    void restoresArchivedTimesWithWholeTransactions(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.ARCHIVE, scenario.ordinal());
        simulation.run();

        assertThat(simulation.getCluster().getEventCounts()).containsKey("checked_archived_time");
    }

    @ParameterizedTest
    @EnumSource(names = {"OPERATIONS", "CRASHES", "NETWORK", "DRIFT"})
    void keepsIndexesExact(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.INDEXES, scenario.ordinal());

        simulation.run();
        // This seed requests its two indexes during an outage, one from a stopped node. A second run adds that
        // coverage.
        if (scenario == Scenario.DRIFT
                && !simulation.getCluster().getEventCounts().containsKey("created_index")) {
            assertThat(simulation.getCluster().getEventCounts()).containsKey("index_lookup");
            simulation = new ClusterSimulation(scenario, Workload.INDEXES, scenario.ordinal() + 100);
            simulation.run();
        }

        assertThat(simulation.getCluster().getEventCounts()).containsKeys("created_index", "index_lookup");
    }

    @ParameterizedTest
    @EnumSource(names = {"OPERATIONS", "CRASHES", "DRIFT", "MIXED", "FULL_DISKS"})
    void rebuildsTheTableFromItsChangeStream(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.STREAM, scenario.ordinal());

        simulation.run();

        assertThat(simulation.getCluster().getEventCounts()).containsKey("stream_change");
    }

    @ParameterizedTest
    @EnumSource(names = {"CRASHES", "NETWORK", "DRIFT"})
    void countsEachIncrementOnce(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.COUNTERS, scenario.ordinal());

        simulation.run();

        assertThat(simulation.getCluster().getEventCounts()).containsKeys("counter_increment", "counter_read");
    }

    @ParameterizedTest
    @EnumSource(names = {"CRASHES", "NETWORK", "TIMING"})
    void keepsTheOrderOfPipelinedWrites(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.PIPELINES, scenario.ordinal());
        simulation.run();

        assertThat(simulation.getCluster().getEventCounts()).containsKeys("checked_episode", "refused_late_write");
    }

    @ParameterizedTest
    @EnumSource(names = {"CRASHES", "NETWORK"})
    void readsAndConditionsAgreeOnEachExpiry(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.EXPIRIES, scenario.ordinal());
        simulation.run();

        assertThat(simulation.getCluster().getEventCounts()).containsKey("checked_expiry");
    }

    @ParameterizedTest
    @EnumSource(names = {"FAULT_FREE", "CRASHES", "NETWORK", "SLOW_NODES"})
    void readsOfSeveralViewPartitionsShowOneState(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.CUTS, scenario.ordinal());
        simulation.run();

        assertThat(simulation.getCluster().getEventCounts()).containsKey("cut_read");
    }

    @ParameterizedTest
    @EnumSource(names = {"OPERATIONS", "CRASHES", "NETWORK", "DRIFT"})
    void totalsCountEachRowOnce(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.TOTALS, scenario.ordinal());
        simulation.run();

        assertThat(simulation.getCluster().getEventCounts())
                .containsKeys("cargo_batch", "totals_read", "checked_partial_rows");
    }

    @ParameterizedTest
    @EnumSource(names = {"OPERATIONS", "CRASHES", "NETWORK", "TIMING", "DRIFT", "PEER_COPY"})
    void subscribersCountEachRowOnceAtEachEnd(Scenario scenario) {
        ClusterSimulation simulation = new ClusterSimulation(scenario, Workload.SUBSCRIPTIONS, scenario.ordinal());
        simulation.run();

        assertThat(simulation.getCluster().getEventCounts())
                .containsKeys(
                        "cargo_batch", "reset_subscription", "continued_subscription", "continued_row_subscription");
    }

    @ParameterizedTest
    @EnumSource(names = {"SHIPMENTS", "TRANSACTIONS", "STREAM", "INDEXES", "EXPIRIES"})
    void fencedSurvivorsKeepEveryPromise(Workload workload) {
        runSurvivorScenario(Scenario.FENCED_SURVIVORS, workload, "fenced_survivor");
    }

    @ParameterizedTest
    @EnumSource(names = {"LEDGER", "TRANSACTIONS"})
    void replacementLogsKeepEveryPromise(Workload workload) {
        runSurvivorScenario(Scenario.REPLACEMENT_LOGS, workload, "logging_replacement");
    }

    /** Each run fails without one of the rules in journal/design/two-failure-rules.md. */
    @ParameterizedTest
    @CsvSource({
        "OUTDATED_SURVIVORS, SHIPMENTS, 0",
        "INTERRUPTED_LEADERS, SHIPMENTS, 2",
        "INTERRUPTED_LEADERS, EXPIRIES, 0",
        "STALLED_REPLACEMENTS, SHIPMENTS, 0",
        "UNFINISHED_BATCHES, TRANSACTIONS, 2"
    })
    void survivorsKeepEachRule(Scenario scenario, Workload workload, long seed) {
        assertThat(new ClusterSimulation(scenario, workload, seed).run().readCount())
                .isPositive();
    }

    /** Runs three seeds with only random faults, and one that must reach {@code eventName} before those start. */
    private static void runSurvivorScenario(Scenario scenario, Workload workload, String eventName) {
        for (long seed = 0; seed < ClusterSimulation.SURVIVOR_SEED_INTERVAL - 1; seed++) {
            new ClusterSimulation(scenario, workload, seed).run();
        }
        ClusterSimulation simulation =
                new ClusterSimulation(scenario, workload, ClusterSimulation.SURVIVOR_SEED_INTERVAL - 1);

        simulation.run();

        assertThat(simulation.getCluster().getEventCounts()).containsKey(eventName);
    }

    @Test
    void oneSeedGivesOneTrace() {
        ClusterSimulation.Result result = new ClusterSimulation(Scenario.MIXED, 1).run();

        assertThat(new ClusterSimulation(Scenario.MIXED, 1).run()).isEqualTo(result);
    }

    @Test
    void failsWithReplayCommandWhenViewRowsVanish() {
        ClusterSimulation simulation = new ClusterSimulation(Scenario.FAULT_FREE, 0);
        SimulatedCluster cluster = simulation.getCluster();
        KeyRange viewKeys = KeyRange.ofPrefix(Values.encodeInt(2));
        WriteSet writes = new WriteSet();
        writes.deleteRange(Family.ROWS, viewKeys.start(), viewKeys.end());
        cluster.getSimulator()
                .schedule(
                        Duration.ofSeconds(30).toNanos(),
                        () -> cluster.getMachines()
                                .forEach(machine ->
                                        machine.getDisk().getViewStore().write(writes)));

        assertThatThrownBy(simulation::run)
                .hasMessageStartingWith("replay with: scripts/simulate --scenario fault_free --seed 0")
                .hasMessageContaining("read of by_driver_2");
    }
}
