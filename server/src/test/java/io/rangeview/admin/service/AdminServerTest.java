package io.rangeview.admin.service;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.rangeview.admin.AdminClient;
import io.rangeview.admin.AdminException;
import io.rangeview.admin.BlockedPeers;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.admin.ClusterStatus;
import io.rangeview.admin.JobRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.cluster.MetadataCommand;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleRequirement;
import io.rangeview.query.log.AuditLog;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.server.directory.ClusterSettings;
import io.rangeview.transport.Channel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

class AdminServerTest {
    private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

    private final FakeNode node = new FakeNode();
    private AdminServer server;

    @AfterEach
    void closeServer() {
        server.close();
    }

    @Test
    void startsAndControlsJobs() throws IOException {
        AdminClient client = startServer(null, false);

        JobStatus job = client.startRebuild(new JobRequest("ks.by_driver", 1, null, false));
        client.pauseJob(job.id());

        assertThat(job.hasEnded()).isFalse();
        assertThat(client.listJobs()).containsExactly(job);
        assertThat(node.commands)
                .containsExactly(
                        new MetadataCommand.StartJob(
                                new JobSpecification(JobKind.REBUILD, FakeNode.VIEW_ID, 1, 1, false)),
                        new MetadataCommand.SetJobState(job.id(), JobState.PAUSED));
    }

    @Test
    void namesTheCauseOfARefusal() throws IOException {
        AdminClient client = startServer(null, false);
        assertFailure(() -> client.startRepair(new JobRequest("ks.other", null, null, false)), 404, "ks.by_driver");
        assertFailure(() -> client.startRepair(new JobRequest(null, 0, 2, false)), 400, "within 0-1");
        assertFailure(() -> client.startRebuild(new JobRequest(null, null, null, false)), 400, "needs a view");
        assertFailure(() -> client.getJob(7), 404, "job 7 does not exist");
        assertFailure(() -> client.removeNode("127.0.0.9"), 404, "127.0.0.9");
        node.refusal = "too few nodes would remain";
        assertFailure(() -> client.removeNode("127.0.0.2"), 409, node.refusal);
    }

    @Test
    void removesTheNewestMemberAtAnAddress() throws IOException {
        node.addMember(4, "127.0.0.2");
        startServer(null, false).removeNode("127.0.0.2");
        assertThat(node.commands).containsExactly(new MetadataCommand.RemoveNode(4));
    }

    @Test
    void namesAndRemovesNodesThatShareAnAddressByInternodePort() throws IOException {
        node.addMember(4, "127.0.0.2", 7001);
        node.addMember(5, "::1", 7001);
        node.addMember(6, "::1", 7002);
        AdminClient client = startServer(null, false);

        client.removeNode("127.0.0.2:7001");
        client.removeNode("127.0.0.2");
        client.removeNode("[::1]:7002");

        assertThat(client.getStatus().nodes())
                .extracting(ClusterStatus.NodeSummary::address)
                .contains("127.0.0.2", "127.0.0.2:7001", "[::1]:7002");
        assertThat(node.commands)
                .containsExactly(
                        new MetadataCommand.RemoveNode(4),
                        new MetadataCommand.RemoveNode(2),
                        new MetadataCommand.RemoveNode(6));
        assertFailure(() -> client.removeNode("127.0.0.2:7009"), 404, "127.0.0.2:7009");
        assertFailure(() -> client.removeNode("::1"), 400, "add the internode port");
    }

    @Test
    void reportsStatusButChangesNothingWhileTheMetadataGroupIsDown() throws IOException {
        AdminClient client = startServer(null, false);
        node.hasMetadataLeader = false;
        assertThat(client.getStatus().nodes()).hasSize(3);
        assertFailure(() -> client.removeNode("127.0.0.2"), 503, "no reachable leader");
    }

