package io.rangeview.cli.operations;

import static java.util.Objects.requireNonNull;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.command.QualifiedName;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description = "Restore the latest state of a location into the cluster, and wait for the views.")
public final class RestoreCommand extends BackupJobCommand {
    private static final int MAX_EARLIER_ATTEMPT_COUNT = 10;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "LOCATION",
            description = "A directory that all nodes share, or s3://BUCKET/PREFIX.")
    String location;

    @Option(names = "--backup", paramLabel = "NAME", description = "Restore this backup, without the changes after it.")
    @Nullable
    String backupName;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "Restore the state at this time, such as 2027-01-08T14:30:00Z (default: latest).")
    @Nullable
    String timeText;

    @Option(names = "--table", paramLabel = "KS.T", description = "Restore one table (default: all, and the roles).")
    @Nullable
    QualifiedName table;

    @Option(names = "--as", paramLabel = "KS.T2", description = "The name that --table gets. Its view V becomes T2_V.")
    @Nullable
    QualifiedName targetTable;

    @Option(names = "--skip-views", description = "Restore no view.")
    boolean skipsViews;

    @Option(names = "--verify-only", description = "Read and check the backup, and change nothing.")
    boolean isVerifyOnly;

    /** Null selects the latest state, or {@link #backupName}. */
    private @Nullable Instant time;

    @Override
    void checkOptions() {
        if (targetTable != null && table == null) {
            throw createUsageError("--as needs --table");
        }
        if (timeText != null && backupName != null) {
            throw createUsageError("give either --at or --backup");
        }
        if (timeText != null && !timeText.equalsIgnoreCase(BackupRequest.LATEST_TIME)) {
            time = parseTime(timeText);
        }
    }

    @Override
    String describeContent(JobStatus job) {
        return super.describeContent(job) + (job.at() == null ? "" : " and its changes up to " + job.at());
    }

    /** The end of the archive can have no exact state, and the user has not chosen it. So the preceding seconds take its place. */
    @Override
    JobStatus runJob(ClusterClient client) throws InterruptedException {
        boolean isLatest = time == null;
        JobStatus job = super.runJob(client);
        for (int count = 0; isLatest && job.hasInexactTime() && count < MAX_EARLIER_ATTEMPT_COUNT; count++) {
            time = Instant.parse(requireNonNull(job.at())).minusSeconds(1);
            getErrorOutput()
                    .println("Logged batches leave no exact state at " + job.at() + "; restoring " + time + ".");
            job = super.runJob(client);
        }
        return job;
    }

    @Override
    void prepareJob(ClusterClient client) throws InterruptedException {
        if (time != null && time.isBefore(Instant.now())) {
            waitUntilArchived(client, resolveLocation(location), time);
        }
    }

    @Override
    JobStatus startJob(AdminClient client) {
        var request = new BackupRequest(
                resolveLocation(location),
                backupName,
                table == null ? null : table.toString(),
                targetTable == null ? null : targetTable.toString(),
                skipsViews,
                isVerifyOnly);
        if (time != null) {
            return client.startRestore(request.withTime(time));
        }
        // A node of release 0.5.0 must refuse an explicit latest time, and not restore only the backup.
        return client.startRestore(timeText == null ? request : request.withTime(BackupRequest.LATEST_TIME));
    }

    /** Also accepts the output of {@code date --rfc-3339} and {@code date -Ins}. */
    private Instant parseTime(String text) {
        try {
            return ZonedDateTime.parse(text.strip()
                            .replace(' ', 'T')
                            .replace(',', '.')
                            .replaceFirst("([+-]\\d\\d)(\\d\\d)$", "$1:$2"))
                    .toInstant();
        } catch (DateTimeParseException _) {
            throw createUsageError(
                    "--at: expected an ISO 8601 time with Z or an offset, such as 2027-01-08T14:30:00Z, or latest, got '"
                            + text + "'");
        }
    }
}
