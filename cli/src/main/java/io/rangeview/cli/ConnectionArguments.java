package io.rangeview.cli;

import io.rangeview.cli.client.ClusterClient;
import io.rangeview.server.config.NodeConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that locate a cluster and log in to it. */
final class ConnectionArguments extends LoginArguments {
    private static final int MAX_PORT = 65_535;

    @Option(
            names = "--host",
            scope = ScopeType.INHERIT,
            paramLabel = "ADDRESS",
            defaultValue = "127.0.0.1",
            description = "Any node of the cluster (default: ${DEFAULT-VALUE}).")
    String host;

    @Option(
            names = "--port",
            scope = ScopeType.INHERIT,
            paramLabel = "PORT",
            description = "Its CQL port for shell (default: 9042), else its admin port (default: 7180).")
    @Nullable
    Integer port;

    ClusterClient createClusterClient() throws IOException {
        return new ClusterClient(
                host,
                getPort(NodeConfiguration.DEFAULT_ADMIN_PORT),
                readCredentials(),
                specification.commandLine().getErr());
    }

    InetSocketAddress resolveCqlAddress() {
        var address = new InetSocketAddress(host, getPort(NodeConfiguration.DEFAULT_CQL_PORT));
        if (address.isUnresolved()) {
            throw new CommandException("unknown host '" + host + "'");
        }
        return address;
    }

    private int getPort(int defaultPort) {
        if (port != null && (port < 1 || port > MAX_PORT)) {
            throw createUsageError("--port must be from 1 to " + MAX_PORT + ", got " + port);
        }
        return port == null ? defaultPort : port;
    }
}
