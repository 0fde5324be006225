package io.rangeview.repair.digest;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answers to the queries of one {@link DigestRequest}. */
public final class DigestAnswers {
    private final Map<DigestQuery, long[]> digestsByQuery = new HashMap<>();
    private boolean isScrubPending;

    /** Returns the digests in the order of the request's view ranges, or null if no replica could state them. */
    public long @Nullable [] findDigests(DigestQuery query) {
        return digestsByQuery.get(query);
    }

    /** Returns whether a source that lacked digests is computing them, so that a later request may succeed. */
    public boolean isScrubPending() {
        return isScrubPending;
    }

    void addDigests(DigestQuery query, long[] digests) {
        digestsByQuery.put(query, digests);
    }

    void markScrubPending() {
        isScrubPending = true;
    }

    void addAll(DigestAnswers other) {
        digestsByQuery.putAll(other.digestsByQuery);
        isScrubPending |= other.isScrubPending;
    }
}
