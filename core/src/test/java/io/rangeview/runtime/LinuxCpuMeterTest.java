package io.rangeview.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.Simulator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In each test the process may use CPUs 1 to 3 and 5, of which 5 is offline. In one second it uses 0.3 CPUs, and 1.5 are idle. */
final class LinuxCpuMeterTest {
    private final Simulator simulator = new Simulator(1);

    private LinuxCpuMeter meter;

    @TempDir
    Path root;

    @Test
    void countsIdleTimeAndDiskWaitsOfOnlyTheAllowedCpus() throws IOException {
        writeFile("proc/self/cgroup", "0::/\n");
        writeFile("sys/fs/cgroup/cpu.max", "max 100000\n");

        assertThat(measureIdleShare()).isCloseTo(0.5, within(1e-9));
    }

    @Test
    void limitsIdleTimeToTheUnusedQuotaOfAnAncestorInCgroupVersion2() throws IOException {
        writeFile("proc/self/cgroup", "0::/parent/child\n");
        writeFile("sys/fs/cgroup/parent/cpu.max", "40000 100000\n");
        writeFile("sys/fs/cgroup/parent/child/cpu.max", "200000 100000\n");

        assertThat(measureIdleShare()).isCloseTo(0.25, within(1e-9));
    }

    @Test
    void findsTheQuotaOfAContainerAtTheRootOfCgroupVersion1() throws IOException {
        writeFile("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/docker/1\n0::/\n");
        writeFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "6000\n");
        writeFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "20000\n");

        assertThat(measureIdleShare()).isCloseTo(0, within(1e-9));
    }

    @Test
    void reportsNoIdleTimeIfAFileIsMissing() throws IOException {
        assertThat(measureIdleShare()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"max, 0.4", "200000, 1"})
    void countsTheRestAsForeignAndEverythingUnderAQuota(String quota, double expectedShare) throws IOException {
        writeFile("proc/self/cgroup", "0::/\n");
        writeFile("sys/fs/cgroup/cpu.max", quota + " 100000\n");

        measureIdleShare();

        assertThat(meter.getForeignShare()).isCloseTo(expectedShare, within(1e-9));
    }

    private double measureIdleShare() throws IOException {
        meter = new LinuxCpuMeter(new SimulatedClock(simulator), root);
        writeFile("proc/self/status", "Name:\tjava\nCpus_allowed_list:\t1-3,5\n");
        writeTimes(0);
        assertThat(meter.measureIdleShare()).as("the first sample").isZero();
        simulator.runFor(Duration.ofSeconds(1));
        writeTimes(10);
        return meter.measureIdleShare();
    }

    private void writeTimes(int factor) throws IOException {
        writeFile(
                "proc/stat",
                "cpu  9 9 9 9 9\ncpu0 0 0 0 %d 0\ncpu1 0 0 0 %d 0\ncpu2 0 0 0 0 %d\ncpu3 7 0 0 0 0\nintr 1 2\n"
                        .formatted(10 * factor, 10 * factor, 5 * factor));
        writeFile("proc/self/stat", "7 (a) b) S 1 1 1 0 -1 0 0 0 0 0 %d %d 0 0\n".formatted(2 * factor, factor));
    }

    private void writeFile(String path, String text) throws IOException {
        Files.createDirectories(root.resolve(path).getParent());
        Files.writeString(root.resolve(path), text);
    }
}
