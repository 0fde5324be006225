package io.rangeview.bench.report;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The CPU time of all threads whose names are equal apart from their numbers.
 *
 * @param kernelSeconds the part of {@code cpuSeconds} that is system time
 */
public record ThreadCpuTime(String name, double cpuSeconds, double kernelSeconds) {
    /** Returns one sum for each name, the largest first. */
    static List<ThreadCpuTime> sumByName(Stream<ThreadCpuTime> times) {
        return times
                .collect(Collectors.toMap(ThreadCpuTime::name, time -> time, ThreadCpuTime::addTime, TreeMap::new))
                .values()
                .stream()
                .sorted(Comparator.comparingDouble(ThreadCpuTime::cpuSeconds).reversed())
                .toList();
    }

    ThreadCpuTime subtractTime(ThreadCpuTime other) {
        return new ThreadCpuTime(name, cpuSeconds - other.cpuSeconds, kernelSeconds - other.kernelSeconds);
    }

    private ThreadCpuTime addTime(ThreadCpuTime other) {
        return new ThreadCpuTime(name, cpuSeconds + other.cpuSeconds, kernelSeconds + other.kernelSeconds);
    }
}
