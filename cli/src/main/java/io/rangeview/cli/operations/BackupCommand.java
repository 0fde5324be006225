package io.rangeview.cli.operations;

import io.rangeview.admin.AdminClient;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.JobStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Back up the running cluster, and wait. Later backups copy what changed.")
public final class BackupCommand extends BackupJobCommand {
    @Option(
            names = "--to",
            required = true,
            paramLabel = "LOCATION",
            description = "A directory that all nodes share, or s3://BUCKET/PREFIX.")
    String location;

    @Override
    JobStatus startJob(AdminClient client) {
        return client.startBackup(BackupRequest.ofLocation(resolveLocation(location)));
    }
}
