package io.rangeview.protocol;

import static io.rangeview.protocol.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultProtocolVersion;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.NodeState;
import com.datastax.oss.driver.api.core.metadata.TokenMap;
import com.datastax.oss.driver.api.core.metadata.schema.ClusteringOrder;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.ViewMetadata;
import com.datastax.oss.driver.api.core.type.DataTypes;
import com.datastax.oss.protocol.internal.ProtocolConstants.EventType;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.response.event.StatusChangeEvent;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.LeaveCause;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What the stock Java driver learns about nodes, tokens and the schema. */
class DriverMetadataTest {
    private static final int NODE_COUNT = 5;
    private static final int KEY_COUNT = 1000;

    @AutoClose
    private final TestCluster cluster = new TestCluster(NODE_COUNT);

    @Test
    void computesExactlyTheReplicasOfEachRangeWithThePreferredLeaderFirst() {
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            assertThat(session.getContext().getProtocolVersion()).isEqualTo(DefaultProtocolVersion.V5);
            assertThat(session.getMetadata().getNodes()).hasSize(NODE_COUNT);
            assertTokenMapMatchesRangeMap(session);
        }
    }

    @Test
    void routesPreparedWritesToReplicas() {
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            PreparedStatement insert = session.prepare("INSERT INTO shop.items (position, id) VALUES (?, ?)");
            for (int key = 0; key < 100; key++) {
                session.execute(insert.bind(0, key));
                assertThat(getPlacement(cluster, key).replicas())
                        .contains(cluster.database.writes.getLast().nodeId());
            }
        }
    }

    @Test
    void routesPreparedWritesToThePreferredLeaderWithLeaderRouting() {
        try (TestCluster routedCluster = new TestCluster(NODE_COUNT, options -> options.withLeaderRouting(true));
                CqlSession session = routedCluster.createSessionBuilder().build()) {
            PreparedStatement insert = session.prepare("INSERT INTO shop.items (position, id) VALUES (?, ?)");
            for (int key = 0; key < 100; key++) {
                session.execute(insert.bind(0, key));
                assertThat(routedCluster.database.writes.getLast().nodeId())
                        .isEqualTo(getPlacement(routedCluster, key).preferredLeaderId());
            }
        }
    }

    @Test
    void describesTablesAndViews() {
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            session.execute("CREATE TABLE shop.orders (region text, day date, id uuid, total decimal,"
                    + " PRIMARY KEY ((region, day), id)) WITH CLUSTERING ORDER BY (id DESC) AND comment = 'it''s'");
            session.execute("CREATE MATERIALIZED VIEW shop.by_name AS SELECT * FROM shop.items WHERE name IS NOT NULL"
                    + " AND id IS NOT NULL AND position IS NOT NULL PRIMARY KEY (name, id, position)");

            KeyspaceMetadata keyspace = getShopKeyspace(session);
            TableMetadata orders = keyspace.getTable("orders").orElseThrow();
            assertThat(orders.getPartitionKey())
                    .extracting(column -> column.getName().asInternal())
                    .containsExactly("region", "day");
            assertThat(orders.getClusteringColumns().values()).containsExactly(ClusteringOrder.DESC);
            assertThat(orders.getColumn("total").orElseThrow().getType()).isEqualTo(DataTypes.DECIMAL);
            assertThat(orders.describe(false)).contains("comment = 'it''s'").doesNotContain("COMPACT");
            ViewMetadata view = keyspace.getView("by_name").orElseThrow();
            assertThat(view.getBaseTable().asInternal()).isEqualTo("items");
            assertThat(view.includesAllColumns()).isTrue();
            assertThat(view.getWhereClause().orElseThrow()).contains("name IS NOT NULL");
        }
    }

    @Test
    void describesIndexesAndHidesTheirViews() {
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            session.execute("CREATE TABLE shop.tagged (id int PRIMARY KEY, code text, tags map<text, int>)");
            session.execute("CREATE INDEX ON shop.tagged (KEYS(tags))");
            session.execute("CREATE INDEX by_code ON shop.tagged (code) USING 'sai'");

            var indexes =
                    getShopKeyspace(session).getTable("tagged").orElseThrow().getIndexes();
            assertThat(indexes.values())
                    .extracting(index -> index.getName() + " " + index.getKind() + " " + index.getTarget() + " "
                            + index.getClassName().orElse("-"))
                    .containsExactly("by_code CUSTOM code sai", "tagged_tags_idx COMPOSITES keys(tags) -");
            assertThat(getShopKeyspace(session).getViewsOnTable(CqlIdentifier.fromCql("tagged")))
                    .isEmpty();

            session.execute("DROP INDEX shop.by_code");
            assertThat(getShopKeyspace(session).getTable("tagged").orElseThrow().getIndexes())
                    .hasSize(1);
            assertThat(session.execute("SELECT index_name FROM system.\"IndexInfo\" WHERE table_name = 'shop'"))
                    .extracting(row -> row.getString(0))
                    .containsExactly("tagged_tags_idx");
        }
    }

    @Test
    void reportsDeclaredOptionsAndDroppedColumns() {
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            session.execute(
                    "ALTER KEYSPACE shop WITH replication = {'class': 'SimpleStrategy'} AND durable_writes = false");
            session.execute("ALTER TABLE shop.items WITH compaction = {'class': 'LeveledCompactionStrategy'}");
            session.execute("ALTER TABLE shop.items DROP payload");

            assertThat(getShopKeyspace(session).isDurableWrites()).isFalse();
            assertThat(getShopKeyspace(session).describeWithChildren(false))
                    .contains("db.compaction.LeveledCompactionStrategy");
            assertThat(
                            session.execute(
                                    "SELECT JSON table_name, column_name, kind, type FROM system_schema.dropped_columns WHERE dropped_time > 0"))
                    .extracting(row -> row.getString(0))
                    .containsExactly(
                            "{\"table_name\": \"items\", \"column_name\": \"payload\", \"kind\": \"regular\", \"type\": \"blob\"}");
            assertThat(session.execute("SELECT keyspace_name FROM system_virtual_schema.keyspaces"))
                    .extracting(row -> row.getString(0))
                    .as("cqlsh needs this keyspace for LIST ROLES")
                    .contains("system_auth");
        }
    }

    @Test
    void learnsOfSchemaChangesByOtherClients() {
        try (CqlSession observer = cluster.createSessionBuilder().build();
                CqlSession author = cluster.createSessionBuilder().build()) {
            author.execute("CREATE TABLE shop.notes (id int PRIMARY KEY)");
            waitUntil(
                    "the table appears",
                    () -> getShopKeyspace(observer).getTable("notes").isPresent());
            author.execute("DROP KEYSPACE shop");
            waitUntil(
                    "the keyspace disappears",
                    () -> observer.getMetadata().getKeyspace("shop").isEmpty());
        }
    }

    @Test
    void readsASchemaChangeThatTheControlNodeHasNotSeenYet() {
        cluster.database.unseenSchema = cluster.database.getMetadata().schema().withTables(List.of());
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            assertThat(getShopKeyspace(session).getTables()).isEmpty();
        }
    }

    @Test
    void connectsAndAgreesOnTheSchemaWhileANodeAndTheMetadataGroupAreDown() {
        cluster.getServer(NODE_COUNT).close();
        cluster.database.isMetadataGroupDown = true;
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            assertThat(session.checkSchemaAgreement()).isTrue();
            assertThat(getShopKeyspace(session).getTable("items")).isPresent();
        }
    }

    @Test
    void followsTheAdditionAndRemovalOfANodeThatHoldsNoRange() {
        ClusterMetadata original = cluster.database.getMetadata();
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            long newNodeId = NODE_COUNT + 1;
            cluster.startServer(newNodeId);
            List<Member> members = new ArrayList<>(original.members());
            members.add(TestCluster.createMember(newNodeId, cluster.getAddress(newNodeId)));
            cluster.setTopology(members, original.ranges());
            waitUntil(
                    "the node is up",
                    () -> session.getMetadata()
                            .findNode(cluster.getAddress(newNodeId))
                            .filter(node -> node.getState() == NodeState.UP)
                            .isPresent());
            assertTokenMapMatchesRangeMap(session);

            cluster.setTopology(original.members(), original.ranges());
            waitUntil(
                    "the node is removed",
                    () -> session.getMetadata().getNodes().size() == NODE_COUNT);
        }
    }

    @Test
    void showsAReplacedMemberAndItsReplacementAsOneUnchangedHost() {
        List<UUID> originalHostIds;
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            originalHostIds = List.copyOf(session.getMetadata().getNodes().keySet());
        }
        ClusterMetadata original = cluster.database.getMetadata();
        List<Member> members = new ArrayList<>(original.members());
        members.set(1, members.get(1).withLeaveCause(LeaveCause.OPERATOR));
        members.add(TestCluster.createMember(99, cluster.getAddress(2)));
        cluster.setTopology(members, original.ranges());

        try (CqlSession session = cluster.createSessionBuilder().build()) {
            assertThat(session.execute("SELECT * FROM system.peers_v2").all()).hasSize(NODE_COUNT - 1);
            assertThat(session.getMetadata().getNodes().keySet()).containsExactlyInAnyOrderElementsOf(originalHostIds);
            assertTokenMapMatchesRangeMap(session);
        }
    }

    @Test
    void givesEveryNodeADistinctTokenBeforeTheRangeMapExists() {
        cluster.setTopology(cluster.database.getMetadata().members(), List.of());
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            assertThat(session.getMetadata().getTokenMap().orElseThrow().getTokenRanges())
                    .hasSize(NODE_COUNT);
        }
    }

    @Test
    void describesItselfBeforeItIsAMember() {
        cluster.setTopology(List.of(), List.of());
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            Row row = session.execute("SELECT bootstrapped FROM system.local").one();
            assertThat(row.getString(0)).isEqualTo("IN_PROGRESS");
        }
    }

    @Test
    void pushesStatusChangesOfPeers() throws IOException {
        try (RawClient client = RawClient.connectAndStart(cluster.getAddress(1))) {
            client.exchangeMessage(new Register(List.of(EventType.STATUS_CHANGE)));
            cluster.database.unreachableNodeIds.add(3L);
            StatusChangeEvent down = (StatusChangeEvent) client.readFrame().message;
            cluster.database.unreachableNodeIds.clear();
            StatusChangeEvent up = (StatusChangeEvent) client.readFrame().message;

            assertThat(List.of(down.changeType, up.changeType)).containsExactly("DOWN", "UP");
            assertThat(List.of(down.address, up.address)).containsOnly(cluster.getAddress(3));
        }
    }

    @Test
    void reportsNoPeerAsDownWhileItCanServeNoRange() {
        NodeStatusMonitor monitor = new NodeStatusMonitor(cluster.database.createNodeView(1));
        cluster.database.getMetadata().members().stream()
                .filter(member -> member.getId() != 1)
                .forEach(member -> cluster.database.unreachableNodeIds.add(member.getId()));
        assertThat(monitor.pollEvents()).isEmpty();

        cluster.database.unreachableNodeIds.clear();
        assertThat(monitor.pollEvents())
                .isNotEmpty()
                .allMatch(event -> ((StatusChangeEvent) event).changeType.equals("UP"));
    }

    private void assertTokenMapMatchesRangeMap(CqlSession session) {
        TokenMap tokenMap = session.getMetadata().getTokenMap().orElseThrow();
        for (int key = 0; key < KEY_COUNT; key++) {
            RangePlacement placement = getPlacement(cluster, key);
            List<SocketAddress> actual = new ArrayList<>();
            for (Node node : tokenMap.getReplicas("shop", ByteBuffer.wrap(Values.encodeInt(key)))) {
                actual.add(node.getEndPoint().resolve());
            }
            assertThat(actual)
                    .containsExactlyInAnyOrderElementsOf(placement.replicas().stream()
                            .map(cluster::getAddress)
                            .toList())
                    .startsWith(cluster.getAddress(placement.preferredLeaderId()));
        }
    }

    static RangePlacement getPlacement(TestCluster cluster, int key) {
        ClusterMetadata metadata = cluster.database.getMetadata();
        return metadata.ranges().get(metadata.getLayout().getRange(Tokens.computeToken(Values.encodeInt(key))));
    }

    private static KeyspaceMetadata getShopKeyspace(CqlSession session) {
        return session.getMetadata().getKeyspace("shop").orElseThrow();
    }
}
