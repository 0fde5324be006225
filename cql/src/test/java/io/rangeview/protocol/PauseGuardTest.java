package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.runtime.netty.SystemClock;
import io.rangeview.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class PauseGuardTest {
    private static final long NOW_MICROS = 1_900_000_000_000_000L;
    private static final long MINUTE_MICROS = 60_000_000;

    private final List<CompletableFuture<OptionalLong>> peerQueries = new ArrayList<>();
    private final List<Long> suspectedPauses = new ArrayList<>();
    private final ClientOffsetCache offsetCache = new ClientOffsetCache();
    private PauseGuard guard = createGuard();

    @Test
    void asksNoPeerIfTheTimestampAgrees() {
        guard.submitRequest(NOW_MICROS - 5_000, suspectedPauses::add);

        assertThat(suspectedPauses).containsExactly(0L);
        assertThat(peerQueries).isEmpty();
    }

    @Test
    void requestWithoutATimestampWaitsForAPeerAndIsNotOvertaken() {
        List<String> names = new ArrayList<>();
        guard.submitRequest(QueryOptions.NO_TIMESTAMP, _ -> names.add("first"));
        guard.submitRequest(NOW_MICROS, _ -> names.add("second"));
        assertThat(names).isEmpty();

        peerQueries.getFirst().complete(OptionalLong.of(NOW_MICROS));

        assertThat(names).containsExactly("first", "second");
    }

    @Test
    void suspectsOnlyTheLeadBeyondTheConfirmedClientOffset() {
        submitWithPeerTime(NOW_MICROS + MINUTE_MICROS, OptionalLong.of(NOW_MICROS));
        guard.submitRequest(NOW_MICROS + MINUTE_MICROS, suspectedPauses::add);
        submitWithPeerTime(NOW_MICROS + 3 * MINUTE_MICROS, OptionalLong.empty());

        assertThat(suspectedPauses).containsExactly(0L, 0L, 2 * MINUTE_MICROS);
    }

    @Test
    void doesNotMistakeAConfirmedPauseForTheClientOffset() {
        submitWithPeerTime(NOW_MICROS + MINUTE_MICROS, OptionalLong.of(NOW_MICROS + MINUTE_MICROS));
        submitWithPeerTime(NOW_MICROS + MINUTE_MICROS, OptionalLong.empty());

        assertThat(suspectedPauses).containsExactly(0L, MINUTE_MICROS);
    }

    @Test
    void readOfAnIsolatedNodeCarriesTheLeadOfItsDriverTimestamp() {
        try (TestCluster cluster = new TestCluster(1);
                CqlSession session = cluster.createSessionBuilder().build()) {
            AtomicLong pauseMicros = new AtomicLong();
            var emptyReader = cluster.database.readHandler;
            cluster.database.readHandler = request -> {
                pauseMicros.set(request.suspectedPauseMicros());
                return emptyReader.apply(request);
            };
            cluster.database.isIsolated = true;

            session.execute(SimpleStatement.newInstance("SELECT * FROM shop.items WHERE id = 1")
                    .setQueryTimestamp(new SystemClock().getWallClockMicros() + 60 * MINUTE_MICROS));

            assertThat(pauseMicros.get()).isBetween(50 * MINUTE_MICROS, 60 * MINUTE_MICROS);
        }
    }

    @Test
    void addsTheLagOfASlowClientToTheSuspectedPauseOnAllItsConnections() {
        submitWithPeerTime(NOW_MICROS - 3 * MINUTE_MICROS, OptionalLong.of(NOW_MICROS));
        submitWithPeerTime(NOW_MICROS - MINUTE_MICROS, OptionalLong.empty());
        submitWithPeerTime(NOW_MICROS, OptionalLong.empty());
        submitWithPeerTime(QueryOptions.NO_TIMESTAMP, OptionalLong.empty());
        guard = createGuard();
        submitWithPeerTime(NOW_MICROS + MINUTE_MICROS, OptionalLong.empty());

        assertThat(suspectedPauses).containsExactly(0L, 2 * MINUTE_MICROS, 3 * MINUTE_MICROS, 0L, 4 * MINUTE_MICROS);
    }

    @Test
    void oldTimestampOfAClientWithACorrectClockCausesNoSuspectedPause() {
        guard.submitRequest(NOW_MICROS, suspectedPauses::add);
        submitWithPeerTime(NOW_MICROS - MINUTE_MICROS, OptionalLong.of(NOW_MICROS));
        submitWithPeerTime(NOW_MICROS, OptionalLong.empty());

        assertThat(suspectedPauses).containsExactly(0L, 0L, 0L);
    }

    @Test
    void offsetOfAnotherConnectionExplainsOnlyAnEqualLead() {
        submitWithPeerTime(NOW_MICROS + 2 * MINUTE_MICROS, OptionalLong.of(NOW_MICROS));
        guard = createGuard();
        submitWithPeerTime(NOW_MICROS + 2 * MINUTE_MICROS, OptionalLong.empty());
        submitWithPeerTime(NOW_MICROS + MINUTE_MICROS, OptionalLong.empty());

        assertThat(suspectedPauses).containsExactly(0L, 0L, MINUTE_MICROS);
    }

    @Test
    @ExpectedFailure(message = "[suspected pause of a fast client]")
    void firstRequestOfAFastClientCausesNoSuspectedPause() {
        submitWithPeerTime(NOW_MICROS + MINUTE_MICROS, OptionalLong.empty());

        assertThat(suspectedPauses).as("suspected pause of a fast client").containsExactly(0L);
    }

    @Test
    @ExpectedFailure(message = "[time confirmations]")
    void writeThatEvaluatesTheTimeConfirmsItIfItsTimestampLeads() {
        try (TestCluster cluster = new TestCluster(1);
                CqlSession session = cluster.createSessionBuilder().build()) {
            int initialCount = cluster.database.timeConfirmationCount.get();

            session.execute(SimpleStatement.newInstance(
                            "INSERT INTO shop.items (id, position, payload) VALUES (1, 1, timestampAsBlob(currentTimestamp()))")
                    .setQueryTimestamp(new SystemClock().getWallClockMicros() + 60 * MINUTE_MICROS));

            assertThat(cluster.database.timeConfirmationCount.get())
                    .as("time confirmations")
                    .isGreaterThan(initialCount);
        }
    }

    /** The node was paused for a minute, and the client's clock is a minute slow. */
    @Test
    @ExpectedFailure(message = "[suspected pause of a slow client]")
    void lagOfASlowClientHidesNoPause() {
        guard.submitRequest(NOW_MICROS, suspectedPauses::add);
        peerQueries.forEach(query -> query.complete(OptionalLong.empty()));

        assertThat(suspectedPauses.getFirst())
                .as("suspected pause of a slow client")
                .isPositive();
    }

    private PauseGuard createGuard() {
        return new PauseGuard(
                () -> OptionalLong.of(NOW_MICROS), this::startQuery, offsetCache, "127.0.0.1", Runnable::run);
    }

    private void submitWithPeerTime(long timestampMicros, OptionalLong peerMicros) {
        guard.submitRequest(timestampMicros, suspectedPauses::add);
        peerQueries.getLast().complete(peerMicros);
    }

    private CompletableFuture<OptionalLong> startQuery() {
        peerQueries.add(new CompletableFuture<>());
        return peerQueries.getLast();
    }
}
