package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.admin.JobRequest;
import io.rangeview.admin.JobStatus;
import io.rangeview.cli.client.ClusterClient;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.fixture.CommandResult;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.server.config.NodeConfiguration;
import io.rangeview.testing.Browser;
import io.rangeview.testing.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Watches the status page of three real nodes on a phone, over TLS and as a role with only {@code MONITOR}. */
class StatusPageIT {
    private static final int JOB_HISTORY_LENGTH = 32;
    private static final String VIEW_QUERY =
            " AS SELECT * FROM freight.shipments WHERE driver IS NOT NULL AND id IS NOT NULL PRIMARY KEY (driver, id)";

    @TempDir
    static Path directory;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static S3Server s3Server;

    @AutoClose
    private static ProcessCluster cluster;

    @AutoClose
    private static CqlSession session;

    private static int nextDriver;

    @BeforeAll
    static void startCluster() throws Exception {
        browser = new Browser();
        s3Server = new S3Server(
                Files.createDirectories(directory.resolve("s3/bucket")).getParent());
        cluster = ProcessCluster.startCluster(
                "status-page", 3, 2, s3Server.getEnvironment(), ProcessCluster.REQUIRE_CREDENTIALS);
        LocalNode node = cluster.getNode(1);
        session = CqlSessions.openSession(
                List.of(node.getCqlAddress()), node.readCredentials(), ProcessCluster.TIMEOUT, null);
        Stream.of(
                        "CREATE ROLE watcher WITH PASSWORD = 'watcher-password' AND LOGIN = true",
                        "GRANT MONITOR ON ALL KEYSPACES TO watcher",
                        "CREATE KEYSPACE freight WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
                        "CREATE TABLE freight.shipments (id int PRIMARY KEY, driver int, manifest text) WITH cdc = true",
                        "CREATE MATERIALIZED VIEW freight.by_driver" + VIEW_QUERY,
                        "CREATE INDEX drivers ON freight.shipments (driver)")
                .forEach(session::execute);
        cluster.waitUntilHealthy();
        browser.openPage(
                "https://watcher:watcher-password@%s:%d/"
                        .formatted(node.address(), NodeConfiguration.DEFAULT_ADMIN_PORT),
                Browser.PHONE_WIDTH);
    }

    @AfterEach
    void checkPage() {
        assertThat(browser.getScriptErrors()).isEmpty();
        assertThat(browser.listClippedTexts()).isEmpty();
    }

    @Test
    void showsTheLayoutTheChangeStreamAndTheMeasuredLagOfAViewAndAnIndex() throws Exception {
        browser.waitForText("freight.shipments.drivers index");
        cluster.waitUntil("both rows of the table of views have a lag", () -> {
            insertRows();
            return !browser.findElement("#views").getText().contains("–");
        });

        assertThat(browser.waitForText("1 more node")).contains("3 replicas for each range");
        assertThat(browser.findElement("#change-streams").getText()).contains("freight.shipments", "24 h");
    }

    @Test
    void showsFailedAndCompleteBackupsAlsoAfterTheJobHistoryHasFilled() throws Exception {
        browser.waitForText("Never");
        Path invalidLocation = Files.createFile(directory.resolve("<b>file")).resolve("backups");

        runCommand("backup", "--to", invalidLocation).assertExitCode(1);

        assertThat(browser.waitForText("The last backup failed")).contains(invalidLocation.toString());
        assertThat(runCommand("status").output())
                .contains("No backup has completed.", invalidLocation + " failed: ", "FAILED");

        JobStatus failedJob = cluster.createClient().getStatus().jobs().getLast();
        String name = runCommand("backup", "--to", "s3://bucket/weekly", "--continuous", "--json")
                .assertSuccess()
                .parseJson()
                .get("backup")
                .asText();
        ClusterClient client = cluster.createClient();
        List<JobStatus> repairs = Stream.generate(
                        () -> client.connectToLiveNode().startRepair(new JobRequest(null, 0, 0, true)))
                .limit(JOB_HISTORY_LENGTH + 1)
                .toList();
        for (JobStatus repair : repairs) {
            cluster.waitUntil(
                    "the repair has ended",
                    () -> client.getStatus().jobs().stream()
                            .noneMatch(job -> job.id() == repair.id() && !job.hasEnded()));
        }
        long lastJobId = runCommand("repair", "--json")
                .assertSuccess()
                .parseJson()
                .get("job_id")
                .asLong();

        assertThat(browser.waitForText("repair " + lastJobId))
                .contains(
                        name + " in s3://bucket/weekly",
                        "Archive lag: ",
                        "backup " + failedJob.id(),
                        invalidLocation.toString())
                .containsPattern("Last complete backup\\s+(?i:just now|\\d+ min ago)")
                .doesNotContain("The last backup failed", S3Server.SECRET_KEY);
    }

    @Test
    void namesAPausedRebuildAndItsViewAfterTheDrop() throws Exception {
        // The delay follows a chunk, so each range needs several.
        for (int id = 100; id < 180; id++) {
            session.execute(
                    "INSERT INTO freight.shipments (id, driver, manifest) VALUES (?, 0, ?)", id, "m".repeat(100_000));
        }
        session.execute("CREATE MATERIALIZED VIEW freight.temporary" + VIEW_QUERY);
        cluster.waitUntilHealthy();
        cluster.setCopyChunkDelay(Duration.ofMinutes(1));
        long jobId = cluster.createClient()
                .connectToLiveNode()
                .startRebuild(new JobRequest("freight.temporary", null, null, false))
                .id();
        browser.waitForText("Rebuilding");

        runCommand("jobs", "pause", jobId).assertSuccess();
        assertThat(browser.waitForText("Rebuild paused")).contains("rangeview jobs resume " + jobId);

        cluster.setCopyChunkDelay(Duration.ZERO);
        session.execute("DROP MATERIALIZED VIEW freight.temporary");
        browser.waitForText("freight.temporary (dropped or truncated)");
    }

    @Test
    void listsADroppedTableAsRetained() {
        session.execute("CREATE TABLE freight.scratch (id int PRIMARY KEY)");
        session.execute("DROP TABLE freight.scratch");

        assertThat(browser.waitForText("Retained for undrop")).containsPattern("freight.scratch\\s+DROP TABLE");
    }

    private static void insertRows() {
        for (int id = 0; id < 10; id++) {
            session.execute("INSERT INTO freight.shipments (id, driver) VALUES (?, ?)", id, nextDriver++);
        }
    }

    private static CommandResult runCommand(Object... arguments) throws IOException, InterruptedException {
        String login = "--cluster-directory=" + cluster.getClusterDirectory();
        return cluster.runCommand(
                Stream.concat(Stream.of(arguments), Stream.of(login)).toArray());
    }
}
