package io.rangeview.view.gate;

import io.rangeview.runtime.ShardRuntime;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** The reads of one shard that wait for the gate to change, ordered by deadline. Used on the shard's loop only. */
final class ProofWaitQueue {
    private final ShardRuntime runtime;
    private final NavigableSet<Wait> waits = new TreeSet<>();
    private long nextSequence;
    private volatile boolean hasWaits;

    /** When the current timer fires. Most waits end long before their deadline, so they share one. */
    private OptionalLong timerNanos = OptionalLong.empty();

    private record Wait(long deadlineNanos, long sequence, BooleanSupplier condition, Runnable continuation)
            implements Comparable<Wait> {
        @Override
        public int compareTo(Wait other) {
            return Long.signum(
                    deadlineNanos == other.deadlineNanos
                            ? sequence - other.sequence
                            : deadlineNanos - other.deadlineNanos);
        }
    }

    ProofWaitQueue(ShardRuntime runtime, ViewGate gate) {
        this.runtime = runtime;
        gate.addListener(() -> {
            if (hasWaits) {
                runtime.loop().execute(this::endSatisfiedWaits);
            }
        });
    }

    /** Runs {@code continuation} once: when {@code condition} holds after a change of the gate, or at {@code deadlineNanos}. */
    void waitUntil(BooleanSupplier condition, long deadlineNanos, Runnable continuation) {
        waits.add(new Wait(deadlineNanos, nextSequence++, condition, continuation));
        hasWaits = true;
        scheduleTimer(deadlineNanos);
    }

    private void endSatisfiedWaits() {
        for (Wait wait : List.copyOf(waits)) {
            if (wait.condition().getAsBoolean()) {
                endWait(wait);
            }
        }
    }

    private void endExpiredWaits() {
        while (!waits.isEmpty() && runtime.getNowNanos() - waits.first().deadlineNanos() >= 0) {
            endWait(waits.first());
        }
        if (!waits.isEmpty()) {
            scheduleTimer(waits.first().deadlineNanos());
        }
    }

    private void endWait(Wait wait) {
        waits.remove(wait);
        hasWaits = !waits.isEmpty();
        wait.continuation().run();
    }

    private void scheduleTimer(long deadlineNanos) {
        if (timerNanos.isPresent() && timerNanos.getAsLong() - deadlineNanos <= 0) {
            return;
        }
        timerNanos = OptionalLong.of(deadlineNanos);
        runtime.loop().schedule(Math.max(1, deadlineNanos - runtime.getNowNanos()), () -> {
            if (timerNanos.equals(OptionalLong.of(deadlineNanos))) {
                timerNanos = OptionalLong.empty();
                endExpiredWaits();
            }
        });
    }
}
