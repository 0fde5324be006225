package io.rangeview.cli.drill;

import static java.util.Objects.requireNonNull;

import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.admin.StandbyRequest;
import io.rangeview.admin.StandbyStatus;
import io.rangeview.bench.checker.RestoreChecker;
import io.rangeview.cli.chaos.ChaosCluster;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.JobReports;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.cli.standby.FenceCommand;
import io.rangeview.cli.standby.StandbyPromoteCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Starts a standby under load, restarts one of its nodes, and lets it catch up after an outage. It then promotes the standby while the load goes on, and
 * compares it with the client's record.
 */
record StandbyDrill(Event event, ClusterFactory standbyFactory, Duration outageDuration)
        implements TrafficDrillCommand.TrafficDrill {
    private static final Duration MAX_WRITE_PAUSE = Duration.ofMinutes(1);
    private static final Duration MAX_FAILOVER_DURATION = Duration.ofMinutes(5);
    private static final Duration MAX_LOSS = Duration.ofSeconds(30);

    /** The archive's round interval, and as much for applying a round. */
    private static final Duration CURRENT_LAG = Duration.ofSeconds(20);

    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);

    /** Covers the difference between the cluster time and this process's clock. */
    private static final Duration CLOCK_MARGIN = Duration.ofMillis(100);

    enum Event {
        SWITCHOVER,
        FAILOVER
    }

    /** Writes the files of a new cluster. */
    @FunctionalInterface
    interface ClusterFactory {
        ChaosCluster createCluster(Path directory) throws IOException;
    }

    @Override
    public void runSteps(ChaosCluster primary, DrillTraffic traffic, DrillReport report)
            throws IOException, InterruptedException {
        Path location = primary.getDirectory().toAbsolutePath().resolve("backups");
        report.printProgress("Starting a continuous backup to " + location);
        ClusterClient client = primary.createClient();
        JobStatus backup = client.waitUntilJobEnds(
                client.connectToLiveNode().startBackup(BackupRequest.createForBackup(location.toString(), true, 0)));
        if (!backup.state().equals("DONE")) {
            throw new CommandException(JobReports.describeProgress(backup));
        }
        ChaosCluster standby =
                standbyFactory.createCluster(primary.getDirectory().resolve("standby"));
        try (standby) {
            startStandby(standby, location, report);
            runOutage(standby, report);
            RestoreChecker checker = event == Event.SWITCHOVER
                    ? switchOver(primary, standby, traffic, report)
                    : failOver(primary, standby, traffic, report);
            checker.recordBackupEnd();
            standby.waitUntilSettled();
            traffic.checkRestoredTables(standby, checker);
        }
        if (event == Event.FAILOVER) {
            // The final check of the traffic needs the primary, which still has every write.
            primary.startNodes(primary.getNodes());
            primary.waitUntilSettled();
        }
        if (report.getFailures().isEmpty()) {
            for (LocalNode node : standby.getNodes()) {
                Directories.deleteRecursively(node.getDataDirectory());
            }
        }
    }

    @Override
    public void runFinalSteps(ChaosCluster primary, DrillTraffic traffic, DrillReport report) throws IOException {
        primary.close();
        if (report.getFailures().isEmpty()) {
            Directories.deleteRecursively(primary.getDirectory().resolve("backups"));
        }
    }

    private static void startStandby(ChaosCluster standby, Path location, DrillReport report)
            throws IOException, InterruptedException {
        standby.startNodes(standby.getNodes());
        standby.waitUntilSettled();
        report.printProgress("Starting the standby");
        Instant startTime = Instant.now();
        standby.createClient().connectToLiveNode().startStandby(new StandbyRequest.Start(location.toString(), null));
        waitUntilCurrent(standby);
        report.printResult("From the start to a current standby with views: " + formatSecondsSince(startTime));
    }

    private void runOutage(ChaosCluster standby, DrillReport report) throws IOException, InterruptedException {
        report.printProgress(
                "Pausing the standby for " + outageDuration.toSeconds() + " s, and then killing one of its nodes");
        ClusterClient client = standby.createClient();
        long jobId = client.listJobs().stream()
                .filter(JobStatus::isContinuous)
                .findFirst()
                .orElseThrow()
                .id();
        client.connectToLiveNode().pauseJob(jobId);
        Thread.sleep(outageDuration);
        client.connectToLiveNode().resumeJob(jobId);
        Instant startTime = Instant.now();
        Thread.sleep(SAMPLE_INTERVAL);
        List<LocalNode> victims = List.of(standby.getNodes().getLast());
        standby.killNodes(victims);
        standby.startNodes(victims);
        waitUntilCurrent(standby);
        report.printResult("Catch-up after the outage: " + formatSecondsSince(startTime));
    }

    private static RestoreChecker switchOver(
            ChaosCluster primary, ChaosCluster standby, DrillTraffic traffic, DrillReport report)
            throws InterruptedException {
        report.printProgress("Fencing the primary");
        Instant startTime = Instant.now();
        FenceCommand.fenceCluster(primary.createClient());
        StandbyPromoteCommand.promoteStandby(standby.createClient(), false);
        report.printResult("Write pause of the switchover: " + formatSecondsSince(startTime));
        report.checkCondition(
                Instant.now().isBefore(startTime.plus(MAX_WRITE_PAUSE)),
                "the writes paused for over " + MAX_WRITE_PAUSE.toSeconds() + " s");
        traffic.stopTraffic();
        return traffic.createRestoreChecker();
    }

    /** Returns the last checker that precedes the promoted time, and so requires the writes that were acknowledged by then. */
    private static RestoreChecker failOver(
            ChaosCluster primary, ChaosCluster standby, DrillTraffic traffic, DrillReport report)
            throws IOException, InterruptedException {
        NavigableMap<Instant, RestoreChecker> checkersByTime = new TreeMap<>();
        for (Instant endTime = Instant.now().plus(MAX_LOSS);
                Instant.now().isBefore(endTime);
                Thread.sleep(SAMPLE_INTERVAL)) {
            RestoreChecker checker = traffic.createRestoreChecker();
            checkersByTime.put(Instant.now(), checker);
        }
        report.printProgress("Killing all nodes of the primary");
        primary.killNodes(primary.getNodes());
        Instant killTime = Instant.now();
        StandbyStatus status = StandbyPromoteCommand.promoteStandby(standby.createClient(), true);
        Instant appliedTime = Instant.parse(requireNonNull(status.appliedTime()));
        report.printResult("Failover: " + formatSecondsSince(killTime) + "; lost: the last "
                + formatSeconds(Duration.between(appliedTime, killTime)));
        report.checkCondition(
                Instant.now().isBefore(killTime.plus(MAX_FAILOVER_DURATION)),
                "the failover took over " + MAX_FAILOVER_DURATION.toSeconds() + " s");
        traffic.stopTraffic();
        Map.Entry<Instant, RestoreChecker> entry = checkersByTime.floorEntry(appliedTime.minus(CLOCK_MARGIN));
        if (entry == null || appliedTime.isBefore(killTime.minus(MAX_LOSS))) {
            throw new CommandException(
                    "the failover lost over " + MAX_LOSS.toSeconds() + " s: it reached " + appliedTime);
        }
        return entry.getValue();
    }

    private static void waitUntilCurrent(ChaosCluster standby) throws InterruptedException {
        standby.createClient()
                .waitForValue(
                        "the standby is current",
                        Poller.NO_TIMEOUT,
                        client -> client.connectToLiveNode().getStandbyStatus(),
                        status -> {
                            if (status.problem() != null) {
                                throw new CommandException("the cluster is " + status.describeState());
                            }
                            return status.state() == StandbyStatus.State.FOLLOWING
                                            && status.buildingViewCount() == 0
                                            && requireNonNull(status.lagSeconds()) < CURRENT_LAG.toSeconds()
                                    ? Optional.empty()
                                    : Optional.of("it is " + status.describeState());
                        });
    }

    private static String formatSecondsSince(Instant time) {
        return formatSeconds(Duration.between(time, Instant.now()));
    }

    private static String formatSeconds(Duration duration) {
        return String.format(Locale.ROOT, "%.1f s", duration.toMillis() / 1e3);
    }
}
