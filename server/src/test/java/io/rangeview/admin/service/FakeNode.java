package io.rangeview.admin.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rangeview.admin.CqlStatistics;
import io.rangeview.admin.DiskStatistics;
import io.rangeview.admin.NodeDescription;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.CommandResult;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleHistory;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.coordinator.Database;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.metrics.LatencyHistogram;
import io.rangeview.metrics.TableLatencies;
import io.rangeview.metrics.ViewLag;
import io.rangeview.node.NodeStatus;
import io.rangeview.node.PartitionReport;
import io.rangeview.replication.QuorumStatus;
import io.rangeview.runtime.Stage;
import io.rangeview.runtime.StageTimes;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.ViewDefinition;
import io.rangeview.server.backup.LocationStorage;
import io.rangeview.storage.CacheUsage;
import io.rangeview.storage.StoreStatistics;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.replica.SurvivorCheck;
import io.rangeview.transport.netty.TrafficFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Node 1 of a healthy cluster with nodes 1 to 3, two ranges that node 1 leads, and the view {@code ks.by_driver}. */
final class FakeNode implements AdministeredNode, MetadataService {
    volatile long warmingNodeId;
    volatile long hungDiskNodeId;
    volatile List<Long> replayingNodeIds = List.of();
    static final int VIEW_ID = 2;
    static final ClusterIdentity IDENTITY = new ClusterIdentity(new UUID(1, 2), "test", 2, 1, 3);

    final List<Member> members = new CopyOnWriteArrayList<>();
    final List<Role> roles = new CopyOnWriteArrayList<>();
    final List<MetadataCommand> commands = new CopyOnWriteArrayList<>();
    final Map<Long, NodeStatus> statuses = new ConcurrentSkipListMap<>();
    volatile List<Long> replicas = List.of(1L, 2L, 3L);
    volatile List<Long> witnesses = List.of();
    Map<Integer, SurvivorCheck.Result> checkResultsByRange = Map.of();
    volatile ClusterMetadata metadataOverride;
    volatile List<String> omittedRows = List.of();
    volatile boolean isServing = true;
    volatile boolean hasMetadataLeader = true;
    volatile boolean areRolesConfirmed = true;
    volatile String refusal = "";
    volatile TrafficFilter filter = TrafficFilter.NONE;

    /** The node is frozen until this completes. */
    volatile CompletableFuture<Void> resumption = completedFuture(null);

    private final FaultInjector faultInjector = new FaultInjector();

    FakeNode() {
        for (long nodeId : replicas) {
            addMember(nodeId, "127.0.0." + nodeId);
            setStatus(nodeId, true, 1, List.of(0, 1));
        }
    }

    void addMember(long nodeId, String address) {
        addMember(nodeId, address, 7000);
    }

    void addMember(long nodeId, String address, int internodePort) {
        NodeInfo info = new NodeInfo(nodeId, "rack" + nodeId, address, address, internodePort, 9042, 7180);
        members.add(new Member(info, (int) nodeId, MemberState.ACTIVE));
    }

    /** Adds {@code ks.view1} and further views, which no node reports. */
    void addViews(int viewCount) {
        Schema schema = getMetadata().schema();
        Table view = schema.findTable(VIEW_ID);
        for (int number = 1; number <= viewCount; number++) {
            schema = schema.withTable(new Table(
                    VIEW_ID + number,
                    "ks",
                    "view" + number,
                    view.partitionKey(),
                    List.of(),
                    List.of(),
                    Map.of(),
                    view.view()));
        }
        metadataOverride = getMetadata().withSchema(schema);
    }

    void reportOmittedRow(String key) {
        omittedRows = List.of(key);
        setStatus(1, true, 1, List.of(0, 1));
    }

    void setStatus(long nodeId, boolean isReplicaServing, long leaderId, List<Integer> readableRanges) {
        List<NodeStatus.Replica> reportedReplicas = List.of(
                new NodeStatus.Replica(0, true, false, 1, 5, 5),
                new NodeStatus.Replica(1, isReplicaServing, !isReplicaServing, leaderId, 5, 5));
        NodeStatus.View view = new NodeStatus.View(
                VIEW_ID,
                2,
                readableRanges,
                10 * nodeId,
                2,
                readableRanges.size(),
                omittedRows,
                List.of(),
                0,
                ViewLag.EMPTY);
        statuses.put(nodeId, createStatus(nodeId, reportedReplicas, List.of(view)));
    }

    static NodeStatus createStatus(long nodeId, List<NodeStatus.Replica> replicas, List<NodeStatus.View> views) {
        return createStatus(nodeId, replicas, List.of(), views);
    }

    static NodeStatus createStatus(
            long nodeId, List<NodeStatus.Replica> replicas, List<QuorumStatus> quorums, List<NodeStatus.View> views) {
        return new NodeStatus(
                nodeId,
                1,
                replicas,
                quorums,
                views,
                Map.of(),
                Map.of(),
                PartitionReport.EMPTY,
                0,
                0,
                NodeStatus.ClockState.EXACT,
                true,
                NodeStatus.ProcessState.UNKNOWN,
                List.of(),
                false,
                Map.of(),
                List.of(),
                NodeStatus.MaintenanceState.UNKNOWN);
    }

