package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Authenticate;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Role;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The Python driver takes any error in answer to {@code AUTH_RESPONSE} for a wrong password, and stops reconnecting. */
final class FullLoginQueueTest {
    private static final int CLIENT_COUNT = LoginQueue.MAX_QUEUED_LOGINS + 10;

    private final TestCluster cluster = new TestCluster(1, options -> options.withLoginRequired(true));
    private final CompletableFuture<Void> loginThreadRelease = new CompletableFuture<>();
    private final List<RawClient> clients = new ArrayList<>();

    @AfterEach
    void closeCluster() throws IOException {
        loginThreadRelease.complete(null);
        for (RawClient client : clients) {
            client.close();
        }
        cluster.close();
    }

    @Test
    void correctPasswordGetsNoError() throws IOException {
        cluster.setRoles(List.of(new Role("dispatcher", PasswordHash.create("secret", new Random(1)), List.of())));
        cluster.database.metadataReadListener = () -> {
            if (Thread.currentThread().getName().startsWith("cql-login")) {
                loginThreadRelease.join();
            }
        };
        for (int index = 0; index < CLIENT_COUNT; index++) {
            clients.add(new RawClient(cluster.getAddress(1)));
            assertThat(clients.getLast().exchangeMessage(new Startup())).isInstanceOf(Authenticate.class);
        }

        for (RawClient client : clients) {
            client.sendRequest(0, new AuthResponse(StandardCharsets.UTF_8.encode("\0dispatcher\0secret")));
        }
        TestCluster.waitUntil(
                "a connection is closed", () -> cluster.getServer(1).getConnectionCount() < CLIENT_COUNT);
        loginThreadRelease.complete(null);

        Set<Integer> opcodes = new TreeSet<>();
        for (RawClient client : clients) {
            try {
                opcodes.add(client.readFrame().message.opcode);
            } catch (EOFException _) {
                // A driver connects again after a close without a response.
            }
        }
        assertThat(opcodes).contains(Opcode.AUTH_SUCCESS);
        assertThat(opcodes).as("opcodes of the responses").doesNotContain(Opcode.ERROR);
    }
}
