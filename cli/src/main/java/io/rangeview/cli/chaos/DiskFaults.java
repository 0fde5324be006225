package io.rangeview.cli.chaos;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.bench.history.ShipmentView;
import io.rangeview.bench.workload.Workload;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.local.Processes;
import io.rangeview.cli.local.StoppedNode;
import io.rangeview.repair.DriftKind;
import io.rangeview.server.config.ConfigurationFile;
import io.rangeview.storage.range.RangeDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/** Faults that replace, fill or damage one node's files. Each method leaves the node running. */
final class DiskFaults {
    private static final int DAMAGED_VIEW_ROWS_PER_KIND = 10;
    private static final Duration FULL_DISK_DURATION = Duration.ofSeconds(10);
    private static final Duration FILL_INTERVAL = Duration.ofMillis(200);

    private final RoundContext context;
    private final ChaosCluster cluster;
    private final Timeline timeline;
    private final LocalNode victim;
    private final Path dataDirectory;
    private final Path backupDirectory;
    private OptionalLong untrustedNodeId = OptionalLong.empty();
    private final Set<Integer> damagedRanges = new TreeSet<>();
    private boolean hasVictimTimedOut;

    DiskFaults(RoundContext context) {
        this.context = context;
        this.cluster = context.cluster();
        this.timeline = context.timeline();
        this.victim = context.victim();
        this.dataDirectory = victim.getDataDirectory();
        this.backupDirectory = victim.directory().resolve("backup");
    }

    /** Returns the id under which the victim held data that it must stop using, if the fault produced such data. */
    OptionalLong getUntrustedNodeId() {
        return untrustedNodeId;
    }

    boolean hasDamagedRows() {
        return !damagedRanges.isEmpty();
    }

    void emptyDisk() throws IOException, InterruptedException {
        killVictim();
        DataFiles.deleteContent(dataDirectory);
        restartVictim("emptied the data directory");
    }

    /** Copies the paused node's files, like a volume snapshot, and lets the copy become outdated. */
    void createBackup() throws IOException, InterruptedException {
        ProcessHandle process = cluster.getProcess(victim);
        SystemCommands.sendSignal("STOP", process);
        Thread.sleep(FILL_INTERVAL); // Threads stop when their system calls return.
        DataFiles.copyContent(dataDirectory, backupDirectory);
        SystemCommands.sendSignal("CONT", process);
        timeline.recordEvent("copied the data directory of " + context.getVictimName());
        context.sleepBetween(3, 6);
    }

    void restoreBackup() throws IOException, InterruptedException {
        killVictim();
        restartFromBackup();
    }

    /** As {@link #restoreBackup}. Another node loses its disk at the same moment, unless the activity has already reduced the redundancy. */
    void loseTwoDisks() throws IOException, InterruptedException {
        if (context.round().activity().reducesRedundancy()) {
            restoreBackup();
            return;
        }
        LocalNode otherNode = context.listOtherNodes().getFirst();
        untrustedNodeId = OptionalLong.of(readVictimId());
        context.killNodes(List.of(victim, otherNode));
        DataFiles.deleteContent(otherNode.getDataDirectory());
        timeline.recordEvent("node" + otherNode.number() + ": emptied the data directory");
        context.sleepBetween(0, 10);
        restartFromBackup();
        context.startNodes(List.of(otherNode));
    }

    private void restartFromBackup() throws IOException, InterruptedException {
        Directories.deleteRecursively(dataDirectory);
        Files.move(backupDirectory, dataDirectory);
        restartVictim("put the older copy back");
    }

    void corruptLog() throws IOException, InterruptedException {
        killVictim();
        List<Path> segments = DataFiles.listEntries(dataDirectory.resolve("log"), ".*");
        for (Path segment : segments) {
            DataFiles.corruptLogSegment(segment, context.random());
        }
        restartVictim("flipped one bit in each of " + segments.size() + " log files");
    }

