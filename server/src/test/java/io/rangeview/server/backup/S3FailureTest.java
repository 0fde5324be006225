package io.rangeview.server.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rangeview.backup.format.BackupException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures that the S3 client does not report as its own. The store is a socket that ends each response after its headers. */
final class S3FailureTest {
    private ServerSocket server;

    @BeforeEach
    void startServer() throws IOException {
        server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(this::serveRequests);
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
    }

    @Test
    void listingThatEndsAfterItsHeadersIsAStorageFailure() {
        assertThat(listFiles("AWS_SESSION_TOKEN", "token").getKind()).isEqualTo(BackupException.Kind.STORAGE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"AWS_SESSION_TOKEN", "AWS_ACCESS_KEY_ID", "AWS_REGION"})
    void variableWithALineBreakIsRefusedWithoutItsValue(String name) {
        assertThat(listFiles(name, "first-line\nsecond-line"))
                .hasMessageNotContaining("first-line")
                .hasMessageContaining(name);
    }

    private BackupException listFiles(String variableName, String value) {
        Map<String, String> environment = new HashMap<>(Map.of(
                "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getLocalPort(),
                "AWS_REGION", "test",
                "AWS_ACCESS_KEY_ID", "test-key",
                "AWS_SECRET_ACCESS_KEY", "test-secret-key"));
        environment.put(variableName, value);
        return BackupException.fromFailure(
                catchThrowable(new LocationStorage(environment).listFiles("s3://bucket", "backups")::join));
    }

    private void serveRequests() {
        while (!server.isClosed()) {
            try (Socket socket = server.accept()) {
                var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
                reader.lines().takeWhile(line -> !line.isEmpty()).forEach(_ -> {});
                socket.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 500\r\n\r\n".getBytes(US_ASCII));
            } catch (IOException | UncheckedIOException _) {
                // The client or the test has closed its socket.
            }
        }
    }
}
