package io.rangeview.protocol;

import static io.rangeview.protocol.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ConditionResult;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.Values;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A client that reads no responses, and whose requests with large results do not start with {@code SELECT}. */
final class UnsentResponseTest {
    private static final int REQUEST_COUNT = 50;
    private static final int ROW_BYTES = 1 << 20;
    private static final int MAX_RESPONSE_BYTES = 4 * ROW_BYTES;
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final CqlLimits.InFlight IN_FLIGHT = new CqlLimits.InFlight(1000, ROW_BYTES, MAX_RESPONSE_BYTES);

    private final TestCluster cluster = new TestCluster(
            1, options -> options.withLimits(new CqlLimits(ROW_BYTES, 10, IN_FLIGHT, IN_FLIGHT, TIMEOUT, TIMEOUT)));
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    @AfterEach
    void closeCluster() {
        completion.complete(null);
        cluster.close();
    }

    @Test
    void boundsTheResultsOfASelectThatStartsWithAComment() throws IOException {
        byte[] row = new ByteWriter()
                .writeInt(ROW_BYTES)
                .writeRaw(new byte[ROW_BYTES])
                .toByteArray();
        cluster.database.readHandler = _ -> completion.thenApply(_ -> new ReadResult(1, row, null, List.of()));

        assertUnsentBytesAreBounded(id -> "/* dispatch */ SELECT payload FROM shop.items WHERE id = " + id);
    }

    @Test
    void boundsTheResultsOfFailedConditions() throws IOException {
        byte[] key = Values.encodeInt(1);
        cluster.database.conditionResult =
                new ConditionResult(false, List.of(List.of(key, key, new byte[0], new byte[ROW_BYTES])), false);
        cluster.database.writeHandler = _ -> completion;

        assertUnsentBytesAreBounded(id -> "INSERT INTO shop.items (id, position) VALUES (" + id + ", 1) IF NOT EXISTS");
    }

    @Test
    void answersAppliedConditionsBeyondTheLimit() throws IOException {
        byte[] row = Values.encodeFields(List.of(new byte[4 * MAX_RESPONSE_BYTES]));
        cluster.database.readHandler = _ -> CompletableFuture.completedFuture(new ReadResult(1, row, null, List.of()));
        cluster.database.writeHandler = _ -> completion;
        CqlServer server = cluster.getServer(1);
        try (RawClient client = RawClient.connectAndStart(cluster.getAddress(1))) {
            client.sendRequest(0, new Query("INSERT INTO shop.items (id, position) VALUES (1, 1) IF NOT EXISTS"));
            client.sendRequest(1, new Query("SELECT payload FROM shop.items WHERE id = 1"));
            waitUntil("the rows exceed the limit", () -> server.getInFlightBytes() > MAX_RESPONSE_BYTES);

            completion.complete(null);
            waitUntil("all requests end", () -> server.getInFlightRequestCount() == 0);

            for (int count = 0; count < 2; count++) {
                assertThat(client.readFrame().message).isInstanceOf(Rows.class);
            }
        }
    }

    private void assertUnsentBytesAreBounded(IntFunction<String> statementFactory) throws IOException {
        CqlServer server = cluster.getServer(1);
        try (RawClient client = RawClient.connectAndStart(cluster.getAddress(1))) {
            for (int id = 0; id < REQUEST_COUNT; id++) {
                client.sendRequest(id, new Query(statementFactory.apply(id)));
            }
            waitUntil(
                    "all requests start",
                    () -> cluster.database.readCount.get() + cluster.database.writes.size() == REQUEST_COUNT);
            completion.complete(null);
            waitUntil("all requests end", () -> server.getInFlightRequestCount() == 0);

            assertThat(server.getInFlightBytes()).as("unsent bytes").isLessThan(MAX_RESPONSE_BYTES + 2 * ROW_BYTES);
        }
    }
}
