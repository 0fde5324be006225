package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Both nodes of a site stop in turn, and only the first returns. Node 1 has the control connection. */
final class StoppedSiteTest {
    private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(5);

    @AutoClose
    private final TestCluster cluster = new TestCluster(2);

    @Test
    void javaDriverReconnectsToTheRestartedNode() throws InterruptedException {
        assertDriverReconnectsAfter(() -> cluster.getServer(1).close());
    }

    /** A node that lacks the other member announces as little as one that crashes. */
    @Test
    @ExpectedFailure(message = "[connections of the restarted node]")
    void javaDriverReconnectsAfterTheOtherNodeHasCrashed() throws InterruptedException {
        assertDriverReconnectsAfter(() -> {
            ClusterMetadata metadata = cluster.database.getMetadata();
            cluster.setTopology(List.of(metadata.findMember(1)), List.of());
            cluster.getServer(1).close();
            cluster.setTopology(metadata.members(), metadata.ranges());
        });
    }

    private void assertDriverReconnectsAfter(Runnable secondStop) throws InterruptedException {
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            cluster.database.stoppingNodeIds.add(2L);
            cluster.getServer(2).startLeaving();
            int announcedCount = StopNotices.selectAddresses(cluster.database.getMetadata(), nodeId -> nodeId == 2)
                    .size();
            TestCluster.waitUntil(
                    "the driver has followed the notices",
                    () -> session.getMetadata().getNodes().size() == 2 - announcedCount);
            cluster.getServer(2).close();
            secondStop.run();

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
