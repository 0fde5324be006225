package io.rangeview.server;

import io.rangeview.admin.CqlStatistics;
import io.rangeview.admin.DiskStatistics;
import io.rangeview.admin.NodeDescription;
import io.rangeview.admin.service.AdministeredNode;
import io.rangeview.admin.service.StatusExchange;
import io.rangeview.backup.format.BackupStorage;
import io.rangeview.cluster.MetadataService;
import io.rangeview.coordinator.Database;
import io.rangeview.flow.NodePhase;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.metrics.TableLatencies;
import io.rangeview.node.Node;
import io.rangeview.node.NodeStatus;
import io.rangeview.protocol.CqlServer;
import io.rangeview.runtime.StageTimes;
import io.rangeview.server.directory.NodeIdentity;
import io.rangeview.table.FaultInjector;
import io.rangeview.table.replica.SurvivorCheck;
import io.rangeview.transport.netty.InternodeServer;
import io.rangeview.transport.netty.TrafficFilter;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Presents the parts of a running node to the admin API. */
final class AdministeredNodeAdapter implements AdministeredNode {
    private final NodeIdentity identity;
    private final InetAddress address;
    private final Node node;
    private final NodeStorage storage;
    private final Supplier<CompletableFuture<NodeStatus>> localStatusSupplier;
    private final StatusExchange statusExchange;
    private final InternodeServer internodeServer;
    private final List<StageTimes> stageTimes;
    private volatile @Nullable CqlServer cqlServer;

    AdministeredNodeAdapter(
            NodeIdentity identity,
            InetAddress address,
            Node node,
            NodeStorage storage,
            Supplier<CompletableFuture<NodeStatus>> localStatusSupplier,
            StatusExchange statusExchange,
            InternodeServer internodeServer,
            List<StageTimes> stageTimes) {
        this.stageTimes = stageTimes;
        this.identity = identity;
        this.address = address;
        this.node = node;
        this.storage = storage;
        this.localStatusSupplier = localStatusSupplier;
        this.statusExchange = statusExchange;
        this.internodeServer = internodeServer;
    }

    /** {@code server} is null while the node does not serve CQL. */
    void setCqlServer(@Nullable CqlServer server) {
        cqlServer = server;
    }

    @Override
    public NodeDescription describeNode() {
        return new NodeDescription(
                identity.nodeId(),
                identity.clusterId().toString(),
                address.getHostAddress(),
                ProcessHandle.current().pid(),
                cqlServer != null);
    }

    @Override
    public MetadataService getMetadataService() {
        return node.getMetadataService();
    }

    @Override
    public CompletableFuture<NodeStatus> getLocalStatus() {
        return localStatusSupplier.get();
    }

    @Override
    public CompletableFuture<Map<Integer, TableLatencies>> getLatenciesByTableId() {
        return node.getLatenciesByTableId();
    }

    @Override
    public CompletableFuture<Map<Integer, SurvivorCheck.Result>> pollSurvivorChecks(
            Map<Integer, Long> survivorIdsByRange) {
        return statusExchange.pollSurvivorChecks(survivorIdsByRange);
    }

    @Override
    public CompletableFuture<Map<Long, NodeStatus>> collectStatuses() {
        return statusExchange.collectStatuses();
    }

    @Override
    public CompletableFuture<Set<Long>> probeDisks() {
        return statusExchange.probeDisks();
    }

    @Override
    public boolean isReachable(long nodeId) {
        return node.getDatabase().isReachable(nodeId);
    }

    @Override
    public boolean isWarmingUp(long nodeId) {
        return node.getDatabase().getPhase(nodeId) == NodePhase.WARMING_UP;
    }

    @Override
    public void confirmDisks() {
        node.getMetadataService().confirmDisks();
    }

    @Override
    public MemoryAccounts getMemoryAccounts() {
        return node.getDatabase().getMemoryAccounts();
    }

    @Override
    public CqlStatistics getCqlStatistics() {
        CqlServer server = cqlServer;
        return server == null
                ? CqlStatistics.CLOSED
                : new CqlStatistics(
                        server.getConnectionCount(), server.getInFlightRequestCount(), server.getErrorCounts());
    }

    @Override
    public List<StageTimes> listStageTimes() {
        return stageTimes;
    }

    @Override
    public DiskStatistics getDiskStatistics() {
        return storage.getStatistics();
    }

    @Override
    public BackupStorage getBackupStorage() {
        return node.getBackupStorage();
    }

    @Override
    public FaultInjector getFaultInjector() {
        return node.getFaultInjector();
    }

    @Override
    public CompletableFuture<Void> setTrafficFilter(TrafficFilter filter) {
        return internodeServer.setFilter(filter);
    }

    @Override
    public CompletableFuture<Void> flushStores() {
        return node.flushStores();
    }

    @Override
    public Database getDatabase() {
        return node.getDatabase();
    }
}
