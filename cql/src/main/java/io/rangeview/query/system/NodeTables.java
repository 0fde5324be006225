package io.rangeview.query.system;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.coordinator.Database;
import io.rangeview.query.api.VirtualTable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * The tables {@code system.local}, {@code system.peers} and {@code system.peers_v2}.
 *
 * <p>Every row has the local node's schema version, so a driver's wait for schema agreement ends at once, whichever
 * nodes are down. That is safe because a schema change is committed before it is acknowledged, and a node that lacks a
 * statement's table refreshes its metadata before it refuses.
 */
final class NodeTables {
    private static final String KEYSPACE = "system";

    private static final String PARTITIONER = "org.apache.cassandra.dht.Murmur3Partitioner";

    private final Database database;
    private final InetSocketAddress bindAddress;

    NodeTables(Database database, InetSocketAddress bindAddress) {
        this.database = database;
        this.bindAddress = bindAddress;
    }

    List<VirtualTable> createTables() {
        return List.of(
                defineNodeTable("local")
                        .addPartitionKey("text", "key")
                        .addRegular("text", "bootstrapped", "cluster_name", "cql_version", "native_protocol_version")
                        .addRegular("text", "partitioner")
                        .addRegular("inet", "broadcast_address", "listen_address", "rpc_address")
                        .addRegular("int", "broadcast_port", "listen_port", "rpc_port")
                        .buildTable(new NodeRowCache(database::getMetadata, this::readLocalRow)::getRows),
                defineNodeTable("peers")
                        .addPartitionKey("inet", "peer")
                        .addRegular("inet", "preferred_ip", "rpc_address")
                        .buildTable(
                                new NodeRowCache(database::getMetadata, metadata -> readPeerRows(metadata, false))
                                        ::getRows),
                defineNodeTable("peers_v2")
                        .addPartitionKey("inet", "peer")
                        .addClustering("int", "peer_port")
                        .addRegular("inet", "native_address", "preferred_ip")
                        .addRegular("int", "native_port", "preferred_port")
                        .buildTable(
                                new NodeRowCache(database::getMetadata, metadata -> readPeerRows(metadata, true))
                                        ::getRows));
    }

    private static SystemTableBuilder defineNodeTable(String name) {
        return new SystemTableBuilder(KEYSPACE, name)
                .addRegular("text", "data_center", "rack", "release_version")
                .addRegular("uuid", "host_id", "schema_version")
                .addRegular("set<text>", "tokens");
    }

    private List<SystemRow> readLocalRow(ClusterMetadata metadata) {
        AdvertisedNode node = findLocalNode(AdvertisedNode.listNodes(metadata));
        InetAddress address = node.cqlAddress().getAddress();
        int internodePort = node.getNewestMember().info().internodePort();
        return List.of(describeNode(metadata, new AdvertisedTokens(metadata), node)
                .putText("key", "local")
                .putText("bootstrapped", metadata.ranges().isEmpty() ? "IN_PROGRESS" : "COMPLETED")
                .putText("cluster_name", metadata.identity().clusterName())
                .putText("cql_version", SystemTables.CQL_VERSION)
                .putText("native_protocol_version", "5")
                .putText("partitioner", PARTITIONER)
                .putAddress("broadcast_address", address)
                .putInt("broadcast_port", internodePort)
                .putAddress("listen_address", address)
                .putInt("listen_port", internodePort)
                .putAddress("rpc_address", address)
                .putInt("rpc_port", node.cqlAddress().getPort()));
    }

    private List<SystemRow> readPeerRows(ClusterMetadata metadata, boolean hasPorts) {
        List<AdvertisedNode> nodes = AdvertisedNode.listNodes(metadata);
        InetSocketAddress localAddress = findLocalNode(nodes).cqlAddress();
        AdvertisedTokens tokens = new AdvertisedTokens(metadata);
        List<SystemRow> rows = new ArrayList<>();
        for (AdvertisedNode node : nodes) {
            if (node.cqlAddress().equals(localAddress)) {
                continue;
            }
            InetAddress address = node.cqlAddress().getAddress();
            SystemRow row = describeNode(metadata, tokens, node).putAddress("peer", address);
            if (hasPorts) {
                row.putInt("peer_port", node.getNewestMember().info().internodePort())
                        .putAddress("native_address", address)
                        .putInt("native_port", node.cqlAddress().getPort());
            } else {
                row.putAddress("rpc_address", address);
            }
            rows.add(row);
        }
        return rows;
    }

    private AdvertisedNode findLocalNode(List<AdvertisedNode> nodes) {
        return nodes.stream()
                .filter(node -> node.hasMember(database.getLocalNodeId()))
                .findFirst()
                .orElseGet(this::createUnjoinedNode);
    }

    private AdvertisedNode createUnjoinedNode() {
        String address = bindAddress.getAddress().getHostAddress();
        NodeInfo info = new NodeInfo(database.getLocalNodeId(), "unknown", "", address, 0, bindAddress.getPort(), 0);
        return new AdvertisedNode(bindAddress, List.of(new Member(info, 0, MemberState.ACTIVE)));
    }

    private static SystemRow describeNode(ClusterMetadata metadata, AdvertisedTokens tokens, AdvertisedNode node) {
        UUID clusterId = metadata.identity().clusterId();
        String schemaName = clusterId + " schema " + metadata.schema().version();
        return new SystemRow()
                .putText("data_center", node.getNewestMember().info().site())
                .putText("rack", node.getNewestMember().info().rack())
                .putText("release_version", SystemTables.RELEASE_VERSION)
                .putUuid("host_id", node.computeHostId(clusterId))
                .putUuid("schema_version", UUID.nameUUIDFromBytes(schemaName.getBytes(StandardCharsets.UTF_8)))
                .putTextSet("tokens", tokens.getTokens(node));
    }
}
