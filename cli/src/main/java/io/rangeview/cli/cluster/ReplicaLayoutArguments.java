package io.rangeview.cli.cluster;

import io.rangeview.cluster.ReplicaLayout;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose the {@link ReplicaLayout} of a new cluster. */
public final class ReplicaLayoutArguments {
    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description =
                    "Copies of each row (default: 3). With 5, which needs five nodes, any two nodes may fail at once.")
    @Nullable
    Integer replicaCount;

    @Option(
            names = "--witnesses",
            paramLabel = "0|2",
            description =
                    "Further voters of each range, which store only its log (default: 2 for 3 replicas on nine or more nodes, else 0). With 2, which needs five nodes, any two nodes may fail at once.")
    @Nullable
    Integer witnessCount;

    /** Returns the layout of a new cluster of {@code nodeCount} nodes. See journal/design/witnesses.md for its cost. */
    public static ReplicaLayout getDefaultLayout(int nodeCount) {
        return nodeCount >= ReplicaLayout.MIN_NODE_COUNT_FOR_DEFAULT_WITNESSES
                ? ReplicaLayout.TWO_WITNESSES
                : ReplicaLayout.THREE_REPLICAS;
    }

    /** @throws IllegalArgumentException if the options name no layout */
    public ReplicaLayout getLayout(int nodeCount) {
        return getDefaultLayout(nodeCount).withCounts(replicaCount, witnessCount);
    }
}
