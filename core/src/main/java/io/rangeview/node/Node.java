package io.rangeview.node;

import static java.util.Objects.requireNonNull;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.metadata.ReplicatedMetadataService;
import io.rangeview.coordinator.Database;
import io.rangeview.replication.RaftGroup;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.schema.Table;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.table.replica.ShardContext;
import io.rangeview.view.gate.ViewGate;
import io.rangeview.view.subscriber.ViewHost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** One running node without its client interfaces. It is an ordinary object, so one JVM can run many. Thread-safe. */
public final class Node {
    private static final long HANDOVER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int MAX_HANDOVER_POLLS = 50;

    private final NodeEnvironment environment;
    private final List<Shard> shards;
    private final ReplicatedMetadataService metadataService;
    private final Database database;
    private final ViewGate gate;

    /** One shard's part of the {@link NodeStatus}. */
    private record ShardStatus(
            List<NodeStatus.Replica> replicas, Map<Integer, ViewHost.TaskCounts> taskCountsByViewId) {}

    Node(
            NodeEnvironment environment,
            List<Shard> shards,
            ReplicatedMetadataService metadataService,
            Database database,
            ViewGate gate) {
        this.environment = environment;
        this.shards = shards;
        this.metadataService = metadataService;
        this.database = database;
        this.gate = gate;
    }

    /**
     * Starts a node. It blocks briefly on the disk, and the future completes on an event loop. A failure on a loop stops
     * the node like any other, and leaves the future incomplete.
     */
    public static CompletableFuture<Node> start(NodeEnvironment environment) {
        return new NodeAssembler(environment).assembleNode();
    }

    public Database getDatabase() {
        return database;
    }

    public ReplicatedMetadataService getMetadataService() {
        return metadataService;
    }

    public FaultInjector getFaultInjector() {
        return shards.getFirst().getContext().getFaults();
    }

    public CompletableFuture<NodeStatus> getLocalStatus() {
        ClusterMetadata metadata = metadataService.getMetadata();
        List<Table> views = metadata.schema().getViews().stream()
                .sorted(Comparator.comparingInt(Table::id))
                .toList();
        return this.<ShardStatus>callShards((shard, future) -> future.complete(describeShard(shard, views)))
                .thenApply(statuses -> {
                    ShardContext context = shards.getFirst().getContext();
                    return new NodeStatus(
                            context.getNodeId(),
                            metadata.version(),
                            statuses.stream()
                                    .flatMap(status -> status.replicas().stream())
                                    .sorted(Comparator.comparingInt(NodeStatus.Replica::range))
                                    .toList(),
                            views.stream()
                                    .map(view -> describeView(metadata, view, statuses))
                                    .toList(),
                            context.getCounters().toMap(),
                            environment.baseStore().getDiskBytes()
                                    + environment.viewStore().getDiskBytes());
                });
    }

    /** Moves the leadership of all ranges to other nodes, for a clean shutdown. It completes within about a second. */
    public CompletableFuture<Void> handOverLeadership() {
        return this.<Boolean>callShards((shard, future) -> awaitHandover(shard, future, MAX_HANDOVER_POLLS))
                .thenApply(_ -> null);
    }

    /** Flushes both stores. */
    public CompletableFuture<Void> flushStores() {
        return this.<Boolean>callShards((shard, future) -> shard.getReplicas()
                        .getFlusher()
                        .flushStore(() -> shard.getViews().flushStore(() -> future.complete(true))))
                .thenApply(_ -> null);
    }

    private static void awaitHandover(Shard shard, CompletableFuture<Boolean> future, int remainingPollCount) {
        List<RaftGroup> groups = shard.getReplicas().listMembers().stream()
                .map(RangeMember::getRaftGroup)
                .toList();
        groups.forEach(group -> group.setEligibleForLeadership(false));
        boolean hasSuccessor =
                !shard.getContext().getTransport().getReachablePeers().isEmpty();
        if (remainingPollCount == 0 || !hasSuccessor || groups.stream().noneMatch(RaftGroup::isLeader)) {
            future.complete(true);
        } else {
            shard.getLoop().schedule(HANDOVER_POLL_NANOS, () -> awaitHandover(shard, future, remainingPollCount - 1));
        }
    }

    private static ShardStatus describeShard(Shard shard, List<Table> views) {
        Map<Integer, ViewHost.TaskCounts> taskCounts = new TreeMap<>();
        views.forEach(view -> taskCounts.put(view.id(), shard.getViews().countTasks(view.id(), _ -> true)));
        return new ShardStatus(
                shard.getReplicas().listMembers().stream()
                        .map(Node::describeReplica)
                        .toList(),
                taskCounts);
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

    private NodeStatus.View describeView(ClusterMetadata metadata, Table view, List<ShardStatus> statuses) {
        ShardRuntime runtime = environment.shards().getFirst();
        long maxAgeNanos =
                TimeUnit.MILLISECONDS.toNanos(requireNonNull(view.view()).maxStalenessMillis());
        List<Integer> heldRanges = IntStream.range(0, metadata.ranges().size())
                .filter(range -> metadata.ranges().get(range).isHeldBy(runtime.nodeId()))
                .boxed()
                .toList();
        List<Integer> readableRanges = heldRanges.stream()
                .filter(range -> gate.getStatus(view.id(), range).isFresh(runtime.clock(), maxAgeNanos))
                .toList();
        long oldestAgeNanos = heldRanges.stream()
                .mapToLong(range -> gate.getStatus(view.id(), range).computeProofAgeNanos(runtime.clock()))
                .max()
                .orElse(0);
        ViewHost.TaskCounts tasks = statuses.stream()
                .map(status -> status.taskCountsByViewId().getOrDefault(view.id(), ViewHost.TaskCounts.ZERO))
                .reduce(ViewHost.TaskCounts.ZERO, ViewHost.TaskCounts::add);
        return new NodeStatus.View(
                view.id(),
                heldRanges.size(),
                readableRanges,
                TimeUnit.NANOSECONDS.toMillis(oldestAgeNanos),
                tasks.taskCount(),
                tasks.finishedTaskCount());
    }

    /** Runs {@code call} on each shard's loop, and collects the values with which the calls complete their futures. */
    private <T> CompletableFuture<List<T>> callShards(BiConsumer<Shard, CompletableFuture<T>> call) {
        List<CompletableFuture<T>> futures = new ArrayList<>();
        for (Shard shard : shards) {
            CompletableFuture<T> future = new CompletableFuture<>();
            shard.getLoop().execute(() -> call.accept(shard, future));
            futures.add(future);
        }
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
