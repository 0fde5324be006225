package io.rangeview.cli.local;

import java.util.List;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The CPUs that a local cluster's nodes are pinned to. An empty list pins nothing. */
public record CpuList(List<Integer> cpuIndexes) {
    public static final CpuList UNPINNED = new CpuList(List.of());

    private static final Pattern CPU_RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

    /** Parses a list such as {@code 0-3,8}, or {@code all} for no pinning. */
    public static CpuList parseList(String text) {
        if (text.equals("all")) {
            return UNPINNED;
        }
        var cpuIndexes = new TreeSet<Integer>();
        for (String item : text.split(",", -1)) {
            Matcher matcher = CPU_RANGE.matcher(item);
            if (!matcher.matches()) {
                throw new IllegalArgumentException("expected a CPU list such as 0-3,8, got '" + text + "'");
            }
            int firstIndex = Integer.parseInt(matcher.group(1));
            int lastIndex = matcher.group(2) == null ? firstIndex : Integer.parseInt(matcher.group(2));
            if (lastIndex < firstIndex) {
                throw new IllegalArgumentException("CPU range " + item + " must be ascending");
            }
            IntStream.rangeClosed(firstIndex, lastIndex).forEach(cpuIndexes::add);
        }
        return new CpuList(List.copyOf(cpuIndexes));
    }

    /**
     * Returns the CPUs of one node. The shares are disjoint when {@code nodeCount} divides the CPU count; otherwise
     * neighbouring nodes share the CPU at their boundary.
     */
    List<Integer> getShare(int nodeNumber, int nodeCount) {
        int cpuCount = cpuIndexes.size();
        return cpuIndexes.subList(
                (nodeNumber - 1) * cpuCount / nodeCount, Math.ceilDiv(nodeNumber * cpuCount, nodeCount));
    }
}
