package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Compressor;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.FrameCodec;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.response.Ready;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rangeview.protocol.codec.ByteBufCodec;
import io.rangeview.protocol.codec.FrameHeader;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Map;

/** A blocking client that sends exactly the bytes that a test asks for. */
final class RawClient implements AutoCloseable {
    private static final FrameCodec<ByteBuf> CODEC = FrameCodec.defaultClient(new ByteBufCodec(), Compressor.none());
    private static final int READ_TIMEOUT_MILLIS = 30_000;

    private final Socket socket = new Socket();
    private final DataInputStream input;

    RawClient(InetSocketAddress address) throws IOException {
        socket.setReceiveBufferSize(64 * 1024);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        socket.connect(address);
        input = new DataInputStream(socket.getInputStream());
    }

    static RawClient connectAndStart(InetSocketAddress address) throws IOException {
        RawClient client = new RawClient(address);
        assertThat(client.exchangeMessage(new Startup())).isInstanceOf(Ready.class);
        return client;
    }

    static byte[] encodeRequest(int streamId, Message request) {
        return ByteBufUtil.getBytes(CODEC.encode(Frame.forRequest(4, streamId, false, Map.of(), request)));
    }

    static byte[] encodeHeader(int version, int streamId, int opcode, int bodyLength) {
        return ByteBuffer.allocate(FrameHeader.BYTES)
                .put((byte) version)
                .put((byte) 0)
                .putShort((short) streamId)
                .put((byte) opcode)
                .putInt(bodyLength)
                .array();
    }

    static void assertError(Message response, int expectedCode, String expectedText) {
        assertThat(response).isInstanceOfSatisfying(com.datastax.oss.protocol.internal.response.Error.class, error -> {
            assertThat(error.message).contains(expectedText);
            assertThat(error.code).isEqualTo(expectedCode);
        });
    }

    Message exchangeMessage(Message request) throws IOException {
        sendRequest(0, request);
        return readFrame().message;
    }

    void sendRequest(int streamId, Message request) throws IOException {
        sendBytes(encodeRequest(streamId, request));
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    byte readByte() throws IOException {
        return input.readByte();
    }

    /** Throws {@link java.io.EOFException} if the connection ends before {@code byteCount} bytes. */
    void discardBytes(int byteCount) throws IOException {
        input.skipNBytes(byteCount);
    }

    byte[] readFrameBytes() throws IOException {
        byte[] header = new byte[FrameHeader.BYTES];
        input.readFully(header);
        byte[] body = new byte[ByteBuffer.wrap(header).getInt(FrameHeader.BYTES - Integer.BYTES)];
        input.readFully(body);
        return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(header, body));
    }

    Frame readFrame() throws IOException {
        ByteBuf buffer = Unpooled.wrappedBuffer(readFrameBytes());
        Frame frame = CODEC.decode(buffer);
        assertThat(buffer.readableBytes()).as("bytes after the response's end").isZero();
        return frame;
    }

    void assertClosedByServer() throws IOException {
        try {
            assertThat(input.read()).as("the next byte").isEqualTo(-1);
        } catch (SocketException reset) {
            assertThat(reset).hasMessageContaining("reset");
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
