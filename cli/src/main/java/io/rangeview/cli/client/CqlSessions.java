package io.rangeview.cli.client;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.ssl.ProgrammaticSslEngineFactory;
import com.datastax.oss.driver.api.core.ssl.SslEngineFactory;
import io.rangeview.admin.ClientCredentials;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens driver sessions for short-lived commands. */
public final class CqlSessions {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MAX_RECONNECTION_DELAY = Duration.ofSeconds(2);
    private static final int MAX_REQUESTS_PER_CONNECTION = 8192;

    private CqlSessions() {}

    /** The session loads no schema until asked, so opening it and executing DDL do not wait for a schema refresh. */
    public static CqlSession openSession(
            List<InetSocketAddress> contactPoints,
            @Nullable ClientCredentials credentials,
            Duration requestTimeout,
            @Nullable String applicationName) {
        return createBuilder(
                        contactPoints,
                        credentials,
                        /* verifiesAddress= */ true,
                        /* usesOtherSites= */ false,
                        requestTimeout,
                        applicationName)
                .build();
    }

    /** With {@code usesOtherSites}, requests go to other sites while no node of the contact points' site answers. */
    public static CqlSessionBuilder createBuilder(
            List<InetSocketAddress> contactPoints,
            @Nullable ClientCredentials credentials,
            boolean verifiesAddress,
            boolean usesOtherSites,
            Duration requestTimeout,
            @Nullable String applicationName) {
        DriverConfigLoader configuration = DriverConfigLoader.programmaticBuilder()
                .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                .withString(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, "DcInferringLoadBalancingPolicy")
                .withInt(DefaultDriverOption.LOAD_BALANCING_DC_FAILOVER_MAX_NODES_PER_REMOTE_DC, usesOtherSites ? 2 : 0)
                .withBoolean(
                        DefaultDriverOption.LOAD_BALANCING_DC_FAILOVER_ALLOW_FOR_LOCAL_CONSISTENCY_LEVELS,
                        usesOtherSites)
                .withString(DefaultDriverOption.REQUEST_CONSISTENCY, "LOCAL_QUORUM")
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, requestTimeout)
                .withDuration(DefaultDriverOption.CONNECTION_CONNECT_TIMEOUT, CONNECT_TIMEOUT)
                .withDuration(DefaultDriverOption.CONNECTION_INIT_QUERY_TIMEOUT, CONNECT_TIMEOUT)
                .withDuration(DefaultDriverOption.RECONNECTION_MAX_DELAY, MAX_RECONNECTION_DELAY)
                // Loading the native clock takes a quarter of a short command's time.
                .withBoolean(DefaultDriverOption.TIMESTAMP_GENERATOR_FORCE_JAVA_CLOCK, true)
                .withBoolean(DefaultDriverOption.METADATA_SCHEMA_ENABLED, false)
                .withInt(DefaultDriverOption.CONNECTION_MAX_REQUESTS, MAX_REQUESTS_PER_CONNECTION)
                .withInt(DefaultDriverOption.NETTY_IO_SIZE, 1)
                .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                .build();
        CqlSessionBuilder builder = CqlSession.builder()
                .withConfigLoader(configuration)
                .withApplicationName(applicationName)
                .addContactPoints(contactPoints);
        if (credentials != null) {
            builder = builder.withSslEngineFactory(createSslEngineFactory(credentials, verifiesAddress))
                    .withAuthCredentials(credentials.userName(), credentials.password());
        }
        return builder;
    }

    /** Every site of Rangeview gives the same answers. Another data centre of Cassandra can lack writes. */
    public static boolean canUseOtherSites(CqlSession session) {
        return session.getMetadata().getNodes().values().stream()
                                .map(Node::getDatacenter)
                                .distinct()
                                .count()
                        > 1
                && isRangeview(session);
    }

    /** Returns false for any other CQL server. */
    public static boolean isRangeview(CqlSession session) {
        try {
            session.prepare("SELECT * FROM system_views.view_status");
            return true;
        } catch (InvalidQueryException _) {
            return false;
        }
    }

    /** Without {@code verifiesAddress}, the holder of any certificate of a trusted authority can receive the password. */
    public static SslEngineFactory createSslEngineFactory(ClientCredentials credentials, boolean verifiesAddress) {
        return new ProgrammaticSslEngineFactory(
                credentials.sslContext(),
                /* cipherSuites= */ null,
                verifiesAddress,
                /* allowDnsReverseLookupSan= */ false);
    }
}
