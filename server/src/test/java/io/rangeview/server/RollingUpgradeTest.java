package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import io.rangeview.admin.AdminClient;
import io.rangeview.admin.UpgradeStatus.State;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.server.directory.FeatureVersionFile;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node that supports fewer feature versions stands for the previous release. scripts/test-upgrade runs two real builds. */
@Timeout(180)
class RollingUpgradeTest {
    private static final FeatureVersions PREVIOUS =
            new FeatureVersions(FeatureVersions.FIRST, FeatureVersions.COUNTERS - 1);
    private static final int LATEST_VERSION = FeatureVersions.SUPPORTED.latest();
    private static final String CREATE_COUNTER_TABLE = "CREATE TABLE k.hits (id int PRIMARY KEY, total counter)";

    private static final String CREATE_AGGREGATE_VIEW = "CREATE MATERIALIZED VIEW k.totals AS SELECT count(*) AS total"
            + " FROM k.t WHERE v IS NOT NULL GROUP BY v PRIMARY KEY (v)";

    @TempDir
    Path root;

    @Test
    void allowsARollbackAndRefusesNewFeaturesUntilFinalized() throws Exception {
        try (var cluster = EmbeddedCluster.startCluster(root, 3, Map.of(), PREVIOUS)) {
            AdminClient admin = cluster.getClient(1);
            assertThat(admin.finalizeUpgrade().state()).isEqualTo(State.FINALIZED);
            restartNode(cluster, 1, FeatureVersions.SUPPORTED);
            restartNode(cluster, 2, FeatureVersions.SUPPORTED);
            assertThatThrownBy(admin::finalizeUpgrade)
                    .hasMessageEndingWith("install the new release on " + cluster.getAddress(3));
            cluster.stopNode(3);
            assertThatThrownBy(admin::finalizeUpgrade).hasMessageEndingWith("start or remove " + cluster.getAddress(3));
            cluster.startNode(3);
            cluster.waitUntilHealthy();
            assertThat(admin.getStatus().hints()).anyMatch(hint -> hint.contains("upgrade --finalize"));
            try (CqlSession session = cluster.openSession("unused")) {
                session.execute(
                        "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
                session.execute("CREATE TABLE k.t (id int PRIMARY KEY, v int)");
                session.execute("UPDATE k.t SET v = 1 WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8)");
                assertThatThrownBy(() -> session.execute(CREATE_COUNTER_TABLE))
                        .isInstanceOf(InvalidQueryException.class)
                        .hasMessageContainingAll("counters need feature version 6", "upgrade --finalize");
                assertThatThrownBy(() -> session.execute(CREATE_AGGREGATE_VIEW))
                        .isInstanceOf(InvalidQueryException.class)
                        .hasMessageContainingAll("GROUP BY need feature version 8", "upgrade --finalize");
                assertThatThrownBy(() -> session.execute(
                                "CREATE MATERIALIZED VIEW k.by_v AS SELECT * FROM k.t PRIMARY KEY (id, v)"))
                        .isInstanceOf(InvalidQueryException.class)
                        .hasMessageContainingAll("without a filter need feature version 8", "upgrade --finalize");
            }

            restartNode(cluster, 2, PREVIOUS);
            assertThat(admin.getUpgradeStatus().state()).isEqualTo(State.UPGRADING);
            restartNode(cluster, 2, FeatureVersions.SUPPORTED);
            admin.finalizeUpgrade();
            cluster.waitUntil(() -> admin.getUpgradeStatus().activeFeatureVersion() == LATEST_VERSION);

            assertThat(admin.getStatus().hints()).noneMatch(hint -> hint.contains("upgrade"));
            try (CqlSession session = cluster.openSession("unused")) {
                session.execute(CREATE_COUNTER_TABLE);
                session.execute("UPDATE k.hits SET total = total + 2 WHERE id = 1");
                assertThat(session.execute("SELECT total FROM k.hits").one().getLong(0))
                        .isEqualTo(2);
                assertThat(session.execute("SELECT id FROM k.t").all()).hasSize(8);
                session.execute(CREATE_AGGREGATE_VIEW);
                cluster.waitUntil(() -> !admin.listJobs().isEmpty());
                cluster.waitUntil(() ->
                        admin.listJobs().stream().allMatch(job -> job.state().equals("DONE")));
                assertThat(session.execute("SELECT total FROM k.totals").one().getLong(0))
                        .isEqualTo(8);
                assertThat(session.getMetadata()
                                .getKeyspace("k")
                                .orElseThrow()
                                .getTable("hits")
                                .orElseThrow()
                                .describe(true))
                        .contains("total counter");
            }
            cluster.stopNode(2);
            cluster.startNode(2, PREVIOUS);
            assertThat(cluster.awaitExit(2)).isEqualTo(NodeSupervisor.EXIT_INVALID_CONFIGURATION);
            assertThatThrownBy(() -> new FeatureVersionFile(cluster.getDataDirectory(2)).checkIsSupported(PREVIOUS))
                    .hasMessageContainingAll("requires feature version " + LATEST_VERSION, "cannot be rolled back");
        }
    }

    private static void restartNode(EmbeddedCluster cluster, int number, FeatureVersions featureVersions)
            throws InterruptedException {
        cluster.stopNode(number);
        cluster.startNode(number, featureVersions);
        cluster.waitUntilHealthy();
    }
}
