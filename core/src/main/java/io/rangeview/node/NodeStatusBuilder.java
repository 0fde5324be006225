package io.rangeview.node;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.NodeFailure;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.SlowNode;
import io.rangeview.flow.MaintenanceBucket;
import io.rangeview.metrics.Access;
import io.rangeview.metrics.Counters;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.metrics.PartitionSize;
import io.rangeview.metrics.ShardStatistics;
import io.rangeview.metrics.ViewLag;
import io.rangeview.raft.LogPosition;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.Clock;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.storage.log.RaftLog;
import io.rangeview.storage.log.StoredGroup;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.subscriber.SegmentCounts;
import io.rangeview.view.subscriber.ViewHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Builds one {@link NodeStatus}, of the views and ranges in {@code metadata}. */
record NodeStatusBuilder(
        NodeEnvironment environment,
        ViewGate gate,
        Counters counters,
        MaintenanceBucket maintenanceBucket,
        ClusterMetadata metadata) {
    /** One shard's part of the status. */
    record ShardStatus(
            List<NodeStatus.Replica> replicas,
            List<QuorumStatus> quorums,
            Map<Integer, ShardView> viewsById,
            Map<Access, LatencyHistogram> latencies,
            PartitionReport partitions,
            boolean isDiskStalled,
            @Nullable SlowNode slowNode,
            long expiryLagMillis,
            List<Long> unreachableNodeIds) {}

    /** One shard's part of a view's status. */
    record ShardView(
            ViewHost.TaskCounts tasks,
            List<String> omittedRows,
            SegmentCounts segments,
            long refusedReadCount,
            ViewLag lag) {}

    /** Call this on the shard's loop. */
    ShardStatus describeShard(Shard shard) {
        ShardStatistics statistics = shard.getStatistics();
        List<NodeStatus.Replica> replicas = new ArrayList<>();
        for (RangeMember member : shard.getReplicas().listMembers()) {
            replicas.add(describeReplica(member, shard.getRaftHost().getRaftLog()));
        }
        shard.getReplicas()
                .getWitnesses()
                .getWitnessesByRange()
                .forEach((range, witness) -> replicas.add(describeWitness(
                        range, witness.getRaftGroup(), shard.getRaftHost().getRaftLog())));
        Map<Integer, ShardView> viewsById = new TreeMap<>();
        for (Table view : metadata.schema().getViews()) {
            viewsById.put(
                    view.id(),
                    new ShardView(
                            shard.getViews().countTasks(view.id(), _ -> true),
                            shard.getOmittedRowFinder().listPrimaryKeys(view.id()),
                            shard.getViews().countUnreadableSegments(view.id(), getMaxAgeNanos(view)),
                            statistics.getRefusedReadCount(view.id()),
                            statistics
                                    .getViewLags()
                                    .getLag(
                                            view.id(),
                                            getRuntime().clusterClock().getTimeMicros())));
        }
        return new ShardStatus(
                replicas,
                shard.getRaftHost().listQuorumStatuses(),
                viewsById,
                statistics.getLatencies(),
                describePartitions(shard),
                shard.getRaftHost().getStallDetector().isStalled(),
                shard.getHealthDirectory().findSlowNode(getRuntime().nodeId()),
                computeExpiryLagMillis(shard),
                metadata.members().stream()
                        .map(Member::getId)
                        .filter(nodeId -> !environment
                                .transports()
                                .get(shard.getRuntime().shardIndex())
                                .isReachable(nodeId))
                        .toList());
    }

    /** The result has no free disk space, because measuring that blocks. */
    NodeStatus buildStatus(
            List<ShardStatus> shardStatuses,
            List<NodeFailure> nodeFailures,
            Map<Integer, Long> retainedBytesByTableId) {
        List<NodeStatus.Replica> replicas = new ArrayList<>();
        Map<Access, LatencyHistogram> latencies = new EnumMap<>(Access.class);
        List<PartitionReport.Busy> busyPartitions = new ArrayList<>();
        List<PartitionReport.Large> largePartitions = new ArrayList<>();
        for (ShardStatus status : shardStatuses) {
            replicas.addAll(status.replicas());
            status.latencies()
                    .forEach((access, histogram) -> latencies.merge(access, histogram, LatencyHistogram::add));
            busyPartitions.addAll(status.partitions().busiest());
            largePartitions.addAll(status.partitions().largest());
        }
        replicas.sort(Comparator.comparingInt(NodeStatus.Replica::range));
        List<NodeStatus.View> views = new ArrayList<>();
        for (Table view : metadata.schema().getViews()) {
            views.add(describeView(view, shardStatuses));
        }
        views.sort(Comparator.comparingInt(NodeStatus.View::viewId));
        SlowNode slowNode = shardStatuses.getFirst().slowNode();
        return new NodeStatus(
                getRuntime().nodeId(),
                metadata.version(),
                replicas,
                shardStatuses.stream()
                        .flatMap(status -> status.quorums().stream())
                        .toList(),
                views,
                counters.toMap(),
                latencies,
                PartitionReport.rankPartitions(busyPartitions, largePartitions),
                environment.baseStore().getDiskBytes() + environment.viewStore().getDiskBytes(),
                0,
                describeClock(),
                isAddressRecorded(),
                NodeStatus.ProcessState.UNKNOWN,
                nodeFailures,
                shardStatuses.stream().anyMatch(ShardStatus::isDiskStalled),
                retainedBytesByTableId,
                shardStatuses.getFirst().unreachableNodeIds(),
                new NodeStatus.MaintenanceState(
                        (long) maintenanceBucket.getBytesPerSecond(),
                        maintenanceBucket.getChargedBytes(),
                        maintenanceBucket.getLimit(),
                        slowNode != null,
                        shardStatuses.stream()
                                .mapToLong(ShardStatus::expiryLagMillis)
                                .max()
                                .orElse(0),
                        slowNode == null ? List.of() : slowNode.behindRanges()));
    }

    private long computeExpiryLagMillis(Shard shard) {
        long nowMicros = getRuntime().clusterClock().getTimeMicros();
        return TimeUnit.MICROSECONDS.toMillis(shard.getReplicas().listReplicas().stream()
                .mapToLong(replica -> replica.getPendingWork().computeExpiryLagMicros(nowMicros))
                .max()
                .orElse(0));
    }

    private NodeStatus.ClockState describeClock() {
        ClusterClock clock = getRuntime().clusterClock();
        return new NodeStatus.ClockState(
                clock.isSynchronized(),
                TimeUnit.MICROSECONDS.toMillis(clock.getWallClockErrorMicros()),
                TimeUnit.MICROSECONDS.toMillis(clock.getUncertaintyMicros()));
    }

    private boolean isAddressRecorded() {
        NodeInfo self = environment.metadataOptions().self();
        Member member = metadata.findMember(self.id());
        return member == null || member.info().hasSameEndpoint(self);
    }

    private static NodeStatus.Replica describeReplica(RangeMember member, RaftLog raftLog) {
        BaseReplica replica = member.getReplica();
        RaftGroup group = member.getRaftGroup();
        LogPosition logEnd = getLeaderlessLogEnd(member.getKeyspace().range(), group, raftLog);
        return new NodeStatus.Replica(
                member.getKeyspace().range(),
                replica != null && group.hasCaughtUp(),
                replica == null,
                group.getLeaderId(),
                replica == null ? 0 : replica.getAppliedIndex(),
                group.getCommitIndex(),
                logEnd.term(),
                logEnd.index(),
                false);
    }

    private static NodeStatus.Replica describeWitness(int range, RaftGroup group, RaftLog raftLog) {
        LogPosition logEnd = getLeaderlessLogEnd(range, group, raftLog);
        return new NodeStatus.Replica(
                range,
                group.hasCaughtUp(),
                false,
                group.getLeaderId(),
                group.getCommitIndex(),
                group.getCommitIndex(),
                logEnd.term(),
                logEnd.index(),
                true);
    }

    /** Returns index and term 0 while {@code group} knows a leader. */
    private static LogPosition getLeaderlessLogEnd(int range, RaftGroup group, RaftLog raftLog) {
        StoredGroup log = group.getLeaderId() == ShardRuntime.NO_NODE ? raftLog.getGroup(range) : StoredGroup.EMPTY;
        return new LogPosition(
                log.lastIndex(),
                log.termStarts().isEmpty()
                        ? log.baseTerm()
                        : log.termStarts().getLast().term());
    }

    private static PartitionReport describePartitions(Shard shard) {
        Schema schema = shard.getMetadata().schema();
        List<PartitionReport.Busy> busyPartitions = new ArrayList<>();
        for (Access access : Access.values()) {
            shard.getStatistics().getSampler(access).estimateRates().forEach((partition, ratePerSecond) -> {
                Table table = schema.findTable(partition.tableId());
                if (table != null) {
                    busyPartitions.add(new PartitionReport.Busy(
                            table.getQualifiedName(),
                            partition.formatKey(table),
                            partition.token(),
                            access,
                            ratePerSecond));
                }
            });
        }
        List<PartitionReport.Large> largePartitions = new ArrayList<>();
        for (PartitionSize size : shard.getStatistics()
                .getLargestPartitions()
                .listPartitions(shard.getMetadata(), shard.getRuntime().nodeId())) {
            Table table = requireNonNull(schema.findTable(size.partition().tableId()));
            largePartitions.add(new PartitionReport.Large(
                    table.getQualifiedName(),
                    size.partition().formatKey(table),
                    size.partition().token(),
                    size.rowCount(),
                    size.byteCount()));
        }
        return new PartitionReport(busyPartitions, largePartitions);
    }

    private NodeStatus.View describeView(Table view, List<ShardStatus> shardStatuses) {
        ViewHost.TaskCounts tasks = ViewHost.TaskCounts.ZERO;
        List<String> omittedRows = new ArrayList<>();
        SegmentCounts segments = new SegmentCounts(metadata.identity().rangeCount());
        long refusedReadCount = 0;
        ViewLag lag = ViewLag.EMPTY;
        for (ShardStatus status : shardStatuses) {
            ShardView shardView = requireNonNull(status.viewsById().get(view.id()));
            tasks = tasks.add(shardView.tasks());
            omittedRows.addAll(shardView.omittedRows());
            segments.addAll(shardView.segments());
            refusedReadCount += shardView.refusedReadCount();
            lag = lag.add(shardView.lag());
        }
        Clock clock = getRuntime().clock();
        List<Integer> readableRanges = new ArrayList<>();
        int heldRangeCount = 0;
        long oldestAgeNanos = TimeUnit.MICROSECONDS.toNanos(
                gate.computeUnprovenMicros(view.id(), getRuntime().clusterClock()));
        for (int range = 0; range < metadata.ranges().size(); range++) {
            if (metadata.ranges().get(range).areViewsHeldBy(getRuntime().nodeId())) {
                GateStatus status = gate.getStatus(view.id(), range);
                heldRangeCount++;
                oldestAgeNanos = Math.max(oldestAgeNanos, status.computeProofAgeNanos(clock));
                if (status.isFresh(clock, getMaxAgeNanos(view))) {
                    readableRanges.add(range);
                }
            }
        }
        return new NodeStatus.View(
                view.id(),
                heldRangeCount,
                readableRanges,
                TimeUnit.NANOSECONDS.toMillis(oldestAgeNanos),
                tasks.taskCount(),
                tasks.finishedTaskCount(),
                omittedRows,
                segments.listBlocks(),
                refusedReadCount,
                lag);
    }

    private static long getMaxAgeNanos(Table view) {
        return TimeUnit.MILLISECONDS.toNanos(requireNonNull(view.view()).maxStalenessMillis());
    }

    private ShardRuntime getRuntime() {
        return environment.shards().getFirst();
    }
}
