package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rangeview.bench.differential.Server;
import io.rangeview.server.config.NodeConfiguration;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pages a view on three whole nodes while its clustering values are renewed, expire and are removed. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NullableClusteringTest {
    private static final List<Integer> IDS = IntStream.range(0, 24).boxed().toList();
    private static final int READ_COUNT = 3;
    private static final int PAGE_SIZE = 5;
    private static final long PAGE_PAUSE_MILLIS = 400;

    private EmbeddedCluster cluster;
    private Server server;
    private CqlSession session;

    @BeforeAll
    void startCluster(@TempDir Path root) throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 3, Map.of());
        server = new Server(new InetSocketAddress(cluster.getAddress(1), NodeConfiguration.DEFAULT_CQL_PORT), "nulls");
        session = server.getSession();
    }

    @AfterAll
    void stopCluster() {
        server.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"copied, 1, copy", "referenced, 3, reference"})
    void pagesReturnEachRowOnce(String table, int bucketCount, String largeCells) {
        session.execute("CREATE TABLE " + table + " (id int PRIMARY KEY, driver int, eta int, dock int, note text)");
        session.execute(
                "CREATE MATERIALIZED VIEW %s_view AS SELECT * FROM %s WHERE driver IS NOT NULL".formatted(table, table)
                        + " PRIMARY KEY (driver, eta, dock, id) WITH max_staleness = '60s' AND buckets = " + bucketCount
                        + " AND large_cells = '" + largeCells + "'");
        IDS.forEach(id ->
                session.execute("INSERT INTO " + table + " (id, driver, note) VALUES (?, 1, ?)", id, "n".repeat(2000)));
        AtomicBoolean isStopped = new AtomicBoolean();
        CompletableFuture<Void> writes =
                CompletableFuture.runAsync(() -> renewValues(table, isStopped), Thread::startVirtualThread);

        List<CompletableFuture<Void>> readers =
                List.of(" WHERE driver = 1", " WHERE driver = 1 ORDER BY eta DESC", " WHERE driver IN (1, 2)", "")
                        .stream()
                        .map(clause -> CompletableFuture.runAsync(
                                () -> IntStream.range(0, READ_COUNT).forEach(_ -> checkPages(table + "_view" + clause)),
                                Thread::startVirtualThread))
                        .toList();
        try {
            readers.forEach(CompletableFuture::join);
        } finally {
            isStopped.set(true);
        }
        writes.join();
    }

    /** Writes in bursts, so that some page boundaries are crossed by expiries alone. */
    private void renewValues(String table, AtomicBoolean isStopped) {
        Random random = new Random(1);
        while (!isStopped.get()) {
            for (int id : IDS) {
                session.execute(
                        "UPDATE " + table + " USING TTL ? SET " + (random.nextInt(3) == 0 ? "dock" : "eta")
                                + " = ? WHERE id = ?",
                        random.nextInt(4),
                        random.nextInt(3),
                        id);
            }
            sleepFor(2500);
        }
    }

    private void checkPages(String source) {
        ResultSet result = session.execute(SimpleStatement.newInstance("SELECT id, note FROM " + source)
                .setConsistencyLevel(ConsistencyLevel.SERIAL)
                .setPageSize(PAGE_SIZE));
        List<Integer> ids = new ArrayList<>();
        for (Row row : result) {
            ids.add(row.getInt("id"));
            if (ids.size() % PAGE_SIZE == 0) {
                sleepFor(PAGE_PAUSE_MILLIS);
            }
        }
        assertThat(ids).as(source).containsExactlyInAnyOrderElementsOf(IDS);
    }

    private static void sleepFor(long millis) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
    }
}
