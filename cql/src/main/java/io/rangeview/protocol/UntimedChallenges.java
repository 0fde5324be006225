package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.ProtocolConstants.WriteType;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The open {@link Challenges} of one connection of the Python driver, for writes without a timestamp. Such a resend equals a
 * repeated statement, and so does the answer to a challenge. But the driver's retry takes its consistency level from the
 * error, which therefore marks the answer. Confined to the connection's event loop.
 */
final class UntimedChallenges {
    private static final int MARKER_CONSISTENCY = ConsistencyLevel.THREE;

    /** Above the number of requests that a connection can have in flight. */
    private static final int MAX_HASH_COUNT = 16_384;

    private final LongSupplier nanoClock;
    private final Map<Long, Integer> countsByRequestHash = new HashMap<>();
    private long expiryNanos;

    UntimedChallenges(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    Message startChallenge(long requestHash, String message) {
        removeUnansweredChallenges();
        expiryNanos = nanoClock.getAsLong() + Challenges.LIFETIME.toNanos();
        countsByRequestHash.merge(requestHash, 1, Integer::sum);
        return new WriteTimeout(message, MARKER_CONSISTENCY, 0, 2, WriteType.BATCH_LOG);
    }

    /** Returns whether {@code request} answers an open challenge, and closes that. */
    boolean takeAnswer(long requestHash, Message request) {
        removeUnansweredChallenges();
        if (StatementDispatcher.getConsistency(request) != MARKER_CONSISTENCY
                || !countsByRequestHash.containsKey(requestHash)) {
            return false;
        }
        countsByRequestHash.computeIfPresent(requestHash, (_, count) -> count == 1 ? null : count - 1);
        return true;
    }

    private void removeUnansweredChallenges() {
        if (countsByRequestHash.size() >= MAX_HASH_COUNT || nanoClock.getAsLong() - expiryNanos > 0) {
            countsByRequestHash.clear();
        }
    }
}
