package io.rangeview.protocol;

import static io.rangeview.protocol.RawClient.assertError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.servererrors.UnauthorizedException;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.EventType;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import com.datastax.oss.protocol.internal.response.Authenticate;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.rangeview.cluster.role.Grant;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Permission;
import io.rangeview.cluster.role.Role;
import io.rangeview.codec.ByteWriter;
import io.rangeview.query.log.AuditLog;
import io.rangeview.query.log.CapturedLog;
import io.rangeview.runtime.netty.SystemClock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoginTest {
    private static final String KEY_STORE_PASSWORD = "key-store-password";
    private static final String INSERT = "INSERT INTO shop.items (id, position) VALUES (1, 1)";
    private static final Role DISPATCHER = new Role(
            "dispatcher", PasswordHash.create("secret", new Random(1)), List.of(new Grant(Permission.READ, "shop")));

    private static final Role DISABLED = new Role("disabled", DISPATCHER.passwordHash(), List.of(), true);

    private TestCluster cluster;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void appliesARolesGrantsOverTlsAndRefusesPlainText(@TempDir Path directory) throws Exception {
        KeyStore keyStore = generateKeyStore(directory.resolve("server.p12"));
        startCluster(createServerContext(keyStore));
        try (CqlSession session = cluster.createSessionBuilder()
                .withSslContext(createClientContext(keyStore))
                .withAuthCredentials("dispatcher", "secret")
                .build()) {
            session.execute("SELECT * FROM shop.items WHERE id = 1");
            assertThatThrownBy(() -> session.execute(INSERT)).isInstanceOf(UnauthorizedException.class);
        }
        try (CapturedLog log = new CapturedLog()) {
            assertThatThrownBy(() -> cluster.createSessionBuilder()
                            .withAuthCredentials("dispatcher", "secret")
                            .build())
                    .isInstanceOf(AllNodesFailedException.class);
            assertThat(log.takeMessage())
                    .isEqualTo("event=tls_failed port=cql role=- client=127.0.0.1"
                            + " cause=\"the client does not use TLS\"");
        }
    }

    @Test
    void allowsTheSuperuserEverything() {
        startCluster(null);
        try (CqlSession session = cluster.createSessionBuilder()
                .withAuthCredentials("admin", "generated")
                .build()) {
            session.execute("CREATE TABLE shop.notes (id int PRIMARY KEY)");
            session.execute(INSERT);
        }
        assertThat(cluster.database.writes).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "|dispatcher|wrong",
                "|dispatcher|",
                "|stranger|secret",
                "|disabled|secret",
                "|admin|secret",
                "|admin|",
                "admin|dispatcher|secret",
                "dispatcher"
            })
    void closesAfterARefusedLogin(String token) throws IOException {
        startCluster(null);
        try (RawClient client = connectUntilLogin()) {
            assertError(client.exchangeMessage(createLogin(token)), ErrorCode.AUTH_ERROR, "");
            client.assertClosedByServer();
        }
    }

    @Test
    void refusesStatementsAndRegistrationBeforeAndDuringTheLogin() throws IOException {
        startCluster(null);
        List<Message> requests = List.of(
                new Query(INSERT), new Prepare(INSERT), new Register(List.of(EventType.SCHEMA_CHANGE)), new Startup());
        try (RawClient client = connectUntilLogin()) {
            for (Message request : requests) {
                assertError(client.exchangeMessage(request), ErrorCode.PROTOCOL_ERROR, "expected AUTH_RESPONSE");
            }
            client.sendBytes(new ByteWriter()
                    .writeRaw(RawClient.encodeRequest(1, createLogin("|dispatcher|wrong")))
                    .writeRaw(RawClient.encodeRequest(2, new Query(INSERT)))
                    .toByteArray());
            assertError(client.readFrame().message, ErrorCode.PROTOCOL_ERROR, "during the login");
        }
        assertThat(cluster.database.writes).isEmpty();
    }

    @Test
    void disconnectsADroppedRoleAndRefusesItsLogin() throws IOException {
        startCluster(null);
        try (RawClient client = connectUntilLogin()) {
            assertThat(client.exchangeMessage(createLogin("|dispatcher|secret")))
                    .isInstanceOf(AuthSuccess.class);
            cluster.setRoles(List.of());
            client.assertClosedByServer();
        }
        try (RawClient client = connectUntilLogin()) {
            assertError(client.exchangeMessage(createLogin("|dispatcher|secret")), ErrorCode.AUTH_ERROR, "incorrect");
        }
    }

    @Test
    void disconnectsARoleThatLosesLoginButNotOneWithANewPassword() throws IOException {
        startCluster(null);
        try (RawClient client = connectUntilLogin()) {
            assertThat(client.exchangeMessage(createLogin("|dispatcher|secret")))
                    .isInstanceOf(AuthSuccess.class);

            cluster.setRoles(
                    List.of(DISPATCHER.withOptions(PasswordHash.create("new", new Random(2)), null, null, null)));
            assertThat(client.exchangeMessage(new Query("SELECT * FROM shop.items WHERE id = 1")))
                    .isInstanceOf(Rows.class);

            cluster.setRoles(List.of(DISPATCHER.withOptions(null, false, null, null)));
            client.assertClosedByServer();
        }
    }

    @Test
    void suspendedRoleGetsRetryableErrorsUntilItsConfirmation() throws IOException {
        startCluster(null);
        Query select = new Query("SELECT * FROM shop.items WHERE id = 1");
        try (RawClient client = connectUntilLogin()) {
            client.exchangeMessage(createLogin("|dispatcher|secret"));
            cluster.setRoles(List.of(DISPATCHER.withSuspension(true)));

            assertError(client.exchangeMessage(select), ErrorCode.UNAVAILABLE, "confirm-roles");
            for (String token : List.of("|dispatcher|secret", "|dispatcher|lost-password", "|lost-role|secret")) {
                try (RawClient newClient = connectUntilLogin()) {
                    newClient.sendRequest(1, createLogin(token));
                    newClient.assertClosedByServer();
                }
            }

            cluster.setRoles(List.of(DISPATCHER));
            assertThat(client.exchangeMessage(select)).isInstanceOf(Rows.class);
        }
    }

    @Test
    void disconnectsARoleThatWasCreatedAgainBetweenTwoPublishedVersions() throws IOException {
        startCluster(null);
        try (RawClient client = connectUntilLogin()) {
            assertThat(client.exchangeMessage(createLogin("|dispatcher|secret")))
                    .isInstanceOf(AuthSuccess.class);
            cluster.setRoles(List.of(DISPATCHER.withId(2)));
            client.assertClosedByServer();
        }
    }

    @Test
    void logsFailedLoginsButNoUnknownName() throws IOException {
        startCluster(null);
        try (CapturedLog log = new CapturedLog()) {
            for (String token : List.of("|dispatcher|wrong", "|secret|dispatcher")) {
                try (RawClient client = connectUntilLogin()) {
                    client.exchangeMessage(createLogin(token));
                }
            }
            assertThat(log.drainMessages())
                    .containsExactly(
                            "event=login_failed port=cql role=\"dispatcher\" client=127.0.0.1",
                            "event=login_failed port=cql role=- client=127.0.0.1");
        }
    }

    @Test
    void logsDeniedRequestsAndChanges() throws Exception {
        startCluster(null);
        try (CapturedLog log = new CapturedLog();
                RawClient dispatcher = connectUntilLogin();
                RawClient superuser = connectUntilLogin()) {
            dispatcher.exchangeMessage(createLogin("|dispatcher|secret"));
            superuser.exchangeMessage(createLogin("|admin|generated"));

            dispatcher.exchangeMessage(new Query("TRUNCATE shop.items"));
            assertThat(log.takeMessage())
                    .isEqualTo("event=request_denied port=cql role=\"dispatcher\" client=127.0.0.1"
                            + " request=\"TRUNCATE shop.items\"");
            superuser.exchangeMessage(new Query(INSERT));
            superuser.exchangeMessage(new Query("DROP TABLE shop.absent"));
            superuser.exchangeMessage(new Query("TRUNCATE shop.items"));
            assertThat(log.takeMessage())
                    .isEqualTo("event=change port=cql role=\"admin\" client=127.0.0.1 outcome=ok"
                            + " request=\"TRUNCATE shop.items\"");
        }
    }

    @Test
    void refusesLoginsBeyondTheQueueLimit() {
        startCluster(null);
        List<CompletableFuture<Authenticator.Outcome>> checks = new ArrayList<>();
        try (Authenticator authenticator =
                new Authenticator(cluster.database.createNodeView(1), null, new AuditLog("cql", new SystemClock()))) {
            for (int index = 0; index < 10 * LoginQueue.MAX_QUEUED_LOGINS; index++) {
                checks.add(authenticator.checkCredentials(new Credentials("dispatcher", "wrong"), "127.0.0.1"));
            }
        }

        assertThat(checks)
                .map(check -> check.getNow(null))
                .contains(new Authenticator.Outcome.Unavailable(LoginQueue.OVERFLOW_CAUSE));
    }

    private void startCluster(SslContext sslContext) {
        cluster = new TestCluster(
                1,
                options -> options.withLoginRequired(true)
                        .withSuperuser(Superuser.createWithPassword("admin", "generated"))
                        .withSlowRequestThreshold(Duration.ZERO)
                        .withSslContext(sslContext));
        cluster.setRoles(List.of(DISPATCHER, DISABLED));
    }

    private RawClient connectUntilLogin() throws IOException {
        RawClient client = new RawClient(cluster.getAddress(1));
        assertThat(client.exchangeMessage(new Startup())).isInstanceOf(Authenticate.class);
        return client;
    }

    /** @param token a SASL PLAIN token with {@code |} for each separator */
    private static Message createLogin(String token) {
        return new AuthResponse(ByteBuffer.wrap(token.replace('|', '\0').getBytes(StandardCharsets.UTF_8)));
    }

    private static KeyStore generateKeyStore(Path file) throws Exception {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=test", "-ext", "san=ip:127.0.0.1"));
        command.addAll(List.of("-keystore", file.toString(), "-storepass", KEY_STORE_PASSWORD));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        return KeyStore.getInstance(file.toFile(), KEY_STORE_PASSWORD.toCharArray());
    }

    private static SslContext createServerContext(KeyStore keyStore) throws Exception {
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(keyStore, KEY_STORE_PASSWORD.toCharArray());
        return SslContextBuilder.forServer(keys).build();
    }

    private static SSLContext createClientContext(KeyStore keyStore) throws Exception {
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(keyStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }
}
