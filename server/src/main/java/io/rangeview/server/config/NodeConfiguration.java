package io.rangeview.server.config;

import io.netty.util.NetUtil;
import io.rangeview.cluster.NodeInfo;
import io.rangeview.cluster.metadata.MetadataOptions;
import io.rangeview.node.NodeOptions;
import io.rangeview.query.log.SlowRequestLog;
import io.rangeview.storage.node.RocksStores;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The validated settings of one node. {@code docs/configuration.md} describes each key.
 *
 * @param clusterDirectory the output of {@code init}: the cluster's identity and credentials
 * @param address where peers and clients reach the node
 * @param hostName the DNS name that {@code address} was resolved from, or empty
 * @param listenAddress the local address of all sockets; may be the wildcard address
 * @param dnsNames for the certificate that the node issues itself
 * @param machine nodes with the same value share a failure domain
 * @param maxEventLoopCount the node uses fewer if the cluster has fewer shards
 * @param slowRequestThreshold zero disables the slow request log
 * @param backgroundRepairInterval zero disables automatic repairs
 * @param requiresCredentials whether every port uses TLS and authenticates its peers
 * @param isDiskNeverRestored lets ranges continue after a power loss although a node stays down. It is off because a start from a snapshot
 *     can then lose writes; turn it on for local disks that nobody restores. See journal/design/restart-beside-a-death.md
 */
