package io.rangeview.cli.drill;

import picocli.CommandLine.Command;

@Command(
        name = "drill",
        description = "Measure what clients see of one event, on a new local cluster under checked load.",
        subcommands = {
            EventsDrillCommand.class,
            FailoverDrillCommand.class,
            ResizeDrillCommand.class,
            HotPartitionDrillCommand.class,
            BackupDrillCommand.class,
            StandbyDrillCommand.class
        })
public final class DrillCommand {}
