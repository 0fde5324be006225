package io.rangeview.cli;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.protocol.CqlServer;
import io.rangeview.server.config.NodeConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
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
            description =
                    "Its CQL port for shell, import and export (default: 9042), else its admin port (default: 7180).")
    @Nullable
    Integer port;

    ClusterClient createClusterClient() throws IOException {
        return new ClusterClient(
                host,
                getPort(NodeConfiguration.DEFAULT_ADMIN_PORT),
                readCredentials(),
                specification.commandLine().getErr());
    }

    CqlSession openCqlSession(Duration requestTimeout) throws IOException {
        InetSocketAddress address = resolveCqlAddress();
        try {
            // For this application name the server sends the cause of a refusal in a form that the driver keeps.
            return CqlSessions.openSession(
                    List.of(address), readCredentials(), requestTimeout, CqlServer.SHELL_APPLICATION_NAME);
        } catch (AllNodesFailedException failure) {
            String cause = failure.getAllErrors().values().stream()
                    .flatMap(List::stream)
                    .findFirst()
                    .map(ConnectionArguments::describeConnectionFailure)
                    .orElse("no node is available");
            throw new CommandException(
                    "cannot connect to " + address.getHostString() + ":" + address.getPort() + ": " + cause, failure);
        }
    }

    /** The driver attaches the socket's own error as a suppressed exception. */
    private static String describeConnectionFailure(Throwable failure) {
        Throwable[] suppressed = failure.getSuppressed();
        return FailureMessages.describeFailure(suppressed.length > 0 ? suppressed[0] : failure);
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
