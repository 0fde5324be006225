package io.rangeview.table.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.Simulator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ChangeLogTrimmerTest {
    @Test
    void keepsAHigherPinAfterALowerOneHasExpired() {
        Simulator simulator = new Simulator(1);
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        SimulatedProcess process =
                new SimulatedProcess(new SimulatedNetwork(simulator), address, new SimulatedDisk(simulator), 1);
        ChangeLogTrimmer trimmer = new ChangeLogTrimmer(process.getShard(0));

        trimmer.pinIndex(10);
        simulator.runFor(Duration.ofMinutes(4));
        trimmer.pinIndex(20);
        assertThat(trimmer.getPinnedIndex()).isEqualTo(10);

        simulator.runFor(Duration.ofMinutes(2));
        assertThat(trimmer.getPinnedIndex()).isEqualTo(20);

        simulator.runFor(Duration.ofMinutes(4));
        assertThat(trimmer.getPinnedIndex()).isEqualTo(Long.MAX_VALUE);
    }
}
