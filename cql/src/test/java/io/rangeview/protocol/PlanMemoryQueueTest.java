package io.rangeview.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.query.PlanMemory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PlanMemoryQueueTest {
    private static final int MAX_BYTES = 1_000_000;
    private static final int LARGE_PLAN_BYTES = 600_000;
    private static final int BODY_BYTES = 100_000;
    private static final int CAPACITY_BYTES = 350_000;

    private final PlanMemory memory = new PlanMemory(new MemoryAccount(MAX_BYTES));
    private final MemoryAccount waitingMemory = new MemoryAccount(CAPACITY_BYTES);
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final PlanMemoryQueue queue = createQueue();
    private final Map<String, PlanMemory.Reservation> startedRequests = new LinkedHashMap<>();

    @BeforeEach
    void startFirstRequest() {
        channel.freezeTime();
        assertThat(submitRequest(queue, "first", LARGE_PLAN_BYTES)).isCompleted();
    }

    @AfterEach
    void checkThatAllBytesAreReleased() {
        startedRequests.values().forEach(PlanMemory.Reservation::releaseBytes);
        assertThat(waitingMemory.getFreeBytes()).isEqualTo(CAPACITY_BYTES);
        assertThat(submitRequest(queue, "first half", MAX_BYTES / 2)).isCompleted();
        assertThat(submitRequest(queue, "second half", MAX_BYTES / 2)).isCompleted();
    }

    @Test
    void startsWaitingWritesInArrivalOrderWithoutDelayingReads() {
        List<CompletableFuture<?>> results = List.of(
                submitRequest(queue, "second", LARGE_PLAN_BYTES),
                submitRequest(queue, "small", 1),
                submitRequest(queue, "third", LARGE_PLAN_BYTES),
                submitRequest(queue, "read", 1));

        finishRequest("first");
        assertThat(startedRequests.keySet()).containsExactly("first", "read", "second", "small");
        finishRequest("second");
        assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
    }

    @Test
    void grantsMemoryToConnectionsInArrivalOrder() {
        assertThat(submitRequest(queue, "second", LARGE_PLAN_BYTES)).isNotDone();
        assertThat(submitRequest(createQueue(), "medium", 100_000)).isNotDone();
        assertThat(submitRequest(createQueue(), "small", 1)).isCompleted();

        finishRequest("first");

        assertThat(startedRequests.keySet()).containsExactly("first", "small", "second", "medium");
    }

    @Test
    void startsWritesWhileAReadWaits() {
        CompletableFuture<?> read = submitRequest(queue, "read", LARGE_PLAN_BYTES);
        assertThat(submitRequest(queue, "small", 1)).isCompleted();

        finishRequest("first");

        assertThat(read).isCompleted();
    }

    @Test
    void refusesRequestsBeyondTheCapacityOrTimeout() {
        CompletableFuture<?> second = submitRequest(queue, "second", LARGE_PLAN_BYTES);
        CompletableFuture<?> third = submitRequest(queue, "third", LARGE_PLAN_BYTES);
        CompletableFuture<?> small = submitRequest(queue, "small", 1);
        assertThat(submitRequest(queue, "excess", LARGE_PLAN_BYTES).exceptionNow())
                .hasMessageContaining("is full");

        channel.advanceTimeBy(PlanMemoryQueue.WAIT_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
        channel.runScheduledPendingTasks();
        channel.runPendingTasks();

        assertThat(second.exceptionNow()).isInstanceOf(PlanMemory.ExhaustedException.class);
        assertThat(third.exceptionNow()).isInstanceOf(PlanMemory.ExhaustedException.class);
        assertThat(small).isCompleted();
    }

    @Test
    void startsNoRequestOfAClosedConnection() {
        CompletableFuture<?> second = submitRequest(queue, "second", LARGE_PLAN_BYTES);
        channel.close().syncUninterruptibly();

        finishRequest("first");

        assertThat(second.exceptionNow()).hasMessageContaining("closed");
        assertThat(startedRequests.keySet()).containsExactly("first");
    }

    @Test
    void startsARequestThatMayBeAcknowledgedAfterAClose() {
        CompletableFuture<?> result = submitRequest(queue, "acknowledged", LARGE_PLAN_BYTES);
        channel.close().syncUninterruptibly();

        finishRequest("first");

        assertThat(result).isCompleted();
    }

    @Test
    void answersARequestWhoseStatementIsPreparedAsAReadMeanwhile() {
        var isPrepared = new AtomicBoolean();
        var racingQueue = new PlanMemoryQueue(
                channel,
                waitingMemory,
                request -> ((Query) request).query.equals("read") && isPrepared.getAndSet(true));
        assertThat(submitRequest(racingQueue, "second", LARGE_PLAN_BYTES)).isNotDone();
        CompletableFuture<?> read = submitRequest(racingQueue, "read", 1);

        finishRequest("first");

        assertThat(read).isCompleted();
    }

    private PlanMemoryQueue createQueue() {
        return new PlanMemoryQueue(channel, waitingMemory, request -> ((Query) request).query.equals("read"));
    }

    private CompletableFuture<?> submitRequest(PlanMemoryQueue connectionQueue, String name, int planBytes) {
        return connectionQueue.submitRequest(
                new Query(name),
                BODY_BYTES,
                name.equals("acknowledged"),
                () -> CompletableFuture.runAsync(
                        () -> {
                            PlanMemory.Reservation reservation = memory.createReservation();
                            reservation.addBytes(planBytes);
                            startedRequests.put(name, reservation);
                        },
                        Runnable::run));
    }

    private void finishRequest(String name) {
        Objects.requireNonNull(startedRequests.get(name)).releaseBytes();
        channel.runPendingTasks();
    }
}
