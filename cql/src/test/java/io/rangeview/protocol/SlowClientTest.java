package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.Segment;
import com.datastax.oss.protocol.internal.SegmentCodec;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.memory.MemoryUse;
import io.rangeview.protocol.codec.ByteBufCodec;
import io.rangeview.request.ReadResult;
import io.rangeview.runtime.netty.SocketProvider;
import io.rangeview.schema.Values;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A slow client may delay only its own requests. */
final class SlowClientTest {
    private static final FrameCodec<ByteBuf> FRAMES = FrameCodec.defaultClient(new ByteBufCodec(), Compressor.none());
    private static final SegmentCodec<ByteBuf> SEGMENTS = new SegmentCodec<>(new ByteBufCodec(), Compressor.none());
    private static final Query SELECT = new Query("SELECT payload FROM shop.items WHERE id = 1");
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final int VALUE_BYTES = 100_000;
    private static final int MEBIBYTE = 1 << 20;

    /** The largest unpaged result of a node with {@code memory: 512m}. */
    private static final int MAX_UNPAGED_BYTES = 35 * MEBIBYTE;

    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final CqlLimits.InFlight IN_FLIGHT =
            new CqlLimits.InFlight(1000, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES);

    @AutoClose
    private final TestCluster cluster = new TestCluster(
            1,
            options ->
                    options.withLimits(new CqlLimits(MAX_REQUEST_BYTES, 100, IN_FLIGHT, IN_FLIGHT, TIMEOUT, TIMEOUT)),
            SocketProvider.selectFastest());

    private final List<RawClient> clients = new ArrayList<>();

    @AfterEach
    void closeClients() throws IOException {
        for (RawClient client : clients) {
            client.close();
        }
    }

    @Test
    void clientThatStopsReadingFailsNoOtherRead() throws IOException {
        leaveResponseUnread(8 * MAX_RESPONSE_BYTES);
        setRowBytes(VALUE_BYTES);

        assertThat(connectClient(4).exchangeMessage(SELECT))
                .as("response to the other client")
                .isInstanceOf(Rows.class);
    }

    @Test
    @ExpectedFailure(message = "[first response to the large read]")
    void clientThatStopsReadingFailsNoLargeRead() throws IOException {
        leaveResponseUnread(8 * MAX_RESPONSE_BYTES);
        setRowBytes(MAX_RESPONSE_BYTES / 2);

        assertThat(connectClient(4).exchangeMessage(SELECT))
                .as("first response to the large read")
                .isInstanceOf(Rows.class);
    }

    @Test
    @ExpectedFailure(message = "[failure of the paused connection]")
    void pausedClientGetsItsResponseAfterAnotherHasNeededItsMemory() throws IOException {
        RawClient pausedClient = leaveResponseUnread(8 * MAX_RESPONSE_BYTES);
        setRowBytes(MAX_RESPONSE_BYTES / 2);

        waitUntilAnotherClientGetsRows();

        assertThat(catchThrowable(() -> pausedClient.discardBytes(8 * MAX_RESPONSE_BYTES)))
                .as("failure of the paused connection")
                .isNull();
    }

    @Test
    void stalledClientIsClosedOnceAnotherNeedsItsMemory() throws IOException {
        leaveResponseUnread(8 * MAX_RESPONSE_BYTES);
        setRowBytes(MAX_RESPONSE_BYTES / 2);

        waitUntilAnotherClientGetsRows();

        TestCluster.waitUntil(
                "the stalled response is released", () -> cluster.getServer(1).getInFlightBytes() == 0);
    }

    @Test
    void unreadResultOfTheMaximumSizeFailsNoSmallUnpagedRead() throws IOException {
        leaveMaximumResultUnread();
        // A larger unread result would overdraw that account, and so fail the read below.
        MemoryAccount largeResults = cluster.database.latestMemoryAccounts.getAccount(MemoryUse.LARGE_RESULTS);
        TestCluster.waitUntil("LARGE_RESULTS has no unsent bytes", () -> largeResults.getUsedBytes() == 0);
        setRowBytes(MAX_RESPONSE_BYTES / 10);

        assertThat(connectClient(4).exchangeMessage(SELECT))
                .as("response to the other client")
                .isInstanceOf(Rows.class);
    }