    @Override
    public RoleSnapshot getRoles() {
        return new RoleSnapshot(getMetadata().roles(), areRolesConfirmed);
    }

    @Override
    public ClusterMetadata getMetadata() {
        if (metadataOverride != null) {
            return metadataOverride;
        }
        List<Column> key = List.of(new Column(1, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false));
        ViewDefinition definition = new ViewDefinition(1, List.of(), "id IS NOT NULL", true, 8_000);
        Schema schema = Schema.EMPTY
                .withTable(new Table(1, "ks", "shipments", key, List.of(), List.of(), Map.of(), null))
                .withTable(new Table(VIEW_ID, "ks", "by_driver", key, List.of(), List.of(), Map.of(), definition));
        RangePlacement placement =
                new RangePlacement(1, 1, replicas, witnesses, replicas, null, replicas.getFirst(), false);
        List<Job> jobs = new ArrayList<>();
        for (MetadataCommand command : commands) {
            if (command instanceof MetadataCommand.StartJob(var specification)) {
                jobs.add(new Job(
                        jobs.size() + 1,
                        specification,
                        false,
                        JobState.QUEUED,
                        0,
                        Map.of(),
                        1,
                        0,
                        JobTotals.ZERO,
                        null));
            }
        }
        return new ClusterMetadata(
                1, IDENTITY, members, List.of(placement, placement), schema, jobs, roles, List.of(), JobTotals.ZERO);
    }

    @Override
    public void addListener(Executor executor, Consumer<ClusterMetadata> listener) {
        executor.execute(() -> listener.accept(getMetadata()));
    }

    @Override
    public CompletableFuture<CommandResult> submit(MetadataCommand command) {
        if (!refusal.isEmpty()) {
            return completedFuture(CommandResult.createRefusal(refusal));
        }
        commands.add(command);
        return completedFuture(new CommandResult(true, "", getMetadata().jobs().size()));
    }

    @Override
    public CompletableFuture<RoleHistory.Snapshot> readRoleHistory() {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<ClusterMetadata> readLatest() {
        return hasMetadataLeader
                ? completedFuture(getMetadata())
                : CompletableFuture.failedFuture(new TimeoutException());
    }

    @Override
    public NodeDescription describeNode() {
        return new NodeDescription(1, IDENTITY.clusterId().toString(), "127.0.0.1", 1, isServing);
    }

    @Override
    public MetadataService getMetadataService() {
        return this;
    }

    @Override
    public CompletableFuture<NodeStatus> getLocalStatus() {
        return resumption.thenApply(_ -> statuses.get(1L));
    }

    @Override
    public CompletableFuture<Map<Integer, TableLatencies>> getLatenciesByTableId() {
        LatencyHistogram.Recorder reads = new LatencyHistogram.Recorder();
        reads.recordLatency(1_000_000);
        TableLatencies latencies = new TableLatencies(LatencyHistogram.EMPTY, reads.toHistogram());
        int droppedTableId = 99;
        return completedFuture(Map.of(VIEW_ID, latencies, droppedTableId, latencies));
    }

    @Override
    public CompletableFuture<Map<Integer, SurvivorCheck.Result>> pollSurvivorChecks(
            Map<Integer, Long> survivorIdsByRange) {
        return CompletableFuture.completedFuture(checkResultsByRange);
    }

    @Override
    public CompletableFuture<Map<Long, NodeStatus>> collectStatuses() {
        return resumption.thenApply(_ -> new TreeMap<>(statuses));
    }

    @Override
    public boolean isWarmingUp(long nodeId) {
        return nodeId == warmingNodeId;
    }

    @Override
    public CompletableFuture<Set<Long>> probeDisks() {
        return completedFuture(statuses.keySet().stream()
                .filter(nodeId -> nodeId != hungDiskNodeId)
                .collect(Collectors.toSet()));
    }

    @Override
    public boolean isReachable(long nodeId) {
        return statuses.containsKey(nodeId) && !replayingNodeIds.contains(nodeId);
    }

    @Override
    public MemoryAccounts getMemoryAccounts() {
        return new MemoryAccounts(1 << 20, 1);
    }

    @Override
    public CqlStatistics getCqlStatistics() {
        return CqlStatistics.CLOSED;
    }

    @Override
    public List<StageTimes> listStageTimes() {
        var times = new StageTimes();
        times.recordRun(Stage.WRITE_COMMIT, 1_500_000_000);
        return List.of(times, times);
    }

    @Override
    public DiskStatistics getDiskStatistics() {
        return new DiskStatistics(
                LatencyHistogram.EMPTY,
                new StoreStatistics(0, 0, 0, 0, 0, new CacheUsage(0, 0, 0), new CacheUsage(0, 0, 0)));
    }

    @Override
    public BackupStorage getBackupStorage() {
        return new LocationStorage(Map.of());
    }

    @Override
    public FaultInjector getFaultInjector() {
        return faultInjector;
    }

    @Override
    public CompletableFuture<Void> setTrafficFilter(TrafficFilter newFilter) {
        filter = newFilter;
        return completedFuture(null);
    }

    @Override
    public void confirmDisks() {}

    @Override
    public CompletableFuture<Void> flushStores() {
        return completedFuture(null);
    }

    @Override
    public Database getDatabase() {
        throw new UnsupportedOperationException();
    }
}
