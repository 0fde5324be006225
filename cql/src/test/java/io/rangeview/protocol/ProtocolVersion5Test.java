package io.rangeview.protocol;

import static io.rangeview.protocol.RawClient.assertError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.CqlDuration;
import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.Segment;
import com.datastax.oss.protocol.internal.SegmentCodec;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.result.SetKeyspace;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangeview.protocol.codec.ByteBufCodec;
import io.rangeview.protocol.codec.SegmentReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtocolVersion5Test {
    private static final FrameCodec<ByteBuf> FRAMES = FrameCodec.defaultClient(new ByteBufCodec(), Compressor.none());
    private static final SegmentCodec<ByteBuf> SEGMENTS = new SegmentCodec<>(new ByteBufCodec(), Compressor.none());
    private static final String UPDATE = "UPDATE items SET name = 'a' WHERE id = 1 AND position = 1";

    @AutoClose
    private final TestCluster cluster = new TestCluster(1);

    @ParameterizedTest
    @CsvSource({"V4,none", "V4,lz4", "V4,snappy", "V5,none", "V5,lz4", "V5,snappy"})
    void echoesPipelinedValuesAroundTheSegmentSize(String version, String compression) {
        Random random = new Random(1);
        List<ByteBuffer> values = new ArrayList<>();
        for (int index = 0; index < 150; index++) {
            byte[] value =
                    new byte[index % 2 == 0 ? Segment.MAX_PAYLOAD_LENGTH - index : random.nextInt(1 << (index % 20))];
            if (index % 3 == 0) {
                random.nextBytes(value);
            }
            values.add(ByteBuffer.wrap(value));
        }
        try (CqlSession session =
                cluster.createSessionBuilder(compression, version).build()) {
            PreparedStatement echo = session.prepare("SELECT (blob) ? FROM system.local");

            List<CompletableFuture<AsyncResultSet>> results = values.stream()
                    .map(value -> session.executeAsync(echo.bind(value)).toCompletableFuture())
                    .toList();

            assertThat(results.stream().map(result -> result.join().one().getByteBuffer(0)))
                    .containsExactlyElementsOf(values);
        }
    }

    @Test
    void usesTheKeyspaceOfARequestForThatRequestOnly() {
        try (CqlSession session = cluster.createSessionBuilder("none").build()) {
            SimpleStatement update = SimpleStatement.newInstance(UPDATE);

            session.execute(update.setKeyspace("shop"));
            session.execute(session.prepare(update.setKeyspace("shop")).bind());
            session.execute(BatchStatement.newInstance(BatchType.LOGGED, update).setKeyspace("shop"));

            assertThat(cluster.database.writes).hasSize(3);
            assertThatThrownBy(() -> session.execute(update)).hasMessageContaining("keyspace");
        }
    }

    @Test
    void refusesNowInSeconds() {
        try (CqlSession session =
                cluster.createSessionBuilder("none").withKeyspace("shop").build()) {
            SimpleStatement update = SimpleStatement.newInstance(UPDATE);

            assertThatThrownBy(() -> session.execute(update.setNowInSeconds(5))).hasMessageContaining("now_in_seconds");
            assertThatThrownBy(() -> session.execute(
                            BatchStatement.newInstance(BatchType.LOGGED, update).setNowInSeconds(5)))
                    .hasMessageContaining("now_in_seconds");
            assertThat(cluster.database.writes).isEmpty();
        }
    }

    @Test
    void returnsADuration() {
        try (CqlSession session = cluster.createSessionBuilder("none").build()) {
            assertThat(session.execute("SELECT (duration) 3d FROM system.local")
                            .one()
                            .getObject(0))
                    .isEqualTo(CqlDuration.from("3d"));
        }
    }

    @Test
    void readsASegmentThatArrivesByteByByte() throws IOException {
        try (RawClient client = connectClient()) {
            for (byte value : encodeSegment(encodeFrame(5, new Query("USE shop")))) {
                client.sendBytes(new byte[] {value});
            }

            assertThat(readMessage(client)).isInstanceOf(SetKeyspace.class);
        }
    }

    @Test
    void executesNothingOfASegmentWithAnyDamagedByte() throws IOException {
        byte[] segment = encodeSegment(encodeFrame(5, new Query(UPDATE.replace("items", "shop.items"))));
        for (int index = 0; index < segment.length; index++) {
            try (RawClient client = connectClient()) {
                byte[] damagedSegment = segment.clone();
                damagedSegment[index] ^= 1;
                client.sendBytes(damagedSegment);

                client.assertClosedByServer();
            }
        }
        assertThat(cluster.database.writes).isEmpty();
    }

    @Test
    void refusesAnotherVersionAfterStartup() throws IOException {
        try (RawClient client = connectClient()) {
            client.sendBytes(encodeSegment(encodeFrame(4, new Query("USE shop"))));

            assertError(readMessage(client), ErrorCode.PROTOCOL_ERROR, "protocol version (4)");
            client.assertClosedByServer();
        }
    }

    @Test
    void refusesThePythonDriverOnlyWhileItNegotiates() throws IOException {
        byte[] startup =
                ByteBufUtil.getBytes(encodeFrame(5, new Startup(Map.of("DRIVER_NAME", "DataStax Python Driver"))));
        try (RawClient probe = new RawClient(cluster.getAddress(1));
                RawClient negotiatingClient = new RawClient(cluster.getAddress(1));
                RawClient pinnedClient = new RawClient(cluster.getAddress(1))) {
            probe.sendBytes(RawClient.encodeHeader(0x41, 0, Opcode.OPTIONS, 0));
            probe.readFrame();

            negotiatingClient.sendBytes(startup);
            assertError(
                    negotiatingClient.readFrame().message, ErrorCode.PROTOCOL_ERROR, "unsupported protocol version");
            pinnedClient.sendBytes(startup);
            assertThat(pinnedClient.readFrame().message).isInstanceOf(Ready.class);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "3.29.3, false",
        "3.29.4, true",
        "3.29.10, true",
        "3.29.12.post1, true",
        "3.29.13, false",
        "3.30.0, false"
    })
    void refusesTheScyllaPythonDriversThatStartWithItAndDropSplitHeaders(String version, boolean isRefused)
            throws IOException {
        try (RawClient client = new RawClient(cluster.getAddress(1))) {
            client.sendBytes(ByteBufUtil.getBytes(encodeFrame(
                    5, new Startup(Map.of("DRIVER_NAME", "ScyllaDB Python Driver", "DRIVER_VERSION", version)))));

            if (isRefused) {
                assertError(client.readFrame().message, ErrorCode.PROTOCOL_ERROR, "unsupported protocol version");
            } else {
                assertThat(client.readFrame().message).isInstanceOf(Ready.class);
            }
        }
    }

    private RawClient connectClient() throws IOException {
        RawClient client = new RawClient(cluster.getAddress(1));
        client.sendBytes(ByteBufUtil.getBytes(encodeFrame(5, new Startup())));
        assertThat(client.readFrame().message).isInstanceOf(Ready.class);
        return client;
    }

    private static Message readMessage(RawClient client) throws IOException {
        SegmentReader reader = new SegmentReader(SEGMENTS, _ -> {});
        ByteBuf payload = null;
        while (payload == null) {
            payload = reader.pollPayload(Unpooled.buffer().writeByte(client.readByte()), Integer.MAX_VALUE);
        }
        return FRAMES.decode(payload).message;
    }

    private static ByteBuf encodeFrame(int version, Message request) {
        return FRAMES.encode(Frame.forRequest(version, 1, false, Map.of(), request));
    }

    private static byte[] encodeSegment(ByteBuf frame) {
        List<Object> parts = new ArrayList<>();
        SEGMENTS.encode(new Segment<>(frame, true), parts);
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new)));
    }
}
