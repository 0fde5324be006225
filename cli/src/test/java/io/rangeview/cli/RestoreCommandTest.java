package io.rangeview.cli;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.rangeview.admin.BackupRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.backup.format.RangeCut;
import io.rangeview.codec.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
final class RestoreCommandTest {
    private static final String BACKUP = "00000001-20200101T000000Z";
    private static final String ARCHIVE_END = "2020-01-01T00:01:00.250Z";
    private static final String INEXACT_TIME = "a logged batch depends on a later one" + RangeCut.EARLIER_TIME_ADVICE;

    private final Queue<BackupRequest> requests = new ConcurrentLinkedQueue<>();

    /** The failures of the next jobs. Later ones succeed. */
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();

    private final StringWriter output = new StringWriter();
    private HttpServer server;
    private volatile boolean refusesRequests;
    private volatile JobStatus job;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    /** A node of release 0.5.0 refuses that time, but would restore only the backup for a request without one. */
    @Test
    void sendsAnExplicitLatestTimeToTheNode() {
        refusesRequests = true;

        assertThat(runRestore("--at=Latest")).isNotZero();
        assertThat(requests).extracting(BackupRequest::at).containsExactly(BackupRequest.LATEST_TIME);
    }

    @Test
    void restoresThePrecedingSecondsIfTheEndOfTheArchiveHasNoExactState() {
        failures.addAll(List.of(INEXACT_TIME, INEXACT_TIME));

        assertThat(runRestore()).isZero();
        assertThat(requests)
                .extracting(BackupRequest::at)
                .containsExactly(null, "2020-01-01T00:00:59.250Z", "2020-01-01T00:00:58.250Z");
        assertThat(output.toString()).contains("and its changes up to 2020-01-01T00:00:58.250Z");
    }

    @Test
    void failsAfterTenEarlierTimes() {
        Stream.generate(() -> INEXACT_TIME).limit(20).forEach(failures::add);

        assertThat(runRestore()).isOne();
        assertThat(requests).hasSize(11);
    }

    @Test
    void restoresNoOtherTimeThanAnExplicitOne() {
        failures.add(INEXACT_TIME);

        assertThat(runRestore("--at=" + ARCHIVE_END)).isOne();
        assertThat(requests).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "the backup is damaged: changes/" + BACKUP + "/1/9a.changes does not match its checksum, true",
        "the backup is incomplete: /backups/archive/" + BACKUP + "/81.roles is missing, true",
        "the archive is damaged: a step of a range delete has no predecessor, true",
        "the backup is damaged: data/bce5/0/58-0.rows does not match its checksum, false",
        "k.t already exists, false"
    })
    void namesTheBackupOptionOnlyIfTheArchiveIsDamaged(String failure, boolean namesOption) {
        failures.add(failure);

        assertThat(runRestore()).isOne();
        assertThat(requests).hasSize(1);
        assertThat(output.toString()).contains(failure);
        assertThat(output.toString().contains("--backup " + BACKUP)).isEqualTo(namesOption);
    }

    private int runRestore(String... options) {
        Stream<String> arguments = Stream.of(
                "restore",
                "--from=/backups",
                "--host=127.0.0.1",
                "--port=" + server.getAddress().getPort());
        return RangeviewCommand.createCommandLine()
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true))
                .execute(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            boolean isRestore = exchange.getRequestMethod().equals("POST");
            if (isRestore) {
                BackupRequest request = Json.decode(exchange.getRequestBody().readAllBytes(), BackupRequest.class);
                requests.add(request);
                job = createEndedJob(requireNonNullElse(request.at(), ARCHIVE_END), failures.poll());
            }
            boolean isRefused = isRestore && refusesRequests;
            Object body = isRestore || exchange.getRequestURI().getPath().contains("/jobs/")
                    ? job
                    : RemoveNodeCommandTest.createStatus();
            exchange.sendResponseHeaders(isRefused ? 400 : 200, 0);
            exchange.getResponseBody().write(Json.encode(isRefused ? Map.of("message", "refused") : body));
        }
    }

    private JobStatus createEndedJob(String time, String failure) {
        return new JobStatus(
                requests.size(),
                "RESTORE",
                null,
                0,
                0,
                false,
                failure == null ? "DONE" : "FAILED",
                0,
                4,
                0,
                0,
                List.of(),
                0,
                0,
                0,
                1,
                2,
                failure,
                false,
                1,
                false,
                "/backups",
                BACKUP,
                null,
                time,
                List.of());
    }
}
