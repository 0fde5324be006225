package io.rangeview.table.read;

import io.rangeview.flow.CostScheduler;
import io.rangeview.memory.MemoryAccount;
import io.rangeview.runtime.ShardRuntime;
import io.rangeview.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;

/**
 * One shard's reads of one {@link CostScheduler.ReadKind}. The next starts while the kind has credit, and the expected results and costs of the running
 * reads are within their limits. Only the shard's event loop calls it, except for the methods that say otherwise.
 *
 * <p>A read that continues a snapshot goes first, because its refusal would waste the earlier reads of its page. A read is refused if it would
 * wait beyond {@link Entry#getMaxWaitNanos}: on arrival if that is foreseeable, and otherwise once it has.
 */
final class ReadQueue {
    /** A value is copied from the store into a growing buffer, and from there into the result. */
    static final int PEAK_BYTES_PER_RESULT_BYTE = 4;

    private static final int MAX_RUNNING_READS = 256;

    private static final int INITIAL_RUNNING_READS = 4;
    private static final int GUARANTEED_WAITING_READS = 8;
    private static final int ESTIMATE_DECAY_DIVISOR = 16;
    /** The workers' queue is ordered by deadlines, so a longer one would delay a leader's apply. */
    private static final long MAX_RUNNING_COST = TimeUnit.MILLISECONDS.toNanos(16);
    /** A burst may drain much faster than its first reads, so the expected wait counts once the oldest has used this part of its limit. */
    private static final int STANDING_QUEUE_DIVISOR = 4;

    private static final long MIN_CREDIT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_CREDIT_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final ShardRuntime runtime;
    private final CostScheduler scheduler;
    private final CostScheduler.ReadKind kind;
    private final WorkerPool workers;
    private final MemoryAccount memory;
    private final IntUnaryOperator runningLimiter;
    private final ArrayDeque<Entry> continuedReads = new ArrayDeque<>();
    private final ArrayDeque<Entry> newReads = new ArrayDeque<>();
    /** The part of {@link #memory} for large results that are being built. The rest is undelivered results. */
    private final AtomicLong reservedBytes = new AtomicLong();

    private final AtomicInteger runningCount = new AtomicInteger();
    private long estimatedResultBytes;
    private long meanCost = ReadMeter.READ_COST;
    private long meanRunNanos;
    private boolean isPollScheduled;

    /** A waiting read. */
    interface Entry {
        long getArrivalNanos();

        long getDeadlineNanos();

        long getMaxWaitNanos();

        boolean continuesSnapshot();

        /** The queue has counted the read as running, and has charged {@code estimatedCost}. */
        void startRun(long estimatedCost);

        void refuseRead(String cause);
    }

    /** @param runningLimiter gets the number of running reads that their cost allows, and returns the one to use */
    ReadQueue(
            ShardRuntime runtime,
            CostScheduler scheduler,
            CostScheduler.ReadKind kind,
            WorkerPool workers,
            MemoryAccount memory,
            IntUnaryOperator runningLimiter) {
        this.runtime = runtime;
        this.scheduler = scheduler;
        this.kind = kind;
        this.workers = workers;
        this.memory = memory;
        this.runningLimiter = runningLimiter;
        this.estimatedResultBytes = memory.getMaxBytes() / PEAK_BYTES_PER_RESULT_BYTE / INITIAL_RUNNING_READS;
    }

    WorkerPool getWorkers() {
        return workers;
    }

    /** Any thread may use it. */
    MemoryAccount getMemory() {
        return memory;
    }

    /** Any thread may use it. */
    AtomicLong getReservedBytes() {
        return reservedBytes;
    }

    /** Any thread may call it. */
    boolean hasRoomForResult() {
        return memory.hasRoomFor(1 - reservedBytes.get());
    }

    int countUnfinishedReads() {
        return countWaitingReads() + runningCount.get();
    }

    /** Queues, starts or refuses {@code read}. */
    void addRead(Entry read) {
        if (!read.continuesSnapshot() && isWaitExcessive(read)) {
            read.refuseRead(describeBacklog());
            return;
        }
        getWaitingReads(read).addLast(read);
        startWaitingReads();
    }

    /** Returns a read that lacked memory to the front. */
    void repeatRead(Entry read) {
        getWaitingReads(read).addFirst(read);
        startWaitingReads();
    }

    /** Lowers the number of running reads to one, until small results follow. */
    void expectLargestResults() {
        estimatedResultBytes = Math.max(estimatedResultBytes, memory.getLimitBytes() / PEAK_BYTES_PER_RESULT_BYTE);
    }

    /** Returns the argument of {@link #tryAddRunningRead} with which a read overtakes none of this queue, and exceeds no limit. */
    int computeJoinLimit() {
        return countWaitingReads() == 0 && scheduler.estimateWaitNanos(kind, 0) == 0 ? computeMaxRunningCount() : 0;
    }

