package io.rangeview.node;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.Clock;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Table;
import io.rangeview.table.Counters;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.view.gate.GateStatus;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.subscriber.ViewHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Builds one {@link NodeStatus}, of the views and ranges in {@code metadata}. */
record NodeStatusBuilder(NodeEnvironment environment, ViewGate gate, Counters counters, ClusterMetadata metadata) {
    /** One shard's part of the status. */
    record ShardStatus(
            List<NodeStatus.Replica> replicas,
            Map<Integer, ViewHost.TaskCounts> taskCountsByViewId,
            Map<Integer, List<String>> omittedRowsByViewId) {}

    /** Call this on the shard's loop. */
    ShardStatus describeShard(Shard shard) {
        List<NodeStatus.Replica> replicas = new ArrayList<>();
        for (RangeMember member : shard.getReplicas().listMembers()) {
            replicas.add(describeReplica(member));
        }
        Map<Integer, ViewHost.TaskCounts> taskCounts = new TreeMap<>();
        Map<Integer, List<String>> omittedRows = new TreeMap<>();
        for (Table view : metadata.schema().getViews()) {
            taskCounts.put(view.id(), shard.getViews().countTasks(view.id(), _ -> true));
            omittedRows.put(view.id(), shard.getFeedSource().getOmittedRows().listPrimaryKeys(view.id()));
        }
        return new ShardStatus(replicas, taskCounts, omittedRows);
    }

    NodeStatus buildStatus(List<ShardStatus> shardStatuses) {
        List<NodeStatus.Replica> replicas = new ArrayList<>();
        shardStatuses.forEach(status -> replicas.addAll(status.replicas()));
        replicas.sort(Comparator.comparingInt(NodeStatus.Replica::range));

        List<NodeStatus.View> views = new ArrayList<>();
        for (Table view : metadata.schema().getViews()) {
            views.add(describeView(view, shardStatuses));
        }
        views.sort(Comparator.comparingInt(NodeStatus.View::viewId));

        long diskBytes =
                environment.baseStore().getDiskBytes() + environment.viewStore().getDiskBytes();
        return new NodeStatus(getRuntime().nodeId(), metadata.version(), replicas, views, counters.toMap(), diskBytes);
    }

    private static NodeStatus.Replica describeReplica(RangeMember member) {
        BaseReplica replica = member.getReplica();
        RaftGroup group = member.getRaftGroup();
        return new NodeStatus.Replica(
                member.getKeyspace().range(),
                replica != null && group.isVerified(),
                replica == null,
                group.getLeaderId(),
                replica == null ? 0 : replica.getAppliedIndex(),
                group.getCommitIndex());
    }

    private NodeStatus.View describeView(Table view, List<ShardStatus> shardStatuses) {
        ViewHost.TaskCounts tasks = sumTaskCounts(view.id(), shardStatuses);
        List<String> omittedRows = new ArrayList<>();
        shardStatuses.forEach(status ->
                omittedRows.addAll(requireNonNull(status.omittedRowsByViewId().get(view.id()))));
        Clock clock = getRuntime().clock();
        long maxAgeNanos =
                TimeUnit.MILLISECONDS.toNanos(requireNonNull(view.view()).maxStalenessMillis());
        List<Integer> readableRanges = new ArrayList<>();
        int heldRangeCount = 0;
        long oldestAgeNanos = 0;
        for (int range = 0; range < metadata.ranges().size(); range++) {
            if (metadata.ranges().get(range).isHeldBy(getRuntime().nodeId())) {
                GateStatus status = gate.getStatus(view.id(), range);
                heldRangeCount++;
                oldestAgeNanos = Math.max(oldestAgeNanos, status.computeProofAgeNanos(clock));
                if (status.isFresh(clock, maxAgeNanos)) {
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
                omittedRows);
    }

    private static ViewHost.TaskCounts sumTaskCounts(int viewId, List<ShardStatus> shardStatuses) {
        ViewHost.TaskCounts sum = ViewHost.TaskCounts.ZERO;
        for (ShardStatus status : shardStatuses) {
            sum = sum.add(requireNonNull(status.taskCountsByViewId().get(viewId)));
        }
        return sum;
    }

    private ShardRuntime getRuntime() {
        return environment.shards().getFirst();
    }
}
