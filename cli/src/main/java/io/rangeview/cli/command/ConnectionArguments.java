package io.rangeview.cli.command;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.connection.ClosedConnectionException;
import io.netty.handler.ssl.NotSslRecordException;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.console.FailureMessages;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.protocol.CqlServer;
import io.rangeview.server.config.NodeConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The options that locate a cluster and log in to it. */
public class ConnectionArguments extends LoginArguments {
    private static final int MAX_PORT = 65_535;
    private static final String DEFAULT_HOST = "127.0.0.1";
    private static final Pattern HOST_AND_PORT = Pattern.compile("([^:]+):(\\d+)");

    @Option(
            names = "--host",
            scope = ScopeType.INHERIT,
            paramLabel = "ADDRESS",
            defaultValue = "${env:RANGEVIEW_HOST}",
            description = "Any node (or RANGEVIEW_HOST; default: a node of the local cluster in --cluster-directory,"
                    + " else " + DEFAULT_HOST + ").")
    @Nullable
    String host;

    @Option(
            names = "--port",
            scope = ScopeType.INHERIT,
            paramLabel = "PORT",
            description =
                    "Its CQL port for shell, import and export (default: 9042), else its admin port (default: 7180).")
    @Nullable
    Integer port;

    public ClusterClient createClusterClient() throws IOException {
        InetSocketAddress address = findAddress(LocalNode::readAdminPort, NodeConfiguration.DEFAULT_ADMIN_PORT);
        return new ClusterClient(
                address.getHostString(),
                address.getPort(),
                readCredentials(),
                specification.commandLine().getErr());
    }

    /** With {@code isTlsDisabled}, the password of {@code --username} is sent unencrypted. */
    final CqlSession openCqlSession(Duration requestTimeout, boolean isTlsDisabled, boolean isAddressUnverified)
            throws IOException {
        return createSessionFactory(requestTimeout, isTlsDisabled, isAddressUnverified)
                .openSession();
    }

    /** All sessions of the result have the credentials that this call reads. */
    final CqlSessionFactory createSessionFactory(
            Duration requestTimeout, boolean isTlsDisabled, boolean isAddressUnverified) throws IOException {
        InetSocketAddress unresolved = findAddress(LocalNode::cqlPort, NodeConfiguration.DEFAULT_CQL_PORT);
        InetSocketAddress address = resolveAddress(unresolved.getHostString(), unresolved.getPort());
        ClientCredentials credentials = isTlsDisabled ? null : readCredentials();
        String plainUserName = isTlsDisabled ? userName : null;
        String plainPassword = plainUserName == null ? "" : readPassword();
        BiFunction<InetSocketAddress, Boolean, CqlSession> factory = (contactPoint, usesOtherSites) -> {
            // For this application name the server sends the cause of a refusal in a form that the driver keeps.
            CqlSessionBuilder builder = CqlSessions.createBuilder(
                    List.of(contactPoint),
                    credentials,
                    !isAddressUnverified,
                    usesOtherSites,
                    requestTimeout,
                    CqlServer.SHELL_APPLICATION_NAME);
            return buildSession(
                    plainUserName == null ? builder : builder.withAuthCredentials(plainUserName, plainPassword),
                    contactPoint);
        };
        return new CqlSessionFactory(address, contactPoint -> {
            CqlSession localSession = factory.apply(contactPoint, false);
            if (!CqlSessions.canUseOtherSites(localSession)) {
                return localSession;
            }
            localSession.close();
            return factory.apply(contactPoint, true);
        });
    }

    private static CqlSession buildSession(CqlSessionBuilder builder, InetSocketAddress address) {
        try {
            return builder.build();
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
        if (Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(NotSslRecordException.class::isInstance)) {
            return "the node does not use TLS; connect without credentials";
        }
        if (failure.getCause() instanceof ClosedConnectionException) {
            return "the node closed the connection; it may require TLS and a login (--cluster-directory, or --username"
                    + " with --trusted-certificate)";
        }
        Throwable[] suppressed = failure.getSuppressed();
        return FailureMessages.describeFailure(suppressed.length > 0 ? suppressed[0] : failure);
    }

    /** The result has no host name, because only the IP address is in every certificate. */
    public static InetSocketAddress resolveAddress(String host, int port) {
        var address = new InetSocketAddress(host, port);
        if (address.isUnresolved()) {
            throw new CommandException("unknown host '" + host + "'");
        }
        return new InetSocketAddress(address.getAddress().getHostAddress(), port);
    }

    private InetSocketAddress findAddress(ToIntFunction<LocalNode> readLocalPort, int defaultPort) throws IOException {
        if (host == null) {
            Optional<LocalNode> node = findLocalNode();
            return InetSocketAddress.createUnresolved(
                    node.map(LocalNode::address).orElse(DEFAULT_HOST),
                    getPort(node.map(readLocalPort::applyAsInt).orElse(defaultPort)));
        }
        Matcher matcher = HOST_AND_PORT.matcher(host);
        if (matcher.matches()) {
            throw createUsageError(
                    "--host takes no port; pass --host " + matcher.group(1) + " --port " + matcher.group(2));
        }
        return InetSocketAddress.createUnresolved(host, getPort(defaultPort));
    }

    private int getPort(int defaultPort) {
        if (port != null && (port < 1 || port > MAX_PORT)) {
            throw createUsageError("--port must be from 1 to " + MAX_PORT + ", got " + port);
        }
        return port == null ? defaultPort : port;
    }
}
