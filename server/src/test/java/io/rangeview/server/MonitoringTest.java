package io.rangeview.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.SyntaxError;
import io.rangeview.admin.AdminClient;
import io.rangeview.admin.ClientCredentials;
import io.rangeview.admin.JobRequest;
import io.rangeview.node.PartitionReport;
import io.rangeview.server.config.NodeConfiguration;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a cluster of whole nodes with TLS and a login reports about a small workload. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MonitoringTest {
    private static final int ROW_COUNT = 40;

    @TempDir
    Path root;

    private EmbeddedCluster cluster;

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void reportsRequestsPartitionsAndViewStateOnlyAfterALogin() throws Exception {
        cluster = EmbeddedCluster.startCluster(root, 3, Map.of("require_credentials", true));
        String password = cluster.getCredentials().password();
        try (CqlSession session = cluster.openSession(password)) {
            runWorkload(session);
            checkMetrics(password);
            checkBusiestPartitions(session);
            checkLargestPartitions();
            checkMonitoringRole(session);

            cluster.waitUntil(() -> readViewStatus(session).equals("READY 12 of 12"));
            cluster.stopNode(3);
            cluster.waitUntil(() -> readViewStatus(session).equals("DEGRADED 8 of 12"));
        }
        for (String path : List.of("/", "/page/main.js", "/v1/dashboard", "/metrics", "/health", "/ready")) {
            assertThat(openConnection(1, path, password).getResponseCode())
                    .as(path)
                    .isEqualTo(200);
            assertThat(openConnection(1, path, "wrong").getResponseCode())
                    .as(path)
                    .isEqualTo(401);
        }
    }

    private void runWorkload(CqlSession session) throws InterruptedException {
        session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        session.execute("CREATE TABLE ks.shipments (id int PRIMARY KEY, depot text)");
        for (String name : List.of("by_depot", "bucketed")) {
            session.execute("CREATE MATERIALIZED VIEW ks." + name + " AS SELECT * FROM ks.shipments"
                    + " WHERE depot IS NOT NULL AND id IS NOT NULL PRIMARY KEY (depot, id)"
                    + (name.equals("bucketed") ? " WITH buckets = 2" : ""));
        }
        cluster.waitUntilHealthy();
        for (int id = 0; id < ROW_COUNT; id++) {
            session.execute("INSERT INTO ks.shipments (id, depot) VALUES (?, ?)", id, id % 4 == 0 ? "south" : "north");
        }
        assertThatThrownBy(() -> session.execute("SELEC")).isInstanceOf(SyntaxError.class);
    }

    private void checkMetrics(String password) throws IOException {
        List<String> lines = new ArrayList<>();
        for (int number = 1; number <= 3; number++) {
            try (InputStream input =
                    openConnection(number, "/metrics", password).getInputStream()) {
                new String(input.readAllBytes(), UTF_8).lines().forEach(lines::add);
            }
        }
        assertThat(sumSeries(lines, "request_duration_seconds_count{operation=\"table_write\"}"))
                .isEqualTo(ROW_COUNT);
        assertThat(sumSeries(
                        lines,
                        "table_request_duration_seconds_count{operation=\"table_write\",table=\"ks.shipments\"}"))
                .isEqualTo(ROW_COUNT);
        assertThat(sumSeries(lines, "build_info{version=\"" + BuildVersion.readVersion() + "\"}"))
                .isEqualTo(3);
        assertThat(sumSeries(lines, "cql_errors_total{code=\"syntax_error\"}")).isEqualTo(1);
        assertThat(sumSeries(lines, "view_replicas{view=\"ks.by_depot\"}")).isEqualTo(12);
        assertThat(sumSeries(lines, "disk_free_bytes")).isPositive();
        // The progress metric exists only while a job runs.
        for (String fileName : List.of("alerts.yaml", "dashboard.json")) {
            assertThat(listMetricNames(Files.readString(Path.of("../packaging/monitoring", fileName))))
                    .as("metrics in %s", fileName)
                    .isNotEmpty()
                    .isSubsetOf(listMetricNames(String.join("\n", lines) + " rangeview_job_progress_ratio"));
        }
    }

    private static List<String> listMetricNames(String text) {
        return Pattern.compile("rangeview_\\w+")
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }

    /** The accesses repeat, because a slow machine may let earlier ones expire. */
    private void checkBusiestPartitions(CqlSession session) throws InterruptedException {
        Set<String> expectedEntries = Set.of(
                "ks.shipments id = 0 TABLE_WRITE",
                "ks.shipments id = 0 TABLE_READ",
                "ks.by_depot depot = 'north' VIEW_WRITE",
                "ks.by_depot depot = 'north' VIEW_READ",
                "ks.bucketed depot = 'north' VIEW_WRITE",
                "ks.bucketed depot = 'north' VIEW_READ");
        cluster.waitUntil(() -> {
            session.execute("UPDATE ks.shipments SET depot = 'north' WHERE id = 0");
            session.execute("UPDATE ks.shipments SET depot = 'south' WHERE id = 0");
            session.execute("SELECT * FROM ks.shipments WHERE id = 0");
            session.execute("SELECT * FROM ks.by_depot WHERE depot = 'north'");
            session.execute("SELECT * FROM ks.bucketed WHERE depot = 'north'");
            return cluster.getClient(1).getStatus().partitions().busiest().stream()
                    .map(partition -> partition.table() + " " + partition.key() + " " + partition.access())
                    .collect(Collectors.toSet())
                    .containsAll(expectedEntries);
        });
    }

    private void checkLargestPartitions() throws InterruptedException {
        AdminClient client = cluster.getClient(1);
        long jobId = client.startRepair(new JobRequest(null, null, null, true)).id();
        cluster.waitUntil(() -> client.getJob(jobId).hasEnded());
        assertThat(client.getJob(jobId).fullRepair()).isFalse();

        assertThat(client.getStatus().partitions().largest())
                .anyMatch(partition -> partition.table().equals("ks.shipments"))
                .filteredOn(partition -> !partition.table().equals("ks.shipments"))
                .extracting(PartitionReport.Large::table, PartitionReport.Large::key, PartitionReport.Large::rowCount)
                .containsExactlyInAnyOrder(
                        tuple("ks.by_depot", "depot = 'north'", 30L),
                        tuple("ks.by_depot", "depot = 'south'", 10L),
                        tuple("ks.bucketed", "depot = 'north'", 30L),
                        tuple("ks.bucketed", "depot = 'south'", 10L));
    }

    private void checkMonitoringRole(CqlSession session) throws InterruptedException {
        session.execute("CREATE ROLE prometheus WITH PASSWORD = 'secret' AND LOGIN = true");
        assertThatThrownBy(() -> session.execute("GRANT MONITOR ON KEYSPACE ks TO prometheus"))
                .hasMessageContaining("ON ALL KEYSPACES");
        session.execute("GRANT MONITOR ON ALL KEYSPACES TO prometheus");
        ClientCredentials login = new ClientCredentials(cluster.getCredentials().sslContext(), "prometheus", "secret");
        AdminClient monitor = new AdminClient(cluster.getAddress(1), NodeConfiguration.DEFAULT_ADMIN_PORT, login);
        // A status request brings the node's metadata up to date.
        cluster.waitUntilHealthy();

        assertThat(monitor.getStatus().nodes()).allMatch(node -> node.version().matches("\\d[\\w.+-]+"));
        assertThat(monitor.getStatus().partitions().largest())
                .extracting(PartitionReport.Large::key, PartitionReport.Large::token)
                .containsOnly(tuple("(hidden)", 0L));
        assertThatThrownBy(() -> monitor.removeNode(cluster.getAddress(3))).hasMessageContaining("needs ADMIN");

        session.execute("GRANT SELECT ON ALL KEYSPACES TO prometheus");
        cluster.waitUntil(() -> monitor.getStatus().partitions().largest().stream()
                .anyMatch(partition -> partition.key().equals("depot = 'north'")));
    }

    private static String readViewStatus(CqlSession session) {
        Row row = session.execute(
                        "SELECT * FROM system_views.view_status WHERE keyspace_name = 'ks' AND view_name = 'by_depot'")
                .one();
        return row.getString("state") + " " + row.getInt("fresh_replicas") + " of " + row.getInt("replicas");
    }

    private static double sumSeries(List<String> lines, String series) {
        return lines.stream()
                .filter(line -> line.startsWith("rangeview_" + series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private HttpsURLConnection openConnection(int nodeNumber, String path, String password) throws IOException {
        URI uri = URI.create(
                "https://" + cluster.getAddress(nodeNumber) + ":" + NodeConfiguration.DEFAULT_ADMIN_PORT + path);
        HttpsURLConnection connection = (HttpsURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        connection.setSSLSocketFactory(cluster.getCredentials().sslContext().getSocketFactory());
        String login = cluster.getCredentials().userName() + ":" + password;
        connection.setRequestProperty(
                "Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
        return connection;
    }
}
