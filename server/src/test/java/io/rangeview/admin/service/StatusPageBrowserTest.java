package io.rangeview.admin.service;

import static io.rangeview.testing.Browser.DESKTOP_WIDTH;
import static io.rangeview.testing.Browser.PHONE_WIDTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.cluster.job.ArchiveProgress;
import io.rangeview.cluster.job.BackupOptions;
import io.rangeview.cluster.job.Job;
import io.rangeview.cluster.job.JobKind;
import io.rangeview.cluster.job.JobProgress;
import io.rangeview.cluster.job.JobSpecification;
import io.rangeview.cluster.job.JobState;
import io.rangeview.cluster.job.JobTotals;
import io.rangeview.cluster.job.StandbyState;
import io.rangeview.schema.ClusterMode;
import io.rangeview.schema.Schema;
import io.rangeview.server.directory.ClusterDirectory;
import io.rangeview.server.directory.ClusterSettings;
import io.rangeview.testing.Browser;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** Operates the status page of a {@link FakeNode} in a {@link Browser}. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StatusPageBrowserTest {

    private Browser browser;
    private AdminServer server;

    @BeforeAll
    void startBrowser() {
        browser = new Browser();
    }

    @AfterEach
    void stopServer() {
        server.close();
        assertThat(browser.getScriptErrors()).isEmpty();
    }

    @AfterAll
    void stopBrowser() {
        if (browser != null) {
            browser.close();
        }
    }

    @Test
    void showsThreeHundredNodesAndAllJobsOnAPhoneAndKeepsNamesAsText() throws IOException {
        browser.openPage("http://" + startServer(LargeCluster.createNode(), null), PHONE_WIDTH);

        assertThat(browser.waitForText("1 node down, all requests answered"))
                .contains("299 of 300 nodes up, 1 lost", "4,096 ranges", "99 of 100 up", "299 on version 1.2.3")
                .contains("127.0.0.9 has not answered for 1 min. Its share of 41 replicas starts to move in 4 min")
                .contains("was lost, and removed 3 days ago")
                .contains("down 167,936", "building 12,582,912", "degraded", "10,000,000", "3.0 GiB")
                .contains("8%, waits for 127.0.0.9 (down)", "fixed drift in 1 range, 2 segments; rebuilt 40 rows")
                .contains("automatic repair 6", "only ranges 5-4095", "only range 4095")
                .contains("repair 7 (dry run)", "found drift in 1 segment; run a repair")
                .contains("backup 10", "failed", "cannot write " + LargeCluster.HOSTILE_NAME)
                .contains("ks." + LargeCluster.HOSTILE_NAME)
                .doesNotContain("automatic repair 5", "no full repair has completed");
        assertThat(browser.countElements("img")).isOne();
        assertThat(browser.countElements(".tile")).isEqualTo(LargeCluster.NODE_COUNT);

        browser.findElement("#job-toggle").click();

        browser.waitForText("automatic repair 5");
        assertThat(browser.listClippedTexts()).isEmpty();
    }

    @Test
    void doesNotLabelATotalAsOfAllNodesWhileOneIsDown() throws IOException {
        browser.openPage("http://" + startServer(LargeCluster.createNode(), null), DESKTOP_WIDTH);
        browser.waitForText("299 of 300 nodes up");

        assertThat(browser.findElement("#retained-size").getDomProperty("textContent"))
                .endsWith("on the live nodes");
    }

    @Test
    void showsLagAndProblemOfStandby() throws IOException {
        FakeNode node = new FakeNode();
        ClusterMetadata metadata = node.getMetadata();
        Job job = createBackupJob(1, JobKind.STANDBY, JobState.RUNNING, Map.of());
        StandbyState state =
                StandbyState.createInitial(new UUID(1, 1), 60_000, "first").withProblem("permission denied");
        node.metadataOverride = new ClusterMetadata(
                metadata.version(),
                metadata.identity(),
                metadata.members(),
                metadata.ranges(),
                metadata.schema().withMode(ClusterMode.Kind.STANDBY, "/backups"),
                List.of(job.withSpecification(job.specification().withStandby(state))),
                List.of(),
                List.of(),
                JobTotals.ZERO);
        browser.openPage("http://" + startServer(node, null), DESKTOP_WIDTH);
        browser.waitForText("Standby lag");

        var card = browser.findElement("#overview .card:nth-child(3)");
        assertThat(card.getDomProperty("className")).isEqualTo("card stale");
        assertThat(card.getDomProperty("textContent")).contains("Loading a backup", "permission denied");
    }

    @Test
    void showsTheProblemOfAnArchiveOnTheBackupCardAndInItsJob() throws IOException {
        FakeNode node = new FakeNode();
        ClusterMetadata metadata = node.getMetadata();
        var archive = new ArchiveProgress(1000 * System.currentTimeMillis(), 0, 0, 0, "permission denied");
        var progress = new JobProgress(0, false, 0, 0, List.of(), List.of(), 0, 0, 0, null, archive);
        node.metadataOverride = new ClusterMetadata(
                metadata.version(),
                metadata.identity(),
                metadata.members(),
                metadata.ranges(),
                metadata.schema(),
                List.of(
                        createBackupJob(1, JobKind.BACKUP, JobState.DONE, Map.of()),
                        createBackupJob(2, JobKind.ARCHIVE, JobState.RUNNING, Map.of(1L, progress))),
                List.of(),
                List.of(),
                JobTotals.ZERO);
        browser.openPage("http://" + startServer(node, null), DESKTOP_WIDTH);
        browser.waitForText("Archive lag");

        assertThat(browser.findElement("#overview .card:nth-child(3)").getDomProperty("className"))
                .isEqualTo("card stale");
        assertThat(browser.findElement("#jobs").getDomProperty("textContent")).contains("permission denied");
    }

    @Test
    void showsTheDetailsOfATileAndACellWithoutAPointer() throws IOException {
        browser.openPage("http://" + startServer(LargeCluster.createNode(), null), PHONE_WIDTH);
        browser.waitForText(
                "On 1 of 299 nodes, large base ranges are moving to files of their own: 3 done, up to 38 left");

        browser.evaluateExpression("document.querySelector('.tile').focus()");
        browser.waitForText("3 of 41 ranges migrated, waits for disk space");
        assertThat(browser.isInViewport("#node-detail")).isTrue();

        browser.findElement("#grid").sendKeys(Keys.ARROW_RIGHT, Keys.ARROW_UP, Keys.ARROW_UP);
        browser.waitForText("Base ranges 64-127, view ranges 128-191: 12,288 fresh");
    }

    @Test
    void keepsASelectionAndAClickThroughRefreshes() throws IOException {
        FakeNode node = new FakeNode();
        node.addViews(9);
        browser.openPage("http://" + startServer(node, null), DESKTOP_WIDTH);
        assertThat(browser.waitForText("Outage: 9 views unavailable"))
                .contains("1 of 10 available", "highest of 10 views", "ks.view9");

        browser.createActions()
                .clickAndHold(browser.findElement("[data-key='ks.view9']"))
                .perform();
        node.setStatus(3, true, 3, List.of());
        browser.waitForText("leads 1");
        browser.createActions().release().perform();
        browser.waitForText("Segments ks.view9");

        browser.evaluateExpression("getSelection().selectAllChildren(document.querySelector('#views td.number'))");
        node.statuses.keySet().retainAll(List.of(1L));
        browser.waitForText("Outage: 2 nodes down");
        assertThat(browser.evaluateExpression("getSelection().toString()")).isEqualTo("4 of 6");
        assertThat(browser.countElements("#views.paused")).isOne();
    }

    @Test
    void linksToOtherNodesWhileItsNodeIsFrozenUnderTlsAndALogin(@TempDir Path directory) throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
        cluster.initializeCluster(new ClusterSettings("test", 2, 1, 3), directory.resolve("data"));
        FakeNode node = new FakeNode();
        node.metadataOverride = node.getMetadata().withSchema(Schema.EMPTY);
        String host = startServer(
                node,
                cluster.createNodeSecurity(InetAddress.getLoopbackAddress(), List.of())
                        .admin());
        String password = URLEncoder.encode(cluster.readClientCredentials().password(), StandardCharsets.UTF_8);
        browser.openPage("https://admin:" + password + "@" + host, PHONE_WIDTH);
        assertThat(browser.waitForText("Healthy"))
                .contains("rangeview shell --host 127.0.0.1 --port 9042 --cluster-directory", "CREATE TABLE");
        assertThat(browser.listClippedTexts()).isEmpty();

        node.resumption = new CompletableFuture<>();
        assertThat(browser.waitForText("No current status"))
                .contains(host + " does not answer")
                .doesNotContain("Healthy");
        assertThat(browser.countElements("#other-nodes a[href='https://127.0.0.2:7180/']"))
                .isOne();

        node.resumption.complete(null);
        browser.waitForText("Healthy");
    }

    @Test
    void showsANodeThatHasNotJoined() throws IOException {
        FakeNode node = new FakeNode();
        node.metadataOverride = ClusterMetadata.createEmpty(FakeNode.IDENTITY);
        browser.openPage("http://" + startServer(node, null), DESKTOP_WIDTH);
        browser.waitForText("Requests fail until the initial nodes have joined.");

        browser.findElement("summary").click();

        browser.waitForText("this node has not joined the cluster");
    }

    /** Returns the server's host and port. */
    private String startServer(FakeNode node, AdminServer.Security security) throws IOException {
        server = new AdminServer(new InetSocketAddress("127.0.0.1", 0), node, security, false);
        return "127.0.0.1:" + server.getAddress().getPort();
    }

    private static Job createBackupJob(long id, JobKind kind, JobState state, Map<Long, JobProgress> progress) {
        var specification =
                JobSpecification.createBackupJob(kind, 2, BackupOptions.createForBackup("/backups", "first", 0), false);
        long nowMillis = System.currentTimeMillis();
        return new Job(
                id,
                specification,
                false,
                state,
                0,
                progress,
                nowMillis,
                state == JobState.DONE ? nowMillis : 0,
                JobTotals.ZERO,
                null);
    }
}
