package io.rangeview.flow;

import static io.rangeview.flow.MaintenancePriority.REBUILD;
import static io.rangeview.flow.MaintenancePriority.RESTORE;
import static io.rangeview.flow.MaintenancePriority.SCRUB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rangeview.runtime.ClusterClock;
import io.rangeview.runtime.CpuMeter;
import io.rangeview.runtime.EventLoop;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.WorkerPool;
import io.rangeview.simulation.SimulatedClock;
import io.rangeview.simulation.SimulatedDisk;
import io.rangeview.simulation.SimulatedNetwork;
import io.rangeview.simulation.SimulatedProcess;
import io.rangeview.simulation.SimulatedStore;
import io.rangeview.simulation.Simulator;
import io.rangeview.storage.log.RaftLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class MaintenanceBudgetTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long MIB = 1 << 20;

    private final Simulator simulator = new Simulator(1);
    private final SimulatedStore store = new SimulatedStore(new SplittableRandom(1));
    private final SimulatedClock clock = new SimulatedClock(simulator);
    private final MaintenanceBucket bucket = new MaintenanceBucket(clock, new FakeCpuMeter());
    private final RaftLog raftLog = new SimulatedProcess(
                    new SimulatedNetwork(simulator), SimulatedNetwork.getAddress(0), new SimulatedDisk(simulator), 1)
            .getRaftLog();
    private final MaintenanceBudget budget = createBudget();
    private final Map<MaintenancePriority, Long> copiedBytes = new EnumMap<>(MaintenancePriority.class);
    private long workerDelayNanos = MILLISECOND;
    private LongSupplier extraDelaySupplier = () -> 0;
    private double idleShare;
    private long localLagNanos;
    private long viewLagNanos;

    @Test
    void doesNotLimitWorkWhoseQueuesDelayNoClient() {
        workerDelayNanos = 30 * MILLISECOND;
        copyChunks(budget, REBUILD);

        assertThat(measureBytesPerSecond(REBUILD)).isGreaterThan(1800 * MIB);
    }

    @Test
    void staysAtTheMinimumRateOnANodeThatWasAlreadySlowAndRecovers() {
        workerDelayNanos = 100 * MILLISECOND;
        recordClientRequests();
        simulator.runFor(Duration.ofSeconds(30));
        copyChunks(budget, RESTORE);
        assertThat(measureBytesPerSecond(RESTORE)).isCloseTo(64 * MIB, withinPercentage(5));

        workerDelayNanos = MILLISECOND;
        assertThat(measureBytesPerSecond(RESTORE)).isGreaterThan(1000 * MIB);
    }

    /**
     * A neighbour restores three ranges, or 116 GB. They cost 138 GB with {@code full} views, and 177 GB with {@code projected} ones, for which the
     * node has 110 GB of base files to check and 33 million view rows.
     */
    @ParameterizedTest
    @CsvSource({"RESTORE, 138, 55", "RESTORE, 177, 55", "SCRUB, 1970, 1440"})
    void meetsTheDeadlinesOfATwoTerabyteNodeThatAlwaysLags(
            MaintenancePriority priority, long costGigabytes, long deadlineMinutes) {
        bucket.setMinimumRateSupplier(() -> MinimumRates.computeRates(1_970_000_000_000L, 20));
        workerDelayNanos = 100 * MILLISECOND;
        recordClientRequests();
        recordLaggingWrites();
        copyChunks(budget, priority);
        simulator.runFor(Duration.ofSeconds(30));
        copiedBytes.clear();
        simulator.runFor(Duration.ofMinutes(1));

        assertThat(costGigabytes * 1_000_000_000L / copiedBytes.get(priority))
                .isBetween(deadlineMinutes / 2, deadlineMinutes);
    }

    @Test
    void neverPausesACatchUpOnANodeThatAlwaysLags() {
        workerDelayNanos = 100 * MILLISECOND;
        recordClientRequests();
        recordLaggingWrites();
        copyChunks(budget, MaintenancePriority.CATCH_UP);

        assertThat(measureBytesPerSecond(MaintenancePriority.CATCH_UP)).isCloseTo(64 * MIB, withinPercentage(5));
    }

    @Test
    void neitherPausesNorSlowsASecondCopyOnANodeThatAlwaysLags() {
        workerDelayNanos = 100 * MILLISECOND;
        recordClientRequests();
        recordLaggingWrites();
        copyChunks(budget, MaintenancePriority.SECOND_COPY);

        assertThat(measureBytesPerSecond(MaintenancePriority.SECOND_COPY)).isCloseTo(256 * MIB, withinPercentage(5));
    }

    @Test
    void limitsTheMinimumRatesOfALargeNodeWithoutRackNeighbours() {
        assertThat(MinimumRates.computeRates(2L << 40, 1).restoreRate()).isEqualTo(256.0 * MIB);
        assertThat(MinimumRates.computeRates(1L << 30, 1)).isEqualTo(MinimumRates.SMALL_NODE);
    }

    @Test
    void sharesOneRateAmongShardsAndServesRestoresFirst() {
        workerDelayNanos = 100 * MILLISECOND;
        recordClientRequests();
        copyChunks(budget, SCRUB);
        copyChunks(createBudget(), RESTORE);

        assertThat(measureBytesPerSecond(RESTORE)).isBetween(55 * MIB, 64 * MIB);
        assertThat(copiedBytes.get(SCRUB)).isBetween(1L, 2 * MIB);
    }

    @Test
    void keepsTheRateOfARestoreThatLeavesTheQueueBetweenItsChunks() {
        workerDelayNanos = 100 * MILLISECOND;
        recordClientRequests();
        copyChunks(budget, SCRUB);
        copyChunks(budget, RESTORE, 20 * MILLISECOND);

        assertThat(measureBytesPerSecond(RESTORE)).isCloseTo(50 * MIB, withinPercentage(5));
        assertThat(copiedBytes.get(SCRUB)).isBetween(MIB, (64 - 50) * MIB);
    }

    @Test
    void halvesTheRateOnceForAStallThatSeveralProbesReport() {
        recordClientRequests();
        simulator.runFor(Duration.ofSeconds(1));
        for (int shardIndex = 0; shardIndex < 4; shardIndex++) {
            bucket.recordProbe(100 * MILLISECOND);
        }

        assertThat(measureReleaseDelayNanos()).isBetween(85 * MILLISECOND, 100 * MILLISECOND);
    }

    @Test
    void doesNotRaiseTheRateWhileChunksAreHeldToTheMinimumRate() {
        for (int index = 0; index < 64; index++) {
            bucket.addChunk(new MaintenanceBucket.Chunk(RESTORE, MIB, true, new DirectRuntime(), () -> {}));
            bucket.recordProbe(MILLISECOND);
        }
        simulator.runFor(Duration.ofSeconds(2));

        assertThat(measureReleaseDelayNanos()).isBetween(35 * MILLISECOND, 50 * MILLISECOND);
    }

    @Test
    void startsNewWorkAtTheMinimumRateBesideClients() {
        recordClientRequests();
        simulator.runFor(Duration.ofSeconds(30));
        copyChunks(budget, REBUILD);
        simulator.runFor(Duration.ofMillis(250));

        assertThat(copiedBytes.get(REBUILD)).isBetween(4 * MIB, 8 * MIB);
        assertThat(measureBytesPerSecond(REBUILD)).isGreaterThan(1000 * MIB);
    }

    @Test
    void waitsWhileTheStoreIsNearWriteStall() {
        recordClientRequests();
        copyChunks(budget, RESTORE);
        store.setNearWriteStall(true);
        assertThat(measureBytesPerSecond(RESTORE)).isZero();

        store.setNearWriteStall(false);
        assertThat(measureBytesPerSecond(RESTORE)).isPositive();
    }

    @Test
    void leavesTheRestOfTheWriteBufferToClientsWhileAFlushLags() {
        recordClientRequests();
        copyChunks(budget, RESTORE);
        store.setFlushLagging(true);
        assertThat(measureBytesPerSecond(RESTORE)).isZero();

        store.setFlushLagging(false);
        assertThat(measureBytesPerSecond(RESTORE)).isPositive();
    }

    @Test
    void pausesWhileLiveWritesLagButKeepsHalfOfTheMinimumRateIfTheyAlwaysDo() {
        workerDelayNanos = 100 * MILLISECOND;
        recordClientRequests();
        recordLaggingWrites();
        copyChunks(budget, RESTORE);
        assertThat(measureBytesPerSecond(RESTORE)).isBetween(1L, MIB);

        simulator.runFor(Duration.ofSeconds(30));
        assertThat(measureBytesPerSecond(RESTORE)).isBetween(29 * MIB, 40 * MIB);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void ignoresLatencyNoiseWhileCpusAreIdle(int secondsBeforeCopy) {
        var random = new SplittableRandom(1);
        extraDelaySupplier = () -> random.nextInt(3) == 0 ? random.nextLong(40, 120) * MILLISECOND : 0;
        idleShare = 0.3;
        recordClientRequests();
        recordPeriodicLoad();
        simulator.runFor(Duration.ofSeconds(secondsBeforeCopy));

        copyChunks(budget, REBUILD);

        assertThat(measureBytesPerSecond(REBUILD)).isGreaterThan(1000 * MIB);
        assertThat(bucket.getLimit()).isEqualTo(MaintenanceLimit.NONE);
        idleShare = 0;
        assertThat(measureBytesPerSecond(REBUILD)).isLessThan(20 * MIB);
        assertThat(bucket.getLimit()).isEqualTo(MaintenanceLimit.CPU);
    }

    /** The disk takes 200 MiB/s. */
    @Test
    void slowsDownForDelaysThatItCausesAlthoughCpusAreIdle() {

        idleShare = 0.5;
        recordClientRequests();
        recordPeriodicLoad();
        simulator.runFor(Duration.ofSeconds(30));

        copyChunks(budget, REBUILD);
        extraDelaySupplier = () -> bucket.getBytesPerSecond() > 200 * MIB ? 60 * MILLISECOND : 0;
        simulator.runFor(Duration.ofMinutes(2));

        assertThat(measureBytesPerSecond(REBUILD)).isBetween(100 * MIB, 220 * MIB);
        assertThat(bucket.getLimit()).isEqualTo(MaintenanceLimit.LATENCY);
    }

    @Test
    void pausesForTheLagOfOtherNodesOnlyOnceItRefusesWritesWhileCpusAreIdle() {
        idleShare = 0.5;
        recordClientRequests();
        recordPeriodicLoad();
        copyChunks(budget, REBUILD);
        simulator.runFor(Duration.ofSeconds(1));

        viewLagNanos = ServiceLimits.MAX_QUEUE_DELAY_NANOS;
        assertThat(measureBytesPerSecond(REBUILD)).isGreaterThan(1000 * MIB);

        viewLagNanos = ServiceLimits.MIN_REFUSAL_LAG_NANOS;
        assertThat(measureBytesPerSecond(REBUILD)).isLessThanOrEqualTo(MIB);
        assertThat(bucket.getLimit()).isEqualTo(MaintenanceLimit.WRITE_LAG);
    }

    @Test
    void pausesSmallChunksInProportionToTheirCost() {
        recordClientRequests();
        recordLaggingWrites();
        simulator.runFor(Duration.ofSeconds(1));
        List<Long> releasedSizes = new ArrayList<>();
        for (long byteCount : List.of(0L, MIB / 8, MIB / 2, 4 * MIB)) {
            budget.paceRead(RESTORE, byteCount, 0, () -> releasedSizes.add(byteCount));
        }

        simulator.runFor(Duration.ofMillis(200));
        assertThat(releasedSizes).containsExactly(0L, MIB / 8);
        simulator.runFor(Duration.ofMillis(700));
        assertThat(releasedSizes).containsExactly(0L, MIB / 8, MIB / 2);
    }

    @Test
    void limitsTheRateUnderTheUsualDelaysAndLagOfASaturatedNode() {
        workerDelayNanos = 60 * MILLISECOND;
        localLagNanos = 300 * MILLISECOND;
        recordClientRequests();
        recordPeriodicLoad();
        copyChunks(budget, REBUILD);

        assertThat(measureBytesPerSecond(REBUILD)).isLessThan(2 * MIB);
    }

    private void recordPeriodicLoad() {
        budget.recordLoad(workerDelayNanos + extraDelaySupplier.getAsLong(), localLagNanos, viewLagNanos);
        simulator.schedule(LoadDirectory.TICK_NANOS, this::recordPeriodicLoad);
    }

    private void recordLaggingWrites() {
        budget.recordLoad(workerDelayNanos, ServiceLimits.MIN_REFUSAL_LAG_NANOS, 0);
        simulator.schedule(LoadDirectory.TICK_NANOS, this::recordLaggingWrites);
    }

    /** Returns how long a chunk that takes 50 ms at the initial rate delays the next. */
    private long measureReleaseDelayNanos() {
        AtomicLong releaseNanos = new AtomicLong();
        long startNanos = clock.getMonotonicNanos();
        budget.paceRead(REBUILD, MaintenanceBucket.INITIAL_BYTES_PER_SECOND / 20, 0, () -> {});
        budget.paceRead(REBUILD, 0, 0, () -> releaseNanos.set(clock.getMonotonicNanos()));
        simulator.runFor(Duration.ofSeconds(1));
        return releaseNanos.get() - startNanos;
    }

    private MaintenanceBudget createBudget() {
        DirectRuntime direct = new DirectRuntime();
        ShardRuntime runtime = new ShardRuntime(
                1, 1, 0, 1, clock, new ClusterClock(clock), direct, direct, direct, new SplittableRandom(1));
        return new MaintenanceBudget(bucket, runtime, raftLog);
    }

    private void recordClientRequests() {
        budget.recordForegroundWork();
        simulator.schedule(MILLISECOND, this::recordClientRequests);
    }

    /** Copies at up to 2,000 MiB/s. */
    private void copyChunks(MaintenanceBudget shardBudget, MaintenancePriority priority) {
        copyChunks(shardBudget, priority, MILLISECOND / 2);
    }

    private void copyChunks(MaintenanceBudget shardBudget, MaintenancePriority priority, long nanosPerChunk) {
        copiedBytes.merge(priority, MIB, Long::sum);
        Runnable next = () -> copyChunks(shardBudget, priority, nanosPerChunk);
        simulator.schedule(nanosPerChunk, () -> shardBudget.paceWrite(priority, store, MIB, 0, next));
    }

    private long measureBytesPerSecond(MaintenancePriority priority) {
        simulator.runFor(Duration.ofSeconds(5));
        copiedBytes.clear();
        simulator.runFor(Duration.ofSeconds(2));
        copiedBytes.replaceAll((_, byteCount) -> byteCount / 2);
        return copiedBytes.getOrDefault(priority, 0L);
    }

    private final class FakeCpuMeter implements CpuMeter {
        @Override
        public int getCpuCount() {
            return 1;
        }

        @Override
        public double measureIdleShare() {
            return idleShare;
        }
    }

    private final class DirectRuntime implements EventLoop, WorkerPool {
        @Override
        public void execute(Runnable task) {
            simulator.schedule(0, task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            simulator.schedule(delayNanos, task);
        }

        @Override
        public void scheduleRepeatedly(long intervalNanos, Runnable task) {
            throw new UnsupportedOperationException("an idle budget must have no timer");
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            simulator.schedule(workerDelayNanos + extraDelaySupplier.getAsLong(), () -> callback.accept(task.get()));
        }
    }
}