    @Test
    void reportsAPendingRebalanceBeforeItsFirstMove() throws IOException {
        AdminClient client = startServer(null, false);
        assertThat(client.getStatus().balanced()).isTrue();

        node.addMember(4, "127.0.0.4");

        assertThat(client.getStatus().healthy()).isTrue();
        assertThat(client.getStatus().balanced()).isFalse();
    }

    @Test
    void hasNoFaultEndpointsByDefault() throws IOException {
        AdminClient client = startServer(null, false);
        assertFailure(() -> client.skipWrites(1), 404, "fault_injection");
        assertThat(node.getFaultInjector().consumeSkippedWrite()).isFalse();
    }

    @Test
    void injectsFaultsWhenEnabled() throws IOException {
        AdminClient client = startServer(null, true);
        client.skipWrites(1);
        client.dropMessages(Channel.RAFT, 1);
        client.setBlockedPeers(new BlockedPeers(List.of("127.0.0.2"), List.of()));
        assertThat(node.getFaultInjector().consumeSkippedWrite()).isTrue();
        assertThat(node.getFaultInjector().consumeDroppedMessage(Channel.RAFT)).isTrue();
        assertThat(node.filter.blockedSenders()).containsExactly(InetAddress.ofLiteral("127.0.0.2"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            127.0.0.1:7180  | Accept: */*                | application/json | {}     | 200
            localhost       | Sec-Fetch-Site: none       | application/json | {}     | 200
            example.test    | Accept: */*                | application/json | {}     | 403
            127.0.0.1.test  | Accept: */*                | application/json | {}     | 403
            127.0.0.1       | Origin: http://example.test| application/json | {}     | 403
            127.0.0.1       | Sec-Fetch-Site: cross-site | application/json | {}     | 403
            127.0.0.1       | Accept: */*                | text/plain       | {}     | 415
            127.0.0.1       | Accept: */*                | application/json | {"x":1 | 400
            """)
    void refusesRequestsThatAWebPageCouldSend(String host, String header, String contentType, String body, int code)
            throws IOException {
        startServer(null, false);
        String request = "POST /v1/repair HTTP/1.1\r\nHost: " + host + "\r\n" + header + "\r\nContent-Type: "
                + contentType + "\r\nContent-Length: " + body.length() + "\r\nConnection: close\r\n\r\n" + body;
        try (Socket socket = new Socket(ADDRESS, server.getAddress().getPort())) {
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                    .startsWith("HTTP/1.1 " + code);
        }
        assertThat(node.commands).hasSize(code == 200 ? 1 : 0);
    }

    @Test
    void announcesThatItClosesTheConnection() throws IOException {
        startServer(null, false);
        String request = "GET /v1/jobs HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n";
        try (Socket socket = new Socket(ADDRESS, server.getAddress().getPort())) {
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                    .startsWith("HTTP/1.1 200")
                    .contains("\r\nConnection: close\r\n");
        }
    }

    @Test
    void requiresTlsAndAnAdministratorsPassword(@TempDir Path root) throws IOException {
        ClientCredentials superuser = startSecureServer(root);
        PasswordHash hash = PasswordHash.create("role password", new Random(1));
        node.roles.add(new Role("operator", hash, List.of(Grant.CLUSTER_ADMIN)));
        node.roles.add(new Role("dispatcher", hash, List.of(new Grant(Permission.READ, null))));
        AdminClient plainClient = createClient(null);

        assertThat(createClient(superuser).getStatus().healthy()).isTrue();
        assertThat(logInAs(superuser, "operator", "role password").listJobs()).isEmpty();
        assertFailure(() -> logInAs(superuser, "dispatcher", "role password").listJobs(), 403, "needs MONITOR");
        assertFailure(() -> logInAs(superuser, "operator", "wrong").listJobs(), 401, "credentials");
        assertFailure(() -> logInAs(superuser, "admin", "").removeNode("127.0.0.2"), 401, "credentials");
        node.roles.set(
                0, new Role("operator", PasswordHash.create("new", new Random(2)), List.of(Grant.CLUSTER_ADMIN)));
        assertFailure(() -> logInAs(superuser, "operator", "role password").listJobs(), 401, "credentials");
        node.roles.set(0, new Role("operator", hash, List.of(Grant.CLUSTER_ADMIN), true));
        assertFailure(() -> logInAs(superuser, "operator", "role password").listJobs(), 401, "credentials");
        assertFailure(plainClient::getStatus, AdminException.NO_RESPONSE, "no valid response");
        assertThat(node.commands).isEmpty();
    }

    @Test
    void submitsTheChangeOfARoleWithItsIdAndOnlyMonitorsWhileRolesAreUnconfirmed(@TempDir Path root)
            throws IOException {
        ClientCredentials superuser = startSecureServer(root);
        PasswordHash hash = PasswordHash.create("secret", new Random(1));
        node.roles.add(new Role("operator", hash, List.of(Grant.CLUSTER_ADMIN)).withId(7));
        AdminClient operator = logInAs(superuser, "operator", "secret");
        operator.removeNode("127.0.0.2");

        node.reportOmittedRow("id = 7");
        node.areRolesConfirmed = false;

        assertFailure(() -> operator.removeNode("127.0.0.3"), 503, "copy of the roles");
        assertThat(sendTlsGet(superuser, "/v1/status", "operator:secret")).contains("(hidden)");
        assertThat(node.commands)
                .containsExactly(new MetadataCommand.RunAsRole(
                        new RoleRequirement("operator", 7, Grant.CLUSTER_ADMIN), new MetadataCommand.RemoveNode(2)));
    }

    @Test
    void namesTheLikelyCauseIfOnlyOneSideUsesTls(@TempDir Path root) throws IOException {
        ClientCredentials superuser = startSecureServer(root);
        assertFailure(createClient(null)::getStatus, AdminException.NO_RESPONSE, "may require credentials");
        server.close();

        startServer(null, false);
        assertFailure(createClient(superuser)::getStatus, AdminException.NO_RESPONSE, "without credentials");
    }

    @Test
    void answersOnlyProbesWithoutALoginAndAcceptsDnsNamesUnderTls(@TempDir Path root) throws IOException {
        ClientCredentials superuser = startSecureServer(root);
        node.statuses.remove(2L);
        node.statuses.remove(3L);

        assertThat(sendTlsGet(superuser, "/health", "")).startsWith("HTTP/1.1 200");
        assertThat(sendTlsGet(superuser, "/ready", ""))
                .startsWith("HTTP/1.1 503")
                .doesNotContain("1 of 3");
        assertThat(sendTlsGet(superuser, "/ready", "admin:" + superuser.password()))
                .contains("1 of 3");
        for (String path : List.of("/", "/metrics", "/v1/node", "/health/../v1/status", "/health%2F")) {
            assertThat(sendTlsGet(superuser, path, "")).as(path).startsWith("HTTP/1.1 401");
        }
    }

    @Test
    void hidesKeysFromAMonitoringRole(@TempDir Path root) throws IOException {
        ClientCredentials superuser = startSecureServer(root);
        node.reportOmittedRow("id = 7");
        PasswordHash earlierHash = new PasswordHash(1, "c2FsdA==", "Eg+2z/z4syxD5yJSVsT4N6hlSMkszDVICAWYfLcL4Xs=");
        node.roles.add(new Role("monitor", earlierHash, List.of(new Grant(Permission.MONITOR, null))));

        for (String path : List.of("/v1/status", "/v1/node/status", "/v1/dashboard")) {
            assertThat(sendTlsGet(superuser, path, "admin:" + superuser.password()))
                    .contains("id = 7");
            assertThat(sendTlsGet(superuser, path, "monitor:password"))
                    .contains("(hidden)")
                    .doesNotContain("id = 7");
        }
        assertThat(sendTlsGet(superuser, "/metrics", "monitor:password")).startsWith("HTTP/1.1 200");
    }

    @Test
    void refusesASuspendedRoleWithARetryableStatus(@TempDir Path root) throws IOException {
        ClientCredentials superuser = startSecureServer(root);
        PasswordHash hash = PasswordHash.create("secret", new Random(1));
        node.roles.add(new Role("operator", hash, List.of(Grant.CLUSTER_ADMIN)).withSuspension(true));

        assertFailure(() -> logInAs(superuser, "operator", "secret").listJobs(), 503, "confirm-roles");
        assertFailure(() -> logInAs(superuser, "operator", "secret").confirmRoles(), 503, "confirm-roles");
        assertThat(createClient(superuser).confirmRoles().message()).isEqualTo("confirmed 1 role");
    }

    @Test
    void logsFailedHandshakesFailedLoginsAndChanges(@TempDir Path root) throws IOException {
        ClientCredentials superuser = startSecureServer(root);
        Logger logger = (Logger) LoggerFactory.getLogger(AuditLog.class);
        ListAppender<ILoggingEvent> appender = new ListAppender<>();
        appender.start();
        logger.setLevel(Level.INFO);
        logger.addAppender(appender);

        assertFailure(createClient(null)::getStatus, AdminException.NO_RESPONSE, "no valid response");
        assertFailure(() -> logInAs(superuser, "admin", "wrong").listJobs(), 401, "credentials");
        createClient(superuser).removeNode("127.0.0.2");

        logger.detachAppender(appender);
        assertThat(appender.list)
                .map(ILoggingEvent::getFormattedMessage)
                .anyMatch(message -> message.startsWith("event=tls_failed port=admin role=- client=127.0.0.1 cause="))
                .contains(
                        "event=login_failed port=admin role=\"admin\" client=127.0.0.1",
                        "event=change port=admin role=\"admin\" client=127.0.0.1 outcome=ok"
                                + " request=\"POST /v1/nodes/127.0.0.2/remove\"");
    }

    /** Returns the superuser's login. */
    private ClientCredentials startSecureServer(Path root) throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(root.resolve("cluster"));
        cluster.initializeCluster(new ClusterSettings("test", 2, 1, 3), root.resolve("data"));
        startServer(cluster.createNodeSecurity(ADDRESS, List.of()).admin(), false);
        return cluster.readClientCredentials();
    }

    private String sendTlsGet(ClientCredentials trustSource, String path, String login) throws IOException {
        String authorization = login.isEmpty()
                ? ""
                : "Authorization: Basic " + Base64.getEncoder().encodeToString(login.getBytes(US_ASCII)) + "\r\n";
        String request =
                "GET " + path + " HTTP/1.1\r\nHost: db1.example.test\r\n" + authorization + "Connection: close\r\n\r\n";
        try (Socket socket = trustSource
                .sslContext()
                .getSocketFactory()
                .createSocket(ADDRESS, server.getAddress().getPort())) {
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        }
    }

    private AdminClient startServer(AdminServer.Security security, boolean isFaultInjectionEnabled) throws IOException {
        server = new AdminServer(new InetSocketAddress(ADDRESS, 0), node, security, isFaultInjectionEnabled);
        return createClient(null);
    }

    private AdminClient logInAs(ClientCredentials trustSource, String userName, String password) {
        return createClient(new ClientCredentials(trustSource.sslContext(), userName, password));
    }

    private AdminClient createClient(ClientCredentials credentials) {
        return new AdminClient(ADDRESS.getHostAddress(), server.getAddress().getPort(), credentials);
    }

    private static void assertFailure(ThrowingCallable call, int expectedStatusCode, String expectedText) {
        assertThatExceptionOfType(AdminException.class)
                .isThrownBy(call)
                .withMessageContaining(expectedText)
                .returns(expectedStatusCode, AdminException::getStatusCode);
    }
}
