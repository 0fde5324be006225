package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.rangeview.admin.BackupRequest;
import io.rangeview.codec.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class RestoreCommandTest {
    /** A node of release 0.5.0 refuses that time, but would restore only the backup for a request without one. */
    @Test
    void sendsAnExplicitLatestTimeToTheNode() throws IOException {
        Queue<BackupRequest> requests = new ConcurrentLinkedQueue<>();
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                boolean isRestore = exchange.getRequestMethod().equals("POST");
                if (isRestore) {
                    requests.add(Json.decode(exchange.getRequestBody().readAllBytes(), BackupRequest.class));
                }
                exchange.sendResponseHeaders(isRestore ? 400 : 200, 0);
                exchange.getResponseBody()
                        .write(Json.encode(
                                isRestore ? Map.of("message", "refused") : RemoveNodeCommandTest.createStatus()));
            }
        });
        server.start();
        try {
            int exitCode = RangeviewCommand.createCommandLine()
                    .execute(
                            "restore",
                            "--from=/backups",
                            "--at=Latest",
                            "--host=127.0.0.1",
                            "--port=" + server.getAddress().getPort());

            assertThat(exitCode).isNotZero();
            assertThat(requests).extracting(BackupRequest::at).containsExactly(BackupRequest.LATEST_TIME);
        } finally {
            server.stop(0);
        }
    }
}
