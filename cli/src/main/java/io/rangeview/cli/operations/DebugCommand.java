package io.rangeview.cli.operations;

import picocli.CommandLine.Command;

@Command(
        name = "debug",
        description = "Tools that change the files of a stopped node.",
        subcommands = {InjectDriftCommand.class, RecoverMetadataCommand.class})
public final class DebugCommand {}
