package io.rangeview.admin.service;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.rangeview.query.log.AuditLog;
import io.rangeview.runtime.netty.SystemClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HttpPortTest {
    private static final String LAST_REQUEST = "GET /last HTTP/1.1\r\nConnection: close\r\n\r\n";

    private final List<Socket> sockets = new ArrayList<>();
    private HttpPort port;

    @BeforeEach
    void openPort() throws IOException {
        port = new HttpPort(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                null,
                new AuditLog("admin", new SystemClock()),
                (request, body, _) -> {
                    String text = request.decoderResult().isFailure()
                            ? "[malformed]"
                            : "[" + request.uri() + " " + (body == null ? "oversized" : body.length) + "]";
                    return new DefaultFullHttpResponse(
                            HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.copiedBuffer(text, US_ASCII));
                });
    }

    @AfterEach
    void closePort() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        port.close();
    }

    @Test
    void fullPortClosesTheOldestConnectionOfTheAddressThatHasTheMost() throws IOException {
        Socket otherClient = connectFrom("127.0.0.2");
        for (int index = 0; index < 300; index++) {
            connectFrom("127.0.0.1");
        }

        assertThat(exchangeText(connectFrom("127.0.0.1"), LAST_REQUEST)).endsWith("[/last 0]");
        assertThat(exchangeText(otherClient, LAST_REQUEST)).endsWith("[/last 0]");
        assertThat(sockets.get(1).getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        String chunkedRequest = "POST /chunked HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
                + "1\r\nx\r\n".repeat(20_000) + "0\r\n\r\n";
        String largeRequest =
                "POST /large HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 65537\r\n\r\n" + "x".repeat(65_537);

        assertThat(exchangeText(connectFrom("127.0.0.1"), chunkedRequest + largeRequest + LAST_REQUEST))
                .containsSubsequence("[/chunked 20000]", "100 Continue", "[/large oversized]", "[/last 0]");
    }

    @Test
    void answersAClientThatSendsSingleBytesAndThenClosesItsOutput() throws IOException {
        Socket socket = connectFrom("127.0.0.1");
        socket.setTcpNoDelay(true);
        for (byte value : "POST /slow HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc".getBytes(US_ASCII)) {
            socket.getOutputStream().write(value);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
        }
        socket.shutdownOutput();

        assertThat(socket.getInputStream()).asString(US_ASCII).endsWith("[/slow 3]");
    }

    @Test
    void closesTheConnectionAfterAMalformedRequest() throws IOException {
        assertThat(exchangeText(connectFrom("127.0.0.1"), "GET / X\r\n\r\n")).endsWith("[malformed]");
    }

    private Socket connectFrom(String sourceAddress) throws IOException {
        sockets.add(new Socket(
                port.getAddress().getAddress(), port.getAddress().getPort(), InetAddress.ofLiteral(sourceAddress), 0));
        return sockets.getLast();
    }

    private static String exchangeText(Socket socket, String request) throws IOException {
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    }
}
