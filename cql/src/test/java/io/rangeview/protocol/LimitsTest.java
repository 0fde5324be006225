package io.rangeview.protocol;

import static io.rangeview.protocol.RawClient.assertError;
import static io.rangeview.protocol.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.Supported;
import com.datastax.oss.protocol.internal.response.error.Unavailable;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rangeview.codec.ByteWriter;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryUse;
import io.rangeview.request.ReadResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LimitsTest {
    private static final int MAX_FRAME_BYTES = 100_000;
    private static final int MAX_CONNECTIONS = 3;
    private static final int ROW_BYTES = 1 << 20;
    private static final int MAX_RESPONSE_BYTES = 4 * ROW_BYTES;
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);
    private static final Query INSERT = new Query("INSERT INTO shop.items (id, position) VALUES (1, 1)");
    private static final Query SELECT = new Query("SELECT payload FROM shop.items WHERE id = 1");

    private final List<RawClient> clients = new ArrayList<>();
    private final CompletableFuture<Void> writeCompletion = new CompletableFuture<>();
    private TestCluster cluster;
    private CqlServer server;

    @AfterEach
    void checkThatClosingReleasesEverything() throws IOException {
        writeCompletion.complete(null);
        for (RawClient client : clients) {
            client.close();
        }
        try {
            waitUntil(
                    "the server holds nothing",
                    () -> server.getConnectionCount() == 0
                            && server.getInFlightRequestCount() == 0
                            && server.getInFlightBytes() == 0);
        } finally {
            cluster.close();
        }
    }

    @Test
    void refusesAnOversizedFrameByItsHeaderAndKeepsTheConnection() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        RawClient client = connectClient();
        client.sendBytes(RawClient.encodeHeader(4, 1, Opcode.QUERY, MAX_FRAME_BYTES + 1));
        assertError(client.readFrame().message, ErrorCode.INVALID, "above the limit of " + MAX_FRAME_BYTES);

        client.sendBytes(new byte[MAX_FRAME_BYTES + 1]);
        assertThat(client.exchangeMessage(Options.INSTANCE)).isInstanceOf(Supported.class);
    }

    @Test
    void refusesAWriteAtTheCoordinatorsLimitBeforeItDecodesTheValues() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        RawClient client = connectClient();
        byte[] writeId = ((Prepared) client.exchangeMessage(new Prepare(INSERT.query))).preparedQueryId;
        byte[] readId = ((Prepared) client.exchangeMessage(new Prepare(SELECT.query))).preparedQueryId;
        cluster.database.isAtWriteLimit = true;

        client.sendBytes(RawClient.encodeHeader(4, 1, Opcode.EXECUTE, Short.BYTES + writeId.length));
        client.sendBytes(ByteBuffer.allocate(Short.BYTES + writeId.length)
                .putShort((short) writeId.length)
                .put(writeId)
                .array());

        assertError(client.readFrame().message, ErrorCode.OVERLOADED, "limit of unfinished writes");
        assertThat(client.exchangeMessage(new Execute(readId, QueryOptions.DEFAULT)))
                .isInstanceOf(Rows.class);
    }

    @Test
    void waitingSubscriptionsCountOnlyInTheirMemoryAccount() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        RawClient client = connectClient();
        Query subscription = createWaitingSubscription(client);
        MemoryAccount memory = cluster.database.latestMemoryAccounts.getAccount(MemoryUse.WAITING_SUBSCRIPTIONS);
        int queryCount = 200; // Twice the connection's limit.
        for (int streamId = 1; streamId <= queryCount; streamId++) {
            long oldBytes = memory.getUsedBytes();
            client.sendRequest(streamId, subscription);
            waitUntil("the query waits", () -> memory.getUsedBytes() > oldBytes);
        }

        assertThat(client.exchangeMessage(SELECT)).isInstanceOf(Rows.class);
        waitUntil("no request is in flight", () -> server.getInFlightRequestCount() == 0);

        cluster.database.partitionChange.complete(null);
        int resultCount = 0;
        for (int count = 0; count < queryCount; count++) {
            resultCount += client.readFrame().message instanceof Rows ? 1 : 0;
        }
        assertThat(resultCount).isGreaterThanOrEqualTo(100);
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void refusesASubscriptionThatHasNoMemoryToWaitIn() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        RawClient client = connectClient();
        Query subscription = createWaitingSubscription(client);
        MemoryAccount memory = cluster.database.latestMemoryAccounts.getAccount(MemoryUse.WAITING_SUBSCRIPTIONS);
        memory.addBytes(memory.getMaxBytes());

        assertError(client.exchangeMessage(subscription), ErrorCode.OVERLOADED, "waiting subscription");
    }

    private static Query createWaitingSubscription(RawClient client) throws IOException {
        assertThat(client.exchangeMessage(new Query("CREATE MATERIALIZED VIEW shop.by_name AS SELECT * FROM shop.items"
                        + " WHERE name IS NOT NULL PRIMARY KEY (name, id, position)")))
                .isInstanceOf(Result.class);
        return new Query("SELECT * FROM changes(shop.by_name) WHERE name = 'a' AND cursor = '"
                + new SubscriptionCursor(0, true, List.of()).formatText() + "'");
    }

    @Test
    void closesAfterALargeFrameDuringTheHandshake() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        RawClient client = connectWithoutStartup();
        client.sendBytes(RawClient.encodeHeader(4, 1, Opcode.STARTUP, MAX_FRAME_BYTES));

        assertError(client.readFrame().message, ErrorCode.PROTOCOL_ERROR, "during the handshake");
        client.assertClosedByServer();
    }

    @Test
    void refusesConnectionsAboveTheLimitUntilOneCloses() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        for (int index = 0; index < MAX_CONNECTIONS; index++) {
            connectClient();
        }
        RawClient refused = connectWithoutStartup();
        assertError(refused.exchangeMessage(new Startup()), ErrorCode.OVERLOADED, "limit of 3 connections");
        refused.assertClosedByServer();

        clients.getFirst().close();
        waitUntil("the server notices the close", () -> server.getConnectionCount() < MAX_CONNECTIONS);
        connectClient();
    }

    @Test
    void evictsTheOldestOfManySilentConnectionsButNoEstablishedOne() throws IOException {
        int maxConnections = ConnectionAcceptor.MIN_EVICTABLE_HANDSHAKES + 1;
        startServer(LONG_TIMEOUT, LONG_TIMEOUT, maxConnections);
        RawClient established = connectClient();
        while (clients.size() < maxConnections) {
            connectWithoutStartup();
        }

        assertThat(connectClient().exchangeMessage(Options.INSTANCE)).isInstanceOf(Supported.class);

        clients.get(1).assertClosedByServer();
        assertThat(established.exchangeMessage(Options.INSTANCE)).isInstanceOf(Supported.class);
    }

    @Test
    void evictionAdmitsAClientWhileSilentConnectionsAwaitTheirRefusal() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        while (clients.size() < ConnectionAcceptor.MIN_EVICTION_THRESHOLD) {
            connectWithoutStartup();
        }

        assertThat(connectClient().exchangeMessage(Options.INSTANCE)).isInstanceOf(Supported.class);
    }

    @Test
    void refusesRequestsAboveTheConnectionAndNodeLimitsWithoutExecutingThem() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        RawClient first = connectClient();
        RawClient second = connectClient();
        sendRequests(first, INSERT, 101);
        assertError(first.readFrame().message, ErrorCode.OVERLOADED, "connection has reached its limit of 100");
        sendRequests(second, INSERT, 51);
        assertError(second.readFrame().message, ErrorCode.OVERLOADED, "node has reached its limit of 150");

        writeCompletion.complete(null);
        for (int index = 0; index < 100; index++) {
            assertThat(first.readFrame().message).isInstanceOf(Result.class);
        }
        waitUntil("all writes end", () -> server.getInFlightRequestCount() == 0);
        assertThat(cluster.database.writes).hasSize(150);
    }

    @Test
    void countsUnfinishedFramesAgainstTheNodeByteLimit() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        byte[] header = RawClient.encodeHeader(4, 1, Opcode.QUERY, MAX_FRAME_BYTES);
        RawClient second = connectClient();
        connectClient().sendBytes(header);
        waitUntil("the first frame is admitted", () -> server.getInFlightBytes() == MAX_FRAME_BYTES);
        second.sendBytes(header);

        assertError(second.readFrame().message, ErrorCode.OVERLOADED, "request bytes in flight");
    }

    @Test
    void boundsUnsentResponsesAndAnswersEveryRequestOnceTheClientReads() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        CompletableFuture<ReadResult> readCompletion = new CompletableFuture<>();
        cluster.database.readHandler = _ -> readCompletion;
        RawClient client = connectClient();
        // All start, because late reads leave the window, and they are within its share of waiting requests.
        sendRequests(client, SELECT, 70);
        waitUntil("all reads start", () -> cluster.database.readCount.get() == 70);
        readCompletion.complete(createLargeResult());
        waitUntil("all reads end", () -> server.getInFlightRequestCount() == 0);

        assertThat(server.getInFlightBytes()).isLessThan(MAX_RESPONSE_BYTES + 2 * ROW_BYTES);
        assertThat(connectClient().exchangeMessage(SELECT)).isInstanceOf(Rows.class);
        List<Frame> responses = new ArrayList<>();
        for (int index = 0; index < 70; index++) {
            responses.add(client.readFrame());
        }
        assertThat(responses).extracting(frame -> frame.streamId).doesNotHaveDuplicates();
        assertThat(responses.getFirst().message).isInstanceOf(Rows.class);
        assertThat(responses)
                .anySatisfy(frame -> assertError(frame.message, ErrorCode.OVERLOADED, "unsent response bytes"));
        assertThat(client.exchangeMessage(SELECT)).isInstanceOf(Rows.class);
    }

    @Test
    void startsFewReadsOfClientsThatReadNoResponsesAndAnswersAnotherClient() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        cluster.database.readHandler = _ -> CompletableFuture.completedFuture(createLargeResult());
        RawClient first = connectClient();
        sendRequests(first, SELECT, 40);
        waitUntil("the first client's reads start", () -> cluster.database.readCount.get() > 0);
        sendRequests(connectClient(), SELECT, 30);

        RawClient healthy = connectClient();
        for (int index = 0; index < 20; index++) {
            assertThat(healthy.exchangeMessage(SELECT)).isInstanceOf(Rows.class);
        }
        assertThat(cluster.database.readCount.get()).isLessThan(20 + 50);
    }

    @Test
    void stopsReadingFromAndThenClosesAClientThatNeverReads() throws IOException {
        startServer(LONG_TIMEOUT, SHORT_TIMEOUT);
        RawClient client = connectClient();
        ByteWriter requests = new ByteWriter();
        for (int index = 0; index < 1000; index++) {
            requests.writeRaw(RawClient.encodeRequest(index, Options.INSTANCE));
        }
        long maxHeldBytes = 0;
        try {
            for (long sentBytes = 0; sentBytes < 100L << 20; sentBytes += requests.getLength()) {
                client.sendBytes(requests.toByteArray());
                maxHeldBytes = Math.max(maxHeldBytes, server.getInFlightBytes());
            }
            throw new AssertionError("the server read 100 MiB of requests while the client read no response");
        } catch (IOException _) {
            assertThat(maxHeldBytes).isLessThan(MAX_RESPONSE_BYTES);
        }
    }

    @Test
    void closesAnIdleHandshake() throws IOException {
        startServer(SHORT_TIMEOUT, LONG_TIMEOUT);
        connectWithoutStartup().assertClosedByServer();
    }

    @Test
    void closesAnUnfinishedFrameButNotAnIdleConnection() throws IOException {
        startServer(LONG_TIMEOUT, SHORT_TIMEOUT);
        RawClient idle = connectClient();
        RawClient stalled = connectClient();
        stalled.sendBytes(RawClient.encodeHeader(4, 1, Opcode.QUERY, 100));

        stalled.assertClosedByServer();
        assertThat(idle.exchangeMessage(Options.INSTANCE)).isInstanceOf(Supported.class);
    }

    @Test
    void finishesWritesInFlightAndRefusesNewRequestsWhileClosing() throws IOException {
        startServer(LONG_TIMEOUT, LONG_TIMEOUT);
        RawClient client = connectClient();
        client.sendRequest(1, INSERT);
        waitUntil("the write starts", () -> cluster.database.writes.size() == 1);
        Thread.ofPlatform().start(server::close);
        Message response;
        do {
            response = client.exchangeMessage(Options.INSTANCE);
        } while (response instanceof Supported);
        writeCompletion.complete(null);

        assertThat(response).isInstanceOf(Unavailable.class);
        assertThat(client.readFrame().message).isInstanceOf(Result.class);
        client.assertClosedByServer();
    }

    private void startServer(Duration handshakeTimeout, Duration stallTimeout) {
        startServer(handshakeTimeout, stallTimeout, MAX_CONNECTIONS);
    }

    private void startServer(Duration handshakeTimeout, Duration stallTimeout, int maxConnections) {
        CqlLimits limits = new CqlLimits(
                MAX_FRAME_BYTES,
                maxConnections,
                new CqlLimits.InFlight(100, MAX_FRAME_BYTES, MAX_RESPONSE_BYTES),
                new CqlLimits.InFlight(150, MAX_FRAME_BYTES * 3 / 2, 2 * MAX_RESPONSE_BYTES),
                handshakeTimeout,
                stallTimeout);
        cluster = new TestCluster(1, options -> options.withLimits(limits));
        cluster.database.writeHandler = _ -> writeCompletion;
        server = cluster.getServer(1);
    }

    private RawClient connectClient() throws IOException {
        clients.add(RawClient.connectAndStart(cluster.getAddress(1)));
        return clients.getLast();
    }

    private RawClient connectWithoutStartup() throws IOException {
        clients.add(new RawClient(cluster.getAddress(1)));
        return clients.getLast();
    }

    private static void sendRequests(RawClient client, Message request, int count) throws IOException {
        for (int streamId = 0; streamId < count; streamId++) {
            client.sendRequest(streamId, request);
        }
    }

    private static ReadResult createLargeResult() {
        byte[] row = new ByteWriter()
                .writeInt(ROW_BYTES)
                .writeRaw(new byte[ROW_BYTES])
                .toByteArray();
        return new ReadResult(1, row, null, List.of());
    }
}