public record NodeConfiguration(
        Path clusterDirectory,
        Path dataDirectory,
        InetAddress address,
        String hostName,
        InetAddress listenAddress,
        List<String> dnsNames,
        String site,
        String rack,
        String machine,
        int internodePort,
        int cqlPort,
        int adminPort,
        List<InetSocketAddress> seeds,
        MemoryBudget memory,
        int maxEventLoopCount,
        Duration requestTimeout,
        Duration slowRequestThreshold,
        Duration nodeDownTimeout,
        Duration backgroundRepairInterval,
        Duration changeLogRetention,
        long changeLogMaxBytes,
        long changeStreamMaxBytes,
        Duration undropRetention,
        long rangeStoreMinBytes,
        boolean requestsTablets,
        boolean requiresCredentials,
        boolean isDiskNeverRestored,
        boolean isLeaderRoutingEnabled,
        // Lets drills drop messages and skip writes. Off by default, because that damages data; enable it only on test
        // clusters. See journal/design/chaos.md.
        boolean isFaultInjectionEnabled,
        String logLevel) {

    public static final int DEFAULT_INTERNODE_PORT = 7000;
    public static final int DEFAULT_CQL_PORT = 9042;
    public static final int DEFAULT_ADMIN_PORT = 7180;
    private static final int MAX_PORT = 65_535;
    private static final int MAX_EVENT_LOOP_COUNT = 1_024;
    /** The event loops take about a third of a busy node's CPU time. */
    private static final int CPUS_PER_EVENT_LOOP = 3;

    private static final List<String> LOG_LEVELS = List.of("error", "warn", "info", "debug");

    public InetSocketAddress getInternodeAddress() {
        return new InetSocketAddress(address, internodePort);
    }

    /**
     * Validates {@code settings}, which has the keys of the configuration file.
     *
     * @param baseDirectory the directory that relative paths start from
     * @throws ConfigurationException if a key is unknown or a value is invalid
     */
    public static NodeConfiguration parseSettings(Map<String, ?> settings, Path baseDirectory) {
        SettingReader reader = new SettingReader(settings);
        String host = reader.readString("address", "127.0.0.1");
        InetAddress address = resolveAddress("address", host);
        InetAddress listenAddress =
                resolveHost("listen_address", reader.readString("listen_address", address.getHostAddress()));
        int internodePort = reader.readInt("internode_port", DEFAULT_INTERNODE_PORT, 1, MAX_PORT);
        NodeConfiguration configuration = new NodeConfiguration(
                baseDirectory
                        .resolve(reader.readString("cluster_directory", "cluster"))
                        .normalize(),
                baseDirectory
                        .resolve(reader.readString("data_directory", "data"))
                        .normalize(),
                address,
                NetUtil.createByteArrayFromIpAddressString(host) == null ? host.toLowerCase(Locale.ROOT) : "",
                listenAddress,
                reader.readStringList("dns_names"),
                reader.readString("site", NodeInfo.DEFAULT_SITE),
                reader.readString("rack", "rack1"),
                reader.readString("machine", address.getHostAddress()),
                internodePort,
                reader.readInt("cql_port", DEFAULT_CQL_PORT, 1, MAX_PORT),
                reader.readInt("admin_port", DEFAULT_ADMIN_PORT, 1, MAX_PORT),
                reader.readStringList("seeds").stream()
                        .map(seed -> parseSeed(seed, internodePort))
                        .toList(),
                MemoryBudget.parseSize(reader.readString("memory", "1g"))
                        .withExtraRowCacheBytes(reader.readByteCount("extra_row_cache_memory", 0)),
                reader.readInt(
                        "event_loop_threads",
                        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CPUS_PER_EVENT_LOOP),
                        1,
                        MAX_EVENT_LOOP_COUNT),
                reader.readPositiveDuration("request_timeout", NodeOptions.DEFAULT.requestTimeout()),
                reader.readDuration(
                        "slow_request_threshold", Duration.ofMillis(SlowRequestLog.DEFAULT_THRESHOLD_MILLIS)),
                reader.readPositiveDuration("node_down_timeout", MetadataOptions.DEFAULT_NODE_DOWN_TIMEOUT),
                reader.readDuration("background_repair_interval", MetadataOptions.DEFAULT_BACKGROUND_REPAIR_INTERVAL),
                reader.readPositiveDuration("change_log_retention", NodeOptions.DEFAULT.changeLogRetention()),
                reader.readByteCount("change_log_max_size", NodeOptions.DEFAULT.changeLogMaxBytes()),
                reader.readByteCount("change_stream_max_size", NodeOptions.DEFAULT.imageLogMaxBytes()),
                reader.readDuration("undrop_retention", NodeOptions.DEFAULT.undropRetention()),
                reader.readByteCount("range_store_min_size", RocksStores.DEFAULT_MIN_RANGE_BYTES),
                /* New stores then keep their rows in tablets. Beyond memory that raises the peak by a fifth, and
                 * writes less to the disk. It is off because large ranges are not copied as files, and because it has
                 * not passed power losses of real machines. Turn it on to evaluate a cluster that its disks limit.
                 * The variable reaches all nodes of a test suite. See journal/design/tablets.md. */
                reader.readBoolean("experimental_tablets", "tablets".equals(System.getenv("RANGEVIEW_DISK_TIER"))),
                reader.readBoolean(
                        "require_credentials", !address.isLoopbackAddress() || !listenAddress.isLoopbackAddress()),
                reader.readBoolean("disk_is_never_restored", false),
                reader.readBoolean("leader_routing", false),
                reader.readBoolean("fault_injection", false),
                reader.readString("log_level", "info"));
        reader.rejectUnknownKeys();
        return configuration;
    }

    public NodeConfiguration {
        for (InetAddress exposedAddress : List.of(address, listenAddress)) {
            if (!exposedAddress.isLoopbackAddress() && !requiresCredentials) {
                throw new ConfigurationException("require_credentials cannot be false, because address "
                        + exposedAddress.getHostAddress() + " is not a loopback address");
            }
        }
        if (internodePort == cqlPort || internodePort == adminPort || cqlPort == adminPort) {
            throw new ConfigurationException("internode_port, cql_port and admin_port must differ, got " + internodePort
                    + ", " + cqlPort + " and " + adminPort);
        }
        // Both words are keys of a keyspace's replication option, beside the names of the sites.
        if (!site.matches("[A-Za-z0-9_.-]{1,64}") || site.equals("class") || site.equals("replication_factor")) {
            throw new ConfigurationException(
                    "site must be 1 to 64 ASCII letters, digits, '_', '.' and '-', other than 'class' and 'replication_factor', got '"
                            + site + "'");
        }
        if (!LOG_LEVELS.contains(logLevel)) {
            throw new ConfigurationException("log_level must be one of " + LOG_LEVELS + ", got '" + logLevel + "'");
        }
        if (clusterDirectory.toAbsolutePath().startsWith(dataDirectory.toAbsolutePath())) {
            throw new ConfigurationException(
                    "cluster_directory " + clusterDirectory + " must be outside data_directory " + dataDirectory);
        }
    }

    /** A stopped machine can lose its DNS record, so an unknown host is an error only for a node that must join, and knows no other. */
    public void checkHasKnownSeed() {
        List<InetSocketAddress> otherSeeds = seeds.stream()
                .filter(seed -> !seed.equals(getInternodeAddress()))
                .toList();
        if (!otherSeeds.isEmpty() && otherSeeds.stream().allMatch(InetSocketAddress::isUnresolved)) {
            throw new ConfigurationException(
                    "seeds has the unknown host '" + otherSeeds.getLast().getHostString() + "'");
        }
    }

    /** Parses {@code HOST}, {@code HOST:PORT} or {@code [IPV6]:PORT}. */
    private static InetSocketAddress parseSeed(String seed, int defaultPort) {
        int colonIndex = seed.lastIndexOf(':');
        boolean hasPort = colonIndex > 0 && (seed.indexOf(':') == colonIndex || seed.charAt(colonIndex - 1) == ']');
        if (!hasPort) {
            return resolveSeed(seed, defaultPort);
        }
        int port = SettingReader.parseInt("the port of seed " + seed, seed.substring(colonIndex + 1), 1, MAX_PORT);
        return resolveSeed(seed.substring(0, colonIndex), port);
    }

    /** Returns an unresolved address if {@code host} is unknown. */
    private static InetSocketAddress resolveSeed(String host, int port) {
        try {
            return new InetSocketAddress(resolveAddress("seeds", host), port);
        } catch (ConfigurationException exception) {
            if (exception.getCause() instanceof UnknownHostException) {
                return InetSocketAddress.createUnresolved(host, port);
            }
            throw exception;
        }
    }

    private static InetAddress resolveAddress(String key, String host) {
        InetAddress address = resolveHost(key, host);
        if (address.isAnyLocalAddress() || address.isMulticastAddress()) {
            throw new ConfigurationException(key + " must name one network interface, got '" + host + "'");
        }
        return address;
    }

    private static InetAddress resolveHost(String key, String host) {
        try {
            return InetAddress.getByName(host);
        } catch (UnknownHostException exception) {
            throw new ConfigurationException(key + " has the unknown host '" + host + "'", exception);
        }
    }
}
