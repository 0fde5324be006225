package io.rangeview.cli.credentials;

import io.rangeview.cli.command.BaseCommand;
import io.rangeview.server.directory.CredentialFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "new-authority", description = "Create ca.crt and ca.key, to rotate a cluster's authority.")
final class NewAuthorityCommand extends BaseCommand {
    @Option(names = "--output-directory", required = true, paramLabel = "DIR", description = "The directory to create.")
    Path outputDirectory;

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        new CredentialFiles(outputDirectory).generateAuthority();
        getOutput().println("Wrote ca.crt and ca.key to " + outputDirectory + ". docs/security.md has the next steps.");
        return ExitCode.OK;
    }
}
