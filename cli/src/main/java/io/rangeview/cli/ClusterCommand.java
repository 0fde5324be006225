package io.rangeview.cli;

import picocli.CommandLine.Command;

@Command(
        name = "cluster",
        description = "Start, extend or stop a cluster of processes on this machine's loopback addresses.",
        subcommands = {ClusterStartCommand.class, ClusterAddCommand.class, ClusterStopCommand.class})
final class ClusterCommand {}
