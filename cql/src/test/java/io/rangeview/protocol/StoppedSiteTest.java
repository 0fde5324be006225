package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Both nodes of a site stop in turn, and only the first returns. Node 1 has the control connection. */
final class StoppedSiteTest {
    private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(5);

    @AutoClose
    private final TestCluster cluster = new TestCluster(2);

    @Test
    void javaDriverReconnectsToTheRestartedNode() throws InterruptedException {
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            cluster.database.stoppingNodeIds.add(2L);
            cluster.getServer(2).startLeaving();
            int announcedCount = StopNotices.selectAddresses(cluster.database.getMetadata(), nodeId -> nodeId == 2)
                    .size();
            TestCluster.waitUntil(
                    "the driver has followed the notices",
                    () -> session.getMetadata().getNodes().size() == 2 - announcedCount);
            cluster.getServer(2).close();
            cluster.getServer(1).close();

            cluster.database.stoppingNodeIds.clear();
            cluster.startServer(2);
            long deadlineNanos = System.nanoTime() + RECONNECTION_TIMEOUT.toNanos();
            while (cluster.getServer(2).getConnectionCount() == 0 && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(20);
            }

            assertThat(cluster.getServer(2).getConnectionCount())
                    .as("connections of the restarted node")
                    .isPositive();
        }
    }
}
