package io.rangeview.cli.local;

import java.util.List;
import java.util.stream.Stream;

/** Chooses how much CPU time the optimizing compiler of a node's JVM may spend. See journal/design/planned-events.md. */
public final class CompilerOptions {
    /** A node with fewer CPUs has none to spare for the compiler, at its start or in its first job of each kind. */
    private static final int MIN_CPU_COUNT_FOR_FULL_INLINING = 2;

    /**
     * Stricter than the limits that every node has. Against the JVM's defaults, those save about a quarter of the compiler's CPU time
     * (journal/design/compiler-inlining.md). These save half, and add about 4% to the CPU time of a write.
     */
    static final List<String> REDUCED_INLINING_OPTIONS =
            List.of("-XX:MaxInlineLevel=6", "-XX:FreqInlineSize=100", "-XX:InlineSmallCode=800");

    private CompilerOptions() {}

    /** Returns the options of each of {@code nodeCount} nodes that share {@code cpus}. {@code jvmOptions} come last, and so take precedence. */
    public static List<String> prependOptions(CpuList cpus, int nodeCount, List<String> jvmOptions) {
        int cpuCount = cpus.cpuIndexes().isEmpty()
                ? Runtime.getRuntime().availableProcessors()
                : cpus.cpuIndexes().size();
        return cpuCount >= MIN_CPU_COUNT_FOR_FULL_INLINING * nodeCount
                ? jvmOptions
                : Stream.concat(REDUCED_INLINING_OPTIONS.stream(), jvmOptions.stream())
                        .toList();
    }
}
