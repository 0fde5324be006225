package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.command.QualifiedName;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Restore a backup into the running cluster, and wait for the views.")
public final class RestoreCommand extends BackupJobCommand {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "LOCATION",
            description = "A directory that all nodes share, or s3://BUCKET/PREFIX.")
    String location;

    @Option(names = "--backup", paramLabel = "NAME", description = "The backup to restore (default: the newest).")
    @Nullable
    String backupName;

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

    @Override
    void checkOptions() {
        if (targetTable != null && table == null) {
            throw createUsageError("--as needs --table");
        }
    }

    @Override
    JobStatus startJob(AdminClient client) {
        return client.startRestore(new BackupRequest(
                resolveLocation(location),
                backupName,
                table == null ? null : table.toString(),
                targetTable == null ? null : targetTable.toString(),
                skipsViews,
                isVerifyOnly));
    }
}
