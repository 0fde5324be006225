package io.rangeview.cli.benchmark;

import io.rangeview.admin.ClientCredentials;
import io.rangeview.bench.workload.ConnectionOptions;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.command.ConnectionArguments;
import io.rangeview.cli.command.CqlConnectionArguments;
import io.rangeview.cli.command.LoginArguments;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name the cluster under a benchmark, which may be any CQL server. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BenchTargetArguments {
    private static final Pattern CONTACT_POINT = Pattern.compile("(\\[.+]|[^:]+)(?::([0-9]{1,5}))?");
    private static final int DEFAULT_CQL_PORT = 9042;
    private static final int CORES_PER_SESSION = 2;
    private static final int MAX_DEFAULT_SESSION_COUNT = 4;

    @Option(
            names = "--contact-points",
            split = ",",
            paramLabel = "H:P",
            defaultValue = "127.0.0.1:9042",
            description = "Nodes to connect to first.")
    List<String> contactPoints;

    @Option(names = "--excluded-nodes", split = ",", paramLabel = "H:P", description = "Nodes to send no requests to.")
    List<String> excludedNodes = new ArrayList<>();

    @Option(
            names = "--sessions",
            paramLabel = "N",
            description = "Driver sessions (default: one per two cores, at most 4).")
    @Nullable
    Integer sessionCount;

    @Option(
            names = "--request-timeout-millis",
            paramLabel = "N",
            defaultValue = "10000",
            description = "The driver's request timeout.")
    int requestTimeoutMillis;

    @Option(
            names = "--server-pids",
            split = ",",
            paramLabel = "PID",
            description = "Local server processes whose CPU time is reported.")
    @Nullable
    List<Long> serverPids;

    @Mixin
    LoginArguments login;

    @Option(names = "--no-verify-address", description = CqlConnectionArguments.NO_VERIFY_ADDRESS_DESCRIPTION)
    boolean isAddressUnverified;

    List<Long> getServerPids() {
        return serverPids == null ? List.of() : serverPids;
    }

    ConnectionOptions createConnectionOptions() throws IOException {
        int coreCount = Runtime.getRuntime().availableProcessors();
        ClientCredentials credentials = login.readCredentials();
        return new ConnectionOptions(
                contactPoints.stream()
                        .map(text -> resolveNode("--contact-points", text))
                        .toList(),
                excludedNodes.stream()
                        .map(text -> resolveNode("--excluded-nodes", text))
                        .toList(),
                credentials == null
                        ? null
                        : new ConnectionOptions.Credentials(credentials.userName(), credentials.password()),
                credentials == null ? null : CqlSessions.createSslEngineFactory(credentials, !isAddressUnverified),
                Duration.ofMillis(requestTimeoutMillis),
                sessionCount == null
                        ? Math.clamp(coreCount / CORES_PER_SESSION, 1, MAX_DEFAULT_SESSION_COUNT)
                        : sessionCount);
    }

    private static InetSocketAddress resolveNode(String optionName, String text) {
        Matcher matcher = CONTACT_POINT.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(optionName + " needs HOST or HOST:PORT, got '" + text + "'");
        }
        int port = matcher.group(2) == null ? DEFAULT_CQL_PORT : Integer.parseInt(matcher.group(2));
        return ConnectionArguments.resolveAddress(matcher.group(1), port);
    }
}
