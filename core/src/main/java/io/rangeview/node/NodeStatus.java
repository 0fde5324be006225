package io.rangeview.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.rangeview.cluster.DiskUsage;
import io.rangeview.cluster.NodeFailure;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.codec.RowData;
import io.rangeview.flow.MaintenanceLimit;
import io.rangeview.metrics.Access;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.metrics.RefusalCause;
import io.rangeview.metrics.ViewLag;
import io.rangeview.raft.LogPosition;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.storage.RangeMigration;
import io.rangeview.storage.space.DiskLevel;
import io.rangeview.view.subscriber.SegmentCounts;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node's replicas, as JSON for the admin API. Counts start at zero with each start of the node.
 *
 * @param replicas this node's base replicas and witnesses, by ascending range
 * @param quorums of its replicas that are unverified, wait, or do not count a voter; the metadata replica included
 * @param views by ascending view id
 * @param latencies of the successful requests that this node coordinated
 * @param isAddressRecorded false after a move or copy, while the metadata still lists the node's previous address
 * @param nodeFailures empty unless this node is the metadata leader
 * @param isDiskStalled the result of its {@code DiskStallDetector}s
 * @param retainedBytesByTableId the disk space of dropped and truncated tables
 * @param unreachableNodeIds the members that it has no connection to, whether or not they are up. Release 0.4.0 lists none
 * @param maintenance {@link MaintenanceState#UNKNOWN} up to release 0.5.0
 */
public record NodeStatus(
        long nodeId,
        long metadataVersion,
        List<Replica> replicas,
        List<QuorumStatus> quorums,
        List<View> views,
        Map<String, Long> counters,
        Map<Access, LatencyHistogram> latencies,
        PartitionReport partitions,
        long diskBytes,
        long freeDiskBytes,
        ClockState clock,
        boolean isAddressRecorded,
        ProcessState process,
        List<NodeFailure> nodeFailures,
        boolean isDiskStalled,
        Map<Integer, Long> retainedBytesByTableId,
        List<Long> unreachableNodeIds,
        MaintenanceState maintenance) {
    public NodeStatus {
        unreachableNodeIds = Objects.requireNonNullElse(unreachableNodeIds, List.of());
        maintenance = Objects.requireNonNullElse(maintenance, MaintenanceState.UNKNOWN);
    }

    /**
     * The node's budget for restores, builds, scrubs and cleanup.
     *
     * @param chargedBytes the cost of that work so far, in the unit of the budget
     * @param isSlow whether the node has handed over its work, because it is slower than its peers
     * @param behindRanges as in {@link io.rangeview.cluster.SlowNode}
     * @param expiryLagMillis the age of the oldest expired row that its base replicas have not removed, or 0
     */
    public record MaintenanceState(
            long bytesPerSecond,
            long chargedBytes,
            MaintenanceLimit limit,
            boolean isSlow,
            long expiryLagMillis,
            List<Integer> behindRanges) {
        public static final MaintenanceState UNKNOWN =
                new MaintenanceState(0, 0, MaintenanceLimit.NONE, false, 0, List.of());

        public MaintenanceState {
            behindRanges = Objects.requireNonNullElse(behindRanges, List.of());
        }
    }

    /**
     * What the process around the node knows.
     *
     * @param memoryBytes the {@code memory} setting
     * @param memoryLimitBytes the limit of the container or cgroup, or the machine's memory
     * @param certificateExpiryMillis since the Unix epoch, or 0 without TLS
     */
    public record ProcessState(
            String version,
            long memoryBytes,
            long memoryLimitBytes,
            long certificateExpiryMillis,
            DiskState disk,
            int latestFeatureVersion,
            @Nullable RangeMigration migration,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> clientHints) {
        public static final ProcessState UNKNOWN = new ProcessState("", 0, 0, 0);

        public ProcessState {
            clientHints = Objects.requireNonNullElse(clientHints, List.of()); // Release 0.5.0 sends none.
        }

        public ProcessState(String version, long memoryBytes, long memoryLimitBytes, long certificateExpiryMillis) {
            this(
                    version,
                    memoryBytes,
                    memoryLimitBytes,
                    certificateExpiryMillis,
                    DiskState.UNKNOWN,
                    FeatureVersions.SUPPORTED.latest(),
                    null,
                    List.of());
        }

        public ProcessState withDiskState(DiskState newDisk) {
            return new ProcessState(
                    version,
                    memoryBytes,
                    memoryLimitBytes,
                    certificateExpiryMillis,
                    newDisk,
                    latestFeatureVersion,
                    migration,
                    clientHints);
        }

        public ProcessState withMigration(@Nullable RangeMigration newMigration) {
            return new ProcessState(
                    version,
                    memoryBytes,
                    memoryLimitBytes,
                    certificateExpiryMillis,
                    disk,
                    latestFeatureVersion,
                    newMigration,
                    clientHints);
        }

        public ProcessState withClientHints(List<String> hints) {
            return new ProcessState(
                    version,
                    memoryBytes,
                    memoryLimitBytes,
                    certificateExpiryMillis,
                    disk,
                    latestFeatureVersion,
                    migration,
                    hints);
        }
    }

    /**
     * The state of the data directory's volume.
     *
     * @param totalBytes its size, or 0 if that is unknown
     * @param writableBytes what client writes may still add; negative below the reserve
     * @param bulkBytes likewise for copies, builds and restores
     * @param usedInodePercent 0 if the volume reports no limit, and in release 0.4.0
     */
    public record DiskState(
            long totalBytes,
            long writableBytes,
            long bulkBytes,
            DiskLevel level,
            boolean hasIncompleteSalvage,
            int usedInodePercent) {
        public static final DiskState UNKNOWN = new DiskState(
                0, DiskUsage.UNLIMITED.freeBytes(), DiskUsage.UNLIMITED.freeBytes(), DiskLevel.NORMAL, false);

        public DiskState(
                long totalBytes, long writableBytes, long bulkBytes, DiskLevel level, boolean hasIncompleteSalvage) {
            this(totalBytes, writableBytes, bulkBytes, level, hasIncompleteSalvage, 0);
        }
    }

    /**
     * The node's clocks.
     *
     * @param isSynchronized whether the node knows the cluster time
     * @param uncertaintyMillis by how much the clocks that it reaches differ, if no majority decides between them
     * @param errorMillis how far its wall clock is ahead of the cluster time
     */
    public record ClockState(boolean isSynchronized, long errorMillis, long uncertaintyMillis) {
        public static final ClockState EXACT = new ClockState(true, 0, 0);
    }
    /**
     * One base replica or witness.
     *
     * @param isServing false while it is restoring, or is unverified after a restart
     * @param isRestoring whether it is drifted or is copying a snapshot
     * @param leaderId 0 if it knows no leader
     * @param lastLogTerm with {@code lastLogIndex}, the end of its Raft log while it knows no leader; otherwise 0
     */
    public record Replica(
            int range,
            boolean isServing,
            boolean isRestoring,
            long leaderId,
            long appliedIndex,
            long commitIndex,
            long lastLogTerm,
            long lastLogIndex,
            boolean isWitness) {
        public Replica(
                int range, boolean isServing, boolean isRestoring, long leaderId, long appliedIndex, long commitIndex) {
            this(range, isServing, isRestoring, leaderId, appliedIndex, commitIndex, 0, 0, false);
        }

        /** Returns whether this member knows no leader, and {@code other} reports entries that follow or replace this member's. */
        public boolean lacksEntriesOf(Replica other) {
            // A witness of release 0.4.0 reports only its commit index.
            return leaderId == ShardRuntime.NO_NODE
                    && (other.commitIndex > lastLogIndex
                            || new LogPosition(other.lastLogIndex, other.lastLogTerm)
                                    .isMoreRecentThan(new LogPosition(lastLogIndex, lastLogTerm)));
        }
    }

    /**
     * This node's replicas of one view.
     *
     * @param readableRanges the view ranges that are complete and fresh
     * @param oldestProofAgeMillis an upper bound of the lag of the complete ranges, counted from the node's start at most; 0 if there are none
     * @param taskCount the number of base ranges
     * @param finishedTaskCount base ranges whose segments are all complete and flushed
     * @param omittedRows the primary keys of base rows whose view key is too long, in this node's base replicas
     * @param refusedReadCount the reads that this node coordinated and no replica served
     */
    public record View(
            int viewId,
            int heldRangeCount,
            List<Integer> readableRanges,
            long oldestProofAgeMillis,
            int taskCount,
            int finishedTaskCount,
            @RowData List<String> omittedRows,
            List<SegmentCounts.Block> unreadableSegments,
            long refusedReadCount,
            ViewLag lag) {}

    public @Nullable View findView(int viewId) {
        return views.stream()
                .filter(view -> view.viewId() == viewId)
                .findFirst()
                .orElse(null);
    }

    /** Both nodes must agree, so that a short stall of one is no broken link. */
    public boolean hasBrokenLinkTo(NodeStatus other) {
        return unreachableNodeIds.contains(other.nodeId) && other.unreachableNodeIds.contains(nodeId);
    }

    public long getCounter(Counters.Counter counter) {
        return counters.getOrDefault(counter.name().toLowerCase(Locale.ROOT), 0L);
    }

    public LatencyHistogram getLatencies(Access access) {
        return latencies.getOrDefault(access, LatencyHistogram.EMPTY);
    }

    /** Returns the used fraction of the data directory's volume, or 0 if its size is unknown. */
    public double computeDiskUsedFraction() {
        long totalBytes = process.disk().totalBytes();
        return totalBytes == 0 ? 0 : 1 - (double) freeDiskBytes / totalBytes;
    }

    public NodeStatus withProcess(ProcessState newProcess, long newFreeDiskBytes) {
        return new NodeStatus(
                nodeId,
                metadataVersion,
                replicas,
                quorums,
                views,
                counters,
                latencies,
                partitions,
                diskBytes,
                newFreeDiskBytes,
                clock,
                isAddressRecorded,
                newProcess,
                nodeFailures,
                isDiskStalled,
                retainedBytesByTableId,
                unreachableNodeIds,
                maintenance);
    }

    /** Returns the number of such errors that this node has sent to clients. */
    public long getRefusalCount(RefusalCause cause) {
        return counters.getOrDefault(cause.getCounterName(), 0L);
    }

    public NodeStatus withRefusalCounts(ToLongFunction<RefusalCause> refusalCounts) {
        Map<String, Long> newCounters = new TreeMap<>(counters);
        for (RefusalCause cause : RefusalCause.values()) {
            newCounters.put(cause.getCounterName(), refusalCounts.applyAsLong(cause));
        }
        return new NodeStatus(
                nodeId,
                metadataVersion,
                replicas,
                quorums,
                views,
                newCounters,
                latencies,
                partitions,
                diskBytes,
                freeDiskBytes,
                clock,
                isAddressRecorded,
                process,
                nodeFailures,
                isDiskStalled,
                retainedBytesByTableId,
                unreachableNodeIds,
                maintenance);
    }
}
