package io.rangeview.cli.chaos;

import io.rangeview.admin.JobStatus;
import io.rangeview.bench.report.Statistics;
import io.rangeview.bench.report.StatisticsWindow;
import io.rangeview.bench.workload.Workload;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.console.Quantities;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.codec.ErrorTag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** Runs one round on a healthy cluster: the activity, the fault, the recovery and the checks. */
final class RoundRunner {
    private static final int WRITES_AFTER_RECOVERY = 200;

    private final RoundContext context;
    private final ChaosCluster cluster;
    private final Timeline timeline;
    private final Workload workload;
    private final Fault fault;
    private final Activity activity;
    private final DiskFaults diskFaults;
    private final Repairs repairs;

    RoundRunner(RoundContext context) {
        this.context = context;
        this.cluster = context.cluster();
        this.timeline = context.timeline();
        this.workload = context.workload();
        this.fault = context.round().fault();
        this.activity = context.round().activity();
        this.diskFaults = new DiskFaults(context);
        this.repairs = new Repairs(cluster, timeline);
    }

    void runRound() throws IOException, InterruptedException {
        timeline.beginRound(context.round());
        prepareFault();
        var activityRunner = new ActivityRunner(context);
        activityRunner.startActivity();
        // A rebuild and a restore each take a second replica out of service.
        if (fault.isToleratedDeath() && activity != Activity.RESTORE && activity != Activity.REBUILD) {
            timeline.beginInterval(Promise.P6);
        }
        injectFault();
        boolean isDriftReported = activityRunner.finishActivity();
        waitForRecovery();
        timeline.endInterval(Promise.P6);
        timeline.endInterval(Promise.P5);
        if (activity == Activity.RESTORE || fault == Fault.EMPTY_DISK) {
            timeline.checkPromise(Promise.P6, true, "the share of the emptied disk is restored");
        }
        checkDrift(isDriftReported);
        checkSetAsideData();
        diskFaults.unmountSmallDisk();
        waitForCheckedTraffic();
    }

    private void prepareFault() throws IOException, InterruptedException {
        switch (fault) {
            case OLD_DISK, TWO_DISKS -> diskFaults.createBackup();
            case FULL_DISK -> diskFaults.mountSmallDisk();
            // Until the repair, the victim would serve rows that are wrong by construction.
            case DRIFT -> workload.suspendReads();
            default -> {}
        }
    }

    private void injectFault() throws IOException, InterruptedException {
        var processFaults = new ProcessFaults(context);
        switch (fault) {
            case KILL -> processFaults.crashNodes(List.of(context.victim()));
            case PAUSE -> processFaults.pauseNode();
            case ISOLATE -> processFaults.isolateNode();
            case ONE_WAY_PARTITION -> processFaults.partitionOneWay();
            case SPLIT -> processFaults.splitCluster();
            case RACK -> processFaults.crashNodes(cluster.listRackNodes(context.victim()));
            case METADATA_MAJORITY -> processFaults.crashMetadataMajority();
            case RANGE_MAJORITY -> processFaults.crashRangeMajority();
            case DEAD_AND_RESTART -> processFaults.restartBesideDeadNode();
            case WHOLE_CLUSTER -> processFaults.crashNodes(cluster.getNodes());
            case LOST_NODE -> processFaults.loseNodes();
            case EMPTY_DISK -> diskFaults.emptyDisk();
            case OLD_DISK -> diskFaults.restoreBackup();
            case TWO_DISKS -> diskFaults.loseTwoDisks();
            case FULL_DISK -> diskFaults.fillDisk();
            case CORRUPT_LOG -> diskFaults.corruptLog();
            case CORRUPT_SST -> diskFaults.corruptStore("sst");
            case CORRUPT_BLOB -> diskFaults.corruptStore("blob");
            case DELETE_SST -> diskFaults.deleteTableFile();
            case SKIPPED_WRITE -> diskFaults.skipWrites();
            case DRIFT, UNREPAIRED_DRIFT -> diskFaults.injectDrift();
        }
    }

    private void waitForRecovery() throws InterruptedException {
        long startNanos = System.nanoTime();
        cluster.waitUntilSettled();
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
        timeline.checkPromise(Promise.RECOVERY, true, "healthy and idle after " + Quantities.formatSeconds(elapsed));
    }

