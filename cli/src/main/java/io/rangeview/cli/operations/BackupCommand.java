package io.rangeview.cli.operations;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.BackupList;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.BackupStatus;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.command.CommandException;
import io.rangeview.cli.console.Poller;
import io.rangeview.cli.console.TextTable;
import io.rangeview.server.config.ConfigurationException;
import io.rangeview.server.config.Units;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Back up the running cluster, and wait. Later backups copy what changed.")
public final class BackupCommand extends BackupJobCommand {
    @Option(
            names = "--to",
            paramLabel = "LOCATION",
            description = "A directory that all nodes share, or s3://BUCKET/PREFIX.")
    @Nullable
    String targetLocation;

    /**
     * Makes each later time restorable, so that a mistake or a lost cluster costs seconds of writes. It is off by default, because it leaves a job
     * running, which copies every write to the location and raises the write p99. Turn it on wherever the writes since the last backup must not be
     * lost. See journal/design/point-in-time-restore.md.
     */
    @Option(names = "--continuous", description = "Then let the cluster archive all changes there, for restore --at.")
    boolean isContinuous;

    @Option(
            names = "--keep",
            paramLabel = "PERIOD",
            description = "Then delete what no restore within this period needs, such as 7d.")
    @Nullable
    String keepPeriod;

    @Option(names = "--new-location", description = "Accept a directory whose earlier backups you have deleted.")
    boolean isNewLocation;

    @Option(names = "--list", description = "List the backups and restorable times of --from instead.")
    boolean isList;

    @Option(names = "--from", paramLabel = "LOCATION", description = "The location to list.")
    @Nullable
    String sourceLocation;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (isList) {
            checkOptions();
            printList(connection.createClusterClient().connectToLiveNode().listBackups(getLocation()));
            return ExitCode.OK;
        }
        Integer exitCode = super.call();
        if (isContinuous) {
            awaitArchiveStart();
        }
        return exitCode;
    }

    @Override
    void checkOptions() {
        if (isList
                && (sourceLocation == null
                        || targetLocation != null
                        || isContinuous
                        || keepPeriod != null
                        || isNewLocation)) {
            throw createUsageError("--list needs --from, and takes no --to, --continuous, --keep or --new-location");
        }
        if (!isList && (targetLocation == null || sourceLocation != null)) {
            throw createUsageError("give either --to LOCATION, or --list --from LOCATION");
        }
        var _ = parseKeepSeconds();
    }

    @Override
    JobStatus startJob(AdminClient client) {
        return client.startBackup(BackupRequest.createForBackup(getLocation(), isContinuous, parseKeepSeconds())
                .withNewLocation(isNewLocation));
    }

    private String getLocation() {
        return resolveLocation(requireNonNull(isList ? sourceLocation : targetLocation));
    }

    private long parseKeepSeconds() {
        try {
            return keepPeriod == null
                    ? 0
                    : Math.max(1, Units.parseDuration("--keep", keepPeriod).toSeconds());
        } catch (ConfigurationException exception) {
            throw createUsageError(String.valueOf(exception.getMessage()));
        }
    }

    private void awaitArchiveStart() throws IOException, InterruptedException {
        var jobId = new AtomicLong();
        connection.createClusterClient().waitForStatus("the archive has started", Poller.NO_TIMEOUT, status -> {
            BackupStatus.Archive archive = requireNonNull(status.backup()).archive();
            if (archive == null) {
                throw new CommandException(
                        "the backup is complete, but the job that archives the changes was cancelled");
            }
            jobId.set(archive.jobId());
            return archive.endTimeMillis() != 0
                    ? Optional.empty()
                    : Optional.of(requireNonNullElse(archive.problem(), "archiving the first changes"));
        });
        getErrorOutput()
                .printf(
                        "Job %d archives all changes from now on; 'rangeview jobs cancel %<d' stops it.%n",
                        jobId.get());
    }

    private void printList(BackupList list) {
        if (isJson) {
            printJson(list);
        } else if (list.backups().isEmpty()) {
            getOutput().println(getLocation() + " holds no complete backup.");
        } else {
            var table = new TextTable("backup", "started");
            list.backups().forEach(backup -> table.addRow(backup.name(), backup.startTime()));
            table.printTable(getOutput());
            getOutput().println();
            getOutput()
                    .println(
                            list.restorableIntervals().isEmpty()
                                    ? "No archive covers a whole second, so restore --at has no time yet."
                                    : list.restorableIntervals().stream()
                                            .map(interval -> "Restorable: " + interval.from() + " to " + interval.to())
                                            .collect(
                                                    Collectors.joining("\nGAP: no time in between can be restored\n")));
        }
    }
}
