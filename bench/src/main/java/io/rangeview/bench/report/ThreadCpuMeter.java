package io.rangeview.bench.report;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/** Measures the CPU time of each thread of local processes, from Linux's {@code /proc/PID/task}. It omits threads that have ended. */
public final class ThreadCpuMeter {
    /** {@code USER_HZ}, which is 100 on x86-64 and ARM64. */
    private static final double TICKS_PER_SECOND = 100;

    /** The index of {@code utime} among the fields after the thread's name. {@code stime} follows it. */
    private static final int USER_TICKS_INDEX = 11;

    private static final Pattern THREAD_NUMBER = Pattern.compile("[-#: ]?\\d+\\b");

    private final List<ProcessHandle> processes;
    private final Map<Path, ThreadCpuTime> startTimes;

    public ThreadCpuMeter(List<ProcessHandle> processes) {
        this.processes = processes;
        this.startTimes = readTimes();
    }

    /** Returns the CPU time since this meter's creation for each thread name, the largest first. Empty on other systems. */
    public List<ThreadCpuTime> measureTimes() {
        return ThreadCpuTime.sumByName(readTimes().entrySet().stream()
                .map(entry -> startTimes.containsKey(entry.getKey())
                        ? entry.getValue().subtractTime(startTimes.get(entry.getKey()))
                        : entry.getValue())
                .filter(time -> time.cpuSeconds() > 0));
    }

    private Map<Path, ThreadCpuTime> readTimes() {
        Map<Path, ThreadCpuTime> times = new HashMap<>();
        for (ProcessHandle process : processes) {
            try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid(), "task"))) {
                threads.forEach(thread -> readTime(thread).ifPresent(time -> times.put(thread, time)));
            } catch (IOException | DirectoryIteratorException _) {
                // The process has exited, or the system is not Linux.
            }
        }
        return times;
    }

    private static Optional<ThreadCpuTime> readTime(Path threadDirectory) {
        String line;
        try {
            line = Files.readString(threadDirectory.resolve("stat"), StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return Optional.empty(); // The thread has ended.
        }
        int nameEnd = line.lastIndexOf(')');
        List<String> fields = List.of(line.substring(nameEnd + 2).split(" ", -1));
        double kernelSeconds = Long.parseLong(fields.get(USER_TICKS_INDEX + 1)) / TICKS_PER_SECOND;
        return Optional.of(new ThreadCpuTime(
                THREAD_NUMBER
                        .matcher(line.substring(line.indexOf('(') + 1, nameEnd))
                        .replaceAll(""),
                Long.parseLong(fields.get(USER_TICKS_INDEX)) / TICKS_PER_SECOND + kernelSeconds,
                kernelSeconds));
    }
}
