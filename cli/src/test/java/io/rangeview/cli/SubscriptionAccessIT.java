package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.servererrors.UnauthorizedException;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.client.stream.PartitionSubscription;
import io.rangeview.server.directory.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Subscriptions to totals while their permission or their table comes and goes. */
class SubscriptionAccessIT {
    private static ProcessCluster cluster;
    private static ClientCredentials adminCredentials;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("subscription-access", 3, 4, ProcessCluster.REQUIRE_CREDENTIALS);
        adminCredentials = new ClusterDirectory(cluster.getClusterDirectory()).readClientCredentials();
        session = openSession(adminCredentials);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (var _ = cluster) {
            session.close();
        }
    }

    @Test
    void eachQueryNeedsSelectPermission() throws Exception {
        createTotals("secret");
        session.execute("CREATE ROLE screen WITH PASSWORD = 'screen-password' AND LOGIN = true");
        try (CqlSession roleSession =
                openSession(new ClientCredentials(adminCredentials.sslContext(), "screen", "screen-password"))) {
            PartitionSubscription totals = createSubscription(roleSession, "secret");
            assertThatThrownBy(() -> followToEnd(totals)).isInstanceOf(UnauthorizedException.class);
            assertThatThrownBy(() -> roleSession.execute("SELECT * FROM secret.totals"))
                    .isInstanceOf(UnauthorizedException.class);

            session.execute("GRANT SELECT ON secret.parcels TO screen");
            assertThat(followToEnd(totals)).containsExactly("reset", "upsert 1", "end");

            session.execute("REVOKE SELECT ON secret.parcels FROM screen");
            session.execute("INSERT INTO secret.parcels (id, depot) VALUES (2, 'oslo')");
            assertThatThrownBy(() -> followToEnd(totals)).isInstanceOf(UnauthorizedException.class);
        }
    }

    @Test
    void restoreResetsTheCursorOfTheDroppedView(@TempDir Path directory) throws Exception {
        createTotals("saved");
        String login = "--cluster-directory=" + cluster.getClusterDirectory();
        cluster.runCommand("backup", "--to", directory, login).assertSuccess();
        session.execute("INSERT INTO saved.parcels (id, depot) VALUES (2, 'oslo')");
        PartitionSubscription totals = createSubscription(session, "saved");
        assertThat(followToEnd(totals)).containsExactly("reset", "upsert 2", "end");
        session.execute("DROP KEYSPACE saved");

        cluster.runCommand("restore", "--from", directory, "--table=saved.parcels", login)
                .assertSuccess();

        assertThat(followToEnd(totals)).containsExactly("reset", "upsert 1", "end");
    }

    private static void createTotals(String keyspace) throws Exception {
        session.execute("CREATE KEYSPACE " + keyspace
                + " WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        session.execute("CREATE TABLE " + keyspace + ".parcels (id int PRIMARY KEY, depot text)");
        session.execute("CREATE MATERIALIZED VIEW " + keyspace + ".totals AS SELECT count(*) AS total FROM " + keyspace
                + ".parcels WHERE depot IS NOT NULL GROUP BY depot PRIMARY KEY (depot)");
        session.execute("INSERT INTO " + keyspace + ".parcels (id, depot) VALUES (1, 'oslo')");
        cluster.waitUntilHealthy();
    }

    private static PartitionSubscription createSubscription(CqlSession reader, String keyspace) {
        return new PartitionSubscription(reader, keyspace, "totals", List.of(), "depot = ?", List.of("oslo"));
    }

    private static List<String> followToEnd(PartitionSubscription subscription) throws InterruptedException {
        List<String> changes = new ArrayList<>();
        do {
            subscription
                    .pollRows(ConsistencyLevel.SERIAL, ProcessCluster.TIMEOUT)
                    .forEach(row -> changes.add(row.getString("operation")
                            + (row.isNull("new_total") ? "" : " " + row.getLong("new_total"))));
        } while (!subscription.isAtEnd());
        return changes;
    }

    private static CqlSession openSession(ClientCredentials credentials) throws IOException {
        return CqlSessions.openSession(
                List.of(cluster.getNode(1).getCqlAddress()), credentials, ProcessCluster.TIMEOUT, null);
    }
}
