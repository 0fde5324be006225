package io.rangeview.bench;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Measures the CPU time of local processes, which on Linux comes from {@code /proc/PID/stat}. */
final class CpuMeter {
    private final List<ProcessHandle> processes;
    private @Nullable Duration startCpuTime;

    CpuMeter(List<ProcessHandle> processes) {
        this.processes = processes;
        this.startCpuTime = readCpuTime();
    }

    static List<ProcessHandle> findProcesses(List<Long> pids) {
        return pids.stream()
                .map(pid -> ProcessHandle.of(pid).orElseThrow(() -> new WorkloadException("no process has pid " + pid)))
                .toList();
    }

    /** Returns the usage since the last call or the start, or null if there is no process or one has exited. */
    @Nullable
    CpuUsage takeUsage(Statistics statistics) {
        Duration previousCpuTime = startCpuTime;
        startCpuTime = readCpuTime();
        if (previousCpuTime == null || startCpuTime == null) {
            return null;
        }
        return CpuUsage.of(startCpuTime.minus(previousCpuTime).toNanos() / 1e9, statistics);
    }

    private @Nullable Duration readCpuTime() {
        Duration total = Duration.ZERO;
        for (ProcessHandle process : processes) {
            Optional<Duration> cpuTime = process.info().totalCpuDuration();
            if (cpuTime.isEmpty()) {
                return null;
            }
            total = total.plus(cpuTime.get());
        }
        return processes.isEmpty() ? null : total;
    }
}
