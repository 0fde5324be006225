package io.rangeview.protocol;

import static io.rangeview.protocol.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Event;
import com.datastax.oss.protocol.internal.response.Supported;
import io.rangeview.runtime.netty.SocketProvider;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReusedStreamIdTest {
    private static final Startup PYTHON_STARTUP =
            new Startup(Map.of("DRIVER_NAME", "DataStax Python Driver", "DRIVER_VERSION", "3.25.0"));

    @Test
    void doesNotAcknowledgeAWriteWithTheResponseToOneThatTimedOut() throws IOException {
        var firstWrite = new CompletableFuture<Void>();
        var secondWrite = new CompletableFuture<Void>();
        try (var cluster = new TestCluster(1);
                var client = new RawClient(cluster.getAddress(1))) {
            client.exchangeMessage(PYTHON_STARTUP);
            cluster.database.writeHandler = _ -> cluster.database.writes.size() <= 1 ? firstWrite : secondWrite;
            for (int id = 1; id <= 2; id++) {
                client.sendRequest(7, new Query("INSERT INTO shop.items (id, position) VALUES (" + id + ", 1)"));
                int writeCount = id;
                waitUntil("the write starts", () -> cluster.database.writes.size() == writeCount);
            }

            firstWrite.complete(null);
            waitUntil("the first write ends", () -> cluster.getServer(1).getInFlightRequestCount() == 1);

            assertThat(client.exchangeMessage(Options.INSTANCE))
                    .as("the next response")
                    .isInstanceOf(Supported.class);
            secondWrite.complete(null);
            assertThat(client.readFrame().streamId).isEqualTo(7);
        } finally {
            secondWrite.complete(null);
        }
    }

    /** The node cannot tell this from a client that has read the first response. */
    @Test
    @ExpectedFailure(message = "[the next response]")
    void doesNotAcknowledgeAWriteWithAResponseThatWasUnreadAtItsTimeout() throws IOException {
        var secondWrite = new CompletableFuture<Void>();
        try (var cluster = new TestCluster(1);
                var client = new RawClient(cluster.getAddress(1))) {
            client.exchangeMessage(PYTHON_STARTUP);
            client.sendRequest(7, new Query("INSERT INTO shop.items (id, position) VALUES (1, 1)"));
            waitUntil(
                    "the first write ends",
                    () -> cluster.database.writes.size() == 1
                            && cluster.getServer(1).getInFlightRequestCount() == 0);
            cluster.database.writeHandler = _ -> secondWrite;

            client.sendRequest(7, new Query("INSERT INTO shop.items (id, position) VALUES (2, 1)"));

            Message response = client.exchangeMessage(Options.INSTANCE);
            secondWrite.complete(null);
            assertThat(response).as("the next response").isInstanceOf(Supported.class);
        }
    }

    @ParameterizedTest
    @CsvSource({"3.25.0, true", "3.9.0, true", "'', true", "3.26.0, false", "3.29.2, false", "3.30.0, false"})
    void knowsWhichPythonDriversReuseIds(String version, boolean expected) {
        assertThat(new DriverRelease("DataStax Python Driver", version).reusesUnansweredStreamIds())
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"3.24.5, true", "3.24.6, false", "3.24.7.1, false", "3.25.11, false", "3.29.4, false"})
    void knowsWhichScyllaPythonDriversReuseIds(String version, boolean expected) {
        assertThat(new DriverRelease("Scylla Python Driver", version).reusesUnansweredStreamIds())
                .isEqualTo(expected);
    }

    /** Builds of the driver with the fix of 3.26 also state 3.25.0, and add the id of any unknown response to their free ids. */
    @Test
    void sendsNoResponseWithoutARequestWhileItHoldsALateOne() throws IOException {
        var write = new CompletableFuture<Void>();
        try (var cluster = new TestCluster(1, UnaryOperator.identity(), SocketProvider.selectFastest());
                var client = new RawClient(cluster.getAddress(1))) {
            client.exchangeMessage(PYTHON_STARTUP);
            cluster.database.writeHandler = _ -> write;
            client.sendRequest(7, new Query("INSERT INTO shop.items (id, position) VALUES (1, 1)"));
            // The guard holds a response from 80% of the driver's default timeout of 10 s on.
            write.completeOnTimeout(null, 8500, TimeUnit.MILLISECONDS);

            Frame frame = client.readFrame();
            while (frame.message instanceof Event) {
                frame = client.readFrame();
            }

            assertThat(frame.streamId).isEqualTo(7);
        }
    }
}
