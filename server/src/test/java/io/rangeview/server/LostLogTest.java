package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The only node of a cluster has no peer that could notice the loss of its synced log frames. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LostLogTest {
    @TempDir
    Path root;

    private EmbeddedCluster cluster;
    private Path segment;

    @BeforeEach
    void createStoppedCluster() throws InterruptedException {
        cluster = EmbeddedCluster.startCluster(root, 1, Map.of());
        cluster.stopNode(1);
        segment = cluster.getDataDirectory(1).resolve("log/000000000001.segment");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void distrustsALogWithoutItsLastFrames() throws IOException, InterruptedException {
        byte[] earlierContent = Files.readAllBytes(segment);
        cluster.startNode(1);
        cluster.waitUntilHealthy();
        cluster.stopNode(1);
        Files.write(segment, earlierContent);

        assertStartIsRefused("was synced");
    }

    @Test
    void distrustsAnEmptyLogDirectory() throws IOException, InterruptedException {
        Files.move(segment.getParent(), root.resolve("lost-log"));
        Files.createDirectory(segment.getParent());

        assertStartIsRefused("has no segment");
    }

    /** The stop has flushed all entries of the damaged frame. */
    @Test
    @ExpectedFailure(message = "[data that was set aside]")
    void servesDespiteDamageInAnAppliedFrame() throws IOException, InterruptedException {
        byte[] content = Files.readAllBytes(segment);
        content[200] ^= 1;
        Files.write(segment, content);
        Path setAsideDirectory = cluster.getDataDirectory(1).resolve("set-aside-1");

        cluster.startNode(1);
        cluster.waitUntil(() -> Files.exists(setAsideDirectory)
                || cluster.getClient(1).describeNode().serving());

        assertThat(setAsideDirectory).as("data that was set aside").doesNotExist();
    }

    private void assertStartIsRefused(String expectedReason) throws InterruptedException {
        Path reasonFile = cluster.getDataDirectory(1).resolve("set-aside-1/untrusted");
        cluster.startNode(1);
        cluster.waitUntil(() ->
                Files.exists(reasonFile) || cluster.getClient(1).describeNode().serving());

        assertThat(reasonFile).content().contains(expectedReason);
    }
}