    /** Damages every file with {@code extension} in one store. */
    void corruptStore(String extension) throws IOException, InterruptedException {
        cluster.callNode(victim, AdminClient::flushStores);
        killVictim();
        List<Path> files = listStoreFiles(extension);
        for (Path file : files) {
            DataFiles.corruptBlocks(file, context.random());
        }
        if (extension.equals("blob")
                && files.stream().allMatch(file -> file.startsWith(dataDirectory.resolve("view")))) {
            // The node must keep its identity and its store. The last repair of the round checks that all values are
            // intact.
            untrustedNodeId = OptionalLong.empty();
        }
        restartAfterDamage("flipped bits in", files);
    }

    /** Stops the node cleanly, because a killed one may leave files that its store does not refer to. */
    void deleteTableFile() throws IOException, InterruptedException {
        untrustedNodeId = OptionalLong.of(readVictimId());
        cluster.stopNode(victim);
        List<Path> files = listStoreFiles("sst");
        if (!files.isEmpty()) {
            files = List.of(files.get(context.random().nextInt(files.size())));
            Files.delete(files.getFirst());
        }
        restartAfterDamage("deleted", files);
    }

    void mountSmallDisk() throws IOException, InterruptedException {
        cluster.stopNode(victim);
        try {
            cluster.getSmallDisk(victim).mountDisk();
            timeline.recordEvent("moved the data of " + context.getVictimName() + " to a tmpfs");
        } catch (IOException failure) {
            timeline.recordEvent("using a file size limit instead of a tmpfs: " + failure.getMessage());
        }
        context.startNodes(List.of(victim));
        cluster.waitUntilSettled();
    }

    void unmountSmallDisk() throws IOException, InterruptedException {
        if (cluster.getSmallDisk(victim).isMounted()) {
            cluster.stopNode(victim);
            cluster.getSmallDisk(victim).unmountDisk();
            context.startNodes(List.of(victim));
            cluster.waitUntilSettled();
        }
    }

    /** Keeps the disk full until the node stops, then frees the space and starts the node. */
    void fillDisk() throws IOException, InterruptedException {
        SmallDisk disk = cluster.getSmallDisk(victim);
        ProcessHandle process = cluster.getProcess(victim);
        if (!disk.isMounted() && !limitFileSize(process)) {
            return;
        }
        timeline.recordEvent("the disk of " + context.getVictimName() + " is full");
        if (disk.isMounted()) {
            keepDiskFull(disk);
            return;
        }
        cluster.markStopped(victim);
        long deadlineNanos = System.nanoTime() + ChaosCluster.STEP_TIMEOUT.toNanos();
        while (victim.findProcess().isPresent() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(FILL_INTERVAL);
        }
        timeline.checkPromise(
                Promise.RECOVERY, victim.findProcess().isEmpty(), "a node that cannot write stops serving");
        Processes.killProcesses(List.of(process)); // Waits until the exiting process has released its files.
        context.startNodes(List.of(victim));
    }

    private void keepDiskFull(SmallDisk disk) throws IOException, InterruptedException {
        long endNanos = System.nanoTime() + FULL_DISK_DURATION.toNanos();
        while (System.nanoTime() - endNanos < 0) {
            disk.fillDisk();
            Thread.sleep(FILL_INTERVAL);
        }
        timeline.checkPromise(Promise.RECOVERY, victim.findProcess().isPresent(), "a full disk stops no node");
        disk.freeSpace();
    }

    void skipWrites() throws InterruptedException {
        int writeCount = context.random().nextInt(1, 4);
        cluster.callNode(victim, client -> client.skipWrites(writeCount));
        timeline.recordEvent(context.getVictimName() + " skips " + writeCount + " writes");
        context.sleepBetween(3, 5);
        cluster.callNode(victim, client -> client.skipWrites(0));
    }

    /** Changes stored rows without their checksums or digests noticing, so that only a repair can find them. */
    void injectDrift() throws IOException, InterruptedException {
        long nodeId = readVictimId();
        List<Integer> rowRanges = new ArrayList<>();
        long stopNanos = System.nanoTime();
        cluster.stopNode(victim);
        try (StoppedNode files = StoppedNode.openDirectory(dataDirectory)) {
            for (DriftKind kind : DriftKind.values()) {
                rowRanges.addAll(files.injectDrift(RoundContext.KEYSPACE, Workload.BASE_TABLE_NAME, kind, 1));
                for (ShipmentView view : ShipmentView.values()) {
                    rowRanges.addAll(files.injectDrift(
                            RoundContext.KEYSPACE, view.getTableName(), kind, DAMAGED_VIEW_ROWS_PER_KIND));
                }
            }
        }
        damagedRanges.addAll(rowRanges);
        restartVictim("damaged " + rowRanges.size() + " rows");
        Duration nodeDownTimeout = ConfigurationFile.readConfiguration(victim.getConfigurationFile())
                .nodeDownTimeout();
        hasVictimTimedOut = System.nanoTime() - stopNanos >= nodeDownTimeout.toNanos();
        if (hasVictimTimedOut) {
            retainDamagedRanges(readVictimId() == nodeId ? listStableRanges() : List.of());
        }
    }

