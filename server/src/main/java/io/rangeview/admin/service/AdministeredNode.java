package io.rangeview.admin.service;

import io.rangeview.admin.CqlStatistics;
import io.rangeview.admin.DiskStatistics;
import io.rangeview.admin.NodeDescription;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.cluster.MetadataService;
import io.rangeview.coordinator.Database;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.metrics.TableLatencies;
import io.rangeview.node.NodeStatus;
import io.rangeview.runtime.StageTimes;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.replica.SurvivorCheck;
import io.rangeview.transport.netty.TrafficFilter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What the admin API needs from the node that it runs on. Thread-safe. */
public interface AdministeredNode {
    NodeDescription describeNode();

    MetadataService getMetadataService();

    Database getDatabase();

    CompletableFuture<NodeStatus> getLocalStatus();

    CompletableFuture<Map<Integer, TableLatencies>> getLatenciesByTableId();

    /** Returns the status of each node that answers in time, this one included, by node id. */
    CompletableFuture<Map<Long, NodeStatus>> collectStatuses();

    /** See {@link StatusExchange#probeDisks}. */
    CompletableFuture<Set<Long>> probeDisks();

    /** See {@link StatusExchange#pollSurvivorChecks}. */
    CompletableFuture<Map<Integer, SurvivorCheck.Result>> pollSurvivorChecks(Map<Integer, Long> survivorIdsByRange);

    /** Returns whether this node currently hears from {@code nodeId}, which may be its own id, and that node has replayed its log. */
    boolean isReachable(long nodeId);

    /** Returns whether {@code nodeId}, which may be this node's id, has started under load and does not take all its work yet. */
    boolean isWarmingUp(long nodeId);

    /** Tells all reachable nodes that none of them runs on an old copy of its disk. */
    void confirmDisks();

    CqlStatistics getCqlStatistics();

    MemoryAccounts getMemoryAccounts();

    DiskStatistics getDiskStatistics();

    /** Returns the times of each event loop. */
    List<StageTimes> listStageTimes();

    FaultInjector getFaultInjector();

    BackupStorage getBackupStorage();

    CompletableFuture<Void> setTrafficFilter(TrafficFilter filter);

    CompletableFuture<Void> flushStores();
}
