package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.ReadTimeoutException;
import io.rangeview.request.RequestException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The replicas refuse every request, and the stock Java driver has its default retry policy. */
class ReadRetryLimiterTest {
    private static final int REQUEST_COUNT = 200;
    private static final int LARGE_NODE_COUNT = 20;
    private static final SimpleStatement READ = SimpleStatement.newInstance("SELECT name FROM shop.items WHERE id = 1")
            .setIdempotent(true);

    @Test
    void readsTakeFourAttemptsInALargeCluster() {
        try (var cluster = new TestCluster(LARGE_NODE_COUNT)) {
            assertThat(collectFailures(cluster, READ)).hasAtLeastOneElementOfType(ReadTimeoutException.class);
            assertThat(cluster.database.readCount.get())
                    .isBetween(3 * REQUEST_COUNT, 4 * (REQUEST_COUNT + LARGE_NODE_COUNT));
        }
    }

    @Test
    void readsReachEveryNodeOfASmallCluster() {
        try (var cluster = new TestCluster(6)) {
            assertThat(collectFailures(cluster, READ)).hasOnlyElementsOfType(AllNodesFailedException.class);
            assertThat(cluster.database.readCount).hasValue(6 * REQUEST_COUNT);
        }
    }

    @Test
    void slowNodeLeavesEachReadToAnotherNode() {
        try (var cluster = new TestCluster(LARGE_NODE_COUNT);
                CqlSession session = cluster.createSessionBuilder().build()) {
            refuseRequests(cluster);
            cluster.database.slowNodeIds.add(1L);
            SimpleStatement pinnedRead = READ.setIdempotent(false)
                    .setNode(session.getMetadata()
                            .findNode(cluster.getAddress(1))
                            .orElseThrow());

            assertThat(collectFailures(session, pinnedRead)).hasOnlyElementsOfType(OverloadedException.class);
        }
    }

    @Test
    void refusedWritesKeepTheirKnownOutcome() {
        try (var cluster = new TestCluster(LARGE_NODE_COUNT)) {
            var write = SimpleStatement.newInstance("DELETE FROM shop.items WHERE id = 1 AND position = 1");

            assertThat(collectFailures(cluster, write)).hasOnlyElementsOfType(OverloadedException.class);
        }
    }

    private static List<Throwable> collectFailures(TestCluster cluster, SimpleStatement statement) {
        refuseRequests(cluster);
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            return collectFailures(session, statement);
        }
    }

    private static List<Throwable> collectFailures(CqlSession session, SimpleStatement statement) {
        return Stream.generate(() -> catchThrowable(() -> session.execute(statement)))
                .limit(REQUEST_COUNT)
                .toList();
    }

    private static void refuseRequests(TestCluster cluster) {
        var refusal = new RequestException(RequestException.Kind.OVERLOADED, "the replica has too many requests");
        cluster.database.readHandler = _ -> CompletableFuture.failedFuture(refusal);
        cluster.database.writeHandler = _ -> CompletableFuture.failedFuture(refusal);
    }
}
