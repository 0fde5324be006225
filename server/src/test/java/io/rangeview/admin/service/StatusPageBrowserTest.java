package io.rangeview.admin.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rangeview.cluster.ClusterMetadata;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Loads the status page in headless Chromium. Outside CI, it is skipped if {@code chromium} is not on the path. */
@Timeout(120)
class StatusPageBrowserTest {
    private static final List<String> BROWSER_OPTIONS = List.of(
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--enable-logging=stderr",
            "--window-size=1200,1100",
            "--virtual-time-budget=1500",
            "--dump-dom");

    @TempDir
    Path directory;

    @Test
    void rendersThreeHundredNodesDuringARebuildAndKeepsNamesAsText() throws Exception {
        String document = loadPage(LargeCluster.createNode());

        assertThat(document.replaceAll("=\"[^\"]*\"|<[^>]*>", ""))
                .contains("Not healthy", "299 of 300 nodes up", "4,096 ranges", "99 of 100 up")
                .contains("down 167,936", "building 12,582,912", "degraded", "8%", " min left")
                .contains("10,000,000", "3.0 GiB")
                .contains(
                        "fixed drift in 1 range, 2 segments; rebuilt 40 rows",
                        "automatic repair 6",
                        "only ranges 5-4095")
                .contains("dry run 7", "found drift in 0 ranges, 1 segment", "only range 4095")
                .doesNotContain("automatic repair 5", "no full repair has completed");
        assertThat(document)
                .contains("ks.&lt;img src=x onerror=\"alert(1)\"&gt;")
                .doesNotContain("<img src=\"x\"");
        assertThat(document.split("class=\"tile ")).hasSize(LargeCluster.NODE_COUNT + 1);
    }

    @Test
    void rendersANodeThatHasNotJoined() throws Exception {
        FakeNode node = new FakeNode();
        node.metadataOverride = ClusterMetadata.createEmpty(FakeNode.IDENTITY);

        assertThat(loadPage(node))
                .contains(
                        "this node has not joined the cluster",
                        "The cluster has no view.",
                        "no full repair has completed");
    }

    /** Returns the rendered document. Any console message, such as an exception or a blocked load, fails the test. */
    private String loadPage(FakeNode node) throws IOException, InterruptedException {
        assumeTrue(isBrowserInstalled() || System.getenv("CI") != null, "chromium is not installed");
        Path documentFile = directory.resolve("document.html");
        Path logFile = directory.resolve("browser.log");
        try (AdminServer server = new AdminServer(new InetSocketAddress("127.0.0.1", 0), node, null, false)) {
            List<String> command =
                    new ArrayList<>(List.of("chromium", "--user-data-dir=" + directory.resolve("profile")));
            command.addAll(BROWSER_OPTIONS);
            if (System.getProperty("user.name").equals("root")) {
                command.add("--no-sandbox"); // Chromium does not start as root otherwise.
            }
            command.add("http://127.0.0.1:" + server.getAddress().getPort() + "/");
            Process browser = new ProcessBuilder(command)
                    .redirectOutput(documentFile.toFile())
                    .redirectError(logFile.toFile())
                    .start();
            try {
                assertThat(browser.waitFor()).as(Files.readString(logFile)).isZero();
            } finally {
                browser.destroy();
            }
        }
        assertThat(Files.readAllLines(logFile)).noneMatch(line -> line.contains(":CONSOLE"));
        return Files.readString(documentFile);
    }

    private static boolean isBrowserInstalled() {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium")));
    }
}
