package io.rangeview.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Unfinished calls by id, oldest first. Ids are consecutive, so they index a ring, and a lookup has one cache miss instead of a hash map's three.
 * The ring spans the ids from the oldest unfinished call on, so the request timeout bounds it. Not thread-safe.
 */
final class CallTable<T> {
    private static final int MIN_CAPACITY = 256;

    private @Nullable Object[] ring = new Object[MIN_CAPACITY];
    private long firstId;
    private int span;
    private int callCount;

    CallTable(long firstId) {
        this.firstId = firstId;
    }

    /** Returns the id that the next {@link #addCall} assigns. */
    long getNextId() {
        return firstId + span;
    }

    int getCallCount() {
        return callCount;
    }

    void addCall(T call) {
        if (span == ring.length) {
            resizeRing(2 * span);
        }
        ring[(int) getNextId() & (ring.length - 1)] = call;
        span++;
        callCount++;
    }

    @SuppressWarnings("unchecked")
    @Nullable
    T findCall(long id) {
        return Long.compareUnsigned(id - firstId, span) < 0 ? (T) ring[(int) id & (ring.length - 1)] : null;
    }

    /** Does nothing unless the table has {@code id}. */
    void removeCall(long id) {
        if (findCall(id) == null) {
            return;
        }
        ring[(int) id & (ring.length - 1)] = null;
        callCount--;
        while (span > 0 && findCall(firstId) == null) {
            firstId++;
            span--;
        }
        if (ring.length > MIN_CAPACITY && span < ring.length / 64) {
            resizeRing(Math.max(MIN_CAPACITY, ring.length / 8));
        }
    }

    /** Returns the calls that precede the first one for which {@code continuation} is false. */
    List<T> listOldestCalls(Predicate<T> continuation) {
        List<T> calls = new ArrayList<>();
        for (int offset = 0; offset < span; offset++) {
            T call = findCall(firstId + offset);
            if (call == null) {
                continue;
            }
            if (!continuation.test(call)) {
                break;
            }
            calls.add(call);
        }
        return calls;
    }

    private void resizeRing(int capacity) {
        @Nullable Object[] newRing = new Object[capacity];
        for (int offset = 0; offset < span; offset++) {
            newRing[(int) (firstId + offset) & (capacity - 1)] = findCall(firstId + offset);
        }
        ring = newRing;
    }
}
