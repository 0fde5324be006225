package io.rangeview.cli.cluster;

import picocli.CommandLine.Command;

@Command(
        name = "cluster",
        description = "Run node processes on this machine: a whole cluster on loopback, or this host's part of one.",
        subcommands = {
            ClusterInitCommand.class,
            ClusterStartCommand.class,
            ClusterAddCommand.class,
            ClusterStopCommand.class
        })
public final class ClusterCommand {}