    /** Expects no report for the damaged replicas that the victim has lost, if it was down beyond {@code node_down_timeout}. */
    void excludeMovedRanges() throws InterruptedException {
        if (hasVictimTimedOut) {
            retainDamagedRanges(listStableRanges());
        }
    }

    private void retainDamagedRanges(List<Integer> heldRanges) {
        if (damagedRanges.retainAll(heldRanges)) {
            timeline.recordEvent(
                    damagedRanges.isEmpty()
                            ? "SKIPPED: the node was down beyond node_down_timeout, and lost all its damaged replicas"
                            : "the node was down beyond node_down_timeout, and keeps the damaged ranges "
                                    + damagedRanges);
        }
    }

    /** Returns the ranges of the victim that have no replica move under way. */
    private List<Integer> listStableRanges() throws InterruptedException {
        return cluster.waitForStatus("a node answers", _ -> Optional.empty()).ranges().stream()
                .filter(range -> range.replicas().contains(victim.address()))
                .filter(range -> range.moveTarget().isEmpty())
                .map(ClusterStatus.RangeSummary::range)
                .toList();
    }

    private boolean limitFileSize(ProcessHandle process) throws InterruptedException {
        try {
            SystemCommands.runCommand("prlimit", "--pid", process.pid(), "--fsize=0");
            return true;
        } catch (IOException failure) {
            timeline.recordEvent("SKIPPED: " + failure.getMessage());
            return false;
        }
    }

    /** Returns the files of the base store, or at random those of the view store if it has any. */
    private List<Path> listStoreFiles(String extension) throws IOException {
        List<Path> viewFiles = DataFiles.listEntries(dataDirectory.resolve("view"), ".*\\." + extension);
        if (context.random().nextBoolean() && !viewFiles.isEmpty()) {
            return viewFiles;
        }
        Path baseDirectory = dataDirectory.resolve("base");
        List<Path> baseFiles = new ArrayList<>(DataFiles.listEntries(baseDirectory, ".*\\." + extension));
        for (Path rangeStore : RangeDirectories.listEntries(baseDirectory.resolve(RangeDirectories.DIRECTORY))) {
            baseFiles.addAll(DataFiles.listEntries(rangeStore, ".*\\." + extension));
        }
        return baseFiles;
    }

    private long readVictimId() {
        return victim.createAdminClient().describeNode().id();
    }

    private void killVictim() throws IOException, InterruptedException {
        untrustedNodeId = OptionalLong.of(readVictimId());
        context.killNodes(List.of(victim));
    }

    private void restartAfterDamage(String action, List<Path> files) throws IOException, InterruptedException {
        if (files.stream().allMatch(this::isInRangeCopy)) {
            // The node must discard a damaged copy. One that it installed would cost a store, which fails the round.
            untrustedNodeId = OptionalLong.empty();
        }
        if (files.isEmpty()) {
            restartVictim("SKIPPED: there is no such file yet");
        } else {
            restartVictim(
                    action + " " + files.stream().map(dataDirectory::relativize).toList());
        }
    }

    private boolean isInRangeCopy(Path file) {
        Path rangesDirectory = dataDirectory.resolve("base").resolve(RangeDirectories.DIRECTORY);
        return file.startsWith(rangesDirectory)
                && RangeDirectories.isCopy(
                        rangesDirectory.resolve(rangesDirectory.relativize(file).getName(0)));
    }

    private void restartVictim(String event) throws IOException, InterruptedException {
        timeline.recordEvent(context.getVictimName() + ": " + event);
        context.startNodes(List.of(victim));
    }
}
