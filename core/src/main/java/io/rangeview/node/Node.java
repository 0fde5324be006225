package io.rangeview.node;

import io.rangeview.backup.RemovalMonitor;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.cluster.metadata.ReplicatedMetadataService;
import io.rangeview.coordinator.Database;
import io.rangeview.metrics.SizeEstimate;
import io.rangeview.metrics.TableLatencies;
import io.rangeview.replication.PlannedStop;
import io.rangeview.replication.RaftGroup;
import io.rangeview.schema.RangeLayout;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.replica.BaseReplica;
import io.rangeview.table.replica.RangeMember;
import io.rangeview.table.replica.SurvivorCheck;
import io.rangeview.view.gate.ViewGate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** One running node without its client interfaces. It is an ordinary object, so one JVM can run many. Thread-safe. */
public final class Node {
    private static final long HANDOVER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int SAMPLED_RANGES_PER_SHARD = 2;
    private static final int MAX_HANDOVER_POLLS = 50;

    private final NodeEnvironment environment;
    private final List<Shard> shards;
    private final ReplicatedMetadataService metadataService;
    private final Database database;
    private final ViewGate gate;
    private final RemovalMonitor removalMonitor;

    Node(
            NodeEnvironment environment,
            List<Shard> shards,
            ReplicatedMetadataService metadataService,
            Database database,
            ViewGate gate,
            RemovalMonitor removalMonitor) {
        this.environment = environment;
        this.shards = shards;
        this.metadataService = metadataService;
        this.database = database;
        this.gate = gate;
        this.removalMonitor = removalMonitor;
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

    public BackupStorage getBackupStorage() {
        return environment.backupStorage();
    }

    public ViewGate getViewGate() {
        return gate;
    }

    public FaultInjector getFaultInjector() {
        return shards.getFirst().getFaults();
    }

    /** Reads the state of every shard from the calling thread, so only the single-threaded simulation may call it. */
    public Optional<BaseReplica> findReplica(int range) {
        return shards.stream()
                .flatMap(shard -> shard.getReplicas().listReplicas().stream())
                .filter(replica -> replica.getRange() == range)
                .findFirst();
    }

    /** Returns the Raft groups of the base replicas whose range satisfies {@code rangeFilter}. Only the single-threaded simulation may call this. */
    public List<RaftGroup> listReplicaGroups(IntPredicate rangeFilter) {
        return shards.stream()
                .flatMap(shard -> shard.getReplicas().listMembers().stream())
                .filter(member -> rangeFilter.test(member.getKeyspace().range()))
                .map(RangeMember::getRaftGroup)
                .toList();
    }

    public CompletableFuture<NodeStatus> getLocalStatus() {
        NodeStatusBuilder builder = new NodeStatusBuilder(
                environment,
                gate,
                shards.getFirst().getCounters(),
                shards.getFirst().getMaintenanceBucket(),
                metadataService.getMetadata());
        return this.<NodeStatusBuilder.ShardStatus>callShards(
                        (shard, future) -> future.complete(builder.describeShard(shard)))
                .thenApply(shardStatuses -> builder.buildStatus(
                        shardStatuses, metadataService.listNodeFailures(), removalMonitor.getRetainedBytesByTableId()));
    }

    /** Polls the {@link SurvivorCheck} of this node's replica of each of {@code ranges}, and returns the results by range. */
    public CompletableFuture<Map<Integer, SurvivorCheck.Result>> pollSurvivorChecks(List<Integer> ranges) {
        return this.<Map<Integer, SurvivorCheck.Result>>callShards((shard, future) ->
                        future.complete(shard.getReplicas().listReplicas().stream()
                                .filter(replica -> ranges.contains(replica.getRange()))
                                .collect(Collectors.toMap(
                                        BaseReplica::getRange,
                                        replica -> replica.getSurvivorCheck().pollResult()))))
                .thenApply(shardResults -> {
                    Map<Integer, SurvivorCheck.Result> results = new TreeMap<>();
                    ranges.forEach(range -> results.put(range, SurvivorCheck.Result.DAMAGED));
                    shardResults.forEach(results::putAll);
                    return results;
                });
    }

    /** Returns the mean size of a base table in some of this node's ranges. */
    public CompletableFuture<SizeEstimate> estimateRangeSize(int tableId) {
        RangeLayout layout = metadataService.getMetadata().getLayout();
        return this.<List<SizeEstimate>>callShards((shard, future) -> {
                    List<Integer> ranges = shard.getReplicas().listReplicas().stream()
                            .limit(SAMPLED_RANGES_PER_SHARD)
                            .map(BaseReplica::getRange)
                            .toList();
                    future.completeAsync(
                            () -> ranges.stream()
                                    .map(range ->
                                            SizeEstimate.sampleRange(environment.baseStore(), tableId, layout, range))
                                    .toList(),
                            task -> shard.getRuntime().backgroundWorkers().run(task, () -> {}));
                })
                .thenApply(estimates -> SizeEstimate.computeMean(
                        estimates.stream().flatMap(List::stream).toList()));
    }

    /** Returns the latencies of the requests that this node coordinated. It may include tables that were dropped. */
    public CompletableFuture<Map<Integer, TableLatencies>> getLatenciesByTableId() {
        return this.<Map<Integer, TableLatencies>>callShards(
                        (shard, future) -> future.complete(shard.getStatistics().getLatenciesByTableId()))
                .thenApply(shardResults -> shardResults.stream()
                        .flatMap(result -> result.entrySet().stream())
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, TableLatencies::add)));
    }

    /** Completes once the node has applied its log and what it missed while it was down, or has waited 30 s for that. */
    public CompletableFuture<Void> awaitReplay() {
        return CompletableFuture.allOf(
                shards.stream().map(shard -> shard.getReplayCompletion()).toArray(CompletableFuture<?>[]::new));
    }

    /** Completes once the node should accept clients: after the replay and, in a loaded cluster, the first half of its warm-up. */
    public CompletableFuture<Void> awaitClientReadiness() {
        return CompletableFuture.allOf(shards.stream()
                .map(shard -> shard.getLifecycle().getClientReadiness())
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Announces a clean shutdown, and moves the leadership of all ranges to other nodes. It completes within about a second. */
    public CompletableFuture<Void> handOverLeadership() {
        return this.<Boolean>callShards((shard, future) -> {
                    shard.announceStop();
                    awaitHandover(shard, future, MAX_HANDOVER_POLLS);
                })
                .thenApply(_ -> null);
    }

    /** Waits, after {@link #handOverLeadership}, as {@link PlannedStop} describes. Returns the number of Raft groups that are unsafe at its timeout. */
    public CompletableFuture<Integer> awaitSafeStop() {
        return this.<Integer>callShards((shard, future) -> shard.awaitSafeStop(future::complete))
                .thenApply(counts -> counts.stream().mapToInt(Integer::intValue).sum());
    }

    /** Stores a checkpoint of each idle base replica, so that the next start needs none of its change log. */
    public CompletableFuture<Void> storeCheckpoints() {
        return this.<Boolean>callShards(
                        (shard, future) -> shard.getReplicas().storeCheckpoints(() -> future.complete(true)))
                .thenApply(_ -> null);
    }

    /** Flushes both stores. */
    public CompletableFuture<Void> flushStores() {
        return callShards(Node::flushShard).thenApply(_ -> null);
    }

    private static void flushShard(Shard shard, CompletableFuture<Boolean> future) {
        Runnable flushViewStore = () -> shard.getViews().flushStore(() -> future.complete(true));
        shard.getReplicas().getFlusher().flushStore(flushViewStore);
    }

    private static void awaitHandover(Shard shard, CompletableFuture<Boolean> future, int remainingPollCount) {
        List<RaftGroup> groups = shard.getReplicas().listMembers().stream()
                .map(RangeMember::getRaftGroup)
                .toList();
        groups.forEach(group -> group.setEligibleForLeadership(false));
        boolean hasSuccessor = !shard.getTransport().getReachablePeers().isEmpty();
        if (remainingPollCount == 0 || !hasSuccessor || groups.stream().noneMatch(RaftGroup::isLeader)) {
            future.complete(true);
        } else {
            shard.getLoop().schedule(HANDOVER_POLL_NANOS, () -> awaitHandover(shard, future, remainingPollCount - 1));
        }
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
