package io.rangeview.protocol;

import static io.rangeview.protocol.RawClient.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.FrameFlag;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.Supported;
import com.datastax.oss.protocol.internal.response.result.SetKeyspace;
import io.rangeview.codec.ByteWriter;
import io.rangeview.protocol.codec.FrameCompression;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.Values;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CompressionTest {
    private static final int MAX_FRAME_BYTES = 100_000;
    private static final String NAME = "compressible ".repeat(1000);

    @AutoClose
    private final TestCluster cluster =
            new TestCluster(1, options -> options.withLimits(options.limits().withMaxFrameBytes(MAX_FRAME_BYTES)));

    @BeforeEach
    void answerReadsWithName() {
        byte[] row = new ByteWriter()
                .writeInt(NAME.length())
                .writeRaw(Values.encodeText(NAME))
                .toByteArray();
        cluster.database.readHandler = _ -> CompletableFuture.completedFuture(new ReadResult(1, row, null, List.of()));
    }

    @Test
    void exchangesCompressedFramesWithTheJavaDriver() {
        try (CqlSession session = cluster.createSessionBuilder("lz4").build()) {
            session.execute(session.prepare("UPDATE shop.items SET name = ? WHERE id = 1 AND position = 1")
                    .bind(NAME));

            assertThat(cluster.database.writes.getFirst().write().toBytes()).containsSequence(Values.encodeText(NAME));
            assertThat(session.execute("SELECT name FROM shop.items WHERE id = 1")
                            .one()
                            .getString(0))
                    .isEqualTo(NAME);
        }
    }

    @Test
    void compressesALargeResult() throws IOException {
        try (RawClient client = connectWithCompression(FrameCompression.LZ4)) {
            client.sendRequest(1, new Query("SELECT name FROM shop.items WHERE id = 1"));

            byte[] frame = client.readFrameBytes();

            assertThat(frame[FrameHeader.FLAGS_OFFSET]).isEqualTo((byte) FrameFlag.COMPRESSED);
            assertThat(frame.length).isLessThan(NAME.length() / 10);
        }
    }

    @Test
    void appliesTheFrameLimitToTheUncompressedSize() throws IOException {
        try (RawClient client = connectWithCompression(FrameCompression.LZ4)) {
            Query query = new Query("USE shop" + " ".repeat(MAX_FRAME_BYTES));
            client.sendBytes(FrameCompression.LZ4.compressFrame(RawClient.encodeRequest(1, query)));

            assertError(client.readFrame().message, ErrorCode.INVALID, "above the limit of " + MAX_FRAME_BYTES);
            assertConnectionIsUsable(client);
        }
    }

    @Test
    void acceptsTheFlagWithoutNegotiationOnlyOnOptions() throws IOException {
        try (RawClient client = new RawClient(cluster.getAddress(1))) {
            byte[] options = RawClient.encodeRequest(1, Options.INSTANCE);
            options[FrameHeader.FLAGS_OFFSET] = FrameFlag.COMPRESSED;
            client.sendBytes(options);
            assertThat(client.readFrame().message).isInstanceOf(Supported.class);

            byte[] startup = RawClient.encodeRequest(2, new Startup());
            startup[FrameHeader.FLAGS_OFFSET] = FrameFlag.COMPRESSED;
            client.sendBytes(startup);
            assertError(client.readFrame().message, ErrorCode.PROTOCOL_ERROR, "no compression was negotiated");
        }
    }

    @Test
    void refusesAWrongUncompressedLength() throws IOException {
        byte[] request = RawClient.encodeRequest(1, new Query("USE shop" + " ".repeat(1000)));
        int bodyLength = request.length - FrameHeader.BYTES;
        try (RawClient client = connectWithCompression(FrameCompression.LZ4)) {
            for (int length : new int[] {-1, 1, bodyLength - 1, bodyLength + 1, Integer.MAX_VALUE}) {
                byte[] frame = FrameCompression.LZ4.compressFrame(request);
                ByteBuffer.wrap(frame).putInt(FrameHeader.BYTES, length);
                client.sendBytes(frame);

                assertError(client.readFrame().message, ErrorCode.PROTOCOL_ERROR, "LZ4 block");
            }
            assertConnectionIsUsable(client);
        }
    }

    @ParameterizedTest
    @EnumSource
    void answersEveryFrameWithADamagedBlock(FrameCompression compression) throws IOException {
        byte[] request = RawClient.encodeRequest(1, new Query("USE shop -- " + "abcdefg 12345 ".repeat(100)));
        Random random = new Random(1);
        try (RawClient client = connectWithCompression(compression)) {
            for (int attempt = 0; attempt < 1000; attempt++) {
                byte[] frame = compression.compressFrame(request);
                frame[random.nextInt(FrameHeader.BYTES, frame.length)] = (byte) random.nextInt();
                client.sendBytes(frame);

                assertThat(client.readFrame().streamId).isEqualTo(1);
            }
            assertConnectionIsUsable(client);
        }
    }

    private RawClient connectWithCompression(FrameCompression compression) throws IOException {
        RawClient client = new RawClient(cluster.getAddress(1));
        assertThat(client.exchangeMessage(new Startup(compression.algorithm()))).isInstanceOf(Ready.class);
        return client;
    }

    private void assertConnectionIsUsable(RawClient client) throws IOException {
        assertThat(client.exchangeMessage(new Query("USE shop"))).isInstanceOf(SetKeyspace.class);
        TestCluster.waitUntil(
                "no bytes are in flight", () -> cluster.getServer(1).getInFlightBytes() == 0);
    }
}
