package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rangeview.admin.JobRequest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repair finds a damaged or deleted table file, although its node has all blocks of that file cached, and has it open. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CachedDamageTest {
    private static final int NODE_NUMBER = 3;
    private static final int ROW_COUNT = 400;

    @TempDir
    Path root;

    private EmbeddedCluster cluster;

    @BeforeEach
    void storeAndReadRows() throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 3, Map.of("require_credentials", true));
        try (CqlSession session = cluster.openSession(cluster.getCredentials().password())) {
            session.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
            session.execute("CREATE TABLE k.t (id int PRIMARY KEY, name text)");
            session.execute(
                    "CREATE MATERIALIZED VIEW k.v AS SELECT * FROM k.t WHERE name IS NOT NULL AND id IS NOT NULL PRIMARY KEY (id, name)");
            cluster.waitUntilHealthy();
            PreparedStatement insert = session.prepare("INSERT INTO k.t (id, name) VALUES (?, ?)");
            for (int id = 0; id < ROW_COUNT; id++) {
                session.execute(insert.bind(id, "n".repeat(500)));
            }
        }
        cluster.waitUntilHealthy();
        cluster.stopNode(NODE_NUMBER);
        cluster.startNode(NODE_NUMBER);
        cluster.waitUntilHealthy();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    /** The footer of a table file is read only when the file is opened. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairReplacesTheViewStore(boolean isDeleted) throws IOException, InterruptedException {
        Path file = findLargestTableFile(cluster.getDataDirectory(NODE_NUMBER).resolve("view"));
        runRepair();
        assertThat(file).exists();
        if (isDeleted) {
            Files.delete(file);
        } else {
            try (var content = new RandomAccessFile(file.toFile(), "rw")) {
                content.seek(content.length() - Long.BYTES);
                content.writeLong(0);
            }
        }

        runRepair();

        assertThat(cluster.getDataDirectory(NODE_NUMBER).resolve("set-aside-view-1")).exists();
    }

    private void runRepair() throws InterruptedException {
        cluster.getClient(1).startRepair(new JobRequest(null, null, null, false));
        cluster.waitUntil(() -> cluster.getClient(1).listJobs().stream().allMatch(job -> job.endTimeMillis() != 0));
        cluster.waitUntilHealthy();
    }

    private static Path findLargestTableFile(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .max(Comparator.comparingLong(file -> file.toFile().length()))
                    .orElseThrow();
        }
    }
}
