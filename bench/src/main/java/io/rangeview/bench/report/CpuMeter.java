package io.rangeview.bench.report;

import io.rangeview.bench.history.WorkloadException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Measures the CPU time of local processes, which on Linux comes from {@code /proc/PID/stat}. */
public final class CpuMeter {
    private final List<ProcessHandle> processes;
    private @Nullable Duration startCpuTime;

    public CpuMeter(List<ProcessHandle> processes) {
        this.processes = processes;
        this.startCpuTime = readCpuTime();
    }

    public static List<ProcessHandle> findProcesses(List<Long> pids) {
        return pids.stream()
                .map(pid -> ProcessHandle.of(pid).orElseThrow(() -> new WorkloadException("no process has pid " + pid)))
                .toList();
    }

    /** Returns the usage since the last call or the start, or null if there is no process or one has exited. */
    @Nullable
    public CpuUsage takeUsage(Statistics statistics) {
        return takeUsage(statistics, List.of());
    }

    /** As {@link #takeUsage(Statistics)}, with the times of the processes' {@code threads} in the same interval. */
    public @Nullable CpuUsage takeUsage(Statistics statistics, List<ThreadCpuTime> threads) {
        Duration cpuTime = takeCpuTime();
        return cpuTime == null ? null : CpuUsage.of(cpuTime.toNanos() / 1e9, threads, statistics);
    }

    /** As {@link #takeUsage(Statistics)}, but returns only the CPU time. */
    public @Nullable Duration takeCpuTime() {
        Duration previousCpuTime = startCpuTime;
        startCpuTime = readCpuTime();
        if (previousCpuTime == null || startCpuTime == null) {
            return null;
        }
        return startCpuTime.minus(previousCpuTime);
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