    /** Repairs after a fault that damages data: a block that no client reads is otherwise found only in the background. */
    private void checkDrift(boolean isDriftReported) throws InterruptedException {
        if (!fault.causesDrift()) {
            if (activity == Activity.REPAIR) {
                timeline.checkPromise(Promise.P3, !isDriftReported, "repair reports drift: " + isDriftReported);
            }
            return;
        }
        // A damaged replica that is stable when the repair starts must be reported, even if it moves later.
        diskFaults.excludeMovedRanges();
        JobStatus repair = repairs.runRepair();
        timeline.recordEvent(JobReports.describeDrift(repair));
        // During a restore, the damaged rows may be replaced before any scan reads them.
        if (diskFaults.hasDamagedRows() && activity != Activity.RESTORE) {
            boolean isFound = isDriftReported || Repairs.hasDrift(repair);
            timeline.checkPromise(Promise.P3, isFound, "repair found the damaged rows: " + isFound);
        }
        if (fault == Fault.DRIFT) {
            workload.resumeReads();
        }
        waitForRecovery();
        repairs.checkNoDrift();
    }

    /** Checks that the victim gave up a damaged disk, and that no node gave up an intact one while it was a member. */
    private void checkSetAsideData() throws IOException, InterruptedException {
        if (diskFaults.getUntrustedNodeId().isPresent()) {
            long nodeId = diskFaults.getUntrustedNodeId().getAsLong();
            boolean isReplaced =
                    cluster.createClient().getStatus().nodes().stream().noneMatch(node -> node.id() == nodeId);
            boolean isStoreReplaced = !DataFiles.listEntries(
                            context.victim().getDataDirectory(), "set-aside-(base|view)-\\d+")
                    .isEmpty();
            isStoreReplaced |= deleteSalvageMark(context.victim());
            boolean isStoreFault =
                    fault == Fault.CORRUPT_SST || fault == Fault.CORRUPT_BLOB || fault == Fault.DELETE_SST;
            boolean mustKeepIdentity = isStoreFault && !hasCauseForNewIdentity();
            timeline.checkPromise(
                    Promise.RECOVERY,
                    mustKeepIdentity ? isStoreReplaced && !isReplaced : isReplaced,
                    context.getVictimName() + " has a new identity: " + isReplaced + ", a new store: "
                            + isStoreReplaced);
        }
        for (LocalNode node : cluster.getNodes()) {
            if (deleteSalvageMark(node)) {
                timeline.checkPromise(
                        Promise.RECOVERY, false, "node" + node.number() + " removed intact files of its view store");
            }
            for (Path directory : DataFiles.listEntries(node.getDataDirectory(), "set-aside-.*")) {
                String reason = Files.readString(
                        DataFiles.listEntries(directory, "untrusted|damaged").getFirst());
                boolean isDamaged = node.equals(context.victim())
                        && diskFaults.getUntrustedNodeId().isPresent();
                timeline.checkPromise(
                        Promise.RECOVERY,
                        isDamaged || ErrorTag.REMOVED_IN_ABSENCE.isTagOf(reason),
                        "node" + node.number() + " set its data aside: " + reason);
                Directories.deleteRecursively(directory);
            }
        }
    }

    /** Returns whether the file existed that replaces the damage mark once a node has removed the damaged table files of its view store. */
    private static boolean deleteSalvageMark(LocalNode node) throws IOException {
        return Files.deleteIfExists(node.getDataDirectory().resolve("view/salvaged"));
    }

    /** Returns whether the victim set its data aside because its base store could not be salvaged, or it was removed while down. */
    private boolean hasCauseForNewIdentity() throws IOException {
        for (Path directory : DataFiles.listEntries(context.victim().getDataDirectory(), "set-aside-\\d+")) {
            String reason = Files.readString(directory.resolve("untrusted"));
            if (ErrorTag.UNSALVAGEABLE_BASE_STORE.isTagOf(reason) || ErrorTag.REMOVED_IN_ABSENCE.isTagOf(reason)) {
                return true;
            }
        }
        return false;
    }

    /** Shows that the cluster serves again, and lets reads reach the recovered replicas. */
    private void waitForCheckedTraffic() throws InterruptedException {
        StatisticsWindow window = workload.openStatisticsWindow();
        var writeCount = new AtomicLong();
        var rowCount = new AtomicLong();
        context.sleepBetween(1, 2);
        cluster.waitUntil("the clients are served", () -> {
            Statistics statistics = window.takeStatistics();
            writeCount.addAndGet(statistics.acknowledgedWriteCount());
            rowCount.addAndGet(statistics.checkedRowCount());
            return writeCount.get() >= WRITES_AFTER_RECOVERY && rowCount.get() > 0
                    ? Optional.empty()
                    : Optional.of(writeCount + " writes, " + rowCount + " rows, errors " + statistics.errorCounts());
        });
    }
}
