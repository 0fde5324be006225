package io.rangeview.server;

import io.rangeview.admin.NodeDescription;
import io.rangeview.admin.service.AdministeredNode;
import io.rangeview.admin.service.StatusExchange;
import io.rangeview.cluster.MetadataService;
import io.rangeview.node.Node;
import io.rangeview.node.NodeStatus;
import io.rangeview.server.directory.NodeIdentity;
import io.rangeview.table.FaultInjector;
import io.rangeview.transport.netty.InternodeServer;
import io.rangeview.transport.netty.TrafficFilter;
import java.net.InetAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Presents the parts of a running node to the admin API. */
final class AdministeredNodeAdapter implements AdministeredNode {
    private final NodeIdentity identity;
    private final InetAddress address;
    private final Node node;
    private final StatusExchange statusExchange;
    private final InternodeServer internodeServer;
    private volatile boolean isServing;

    AdministeredNodeAdapter(
            NodeIdentity identity,
            InetAddress address,
            Node node,
            StatusExchange statusExchange,
            InternodeServer internodeServer) {
        this.identity = identity;
        this.address = address;
        this.node = node;
        this.statusExchange = statusExchange;
        this.internodeServer = internodeServer;
    }

    void setServing(boolean newIsServing) {
        isServing = newIsServing;
    }

    @Override
    public NodeDescription describeNode() {
        return new NodeDescription(
                identity.nodeId(),
                identity.clusterId().toString(),
                address.getHostAddress(),
                ProcessHandle.current().pid(),
                isServing);
    }

    @Override
    public MetadataService getMetadataService() {
        return node.getMetadataService();
    }

    @Override
    public CompletableFuture<NodeStatus> getLocalStatus() {
        return node.getLocalStatus();
    }

    @Override
    public CompletableFuture<Map<Long, NodeStatus>> collectStatuses() {
        return statusExchange.collectStatuses();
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
}
