package io.rangeview.protocol;

import static io.rangeview.protocol.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.rangeview.codec.ByteWriter;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.protocol.codec.FrameSplitter;
import io.rangeview.schema.Values;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Sends damaged frames. {@code -Dfuzz.seed} and {@code -Dfuzz.iterations} select other runs. */
class WireFuzzTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 10_000);
    private static final int FLAGS_OFFSET = 1;
    private static final int OPCODE_OFFSET = 4;
    private static final int[] BOUNDARY_INTS = {0, 1, -1, -2, -3, 0xFFFF, Integer.MAX_VALUE, Integer.MIN_VALUE};
    private static final String INSERT = "INSERT INTO shop.items (id, position) VALUES (?, ?)";
    private static final String NAMED_SELECT = "SELECT * FROM shop.items WHERE id = :a AND position > :b";

    private final Random random = new Random(SEED);

    @Test
    void answersEveryDamagedRequestOnItsStreamWithoutAnInternalError() throws IOException {
        try (TestCluster cluster = new TestCluster(1);
                RawClient client = RawClient.connectAndStart(cluster.getAddress(1))) {
            Prepared insert = (Prepared) client.exchangeMessage(new Prepare(INSERT));
            List<Message> requests = createValidRequests(insert.preparedQueryId);
            Set<Integer> errorCodes = new HashSet<>();
            for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
                int streamId = iteration % Short.MAX_VALUE;
                byte[] frame =
                        damageFrame(RawClient.encodeRequest(streamId, requests.get(iteration % requests.size())));
                String description =
                        "-Dfuzz.seed=" + SEED + ", frame " + HexFormat.of().formatHex(frame);
                client.sendBytes(frame);
                Frame response = client.readFrame();

                assertThat(response.streamId).as(description).isEqualTo(streamId);
                if (response.message instanceof com.datastax.oss.protocol.internal.response.Error error) {
                    assertThat(error.code).as(description).isNotIn(ErrorCode.SERVER_ERROR, ErrorCode.WRITE_TIMEOUT);
                    errorCodes.add(error.code);
                }
            }
            assertThat(errorCodes).contains(ErrorCode.PROTOCOL_ERROR, ErrorCode.INVALID, ErrorCode.UNPREPARED);
            assertThat(cluster.database.writes).isNotEmpty();
            waitUntil("the server holds nothing", () -> cluster.getServer(1).getInFlightBytes() == 0);
        }
    }

    @Test
    void releasesEverythingAfterRandomBytes() throws IOException {
        try (TestCluster cluster = new TestCluster(1)) {
            for (int iteration = 0; iteration < 200; iteration++) {
                byte[] bytes = createRandomBytes(1 + random.nextInt(64));
                bytes[0] = random.nextBoolean() ? 4 : bytes[0];
                try (RawClient client = RawClient.connectAndStart(cluster.getAddress(1))) {
                    client.sendBytes(bytes);
                }
            }
            CqlServer server = cluster.getServer(1);
            waitUntil("the server holds nothing", () -> server.getConnectionCount() + server.getInFlightBytes() == 0);
        }
    }

    @Test
    void deliversTheAdmittedFramesHoweverTheInputIsSplit() {
        List<byte[]> expectedBodies = new ArrayList<>();
        ByteWriter stream = new ByteWriter();
        for (int streamId = 0; streamId < 2000; streamId++) {
            byte[] body = createRandomBytes(random.nextInt(40));
            stream.writeRaw(RawClient.encodeHeader(4, streamId, 7, body.length)).writeRaw(body);
            if (streamId % 3 != 0) {
                expectedBodies.add(body);
            }
        }
        List<byte[]> actualBodies = new ArrayList<>();
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
        FrameSplitter splitter = new FrameSplitter(allocator, new FrameSplitter.Listener() {
            @Override
            public boolean admitFrame(FrameHeader header) {
                return header.streamId() % 3 != 0;
            }

            @Override
            public void handleFrame(FrameHeader header, ByteBuf body) {
                actualBodies.add(ByteBufUtil.getBytes(body));
            }
        });
        ByteBuf input = Unpooled.wrappedBuffer(stream.toByteArray());
        while (input.isReadable()) {
            splitter.handleInput(input.readSlice(Math.min(input.readableBytes(), 1 + random.nextInt(60))));
        }

        assertThat(actualBodies).containsExactlyElementsOf(expectedBodies);
        assertThat(allocator.metric().usedHeapMemory()).isZero();
    }

    /** Damages the body, flags or opcode, and keeps the body length true. */
    private byte[] damageFrame(byte[] validFrame) {
        byte[] frame = validFrame;
        for (int count = random.nextInt(3); count >= 0; count--) {
            int offset = FrameHeader.BYTES + random.nextInt(frame.length - FrameHeader.BYTES + 1);
            int kind = random.nextInt(10);
            if (kind == 0) {
                frame[random.nextBoolean() ? FLAGS_OFFSET : OPCODE_OFFSET] = (byte) random.nextInt(20);
            } else if (kind == 1) {
                frame = Arrays.copyOf(frame, offset);
            } else if (offset + Integer.BYTES > frame.length) {
                frame = new ByteWriter()
                        .writeRaw(frame)
                        .writeRaw(createRandomBytes(8))
                        .toByteArray();
            } else if (kind == 2) {
                ByteBuffer.wrap(frame).putInt(offset, BOUNDARY_INTS[random.nextInt(BOUNDARY_INTS.length)]);
            } else {
                frame[offset] = (byte) (kind < 6 ? frame[offset] ^ (1 << random.nextInt(8)) : random.nextInt());
            }
        }
        ByteBuffer.wrap(frame).putInt(FrameHeader.BYTES - Integer.BYTES, frame.length - FrameHeader.BYTES);
        return frame;
    }

    private byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private List<Message> createValidRequests(byte[] insertId) {
        ByteBuffer value = ByteBuffer.wrap(Values.encodeInt(1));
        List<ByteBuffer> values = List.of(value, value);
        Map<String, ByteBuffer> namedValues = new TreeMap<>(Map.of("a", value, "b", value));
        int noTime = QueryOptions.NO_NOW_IN_SECONDS;
        ByteBuffer pagingState = ByteBuffer.wrap(createRandomBytes(12));
        QueryOptions positional = new QueryOptions(4, values, Map.of(), true, 10, null, 9, 1234, null, noTime);
        QueryOptions named = new QueryOptions(4, List.of(), namedValues, false, 10, pagingState, 8, 1234, null, noTime);
        return List.of(
                Options.INSTANCE,
                new Startup(),
                new AuthResponse(ByteBuffer.wrap(createRandomBytes(12))),
                new Register(List.of("STATUS_CHANGE")),
                new Prepare(INSERT),
                new Query(INSERT, positional),
                new Query(NAMED_SELECT, named),
                new Execute(insertId, positional),
                new Execute(insertId, named),
                new Batch((byte) 0, List.of(INSERT, insertId), List.of(values, values), 4, 8, 1234, null, noTime));
    }
}
