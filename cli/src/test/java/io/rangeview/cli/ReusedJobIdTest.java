package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.codec.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class ReusedJobIdTest {
    @Test
    void refusesResultOfAnotherJobWithTheSameId() throws IOException, InterruptedException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(Json.encode(createJob("DONE", 2000)));
            }
        });
        server.start();
        try {
            var client = new ClusterClient(
                    "127.0.0.1", server.getAddress().getPort(), null, new PrintWriter(Writer.nullWriter()));

            assertThat(client.waitUntilJobEnds(createJob("RUNNING", 2000)).state())
                    .isEqualTo("DONE");
            assertThatThrownBy(() -> client.waitUntilJobEnds(createJob("RUNNING", 1000)))
                    .hasMessageContaining("another job has its id");
        } finally {
            server.stop(0);
        }
    }

    private static JobStatus createJob(String state, long startTimeMillis) {
        return new JobStatus(
                7,
                "BACKUP",
                null,
                0,
                0,
                false,
                state,
                0,
                2,
                0,
                0,
                List.of(),
                0,
                0,
                0,
                startTimeMillis,
                0,
                null,
                false,
                1,
                false,
                "/backups",
                "first",
                null,
                null,
                List.of());
    }
}
