package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.fail;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.rangeview.cluster.ClusterIdentity;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.Member;
import io.rangeview.cluster.MemberState;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.RangePlacement;
import io.rangeview.cluster.ReplicaLayout;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.cluster.role.Role;
import io.rangeview.runtime.netty.SocketProvider;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/**
 * CQL servers on free loopback ports, over one {@link FakeDatabase}. Node ids count from 1. The schema starts with the
 * table {@code shop.items (id int, position int, name text, payload blob, PRIMARY KEY (id, position))}.
 */
final class TestCluster implements AutoCloseable {
    static final int RANGE_COUNT = 64;
    private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);

    final FakeDatabase database;
    String localSite = "datacenter1";
    private final UnaryOperator<CqlServerOptions> configuration;
    private final SocketProvider sockets;
    private final EventLoopGroup loopGroup;
    private final List<EventLoop> loops;
    private final Map<Long, CqlServer> servers = new HashMap<>();
    private final Map<Long, InetSocketAddress> addresses = new HashMap<>();

    TestCluster(int nodeCount) {
        this(nodeCount, UnaryOperator.identity());
    }

    TestCluster(int nodeCount, UnaryOperator<CqlServerOptions> configuration) {
        this(nodeCount, configuration, SocketProvider.createPortable());
    }

    TestCluster(int nodeCount, UnaryOperator<CqlServerOptions> configuration, SocketProvider sockets) {
        this.configuration = configuration;
        this.sockets = sockets;
        loopGroup = new MultiThreadIoEventLoopGroup(2, sockets.ioHandlerFactory());
        loops = List.of(loopGroup.next(), loopGroup.next());
        ClusterIdentity identity = new ClusterIdentity(UUID.randomUUID(), "test", RANGE_COUNT, 2, nodeCount);
        database = new FakeDatabase(ClusterMetadata.createEmpty(identity).withSchema(createSchema()));
        List<Member> members = new ArrayList<>();
        for (long nodeId = 1; nodeId <= nodeCount; nodeId++) {
            startServer(nodeId);
            members.add(createMember(nodeId, getAddress(nodeId)));
        }
        setTopology(members, placeRangesRandomly(members));
    }

    /** Starts a server, on its earlier address if it had one. It does not change the metadata. */
    void startServer(long nodeId) {
        InetSocketAddress address = addresses.getOrDefault(nodeId, new InetSocketAddress("127.0.0.1", 0));
        CqlServerOptions options = configuration.apply(CqlServerOptions.createDefault(address));
        CqlServer server =
                new CqlServer(database.createNodeView(nodeId), loops, sockets.serverChannelFactory(), options);
        servers.put(nodeId, server);
        try {
            addresses.put(nodeId, server.start());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    CqlServer getServer(long nodeId) {
        return servers.get(nodeId);
    }

    InetSocketAddress getAddress(long nodeId) {
        return addresses.get(nodeId);
    }

    static Member createMember(long nodeId, InetSocketAddress address) {
        int port = address.getPort();
        NodeInfo info = new NodeInfo(nodeId, "rack" + nodeId % 3, "machine", "127.0.0.1", port ^ 1, port, 0);
        return new Member(info, (int) nodeId, MemberState.ACTIVE);
    }

    void setTopology(List<Member> members, List<RangePlacement> ranges) {
        database.updateMetadata(metadata -> copyMetadata(metadata, members, ranges, metadata.roles()));
    }

    void setRoles(List<Role> roles) {
        database.updateMetadata(metadata -> copyMetadata(metadata, metadata.members(), metadata.ranges(), roles));
    }

    /** Returns a builder with the driver's defaults, apart from delays and timeouts. */
    CqlSessionBuilder createSessionBuilder() {
        return createSessionBuilder("none");
    }

    CqlSessionBuilder createSessionBuilder(String compression) {
        return createSessionBuilder(compression, null);
    }

    /** Without a {@code protocolVersion}, the driver negotiates one. */
    CqlSessionBuilder createSessionBuilder(String compression, String protocolVersion) {
        DriverConfigLoader driverConfiguration = DriverConfigLoader.programmaticBuilder()
                .withString(DefaultDriverOption.PROTOCOL_VERSION, protocolVersion)
                .withString(DefaultDriverOption.PROTOCOL_COMPRESSION, compression)
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, WAIT_TIMEOUT)
                .withDuration(DefaultDriverOption.METADATA_SCHEMA_REQUEST_TIMEOUT, WAIT_TIMEOUT)
                .withDuration(DefaultDriverOption.METADATA_SCHEMA_WINDOW, Duration.ofMillis(10))
                .withDuration(DefaultDriverOption.METADATA_TOPOLOGY_WINDOW, Duration.ofMillis(10))
                .withDuration(DefaultDriverOption.RECONNECTION_BASE_DELAY, Duration.ofMillis(50))
                .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .build();
        return CqlSession.builder()
                .addContactPoint(getAddress(1))
                .withLocalDatacenter(localSite)
                .withConfigLoader(driverConfiguration);
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > WAIT_TIMEOUT.toNanos()) {
                fail("timed out waiting until " + description);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
    }

    @Override
    public void close() {
        servers.values().forEach(CqlServer::close);
        loopGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static ClusterMetadata copyMetadata(
            ClusterMetadata metadata, List<Member> members, List<RangePlacement> ranges, List<Role> roles) {
        return new ClusterMetadata(
                metadata.version() + 1,
                metadata.identity(),
                members,
                ranges,
                metadata.schema(),
                List.of(),
                roles,
                List.of(),
                JobTotals.ZERO);
    }

    /** Ignores racks, which is the hardest case for a driver's replica computation. */
    private static List<RangePlacement> placeRangesRandomly(List<Member> members) {
        Random random = new Random(1);
        List<RangePlacement> ranges = new ArrayList<>();
        for (int range = 0; range < RANGE_COUNT; range++) {
            List<Long> nodeIds =
                    new ArrayList<>(members.stream().map(Member::getId).toList());
            Collections.shuffle(nodeIds, random);
            List<Long> replicas =
                    nodeIds.subList(0, Math.min(nodeIds.size(), ReplicaLayout.THREE_REPLICAS.replicaCount()));
            ranges.add(new RangePlacement(1, 0, replicas, replicas, null, replicas.get(range % replicas.size())));
        }
        return ranges;
    }

    private static Schema createSchema() {
        Table items = new Table(
                1,
                "shop",
                "items",
                List.of(new Column(0, "id", ScalarType.INT, ColumnKind.PARTITION_KEY, false)),
                List.of(new Column(1, "position", ScalarType.INT, ColumnKind.CLUSTERING, false)),
                List.of(
                        new Column(2, "name", ScalarType.TEXT, ColumnKind.REGULAR, false),
                        new Column(3, "payload", ScalarType.BLOB, ColumnKind.REGULAR, false)),
                Map.of(),
                null);
        Keyspace keyspace = new Keyspace("shop", Map.of("class", "SimpleStrategy", "replication_factor", "1"), true);
        return Schema.EMPTY.withContent(List.of(keyspace), List.of(items));
    }
}
