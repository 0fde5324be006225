package io.rangeview.transport;

import io.rangeview.runtime.ShardRuntime;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * The rounds in which a transport writes its deferred messages. A socket write costs more than the frames in it, and the more
 * peers a node has, the fewer frames share one. So a shard makes at most 1,000 such writes a second, and about half as many while CPU time is so
 * scarce that its turns are fully paced. See journal/design/scaling.md.
 */
public final class DeferralSchedule {
    private static final long NANOS_PER_WRITE = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    private final ShardRuntime runtime;
    private final IntSupplier socketWriter;
    private final ArrayDeque<Runnable> senders = new ArrayDeque<>();
    private long nextRoundNanos;
    private boolean isRoundScheduled;

    /** @param socketWriter writes the deferred messages, and returns the number of socket writes */
    public DeferralSchedule(ShardRuntime runtime, IntSupplier socketWriter) {
        this.runtime = runtime;
        this.socketWriter = socketWriter;
        this.nextRoundNanos = runtime.getNowNanos();
    }

    public void requestRound() {
        if (!isRoundScheduled) {
            isRoundScheduled = true;
            runtime.loop().schedule(Math.max(MIN_DELAY_NANOS, nextRoundNanos - runtime.getNowNanos()), this::runRound);
        }
    }

    /** Runs {@code sender} at the start of the next round. */
    public void addSender(Runnable sender) {
        senders.addLast(sender);
        requestRound();
    }

    private void runRound() {
        while (!senders.isEmpty()) {
            senders.removeFirst().run();
        }
        int writeCount = socketWriter.getAsInt();
        long nanosPerWrite = NANOS_PER_WRITE + runtime.loop().getPacingIntervalNanos();
        nextRoundNanos = runtime.getNowNanos() + Math.min(MAX_DELAY_NANOS, writeCount * nanosPerWrite);
        isRoundScheduled = false;
    }
}
