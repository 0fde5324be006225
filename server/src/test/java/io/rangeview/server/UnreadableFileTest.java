package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnreadableFileTest {
    /** A read at offset 0 fails with EIO, because that address is not mapped. */
    private static final Path UNREADABLE_FILE = Path.of("/proc/self/mem");

    @TempDir
    Path root;

    /** An error counts as a bad sector after 10 s. */
    @ParameterizedTest
    @CsvSource({"metadata, 13", "identity, 2", "feature-version, 2"})
    void aSoleNodeWaitsUntilTheFileIsReadable(String fileName, int errorSeconds)
            throws IOException, InterruptedException {
        try (EmbeddedCluster cluster = EmbeddedCluster.startCluster(root, 1, Map.of())) {
            cluster.stopNode(1);
            Path file = cluster.getDataDirectory(1).resolve(fileName);
            Path originalFile = makeUnreadable(file);

            cluster.startNode(1);
            Thread.sleep(Duration.ofSeconds(errorSeconds));

            assertThat(cluster.getDataDirectory(1)).isDirectoryNotContaining("glob:**/set-aside-*");
            Files.move(originalFile, file, StandardCopyOption.ATOMIC_MOVE);
            cluster.waitUntilHealthy();
        }
    }

    @ParameterizedTest
    @CsvSource({"metadata, false", "identity, false", "identity, true"})
    void aSoleNodeKeepsItsRowsAfterAChecksumError(String fileName, boolean isDeleted)
            throws IOException, InterruptedException {
        assertRowsSurviveDamage(List.of(fileName), isDeleted);
    }

    @Test
    @ExpectedFailure(message = "[data that was set aside]")
    void aSoleNodeKeepsItsRowsAfterChecksumErrorsInBothFiles() throws IOException, InterruptedException {
        assertRowsSurviveDamage(List.of("metadata", "identity"), false);
    }

    private void assertRowsSurviveDamage(List<String> fileNames, boolean isDeleted)
            throws IOException, InterruptedException {
        try (EmbeddedCluster cluster = EmbeddedCluster.startCluster(root, 1, Map.of())) {
            try (CqlSession session =
                    cluster.openSession(cluster.getCredentials().password())) {
                session.execute(
                        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
                session.execute("CREATE TABLE k.t (id int PRIMARY KEY)");
                session.execute("INSERT INTO k.t (id) VALUES (1)");
            }
            cluster.stopNode(1);
            for (String fileName : fileNames) {
                Path file = cluster.getDataDirectory(1).resolve(fileName);
                byte[] content = Files.readAllBytes(file);
                content[content.length / 2] ^= 1;
                Files.write(file, content);
                if (isDeleted) {
                    Files.delete(file);
                }
            }
            Path setAsideDirectory = cluster.getDataDirectory(1).resolve("set-aside-1");

            cluster.startNode(1);
            cluster.waitUntil(() -> Files.exists(setAsideDirectory)
                    || cluster.getClient(1).describeNode().serving());

            assertThat(setAsideDirectory).as("data that was set aside").doesNotExist();
            cluster.waitUntilHealthy();
            try (CqlSession session =
                    cluster.openSession(cluster.getCredentials().password())) {
                assertThat(session.execute("SELECT id FROM k.t").all()).hasSize(1);
            }
        }
    }

    @Test
    void aNodeWithPeersReplacesUnreadableMetadata() throws IOException, InterruptedException {
        try (EmbeddedCluster cluster = EmbeddedCluster.startCluster(root, 3, Map.of())) {
            cluster.stopNode(3);
            makeUnreadable(cluster.getDataDirectory(3).resolve("metadata"));

            cluster.startNode(3);
            Path reasonFile = cluster.getDataDirectory(3).resolve("set-aside-1/untrusted");
            cluster.waitUntil(() -> Files.exists(reasonFile));

            assertThat(reasonFile).content().contains("Input/output error");
        }
    }

    /** Returns the new path of the original file. */
    private Path makeUnreadable(Path file) throws IOException {
        Path originalFile = Files.move(file, root.resolve("original"));
        Files.createSymbolicLink(file, UNREADABLE_FILE);
        return originalFile;
    }
}
