package io.rangeview.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the idle time of the CPUs in the process's affinity mask from {@code /proc/stat}, and limits it to the unused part of the cgroup's quota.
 * The JDK's {@code getCpuLoad} would ignore the mask. Without those files, no time counts as idle.
 */
public final class LinuxCpuMeter implements CpuMeter {
    /** The kernel reports times in ticks of 10 ms. */
    private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    // Indexes in a CPU's line of /proc/stat, and in /proc/self/stat after the process name.
    private static final int IDLE_FIELD = 4;
    private static final int IOWAIT_FIELD = 5;
    private static final int USER_TIME_FIELD = 11;
    private static final int SYSTEM_TIME_FIELD = 12;

    private final Clock clock;
    private final Path root;
    private @Nullable Sample lastSample;
    private double idleShare;
    private double foreignShare = 1;

    private record Sample(long timeNanos, BitSet cpus, long idleTicks, long processTicks) {}

    /** @param root the directory that contains {@code proc} and {@code sys} */
    public LinuxCpuMeter(Clock clock, Path root) {
        this.clock = clock;
        this.root = root;
    }

    @Override
    public int getCpuCount() {
        return Runtime.getRuntime().availableProcessors();
    }

    @Override
    public synchronized double measureIdleShare() {
        long nowNanos = clock.getMonotonicNanos();
        Sample previous = lastSample;
        if (previous != null && nowNanos - previous.timeNanos() < MIN_INTERVAL_NANOS) {
            return idleShare;
        }
        foreignShare = 1;
        try {
            lastSample = readSample(nowNanos);
            idleShare = previous == null ? 0 : computeIdleShare(previous, lastSample);
        } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
            lastSample = new Sample(nowNanos, new BitSet(), 0, 0);
            idleShare = 0;
        }
        return idleShare;
    }

    @Override
    public synchronized double getForeignShare() {
        return foreignShare;
    }

    /** Also updates {@link #foreignShare}. */
    private double computeIdleShare(Sample start, Sample end) throws IOException {
        long elapsedNanos = end.timeNanos() - start.timeNanos();
        if (elapsedNanos > MAX_INTERVAL_NANOS
                || end.cpus().isEmpty()
                || !start.cpus().equals(end.cpus())) {
            return 0;
        }
        double elapsedTicks = (double) elapsedNanos / TICK_NANOS;
        double quotaCpus = readQuotaCpus();
        double idleCpus = (end.idleTicks() - start.idleTicks()) / elapsedTicks;
        double processCpus = (end.processTicks() - start.processTicks()) / elapsedTicks;
        int cpuCount = end.cpus().cardinality();
        if (quotaCpus >= cpuCount) {
            foreignShare = Math.clamp(1 - (idleCpus + processCpus) / cpuCount, 0, 1);
        }
        return Math.clamp(Math.min(idleCpus, quotaCpus - processCpus) / Math.min(quotaCpus, cpuCount), 0, 1);
    }

    private Sample readSample(long nowNanos) throws IOException {
        BitSet cpus = readAllowedCpus();
        BitSet onlineCpus = new BitSet();
        long idleTicks = 0;
        for (String line : readLines("proc/stat", "cpu")) {
            String[] fields = line.split(" ", -1);
            if (!fields[0].isEmpty() && cpus.get(Integer.parseInt(fields[0]))) {
                onlineCpus.set(Integer.parseInt(fields[0]));
                idleTicks += Long.parseLong(fields[IDLE_FIELD]) + Long.parseLong(fields[IOWAIT_FIELD]);
            }
        }
        String process = Files.readString(root.resolve("proc/self/stat"));
        String[] fields = process.substring(process.lastIndexOf(") ") + 2).split(" ", -1);
        long processTicks = Long.parseLong(fields[USER_TIME_FIELD]) + Long.parseLong(fields[SYSTEM_TIME_FIELD]);
        return new Sample(nowNanos, onlineCpus, idleTicks, processTicks);
    }

    private BitSet readAllowedCpus() throws IOException {
        BitSet cpus = new BitSet();
        for (String list : readLines("proc/self/status", "Cpus_allowed_list:")) {
            for (String interval : list.strip().split(",", -1)) {
                String[] bounds = interval.split("-", -1);
                cpus.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
            }
        }
        return cpus;
    }

    /** Returns the lowest quota of the process's cgroups and their ancestors, or infinity. A container sees its own cgroup as the root. */
    private double readQuotaCpus() throws IOException {
        double quotaCpus = Double.POSITIVE_INFINITY;
        for (String line : readLines("proc/self/cgroup", "")) {
            String[] fields = line.split(":", 3);
            boolean isVersion2 = fields[1].isEmpty();
            if (isVersion2 || List.of(fields[1].split(",", -1)).contains("cpu")) {
                Path mount = root.resolve(isVersion2 ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu");
                for (Path group = mount.resolve(fields[2].substring(1));
                        group != null && group.startsWith(mount);
                        group = group.getParent()) {
                    quotaCpus = Math.min(quotaCpus, readQuotaCpus(group, isVersion2));
                }
            }
        }
        return quotaCpus;
    }

    private static double readQuotaCpus(Path group, boolean isVersion2) throws IOException {
        Path quotaFile = group.resolve(isVersion2 ? "cpu.max" : "cpu.cfs_quota_us");
        if (!Files.exists(quotaFile)) {
            return Double.POSITIVE_INFINITY;
        }
        String[] fields = Files.readString(quotaFile).strip().split(" ", -1);
        if (fields[0].equals("max") || fields[0].equals("-1")) {
            return Double.POSITIVE_INFINITY;
        }
        String period = isVersion2 ? fields[1] : Files.readString(group.resolve("cpu.cfs_period_us"));
        return Double.parseDouble(fields[0]) / Double.parseDouble(period);
    }

    /** Returns the lines that start with {@code prefix}, without it. */
    private List<String> readLines(String path, String prefix) throws IOException {
        try (Stream<String> lines = Files.readString(root.resolve(path)).lines()) {
            return lines.filter(line -> line.startsWith(prefix))
                    .map(line -> line.substring(prefix.length()))
                    .toList();
        }
    }
}
