package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KeyOnlyRowTtlIT {
    private static final Duration TTL = Duration.ofSeconds(8);

    @Test
    void exportAndImportKeepTheTtlOfARowWithOnlyAKey(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("rows.jsonl");
        try (ProcessCluster cluster = ProcessCluster.startCluster("key-only-ttl", 1, 2);
                CqlSession session = CqlSessions.openSession(
                        List.of(cluster.getNode(1).getCqlAddress()), null, ProcessCluster.TIMEOUT, null)) {
            session.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
            session.execute("CREATE TABLE k.source (id int PRIMARY KEY)");
            session.execute("CREATE TABLE k.target (id int PRIMARY KEY)");
            String insert = "INSERT INTO k.source (id) VALUES (1) USING TTL " + TTL.toSeconds();
            session.execute(insert);
            Process export = Launcher.buildCommand(
                            "export", "--host", cluster.getNode(1).address(), "--table=k.source", "--keep-ttl", file)
                    .start();
            // Renewing the row keeps it alive however long the export takes to start.
            while (!export.waitFor(Duration.ofMillis(100))) {
                session.execute(insert);
            }
            assertThat(export.exitValue()).isZero();
            assertThat(Files.readAllLines(file)).hasSize(1);

            Thread.sleep(TTL.plusSeconds(1));
            cluster.runCommand("import", "--table=k.target", "--keep-ttl", file).assertSuccess();

            assertThat(session.execute("SELECT id FROM k.source").all()).isEmpty();
            assertThat(session.execute("SELECT id FROM k.target").all())
                    .as("rows after the TTL")
                    .isEmpty();
        }
    }
}