    @Test
    @ExpectedFailure(message = "[first response to the large unpaged read]")
    void unreadResultOfTheMaximumSizeFailsNoLargeUnpagedRead() throws IOException {
        leaveMaximumResultUnread();
        setRowBytes(MAX_UNPAGED_BYTES);

        assertThat(connectClient(4).exchangeMessage(SELECT))
                .as("first response to the large unpaged read")
                .isInstanceOf(Rows.class);
    }

    @Test
    void stalledClientIsClosedOnceAnUnpagedResultIsRefused() throws IOException {
        leaveMaximumResultUnread();
        setRowBytes(MAX_UNPAGED_BYTES);

        waitUntilAnotherClientGetsRows();
    }

    /** At 100 kB/s, the server's socket accepts no bytes for longer than the 5 s after which a connection counts as stalled. */
    @Test
    void steadySlowReaderIsNotClosed() throws IOException, InterruptedException {
        assumeTrue(Epoll.isAvailable(), "only epoll sockets provide TCP_INFO");
        int rowBytes = 4 * MAX_RESPONSE_BYTES;
        int stepBytes = 10_000;
        int stepCount = 80;
        setRowBytes(rowBytes);
        RawClient slowClient = connectClient(4);
        slowClient.sendRequest(0, SELECT);
        slowClient.readByte();
        setRowBytes(MAX_RESPONSE_BYTES / 2);
        RawClient otherClient = connectClient(4);

        for (int step = 0; step < stepCount; step++) {
            slowClient.discardBytes(stepBytes);
            otherClient.exchangeMessage(SELECT);
            Thread.sleep(100);
        }

        assertThat(catchThrowable(() -> slowClient.discardBytes(rowBytes - stepCount * stepBytes)))
                .as("failure of the slow connection")
                .isNull();
    }

    /** A segment of this size takes the server several reads. */
    @Test
    void slowUploadsCloseNoOtherConnection() throws IOException {
        byte[] segment = encodeSegment(new Query("USE shop" + " ".repeat(VALUE_BYTES)));
        for (int count = 0; count < MAX_REQUEST_BYTES / segment.length; count++) {
            connectClient(5).sendBytes(Arrays.copyOf(segment, 100));
        }
        // Both event loops have read the earlier bytes once each has answered two handshakes.
        for (int count = 0; count < 4; count++) {
            connectClient(5);
        }
        RawClient client = connectClient(5);

        Throwable failure = catchThrowable(() -> {
            client.sendBytes(segment);
            client.readByte();
        });

        assertThat(failure).as("failure of the other connection").isNull();
    }

    /** Restarts the server with about the memory accounts of the smallest node. */
    private void leaveMaximumResultUnread() throws IOException {
        cluster.getServer(1).close();
        cluster.database.memoryRootBytes = 120 * MEBIBYTE;
        cluster.startServer(1);
        leaveResponseUnread(MAX_UNPAGED_BYTES);
    }

    private RawClient leaveResponseUnread(int rowBytes) throws IOException {
        setRowBytes(rowBytes);
        RawClient client = connectClient(4);
        client.sendRequest(0, SELECT);
        TestCluster.waitUntil(
                "the response exceeds the limit", () -> cluster.getServer(1).getInFlightBytes() > MAX_RESPONSE_BYTES);
        return client;
    }

    private void waitUntilAnotherClientGetsRows() throws IOException {
        RawClient client = connectClient(4);
        TestCluster.waitUntil("the other client gets its rows", () -> {
            try {
                return client.exchangeMessage(SELECT) instanceof Rows;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    private void setRowBytes(int byteCount) {
        byte[] row = Values.encodeFields(List.of(new byte[byteCount]));
        cluster.database.readHandler = _ -> CompletableFuture.completedFuture(new ReadResult(1, row, null, List.of()));
    }

    private RawClient connectClient(int version) throws IOException {
        RawClient client = new RawClient(cluster.getAddress(1));
        clients.add(client);
        client.sendBytes(ByteBufUtil.getBytes(encodeFrame(version, new Startup())));
        assertThat(client.readFrame().message).isInstanceOf(Ready.class);
        return client;
    }

    private static ByteBuf encodeFrame(int version, Message request) {
        return FRAMES.encode(Frame.forRequest(version, 1, false, Map.of(), request));
    }

    private static byte[] encodeSegment(Message request) {
        List<Object> parts = new ArrayList<>();
        SEGMENTS.encode(new Segment<>(encodeFrame(5, request), true), parts);
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new)));
    }
}
