package io.rangeview.protocol;

import io.rangeview.query.api.IssueSchema;
import io.rangeview.runtime.ClusterClock;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the requests that their drivers may have retried on another node long ago. An old timestamp alone may come from a slow clock, so
 * the request's connection or a pause of this node must confirm the delay. Thread-safe, if only one thread records ticks.
 */
final class LateRequestDetector {
    /** A range remembers a retry for twice as long. */
    static final long MAX_DELAY_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** The time to read what the sockets have buffered during a pause. */
    private static final long BACKLOG_MICROS = TimeUnit.SECONDS.toMicros(10);

    private final NavigableMap<Long, IssueSchema> schemasByMicros = new ConcurrentSkipListMap<>();
    private volatile @Nullable Pause lastPause;

    private record Pause(long startMicros, long endMicros) {}

    /** Call this at least once a second. */
    void recordTick(long monotonicMicros, IssueSchema schema) {
        if (getUnrecordedPauseMicros(monotonicMicros) > 0) {
            lastPause = new Pause(monotonicMicros - getPauseDelayMicros(monotonicMicros), monotonicMicros);
        }
        schemasByMicros.put(monotonicMicros, schema);
        Long oldestMicros = schemasByMicros.floorKey(monotonicMicros - MAX_DELAY_MICROS);
        if (oldestMicros != null) {
            schemasByMicros.headMap(oldestMicros).clear();
        }
    }

    /**
     * Returns the {@link IssueSchema} of a request that arrives at {@code monotonicMicros}.
     *
     * @param ageMicros this node's time minus the request's timestamp
     * @param connectionDelayMicros from {@link ClientClock#estimateDelayMicros}
     */
    IssueSchema findIssueSchema(long monotonicMicros, long ageMicros, long connectionDelayMicros) {
        if (Math.max(ageMicros, connectionDelayMicros) <= ClusterClock.TOLERANCE_MICROS) {
            return IssueSchema.NOT_LATE;
        }
        long pauseDelayMicros = Math.min(ageMicros, getPauseDelayMicros(monotonicMicros));
        // The connection's delay does not count here, because a retry with a fixed timestamp would then never succeed.
        if (pauseDelayMicros > MAX_DELAY_MICROS) {
            return IssueSchema.EXPIRED;
        }
        long delayMicros = Math.max(connectionDelayMicros, pauseDelayMicros);
        Map.Entry<Long, IssueSchema> tick = schemasByMicros.floorEntry(monotonicMicros - delayMicros);
        return delayMicros <= ClusterClock.TOLERANCE_MICROS || tick == null ? IssueSchema.NOT_LATE : tick.getValue();
    }

    /** Returns for how long a pause may have delayed a request. It reads the ticks first, because those are written last. */
    private long getPauseDelayMicros(long monotonicMicros) {
        long unrecordedMicros = getUnrecordedPauseMicros(monotonicMicros);
        Pause pause = lastPause;
        return pause != null && monotonicMicros - unrecordedMicros - pause.endMicros() < BACKLOG_MICROS
                ? monotonicMicros - pause.startMicros()
                : unrecordedMicros;
    }

    private long getUnrecordedPauseMicros(long monotonicMicros) {
        Map.Entry<Long, IssueSchema> tick = schemasByMicros.lastEntry();
        long gapMicros = tick == null ? 0 : monotonicMicros - tick.getKey();
        return gapMicros > ClusterClock.TOLERANCE_MICROS ? gapMicros : 0;
    }
}
