package io.rangeview.table.drift;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Finds out how far the other voters of a range have come while this node was down or cut off, from their first chain
 * reports after a start or a silence. It answers once for each absence, so a replica that merely lags is never affected.
 */
public final class AbsenceDetector {
    private static final long MIN_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** They confirm each other's chains, so the entries that this replica skips are still derived twice. */
    private static final int REQUIRED_VOTER_COUNT = 2;

    private final Map<Long, Long> firstIndexesByVoterId = new HashMap<>();
    private long lastReportNanos;
    private boolean hasAnswered;

    public AbsenceDetector(long nowNanos) {
        this.lastReportNanos = nowNanos;
    }

    /** Returns an index that two other voters have applied, if this report completes the first two after an absence. */
    public OptionalLong addReport(long voterId, long index, long nowNanos) {
        if (nowNanos - lastReportNanos >= MIN_SILENCE_NANOS) {
            firstIndexesByVoterId.clear();
            hasAnswered = false;
        }
        lastReportNanos = nowNanos;
        if (hasAnswered) {
            return OptionalLong.empty();
        }
        firstIndexesByVoterId.putIfAbsent(voterId, index);
        hasAnswered = firstIndexesByVoterId.size() == REQUIRED_VOTER_COUNT;
        return hasAnswered ? OptionalLong.of(Collections.min(firstIndexesByVoterId.values())) : OptionalLong.empty();
    }
}
