package io.rangeview.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Options;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rangeview.coordinator.admission.BulkWindow;
import io.rangeview.memory.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class RequestPacerTest {
    private static final int WINDOW_SIZE = new BulkWindow().getSize();
    private static final int ROUND_SIZE = BulkWindow.MIN_SIZE;
    private static final int QUEUE_CAPACITY = 1_000;

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final ClientActivity activity = new ClientActivity();
    private final MemoryAccount memory =
            new MemoryAccount((long) QUEUE_CAPACITY * PlanMemoryQueue.estimateBytes(Options.INSTANCE, 0));
    private final List<CompletableFuture<?>> outcomes = new ArrayList<>();
    private final List<CompletableFuture<Void>> executions = new ArrayList<>();
    private final List<Integer> startedIndexes = new ArrayList<>();
    private boolean isReadingSuspended;
    private boolean isOverdue;
    private boolean mayBeAcknowledged;
    private final RequestPacer.WaitPolicy policy = new RequestPacer.WaitPolicy() {
        @Override
        public boolean isOverdue() {
            return isOverdue;
        }

        @Override
        public boolean mayBeAcknowledged() {
            return mayBeAcknowledged;
        }
    };
    private final RequestPacer pacer = new RequestPacer(
            channel, new FakeDatabase(null).createNodeView(1), activity, memory, isFull -> isReadingSuspended = isFull);

    @BeforeEach
    void freezeTime() {
        channel.freezeTime();
    }

    @Test
    void startsWritesInArrivalOrderAndReadsAtOnce() {
        submitRequests(Pacing.SHORT_WAIT, WINDOW_SIZE + 5);
        submitRequests(Pacing.ORDERED, 1);
        submitRequests(Pacing.EXEMPT, 1);
        assertThat(startedIndexes.removeLast()).isEqualTo(WINDOW_SIZE + 6);
        assertThat(startedIndexes).hasSize(WINDOW_SIZE);

        finishRunningRequests();

        assertThat(startedIndexes).hasSize(WINDOW_SIZE + 6).isSorted();
        assertThat(memory.getUsedBytes()).isZero();
        assertThat(activity.getBacklogCount()).isZero();
    }

    @Test
    void doesNotDelaySingleWritesOfADriverWithAShortTimeout() {
        submitRequests(Pacing.classifyWrite(Options.INSTANCE, Driver.JAVA, false), 5_000);

        assertThat(startedIndexes).hasSize(5_000);
    }

    @Test
    void growsTheWindowAfterFastRequestsAndHalvesItAfterSlowOnes() {
        submitRequests(Pacing.LONG_WAIT, QUEUE_CAPACITY);
        finishRunningRequests();
        assertThat(executions).hasSize(WINDOW_SIZE * 5 / 4);

        for (int round = 0; round < 3; round++) {
            advanceMillis(300);
            finishRunningRequests();
        }

        assertThat(executions).hasSize(BulkWindow.MIN_SIZE);
    }

    @Test
    void startsAWriteOfNormalPriorityAtItsDeadline() {
        submitRequests(Pacing.SHORT_WAIT, WINDOW_SIZE + 1);

        advanceMillis(900);
        assertThat(startedIndexes).hasSize(WINDOW_SIZE);
        advanceMillis(100);
        assertThat(startedIndexes).hasSize(WINDOW_SIZE + 1);
    }

    @Test
    void refusesARequestOfLowPriorityAtItsDeadline() {
        submitRequests(Pacing.LOW_PRIORITY, WINDOW_SIZE + 1);

        advanceMillis(50_000);

        assertThat(startedIndexes).hasSize(WINDOW_SIZE);
        assertThat(outcomes.getLast().exceptionNow()).hasMessageContaining("has waited for 50 s");
    }

    @Test
    void refusesAnOverdueRequestBeforeItsDeadline() {
        submitRequests(Pacing.LONG_WAIT, WINDOW_SIZE + 1);

        isOverdue = true;
        advanceMillis(1_000);

        assertThat(startedIndexes).hasSize(WINDOW_SIZE);
        assertThat(outcomes.getLast().exceptionNow()).hasMessageContaining("half of the client's timeout");
    }

    @Test
    void runsARequestThatMayBeAcknowledgedAlsoAfterAClose() {
        submitRequests(Pacing.LONG_WAIT, WINDOW_SIZE + 1);

        isOverdue = true;
        mayBeAcknowledged = true;
        channel.close();
        finishRunningRequests();

        assertThat(startedIndexes).hasSize(WINDOW_SIZE + 1);
    }

    @Test
    void suspendsReadingBeforeTheMemoryIsFull() {
        submitRequests(Pacing.LONG_WAIT, WINDOW_SIZE + QUEUE_CAPACITY / 2 + 1);
        assertThat(isReadingSuspended).isTrue();

        finishRunningRequests();

        assertThat(isReadingSuspended).isFalse();
    }

    @Test
    void staysWithinItsMemory() {
        submitRequests(Pacing.LONG_WAIT, WINDOW_SIZE + QUEUE_CAPACITY + 1);
        assertThat(startedIndexes).hasSameSizeAs(outcomes).isSorted();

        submitRequests(Pacing.LOW_PRIORITY, QUEUE_CAPACITY + 1);

        assertThat(outcomes.getLast().exceptionNow()).hasMessageContaining("is full");
        assertThat(memory.getUsedBytes()).isEqualTo(memory.getMaxBytes());
    }

    @Test
    void startsNoWaitingRequestOfAClosedConnection() {
        submitRequests(Pacing.LONG_WAIT, WINDOW_SIZE + 1);

        channel.close();
        finishRunningRequests();

        assertThat(startedIndexes).hasSize(WINDOW_SIZE);
        assertThat(outcomes.getLast().exceptionNow()).hasMessageContaining("closed");
        assertThat(memory.getUsedBytes()).isZero();
    }

    @Test
    void pausesRequestsOfLowPriorityOnlyWhileOtherClientsAreActive() {
        for (int index = 0; index < 100; index++) {
            activity.recordNormalRequest();
        }
        activity.handleTick();
        submitRequests(Pacing.LOW_PRIORITY, 400);
        advanceMillis(10);
        finishRunningRequests();

        advanceMillis(10 * (DutyCycle.TIME_SHARE_DIVISOR - 1) - 1);
        assertThat(startedIndexes).hasSize(ROUND_SIZE);
        advanceMillis(1);
        assertThat(startedIndexes).hasSize(2 * ROUND_SIZE);

        for (int tick = 0; tick < 10; tick++) {
            activity.handleTick();
        }
        finishRunningRequests();
        assertThat(executions).hasSizeGreaterThanOrEqualTo(WINDOW_SIZE);
    }

    private void submitRequests(Pacing pacing, int count) {
        for (int number = 0; number < count; number++) {
            int index = outcomes.size();
            outcomes.add(pacer.submitRequest(pacing, Options.INSTANCE, 0, policy, () -> {
                startedIndexes.add(index);
                executions.add(new CompletableFuture<>());
                return executions.getLast();
            }));
        }
    }

    private void finishRunningRequests() {
        List<CompletableFuture<Void>> runningExecutions = List.copyOf(executions);
        executions.clear();
        runningExecutions.forEach(execution -> execution.complete(null));
        channel.runPendingTasks();
    }

    private void advanceMillis(int millis) {
        channel.advanceTimeBy(millis, MILLISECONDS);
        channel.runPendingTasks();
    }
}
