package io.rangeview.bench.shape;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures the CPU time of the JIT compiler threads of local JVMs, which shows whether a warm-up was long enough. It
 * reads Linux's {@code /proc}. A thread that cannot be read, for example because it has exited, counts as zero.
 */
public final class CompilerMeter {
    private final List<ProcessHandle> processes;
    private final Map<Path, Long> startNanosByThread;

    public CompilerMeter(List<ProcessHandle> processes) {
        this.processes = processes;
        startNanosByThread = readCpuNanosByThread();
    }

    /** Returns the CPU time since the construction. */
    public Duration measureCpuTime() {
        return Duration.ofNanos(readCpuNanosByThread().entrySet().stream()
                .mapToLong(entry -> entry.getValue() - startNanosByThread.getOrDefault(entry.getKey(), 0L))
                .sum());
    }

    private Map<Path, Long> readCpuNanosByThread() {
        Map<Path, Long> nanosByThread = new HashMap<>();
        for (ProcessHandle process : processes) {
            try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid(), "task"))) {
                threads.forEach(thread -> nanosByThread.put(thread, readCompilerNanos(thread)));
            } catch (IOException | DirectoryIteratorException _) {
                return Map.of();
            }
        }
        nanosByThread.values().removeIf(nanos -> nanos == 0);
        return nanosByThread;
    }

    /** Returns 0 for any other thread. The kernel cuts a name such as "C2 CompilerThread0" to 15 characters. */
    private static long readCompilerNanos(Path thread) {
        try {
            String name = Files.readString(thread.resolve("comm"), StandardCharsets.ISO_8859_1);
            return name.contains(" CompilerThre")
                    ? Long.parseLong(
                            Files.readString(thread.resolve("schedstat")).split(" ", 2)[0])
                    : 0;
        } catch (IOException _) {
            return 0;
        }
    }
}
