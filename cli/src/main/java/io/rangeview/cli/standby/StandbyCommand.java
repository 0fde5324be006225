package io.rangeview.cli.standby;

import picocli.CommandLine.Command;

@Command(
        name = "standby",
        description = "Follow another cluster's continuous backup, and replace that cluster.",
        subcommands = {StandbyStartCommand.class, StandbyStatusCommand.class, StandbyPromoteCommand.class})
public final class StandbyCommand {}
