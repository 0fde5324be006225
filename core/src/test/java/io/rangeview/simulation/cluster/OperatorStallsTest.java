package io.rangeview.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.rangeview.simulation.Simulator;
import io.rangeview.simulation.cluster.OperatorStalls.Kind;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OperatorStallsTest {
    private final Simulator simulator = new Simulator(1);
    private final OperatorStalls stalls = new OperatorStalls(simulator);

    @ParameterizedTest
    @CsvSource({
        "CONFIRM_DISKS, DEAD_NODE",
        "RECOVER_RANGE, DEAD_NODE",
        "RECOVER_RANGE_KEEP, SKIPPED_WRITE",
        "RECOVER_RANGE_KEEP, CRASH"
    })
    void rejectsAStallAfterOneFault(Kind kind, Fault fault) {
        stalls.recordFault(fault, 0);

        assertThatThrownBy(() -> stalls.recordStall(kind, "a wait")).hasMessageContaining("without a documented cause");
    }

    @Test
    void countsAWaitAfterACrashThatPrecedesTheExclusionOfALostNode() {
        crashAfterNodeLoss(Duration.ofSeconds(3));

        stalls.recordStall(Kind.CONFIRM_DISKS, "a wait");

        assertThat(stalls.getStallCounts()).containsExactly(entry(Kind.CONFIRM_DISKS, 1L));
    }

    @Test
    void rejectsAWaitAfterALaterCrash() {
        crashAfterNodeLoss(Duration.ofSeconds(5));

        assertThatThrownBy(() -> stalls.recordStall(Kind.CONFIRM_DISKS, "a wait"))
                .hasMessageContaining("without a documented cause");
    }

    private void crashAfterNodeLoss(Duration delay) {
        stalls.recordNodeLoss();
        simulator.runFor(delay);
        stalls.recordFault(Fault.CRASH, 1);
    }
}
