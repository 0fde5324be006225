package io.rangeview.coordinator.trace;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the events of one traced request. It is bound to the thread while that request's code runs, so that other requests
 * need no parameter for it. Thread-safe.
 */
public final class TraceRecorder {
    private static final int MAX_EVENT_COUNT = 1000;
    private static final ScopedValue<TraceRecorder> CURRENT = ScopedValue.newInstance();

    private final LongSupplier nanoClock;
    private final long startNanos;
    private final List<Trace.Event> events = new ArrayList<>();

    public TraceRecorder(LongSupplier nanoClock, long startNanos) {
        this.nanoClock = nanoClock;
        this.startNanos = startNanos;
    }

    public static @Nullable TraceRecorder findCurrent() {
        return CURRENT.isBound() ? CURRENT.get() : null;
    }

    /** Returns an executor whose tasks continue the current trace, if there is one. */
    public static Executor bindExecutor(Executor executor) {
        TraceRecorder recorder = findCurrent();
        return recorder == null ? executor : task -> executor.execute(() -> recorder.runBound(task));
    }

    public void runBound(Runnable action) {
        ScopedValue.where(CURRENT, this).run(action);
    }

    public <T> T callBound(Supplier<T> action) {
        return ScopedValue.where(CURRENT, this).call(action::get);
    }

    public synchronized void addEvent(long nodeId, String activity) {
        if (events.size() <= MAX_EVENT_COUNT) {
            events.add(new Trace.Event(
                    nodeId,
                    getElapsedMicros(),
                    events.size() < MAX_EVENT_COUNT ? activity : "Later events are omitted"));
        }
    }

    public synchronized List<Trace.Event> listEvents() {
        return List.copyOf(events);
    }

    public int getElapsedMicros() {
        return Math.clamp(TimeUnit.NANOSECONDS.toMicros(nanoClock.getAsLong() - startNanos), 0, Integer.MAX_VALUE);
    }
}
