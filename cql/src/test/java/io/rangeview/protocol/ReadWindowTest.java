package io.rangeview.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.rangeview.flow.ReadBacklog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReadWindowTest {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final InFlightUsage usage =
            InFlightUsage.createForNode(LateResponseGuardTest.LIMITS).createForConnection(LateResponseGuardTest.LIMITS);
    private final List<Integer> startedIds = new ArrayList<>();
    private final List<Integer> refusedIds = new ArrayList<>();
    private ReadBacklog backlog = ReadBacklog.BUSY;
    private final ReadWindow window = new ReadWindow(channel, usage, () -> backlog);

    @BeforeEach
    void freezeTime() {
        channel.freezeTime();
    }

    @Test
    void runsOneReadWhileTheNodeHasABacklog() {
        submitReads(5);
        assertThat(startedIds).containsExactly(0);

        finishRead(0);
        assertThat(startedIds).containsExactly(0, 1);

        backlog = ReadBacklog.NONE;
        finishRead(1);
        assertThat(startedIds).containsExactly(0, 1, 2, 3, 4);
    }

    @ParameterizedTest
    @CsvSource({"BUSY, 1000", "OVERLOAD, 250"})
    void refusesTheReadsThatABacklogHasHeldTooLong(ReadBacklog newBacklog, int maxWaitMillis) {
        backlog = newBacklog;
        submitReads(100);

        advanceMillis(maxWaitMillis);
        assertThat(refusedIds).isEmpty();

        advanceMillis(50);
        assertThat(refusedIds).isNotEmpty().hasSize(100 - startedIds.size()).doesNotContainAnyElementsOf(startedIds);
    }

    @Test
    void refusesReadsOnArrivalOnlyBehindManyOthersInOverload() {
        backlog = ReadBacklog.OVERLOAD;
        submitReads(32);
        assertThat(window.refusesReads()).isFalse();

        submitReads(1);
        assertThat(window.refusesReads()).isTrue();

        backlog = ReadBacklog.BUSY;
        assertThat(window.refusesReads()).isFalse();
    }

    private void submitReads(int readCount) {
        for (int index = 0; index < readCount; index++) {
            int streamId = index;
            window.submitRead(streamId, () -> false, () -> startedIds.add(streamId), _ -> refusedIds.add(streamId));
        }
    }

    private void finishRead(int streamId) {
        window.recordResponse(streamId, 100);
        window.requestStart();
        channel.runPendingTasks();
    }

    private void advanceMillis(int millis) {
        for (int step = 0; step < millis / 10; step++) {
            channel.advanceTimeBy(10, MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
