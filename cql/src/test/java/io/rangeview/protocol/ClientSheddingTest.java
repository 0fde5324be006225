package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.error.Unavailable;
import io.rangeview.request.RequestException;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class ClientSheddingTest {
    private static final Query UPDATE = new Query("UPDATE shop.items SET name = 'a' WHERE id = 1 AND position = 1");

    @AutoClose
    private final TestCluster cluster = new TestCluster(1);

    @Test
    void keepsAConnectionOpenAfterARefusal() throws IOException {
        cluster.database.writeHandler = _ ->
                CompletableFuture.failedFuture(new RequestException(RequestException.Kind.UNAVAILABLE, "no majority"));
        try (RawClient client = RawClient.connectAndStart(cluster.getAddress(1))) {
            assertThat(client.exchangeMessage(UPDATE)).isInstanceOf(Unavailable.class);
            assertThat(client.exchangeMessage(UPDATE)).isInstanceOf(Unavailable.class);
        }
    }

    @Test
    void acceptsADeferredConnectionAfterTheHoldDown() throws IOException {
        cluster.database.defersConnections = true;
        try (Socket socket = new Socket()) {
            socket.connect(cluster.getAddress(1));
            TestCluster.waitUntil("the server has polled", () -> cluster.database.deferralCheckCount.get() > 2);
            assertThat(cluster.getServer(1).getConnectionCount()).isZero();

            cluster.database.defersConnections = false;
            TestCluster.waitUntil(
                    "the server has accepted", () -> cluster.getServer(1).getConnectionCount() == 1);
        }
    }
}
