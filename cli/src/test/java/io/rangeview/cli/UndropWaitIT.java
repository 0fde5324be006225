package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cli.fixture.ProcessCluster;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** {@code undrop} ends once its views answer. */
class UndropWaitIT {
    /** More than the number of ended jobs that the metadata keeps. */
    private static final int INDEX_COUNT = 48;

    private static ProcessCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("undrop-wait", 3, 2);
        session = cluster.openSession();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        session.close();
        cluster.close();
    }

    @Test
    void succeedsWithMoreBuildsThanRetainedJobs() throws Exception {
        createKeyspace("many");
        for (int number = 0; number < INDEX_COUNT; number++) {
            session.execute("CREATE TABLE IF NOT EXISTS many.t" + number / 4
                    + " (id int PRIMARY KEY, c0 int, c1 int, c2 int, c3 int)");
            session.execute("CREATE INDEX ON many.t" + number / 4 + " (c" + number % 4 + ")");
        }
        session.execute("INSERT INTO many.t11 (id, c3) VALUES (1, 7)");
        session.execute("DROP KEYSPACE many");

        cluster.runCommand("undrop", "--keyspace=many").assertSuccess();

        assertThat(session.execute("SELECT id FROM many.t11 WHERE c3 = 7").all())
                .hasSize(1);
    }

    @Test
    void endsWhileANodeIsDown() throws Exception {
        createKeyspace("few");
        session.execute("CREATE TABLE few.loads (id int PRIMARY KEY, depot int)");
        session.execute(
                "CREATE MATERIALIZED VIEW few.by_depot AS SELECT * FROM few.loads WHERE depot IS NOT NULL PRIMARY KEY (depot, id)");
        session.execute("INSERT INTO few.loads (id, depot) VALUES (1, 7)");
        session.execute("DROP KEYSPACE few");
        cluster.stopNode(cluster.getNode(3));

        cluster.runCommand("undrop", "--keyspace=few").assertSuccess();

        try (CqlSession newSession = cluster.openSession()) {
            assertThat(newSession
                            .execute("SELECT id FROM few.by_depot WHERE depot = 7")
                            .all())
                    .hasSize(1);
        }
        cluster.startNode(cluster.getNode(3));
        cluster.waitUntilHealthy();
    }

    private static void createKeyspace(String name) {
        session.execute(
                "CREATE KEYSPACE " + name + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
    }
}
