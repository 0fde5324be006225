package io.rangeview.server.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Steps the clock of a fake store, which is equivalent to the opposite step of the node's clock. */
class S3ClockSkewTest {
    private static final String SIGNING_TIME_PREFIX = "X-Amz-Date: ";
    private static final Duration MAX_SKEW = Duration.ofMinutes(15);

    private volatile Duration storeClockOffset = Duration.ZERO;

    @Test
    void readsFileAfterEachClockStep() throws IOException {
        try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> serveRequests(server));
            var storage = new LocationStorage(Map.of(
                    "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getLocalPort(),
                    "AWS_REGION", "test",
                    "AWS_ACCESS_KEY_ID", "test-key",
                    "AWS_SECRET_ACCESS_KEY", "test-secret-key"));

            for (int offsetHours : new int[] {-3, 0, 3, 0}) {
                storeClockOffset = Duration.ofHours(offsetHours);

                assertThat(storage.readFile("s3://bucket", "file").join())
                        .asString(US_ASCII)
                        .isEqualTo("content");
            }
        }
    }

    private void serveRequests(ServerSocket server) {
        while (true) {
            try (Socket socket = server.accept()) {
                socket.getOutputStream()
                        .write(createResponse(readSigningTime(socket)).getBytes(US_ASCII));
            } catch (IOException _) {
                return; // The test has closed the server.
            }
        }
    }

    private static Instant readSigningTime(Socket socket) throws IOException {
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        Instant signingTime = Instant.EPOCH;
        for (String line = reader.readLine(); line != null && !line.isEmpty(); line = reader.readLine()) {
            if (line.startsWith(SIGNING_TIME_PREFIX)) {
                signingTime = S3ClockSkewInterceptor.parseSigningTime(line.substring(SIGNING_TIME_PREFIX.length()));
            }
        }
        return signingTime;
    }

    /** Answers as rclone does: 403 for a signature from the future, and 400 for an expired one. */
    private String createResponse(Instant signingTime) {
        Instant now = Instant.now().plus(storeClockOffset);
        boolean isAccepted = Duration.between(signingTime, now).abs().compareTo(MAX_SKEW) < 0;
        String refusalStatus = signingTime.isAfter(now) ? "403 Forbidden" : "400 Bad Request";
        String body = isAccepted ? "content" : "<Error><Code>AccessDenied</Code></Error>";
        return String.join(
                "\r\n",
                "HTTP/1.1 " + (isAccepted ? "200 OK" : refusalStatus),
                "Date: " + DateTimeFormatter.RFC_1123_DATE_TIME.format(now.atOffset(ZoneOffset.UTC)),
                "Content-Length: " + body.length(),
                "Connection: close",
                "",
                body);
    }
}
