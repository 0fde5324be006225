package io.rangeview.admin;

import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.codec.RowData;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.node.PartitionReport;
import io.rangeview.replication.QuorumStatus.WaitCause;
import io.rangeview.storage.RangeMigration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of the cluster, as one node gathers it from all.
 *
 * @param healthy every range has all its replicas on live nodes, and every view replica is complete and fresh
 * @param problems why {@code healthy} is false, one sentence each
 * @param balanced no replica is moving or has yet to move, and no node is leaving
 * @param hints what an operator should know even if the cluster is healthy, one sentence each
 * @param waits what the ranges and the metadata group without a leader wait for
 * @param exclusions the voters that groups currently continue without
 * @param retainedTables what {@code undrop} can bring back, oldest first
 * @param backup null from a release up to 0.3.0
 */
public record ClusterStatus(
        boolean healthy,
        List<String> problems,
        String clusterName,
        String clusterId,
        long metadataVersion,
        List<SiteSummary> sites,
        List<NodeSummary> nodes,
        List<RangeSummary> ranges,
        List<Wait> waits,
        List<Exclusion> exclusions,
        List<ViewSummary> views,
        List<JobStatus> jobs,
        PartitionReport partitions,
        boolean balanced,
        List<String> hints,
        Replication replication,
        List<RetainedTable> retainedTables,
        @Nullable BackupStatus backup) {
    public ClusterStatus {
        // A node of release 0.1.0 sends none.
        hints = Objects.requireNonNullElse(hints, List.of());
        sites = Objects.requireNonNullElse(sites, List.of());
        retainedTables = Objects.requireNonNullElse(retainedTables, List.of());
    }

    /**
     * The rows that one statement has removed from one table.
     *
     * @param cause {@code DROP_TABLE}, {@code DROP_KEYSPACE} or {@code TRUNCATE}
     * @param removalTimeMillis since the Unix epoch
     * @param diskBytes an estimate, summed over the live nodes
     */
    public record RetainedTable(String name, String cause, long removalTimeMillis, long diskBytes) {}

    /**
     * The cluster's layout, and its present margin.
     *
     * @param replicaCount the base replicas that each range has once the cluster has that many nodes
     * @param witnessCount the further voters of each range, which store only its log
     * @param unfinishedRangeCount the ranges that have other numbers
     * @param toleratedFailureCount how many further nodes may fail at once, whichever they are, before requests are refused
     */
    public record Replication(int replicaCount, int witnessCount, int unfinishedRangeCount, int toleratedFailureCount) {
        public ReplicaLayout getLayout() {
            return new ReplicaLayout(replicaCount, witnessCount);
        }
    }

    /**
     * One site.
     *
     * @param leaderCount the ranges that its nodes lead
     * @param lossTolerated whether the other sites could serve all requests if it failed now
     */
    public record SiteSummary(
            String name, int nodeCount, int liveNodeCount, int leaderCount, boolean preferred, boolean lossTolerated) {}

    /**
     * One member of the cluster.
     *
     * @param address the IP address, followed by the internode port unless that is 7000. It names the node everywhere
     * @param state {@code ACTIVE}; {@code JOINING} until every range has the replica that this node adds to a cluster of
     *     fewer than three; or {@code LEAVING} while its share is being moved away
     * @param live whether it answered this status request
     * @param replicaCount the ranges that the metadata assigns to it, as a replica or a witness
     * @param leaderCount the ranges that it leads
     * @param totalDiskBytes the size of its volume, or 0 if that is unknown
     * @param version null unless it is live
     * @param migration null unless it is moving base ranges to stores of their own
     */
    public record NodeSummary(
            long id,
            String address,
            int adminPort,
            String site,
            String rack,
            String machine,
            String state,
            boolean live,
            boolean metadataLeader,
            int replicaCount,
            int leaderCount,
            long diskBytes,
            long freeDiskBytes,
            long totalDiskBytes,
            @Nullable String version,
            @Nullable RangeMigration migration) {
        /** Returns {@link #address} without the internode port. */
        public String getIpAddress() {
            return address.replaceFirst("^(?:([0-9.]+)|\\[(.+)]):\\d+$", "$1$2");
        }
    }

    /**
     * One range.
     *
     * @param replicas node addresses in slot order; the first three also hold the views
     * @param liveReplicas the replicas on live nodes. A node with a new disk is not the replica that had its address.
     *     In a range without a leader, the highest applied index is first
     * @param restoringReplicas the live replicas that are drifted or are copying a snapshot
     * @param readyReplicaCount the replicas that are on live nodes and serve
     * @param leader a node address, or empty if the range has no leader
     * @param moveTarget the address of the node that is receiving a replica or a witness, or empty
     * @param witnesses the addresses of the further voters
     * @param liveWitnesses those on live nodes
     */
    public record RangeSummary(
            int range,
            List<String> replicas,
            List<String> liveReplicas,
            List<String> restoringReplicas,
            int readyReplicaCount,
            String leader,
            String moveTarget,
            List<String> witnesses,
            List<String> liveWitnesses) {
        public RangeSummary {
            // A node of a release up to 0.3.0 sends neither.
            witnesses = Objects.requireNonNullElse(witnesses, List.of());
            liveWitnesses = Objects.requireNonNullElse(liveWitnesses, List.of());
        }

        public boolean hasLiveMajority() {
            return 2 * (liveReplicas.size() + liveWitnesses.size()) > replicas.size() + witnesses.size();
        }

        /** Returns whether the range has a majority, but only one copy of its rows. */
        public boolean hasSingleCopy() {
            return replicas.size() == 1 || (liveReplicas.size() == 1 && hasLiveMajority());
        }
    }

    /**
     * Groups that wait for the same nodes.
     *
     * @param metadata whether the metadata group is one of them
     * @param nodes the unreachable voters. For {@code SOLE_VOTER}, the voter itself
     * @param command ends the wait if the nodes cannot be started
     */
    public record Wait(WaitCause cause, boolean metadata, List<Integer> ranges, List<String> nodes, String command) {}

    /**
     * A node that the logs of some groups have excluded, so that their other voters can restart without it.
     *
     * @param metadata whether the metadata group is one of them
     */
    public record Exclusion(String node, boolean metadata, List<Integer> ranges) {}

    /**
     * One view or index. A view replica is one range of the view on one node.
     *
     * @param name {@code keyspace.view}, or {@code keyspace.table.index}
     * @param freshReplicaCount the complete replicas whose proofs are younger than the view's {@code max_staleness}
     * @param maxLagMillis the age of the oldest freshness proof on a complete replica: an upper bound on the lag
     * @param measuredLag null if no row has changed in the last 10 to 20 s
     * @param omittedRows the primary keys of base rows that the view cannot hold because a key value is too long
     */
    public record ViewSummary(
            String name,
            boolean index,
            ViewState state,
            int replicaCount,
            int completeReplicaCount,
            int freshReplicaCount,
            long maxLagMillis,
            long maxStalenessMillis,
            @Nullable MeasuredLag measuredLag,
            @RowData List<String> omittedRows) {}

    /** The time from a write's proposal until a view replica has stored it, over all replicas. */
    public record MeasuredLag(double p50Millis, double p99Millis) {
        public static @Nullable MeasuredLag fromHistogram(LatencyHistogram lags) {
            return lags.countRequests() == 0
                    ? null
                    : new MeasuredLag(lags.estimateQuantileNanos(0.5) / 1e6, lags.estimateQuantileNanos(0.99) / 1e6);
        }
    }
}
