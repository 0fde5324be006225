package io.rangeview.cli.credentials;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.server.directory.CredentialFiles;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "hash-password", description = "Print the hash that a node can hold in place of the admin password.")
final class HashPasswordCommand extends BaseCommand {
    @Option(
            names = "--cluster-directory",
            required = true,
            paramLabel = "DIR",
            description = "A cluster directory with admin-password.")
    Path clusterDirectory;

    @Override
    public Integer call() throws IOException {
        getOutput().println(new CredentialFiles(clusterDirectory).hashPassword());
        return ExitCode.OK;
    }
}
