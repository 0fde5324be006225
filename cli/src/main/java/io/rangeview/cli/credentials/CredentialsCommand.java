package io.rangeview.cli.credentials;

import picocli.CommandLine.Command;

@Command(
        name = "credentials",
        description = "Create a certificate authority, a node's certificate or a password hash.",
        subcommands = {NewAuthorityCommand.class, IssueCommand.class, HashPasswordCommand.class})
public final class CredentialsCommand {}
