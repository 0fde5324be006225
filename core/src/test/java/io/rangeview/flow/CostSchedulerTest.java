package io.rangeview.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.flow.CostScheduler.ReadKind;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A model of a shard with four cores, on which admitted reads take their time before any write. */
final class CostSchedulerTest {
    private static final long STEP_NANOS = 1_000_000;
    private static final long STEP_CAPACITY = 4 * STEP_NANOS;
    private static final int STEPS_PER_TICK = 100;
    private static final int MEASURED_STEP_COUNT = 20_000;
    private static final long ENTRY_COST = 30_000;
    private static final long SHORT_READ_COST = 100_000;
    private static final long SCAN_COST = 500_000;
    private static final long MAX_WRITE_BACKLOG = 100 * STEP_CAPACITY;

    private final Simulator simulator = new Simulator(1);
    private final CostScheduler scheduler = new CostScheduler(new SimulatedClock(simulator));
    private long writeBacklog;

    /** The parts of the capacity that each class has used. */
    private record Shares(double writes, double shortReads, double scans) {}

    @Test
    void readsUseTheWholeShardWithoutWrites() {
        assertThat(measureShares(0, true, false).shortReads()).isEqualTo(1);
    }

    @Test
    void writesBelowTheirShareAllRunAndLeaveMostOfTheRestToReads() {
        Shares shares = measureShares(0.3, true, false);

        assertThat(shares.writes()).isGreaterThan(0.295);
        assertThat(shares.shortReads()).isGreaterThan(0.55);
    }

    @Test
    void readsKeepHalfOfTheCostOfWritesThatAreDelayedButNotRefused() {
        for (int tick = 0; tick < 50; tick++) {
            simulator.runFor(Duration.ofMillis(100));
            scheduler.recordWrites(10_000, 0);
            scheduler.handleTick(ServiceLimits.MAX_QUEUE_DELAY_NANOS, false);
        }

        // The writes have three cores. The reads have saved 50 ms of their rate.
        assertThat(scheduler.estimateWaitNanos(ReadKind.SHORT, 1_500_000_000)).isBetween(940_000_000L, 960_000_000L);
    }

    @Test
    void overloadLeavesAnEleventhToReadsWhichShortReadsAndScansDivideEqually() {
        Shares shares = measureShares(3, true, true);

        assertThat(shares.writes()).isGreaterThan(0.9);
        assertThat(shares.shortReads()).isBetween(0.042, 0.049);
        assertThat(shares.scans()).isBetween(0.042, 0.049);
    }

    @Test
    void scansTakeTheShareThatShortReadsLeave() {
        assertThat(measureShares(3, false, true).scans()).isBetween(0.085, 0.097);
    }

    @ParameterizedTest
    @CsvSource({"false, 8", "true, 16"})
    void readsKeepAPartOfACoreIfWritesCompleteAlmostNoWork(boolean areWritesRefused, long expectedWaitSeconds) {
        for (int tick = 0; tick < 20; tick++) {
            simulator.runFor(Duration.ofMillis(100));
            scheduler.recordWrites(1, 0);
            scheduler.handleTick(ServiceLimits.VIEW_LAG_NANOS, areWritesRefused);
        }

        long waitNanos = scheduler.estimateWaitNanos(ReadKind.SHORT, 1_000_000_000);
        assertThat(Math.round(waitNanos / 1e9)).isEqualTo(expectedWaitSeconds);
    }

    @Test
    void onePauseLimitsNoRead() {
        scheduler.recordWrites(1, 0);
        simulator.runFor(Duration.ofMillis(100));
        scheduler.handleTick(ServiceLimits.VIEW_LAG_NANOS, false);

        assertThat(scheduler.isLimitingReads()).isFalse();
    }

    @Test
    void theLimitEndsWithTheOverload() {
        measureShares(3, true, true);
        assertThat(scheduler.isOverloaded()).isTrue();
        runSteps(2_000, 0.3, false, false);

        assertThat(scheduler.isLimitingReads()).isFalse();
    }

    private Shares measureShares(double writeLoad, boolean hasShortReads, boolean hasScans) {
        runSteps(5_000, writeLoad, hasShortReads, hasScans);
        return runSteps(MEASURED_STEP_COUNT, writeLoad, hasShortReads, hasScans);
    }

    private Shares runSteps(int stepCount, double writeLoad, boolean hasShortReads, boolean hasScans) {
        long writeCost = 0;
        long shortReadCost = 0;
        long scanCost = 0;
        for (int step = 1; step <= stepCount; step++) {
            simulator.runFor(Duration.ofNanos(STEP_NANOS));
            writeBacklog = Math.min(MAX_WRITE_BACKLOG, writeBacklog + (long) (writeLoad * STEP_CAPACITY));
            long stepScanCost = hasScans ? runReads(ReadKind.SCAN, SCAN_COST, STEP_CAPACITY / 2) : 0;
            long stepReadCost =
                    hasShortReads ? runReads(ReadKind.SHORT, SHORT_READ_COST, STEP_CAPACITY - stepScanCost) : 0;
            long entryCount = Math.min(writeBacklog, STEP_CAPACITY - stepScanCost - stepReadCost) / ENTRY_COST;
            // The leader's entries overtake reads, so some are applied in any case.
            entryCount = Math.max(entryCount, writeBacklog >= ENTRY_COST ? 1 : 0);
            scheduler.recordWrites((int) entryCount, 0);
            writeBacklog -= entryCount * ENTRY_COST;
            writeCost += entryCount * ENTRY_COST;
            shortReadCost += stepReadCost;
            scanCost += stepScanCost;
            if (step % STEPS_PER_TICK == 0) {
                scheduler.handleTick(writeBacklog * STEP_NANOS / STEP_CAPACITY, writeBacklog > MAX_WRITE_BACKLOG * 0.9);
            }
        }
        double capacity = (double) stepCount * STEP_CAPACITY;
        return new Shares(writeCost / capacity, shortReadCost / capacity, scanCost / capacity);
    }

    private long runReads(ReadKind kind, long readCost, long maxCost) {
        long cost = 0;
        while (cost + readCost <= maxCost && scheduler.estimateWaitNanos(kind, 0) == 0) {
            scheduler.chargeRead(kind, readCost);
            cost += readCost;
        }
        return cost;
    }
}
