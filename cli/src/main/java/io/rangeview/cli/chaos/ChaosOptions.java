package io.rangeview.cli.chaos;

import io.rangeview.bench.history.LargeCellMode;
import io.rangeview.bench.history.Profile;
import io.rangeview.cli.cluster.ReplicaLayoutArguments;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.server.directory.ClusterSettings;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Everything that determines a run, apart from the operating system's scheduling.
 *
 * @param nodeSettings keys and values for each node's configuration file
 */
public record ChaosOptions(
        long seed,
        List<Fault> faults,
        List<Activity> activities,
        int roundCount,
        int nodeCount,
        ReplicaLayout replicaLayout,
        int rangeCount,
        int shardCount,
        Profile profile,
        LargeCellMode largeCells,
        int rowCount,
        int writesPerSecond,
        boolean checksChangeStream,
        boolean isArchived,
        SortedMap<String, String> nodeSettings) {
    /** Five voters, and a spare node for the share of a lost one. */
    static final int MIN_NODE_COUNT_FOR_LAYOUT_CHANGE = 6;

    /** Returns the activities of a run that names none. */
    static List<Activity> listDefaultActivities(int nodeCount) {
        return Stream.of(Activity.values())
                .filter(activity -> activity != Activity.LAYOUT_CHANGE || nodeCount >= MIN_NODE_COUNT_FOR_LAYOUT_CHANGE)
                .toList();
    }

    /** Returns the faults of a run that names none. A lost node needs a spare node for its share. */
    public static List<Fault> listDefaultFaults(int nodeCount, ReplicaLayout layout) {
        return Stream.of(Fault.values())
                .filter(fault -> fault != Fault.UNREPAIRED_DRIFT
                        && (fault != Fault.TWO_DISKS || layout.getToleratedFailureCount() > 1)
                        && (fault != Fault.LOST_NODE || nodeCount > layout.getVoterCount()))
                .toList();
    }

    ClusterSettings createClusterSettings() {
        return new ClusterSettings("chaos", rangeCount, shardCount, nodeCount, replicaLayout);
    }

    /** Returns the spelling of {@code constant} on the command line. */
    public static String formatConstant(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns the command that runs the same schedule. */
    String formatCommand() {
        var command = new StringBuilder("rangeview chaos --seed %d --rounds %d --nodes %d --ranges %d --shards %d"
                .formatted(seed, roundCount, nodeCount, rangeCount, shardCount));
        command.append(
                " --profile %s --rows %d --rate %d".formatted(formatConstant(profile), rowCount, writesPerSecond));
        if (!replicaLayout.equals(ReplicaLayoutArguments.getDefaultLayout(nodeCount))) {
            command.append(" --replicas ")
                    .append(replicaLayout.replicaCount())
                    .append(" --witnesses ")
                    .append(replicaLayout.witnessCount());
        }
        if (largeCells != LargeCellMode.COPY) {
            command.append(" --large-cells ").append(formatConstant(largeCells));
        }
        if (!faults.equals(listDefaultFaults(nodeCount, replicaLayout))) {
            command.append(" --faults ").append(formatConstants(faults));
        }
        if (!activities.equals(listDefaultActivities(nodeCount))) {
            command.append(" --during ").append(formatConstants(activities));
        }
        if (isArchived) {
            command.append(" --archive");
        }
        if (checksChangeStream) {
            command.append(" --change-stream");
        }
        nodeSettings.forEach((key, value) -> command.append(" --set " + key + "=" + value));
        return command.toString();
    }

    private static String formatConstants(List<? extends Enum<?>> constants) {
        return constants.stream().map(ChaosOptions::formatConstant).collect(Collectors.joining(","));
    }
}
