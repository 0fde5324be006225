package io.rangeview.table.transaction;

import static io.rangeview.table.apply.TestRange.DEPOT;
import static io.rangeview.table.apply.TestRange.update;
import static io.rangeview.table.transaction.TestWrites.createWrite;
import static io.rangeview.table.transaction.TestWrites.setDepot;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.request.Attempt;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.table.edit.PartitionEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A client's delete of several steps arrives after its later write to a row beyond the first step. */
final class LateDeleteTest {
    private static final long CLIENT = 5;
    private static final long OTHER_CLIENT = 6;
    private static final int LAST_STOP = PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY + 100;

    /** What the coordinator knows about the delay. */
    enum Delay {
        DECLARED,
        MEASURED,
        /** The delete is the first request of its connection. */
        HIDDEN
    }

    private final ScriptedRanges ranges = new ScriptedRanges();

    static List<Arguments> listCases() {
        List<Arguments> cases = new ArrayList<>();
        for (Delay delay : Delay.values()) {
            for (int delaySeconds : new int[] {1, 5, 600}) {
                for (int mask = 0; mask < 8; mask++) {
                    cases.add(Arguments.of(delay, delaySeconds, (mask & 1) != 0, (mask & 2) != 0, (mask & 4) != 0));
                }
            }
        }
        return cases;
    }

    @ParameterizedTest(name = "{0} delay of {1} s, batch {2}, evicted {3}, replaced by another client {4}")
    @MethodSource("listCases")
    void keepsTheNewerRow(Delay delay, int delaySeconds, boolean isBatch, boolean isEvicted, boolean isReplaced) {
        ranges.checksRecovery = false;
        ranges.finishesDeletes = true;
        ranges.write(createWrite(
                0,
                WriteTimestamp.NONE,
                IntStream.range(0, LAST_STOP)
                        .mapToObj(stop -> update(stop, DEPOT, "old"))
                        .toArray(RowOperation[]::new)));
        ranges.advanceTime(10_000_000);
        long issueMicros = ranges.getNowMicros();
        ranges.advanceTime(1000);
        writeLastStop(CLIENT, delay);
        if (isReplaced) {
            writeLastStop(OTHER_CLIENT, delay);
        }
        for (int generation = 0; generation < 3; generation++) {
            if (isEvicted) {
                ranges.evictRecentWrites(0);
            }
            ranges.advanceTime(delaySeconds * 1_000_000L / 3);
        }
        WriteTimestamp timestamp = createTimestamp(CLIENT, issueMicros, delay);
        PartitionWrite delete = createWrite(0, timestamp, new RowOperation.DeleteRow(List.of()));

        CompletableFuture<?> result =
                isBatch ? ranges.startTransaction(delete, setDepot(1, timestamp, "late")) : ranges.write(delete);
        ranges.deliverAll();

        assertThat(result).isDone();
        assertThat(ranges.readValue(0, LAST_STOP, DEPOT)).isEqualTo("new");
    }

    private void writeLastStop(long client, Delay delay) {
        ranges.write(
                createWrite(0, createTimestamp(client, ranges.getNowMicros(), delay), update(LAST_STOP, DEPOT, "new")));
    }

    /** Returns what the coordinator derives as the write arrives. */
    private WriteTimestamp createTimestamp(long client, long micros, Delay delay) {
        long nowMicros = ranges.getNowMicros();
        boolean isOld = micros < nowMicros - ClusterClock.TOLERANCE_MICROS;
        IssueTime issueTime = switch (delay) {
            case DECLARED -> IssueTime.createMonotonic(nowMicros);
            case HIDDEN -> new IssueTime(nowMicros, IssueTime.MIN_UNCERTAINTY_MICROS);
            case MEASURED ->
                micros < nowMicros - 60_000_000
                        ? IssueTime.UNKNOWN
                        : isOld ? new IssueTime(nowMicros, 0) : new IssueTime(micros, IssueTime.MIN_UNCERTAINTY_MICROS);
        };
        Attempt.Declaration declaration =
                delay == Delay.DECLARED ? Attempt.Declaration.MONOTONIC : Attempt.Declaration.NONE;
        return WriteTimestamp.ofDriver(micros, client)
                .withIssueTime(issueTime)
                .withAttempt(new Attempt(client, micros, declaration, isOld, Attempt.Confirmation.NONE));
    }
}