    /** Counts a read that another queue has started, unless {@code maxRunningCount} are running. Any thread may call it. */
    boolean tryAddRunningRead(int maxRunningCount) {
        return runningCount.getAndUpdate(count -> count < maxRunningCount ? count + 1 : count) < maxRunningCount;
    }

    /** Ends a run, and returns the {@code estimatedCost} that its start was charged. */
    void removeRunningRead(long estimatedCost) {
        runningCount.decrementAndGet();
        scheduler.chargeRead(kind, -estimatedCost);
    }

    void recordRun(long cost, long runNanos) {
        scheduler.chargeRead(kind, cost);
        meanCost += (cost - meanCost) / ESTIMATE_DECAY_DIVISOR;
        meanRunNanos += (runNanos - meanRunNanos) / ESTIMATE_DECAY_DIVISOR;
    }

    void recordDelivery(int resultBytes) {
        memory.releaseBytes(resultBytes);
        estimatedResultBytes =
                Math.max(resultBytes, estimatedResultBytes - estimatedResultBytes / ESTIMATE_DECAY_DIVISOR);
    }

    void startWaitingReads() {
        while (countWaitingReads() > 0) {
            long nowNanos = runtime.getNowNanos();
            long creditWaitNanos = scheduler.estimateWaitNanos(kind, 0);
            boolean hasRoom = creditWaitNanos == 0 && runningCount.get() < computeMaxRunningCount();
            if (refuseLateRead(newReads, hasRoom, nowNanos) || refuseLateRead(continuedReads, hasRoom, nowNanos)) {
                continue;
            }
            if (!hasRoom) {
                if (creditWaitNanos > 0) {
                    pollCredit(creditWaitNanos);
                }
                return;
            }
            runningCount.incrementAndGet();
            scheduler.chargeRead(kind, meanCost);
            (continuedReads.isEmpty() ? newReads : continuedReads).removeFirst().startRun(meanCost);
        }
    }

    /** Returns whether the first of {@code reads} has waited too long, and is therefore refused. */
    private boolean refuseLateRead(ArrayDeque<Entry> reads, boolean hasRoom, long nowNanos) {
        Entry read = reads.peekFirst();
        if (read == null) {
            return false;
        }
        boolean hasWaitedTooLong = !hasRoom
                && reads.size() > GUARANTEED_WAITING_READS
                && nowNanos - read.getArrivalNanos() > read.getMaxWaitNanos();
        if (!hasWaitedTooLong && nowNanos - read.getDeadlineNanos() < 0) {
            return false;
        }
        String cause = hasRoom ? "its replica could not start the read within request_timeout" : describeBacklog();
        reads.removeFirst().refuseRead(cause);
        return true;
    }

    private boolean isWaitExcessive(Entry read) {
        if (newReads.size() < GUARANTEED_WAITING_READS
                || runtime.getNowNanos() - newReads.getFirst().getArrivalNanos()
                        < read.getMaxWaitNanos() / STANDING_QUEUE_DIVISOR) {
            return false;
        }
        long expectedWaitNanos = Math.max(
                countWaitingReads() * meanRunNanos / computeMaxRunningCount(),
                scheduler.estimateWaitNanos(kind, countWaitingReads() * meanCost));
        return expectedWaitNanos > read.getMaxWaitNanos();
    }

    private String describeBacklog() {
        return "its replica has " + countWaitingReads()
                + (kind == CostScheduler.ReadKind.SHORT
                        ? " waiting reads"
                        : " waiting scans and reads of over " + ReadMeter.MAX_SHORT_READ_RECORDS
                                + " live or deleted rows");
    }

    private void pollCredit(long waitNanos) {
        if (!isPollScheduled) {
            isPollScheduled = true;
            runtime.loop().schedule(Math.clamp(waitNanos, MIN_CREDIT_POLL_NANOS, MAX_CREDIT_POLL_NANOS), () -> {
                isPollScheduled = false;
                startWaitingReads();
            });
        }
    }

    private ArrayDeque<Entry> getWaitingReads(Entry read) {
        return read.continuesSnapshot() ? continuedReads : newReads;
    }

    private int countWaitingReads() {
        return continuedReads.size() + newReads.size();
    }

    private int computeMaxRunningCount() {
        long countByMemory = memory.getLimitBytes() / (PEAK_BYTES_PER_RESULT_BYTE * estimatedResultBytes + 1);
        int countByCost = Math.clamp(MAX_RUNNING_COST / meanCost, 1, MAX_RUNNING_READS);
        return Math.clamp(countByMemory, 1, runningLimiter.applyAsInt(countByCost));
    }
}
