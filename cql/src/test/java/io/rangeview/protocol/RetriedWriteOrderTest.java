package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.context.DriverContext;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.time.TimestampGenerator;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.Result;
import io.rangeview.request.RequestException;
import io.rangeview.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The Java driver retries a refused write with a new timestamp, which orders it after its successors. */
class RetriedWriteOrderTest {
    private static final String UPDATE = "UPDATE shop.items SET name = '%s' WHERE id = 1 AND position = 1";

    @AutoClose
    private final TestCluster cluster = new TestCluster(2);

    private final CompletableFuture<Void> firstAttempt = new CompletableFuture<>();

    RetriedWriteOrderTest() {
        cluster.database.writeHandler = write ->
                write.equals(cluster.database.writes.getFirst().write())
                        ? firstAttempt
                        : CompletableFuture.completedFuture(null);
    }

    @Test
    void stoppingServerClosesAnIdleConnectionAndServesABusyOne() throws IOException {
        try (RawClient idleClient = RawClient.connectAndStart(cluster.getAddress(1));
                RawClient busyClient = RawClient.connectAndStart(cluster.getAddress(1))) {
            busyClient.sendRequest(5, new Query(UPDATE.formatted("first")));
            TestCluster.waitUntil("the write has arrived", () -> !cluster.database.writes.isEmpty());
            cluster.getServer(1).startDraining();
            idleClient.assertClosedByServer();

            assertThat(busyClient.exchangeMessage(new Query(UPDATE.formatted("second"))))
                    .isInstanceOf(Result.class);
            firstAttempt.complete(null);
            assertThat(busyClient.readFrame().message).isInstanceOf(Result.class);
            busyClient.assertClosedByServer();
        }
    }

    @Test
    @ExpectedFailure(message = "[timestamps of the writes]")
    void resendAfterUnpreparedKeepsItsFirstTimestamp() {
        firstAttempt.complete(null);
        DriverConfigLoader configuration = DriverConfigLoader.programmaticBuilder()
                .withBoolean(DefaultDriverOption.PREPARE_ON_ALL_NODES, false)
                .withClass(DefaultDriverOption.TIMESTAMP_GENERATOR_CLASS, CountingGenerator.class)
                .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofMinutes(1))
                .build();
        try (CqlSession session =
                cluster.createSessionBuilder().withConfigLoader(configuration).build()) {
            BoundStatement update = session.prepare(UPDATE.formatted("first")).bind();
            CountingGenerator generator =
                    (CountingGenerator) session.getContext().getTimestampGenerator();
            long startMicros = generator.next();
            List<Long> firstTimestamps = new ArrayList<>();
            for (Node node : session.getMetadata().getNodes().values()) {
                firstTimestamps.add(generator.lastMicros.get() + 1);
                session.execute(update.setNode(node));
            }

            assertThat(generator.lastMicros.get() - startMicros)
                    .as("attempt count")
                    .isEqualTo(3);
            assertThat(cluster.database.writes)
                    .map(attempt -> attempt.write().timestamp().micros())
                    .as("timestamps of the writes")
                    .isEqualTo(firstTimestamps);
        }
    }

    @Test
    @ExpectedFailure(message = "[timestamps of the first write]")
    void retryAfterUnavailableStaysBeforeTheNextWrite() {
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            CompletableFuture<?> firstWrite =
                    session.executeAsync(UPDATE.formatted("first")).toCompletableFuture();
            TestCluster.waitUntil("the write has arrived", () -> !cluster.database.writes.isEmpty());
            session.execute(UPDATE.formatted("second"));
            long secondMicros =
                    cluster.database.writes.removeLast().write().timestamp().micros();

            firstAttempt.completeExceptionally(new RequestException(RequestException.Kind.UNAVAILABLE, "no leader"));
            firstWrite.handle((_, _) -> true).join();

            assertThat(cluster.database.writes)
                    .as("timestamps of the first write")
                    .allMatch(attempt -> attempt.write().timestamp().micros() < secondMicros);
        }
    }

    /** The node of the first attempt is cut off, so it neither applies nor answers it. */
    @Test
    @ExpectedFailure(message = "[timestamp of the retry]")
    void retryAfterABrokenConnectionStaysBeforeTheNextWrite() {
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            CompletableFuture<?> firstWrite = session.executeAsync(
                            SimpleStatement.newInstance(UPDATE.formatted("first"))
                                    .setIdempotent(true))
                    .toCompletableFuture();
            TestCluster.waitUntil("the write has arrived", () -> !cluster.database.writes.isEmpty());
            session.execute(UPDATE.formatted("second"));
            long secondMicros =
                    cluster.database.writes.getLast().write().timestamp().micros();

            cluster.getServer(cluster.database.writes.getFirst().nodeId()).close();
            firstWrite.join();

            assertThat(cluster.database.writes).hasSize(3);
            assertThat(cluster.database.writes.getLast().write().timestamp().micros())
                    .as("timestamp of the retry")
                    .isLessThan(secondMicros);
        }
    }

    /** Returns consecutive timestamps. The driver creates it by reflection. */
    public static final class CountingGenerator implements TimestampGenerator {
        private final AtomicLong lastMicros = new AtomicLong(1_000_000);

        public CountingGenerator(DriverContext context) {}

        @Override
        public long next() {
            return lastMicros.incrementAndGet();
        }

        @Override
        public void close() {}
    }
}
