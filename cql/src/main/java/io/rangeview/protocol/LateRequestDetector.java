package io.rangeview.protocol;

import io.rangeview.query.api.IssueSchema;
import io.rangeview.runtime.ClusterClock;
import io.rangeview.schema.Schema;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the requests that their drivers may have retried on another node long ago. An old timestamp alone may come from a slow clock, so
 * the request's connection or a pause of this node must confirm the delay, except for a connection's first requests.
 * Thread-safe, if only one thread records ticks.
 */
final class LateRequestDetector {
    /** A range remembers a retry for twice as long. */
    static final long MAX_DELAY_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** The time to read what the sockets have buffered during a pause. */
    private static final long BACKLOG_MICROS = TimeUnit.SECONDS.toMicros(10);

    /** About the time for which Linux retransmits a TCP segment. An older timestamp counts as deliberate. */
    private static final long MAX_NETWORK_DELAY_MICROS = TimeUnit.MINUTES.toMicros(15);

    private static final long FIRST_BURST_MICROS = TimeUnit.MILLISECONDS.toMicros(500);
    private static final int MAX_SCHEMA_COUNT = 1024;

    /** By the first tick that had each schema. */
    private final NavigableMap<Long, IssueSchema> schemasByMicros = new ConcurrentSkipListMap<>();

    private volatile @Nullable Pause lastPause;
    private volatile @Nullable Long lastTickMicros;

    private record Pause(long startMicros, long endMicros) {}

    /**
     * @param delayMicros the time between the request's issue and its arrival
     * @param pauseDelayMicros the part of that time that a pause of this node or a silence of the connection explains
     */
    record Arrival(long monotonicMicros, long delayMicros, long pauseDelayMicros) {}

    /** Call this at least once a second. */
    void recordTick(long monotonicMicros, Schema schema) {
        if (getUnrecordedPauseMicros(monotonicMicros) > 0) {
            lastPause = new Pause(monotonicMicros - getPauseDelayMicros(monotonicMicros), monotonicMicros);
        }
        IssueSchema previous = findSchemaAt(Long.MAX_VALUE);
        if (previous.version() != schema.version()) {
            schemasByMicros.put(monotonicMicros, IssueSchema.summarizeSchema(schema, previous));
            if (schemasByMicros.size() > MAX_SCHEMA_COUNT) {
                schemasByMicros.pollFirstEntry();
            }
        }
        lastTickMicros = monotonicMicros;
    }

    /**
     * Estimates the delay of the request that was just added to {@code clientClock}.
     *
     * @param ageMicros this node's time minus {@code timestampMicros}
     * @param connectionAgeMicros the time since the connection was opened
     */
    Arrival recordArrival(
            ClientClock clientClock,
            long timestampMicros,
            long monotonicMicros,
            long ageMicros,
            long connectionAgeMicros) {
        long pauseDelayMicros = Math.min(ageMicros, getPauseDelayMicros(monotonicMicros));
        // The first requests of a connection hide their common delay, which cannot exceed its age.
        boolean mayHideDelay = !clientClock.hasTimelyRequest()
                && monotonicMicros - clientClock.getFirstArrivalMicros() < FIRST_BURST_MICROS
                && ageMicros > ClusterClock.TOLERANCE_MICROS
                && ageMicros <= connectionAgeMicros;
        if (pauseDelayMicros <= ClusterClock.TOLERANCE_MICROS && !mayHideDelay) {
            clientClock.confirmOffset();
        }
        long connectionDelayMicros = mayHideDelay
                ? ageMicros
                : clientClock.estimateDelayWithoutStallMicros(timestampMicros, monotonicMicros);
        if (clientClock.isOffsetConfirmed()) {
            pauseDelayMicros = Math.min(pauseDelayMicros, connectionDelayMicros);
        }
        // A long delay of a recent timestamp means that a fast clock was corrected.
        long maxDelayMicros = ageMicros > ClusterClock.TOLERANCE_MICROS ? MAX_NETWORK_DELAY_MICROS : MAX_DELAY_MICROS;
        pauseDelayMicros = Math.max(0, pauseDelayMicros);
        long delayMicros =
                Math.max(pauseDelayMicros, connectionDelayMicros > maxDelayMicros ? 0 : connectionDelayMicros);
        long outageDelayMicros = ageMicros > ClusterClock.TOLERANCE_MICROS ? connectionDelayMicros : 0;
        // A retry with a fixed timestamp shows the same delay, but its connection has had heartbeats.
        boolean followsOutage = outageDelayMicros > ClientClock.MAX_SILENCE_MICROS
                && (outageDelayMicros <= connectionAgeMicros + MAX_DELAY_MICROS
                        || Math.min(delayMicros, connectionAgeMicros) > ClientClock.MAX_SILENCE_MICROS)
                && monotonicMicros - clientClock.getSilenceEndMicros() < BACKLOG_MICROS;
        return followsOutage
                ? new Arrival(monotonicMicros, outageDelayMicros, outageDelayMicros)
                : new Arrival(monotonicMicros, delayMicros, pauseDelayMicros);
    }

    /** Returns the {@link IssueSchema} of a request that is planned at {@code monotonicMicros}. A stale plan is replaced at any time after the arrival. */
    IssueSchema findIssueSchema(Arrival arrival, long monotonicMicros) {
        long elapsedMicros = monotonicMicros - arrival.monotonicMicros();
        // The connection's delay does not count here, because a retry with a fixed timestamp would then never succeed.
        if (arrival.pauseDelayMicros() + elapsedMicros > MAX_DELAY_MICROS) {
            return IssueSchema.EXPIRED;
        }
        return arrival.delayMicros() + elapsedMicros <= ClusterClock.TOLERANCE_MICROS
                ? IssueSchema.NOT_LATE
                : findSchemaAt(arrival.monotonicMicros() - arrival.delayMicros());
    }

    private IssueSchema findSchemaAt(long monotonicMicros) {
        Map.Entry<Long, IssueSchema> entry = schemasByMicros.floorEntry(monotonicMicros);
        return entry == null ? IssueSchema.NOT_LATE : entry.getValue();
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
        Long tickMicros = lastTickMicros;
        long gapMicros = tickMicros == null ? 0 : monotonicMicros - tickMicros;
        return gapMicros > ClusterClock.TOLERANCE_MICROS ? gapMicros : 0;
    }
}
