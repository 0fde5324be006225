package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.WriteType;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.response.error.ReadTimeout;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.schema.Schema;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The challenges that a node has recently sent. Thread-safe.
 *
 * <p>A request that arrives late has the same bytes as a new one from a slow clock. But a driver resends only a request
 * that its application still awaits. So where the two need different outcomes, the cluster asks:
 *
 * <ol>
 *   <li>A range, or the metadata group, refuses the attempt with a challenge, and changes nothing.
 *   <li>The coordinator records that here, and answers with an error after which the driver resends to the same node.
 *   <li>An equal request that arrives afterwards is confirmed, and no range challenges it.
 * </ol>
 *
 * <p>The errors all mean "unknown outcome", because another attempt of the request may have been applied.
 */
final class Challenges {
    /** A driver resends at once. */
    static final Duration LIFETIME = Duration.ofSeconds(10);

    private static final int MAX_CHALLENGE_COUNT = 65_536;
    private static final int REPLICA_COUNT = 2;

    private final LongSupplier nanoClock;
    private final Cache<Key, Challenge> challengesByKey;
    private final AtomicLong connectionCount = new AtomicLong();
    private volatile long expiryNanos;

    /** @param timestampMicros {@link QueryOptions#NO_TIMESTAMP} for the latest challenge of any timestamp */
    private record Key(long requestHash, long timestampMicros) {}

    /**
     * @param origin of the challenged attempt
     * @param schema of this node as it sent the challenge, like {@code clusterMicros}
     * @param preparation for an {@code Unprepared}, whether its connection has sent a PREPARE since, which no late request does
     */
    record Challenge(
            RequestOrigin origin,
            Schema schema,
            long clusterMicros,
            @Nullable BooleanSupplier preparation) {
        boolean awaitsPreparation() {
            return preparation != null && !preparation.getAsBoolean();
        }
    }

    Challenges(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.expiryNanos = nanoClock.getAsLong();
        this.challengesByKey = Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(nanoClock::getAsLong)
                .expireAfterWrite(LIFETIME)
                .maximumSize(MAX_CHALLENGE_COUNT)
                .build();
    }

    /**
     * Returns the error after which the default retry policy of {@code driver} resends {@code request} to this node, even if it
     * is not marked as idempotent. The Python driver does so only in a first attempt, which tells that from a resend.
     */
    static Message createResponse(Driver driver, Message request, String message) {
        byte[] preparedId = findPreparedId(request);
        int consistency = StatementDispatcher.getConsistency(request);
        if (preparedId != null && driver != Driver.PYTHON) {
            return new Unprepared(message, preparedId);
        }
        return driver == Driver.JAVA || driver == Driver.NODE
                ? new ReadTimeout(message, consistency, REPLICA_COUNT, REPLICA_COUNT, false)
                : new WriteTimeout(message, consistency, 0, REPLICA_COUNT, WriteType.BATCH_LOG);
    }

    long createConnectionId() {
        return connectionCount.incrementAndGet();
    }

    /** Returns false only if no challenge is open, without hashing a request. */
    boolean mayHaveChallenges() {
        return nanoClock.getAsLong() - expiryNanos < 0;
    }

    void addChallenge(long requestHash, long timestampMicros, Challenge challenge) {
        expiryNanos = nanoClock.getAsLong() + LIFETIME.toNanos();
        challengesByKey.put(new Key(requestHash, timestampMicros), challenge);
        challengesByKey.put(new Key(requestHash, QueryOptions.NO_TIMESTAMP), challenge);
    }

    /** Removes and returns the challenge of an equal request with the same timestamp. */
    @Nullable
    Challenge removeChallenge(long requestHash, long timestampMicros) {
        return challengesByKey.asMap().remove(new Key(requestHash, timestampMicros));
    }

    /** Returns the latest challenge of an equal request with any timestamp. */
    @Nullable
    Challenge findLatestChallenge(long requestHash) {
        return challengesByKey.getIfPresent(new Key(requestHash, QueryOptions.NO_TIMESTAMP));
    }

    /** Removes {@code challenge} if {@link #findLatestChallenge} still returns it, and returns whether it did. */
    boolean removeLatestChallenge(long requestHash, Challenge challenge) {
        return challengesByKey.asMap().remove(new Key(requestHash, QueryOptions.NO_TIMESTAMP), challenge);
    }

    private static byte @Nullable [] findPreparedId(Message request) {
        return switch (request) {
            case StatementRequest statement when statement.text == null -> statement.preparedId;
            case Batch batch ->
                batch.queriesOrIds.stream()
                        .filter(byte[].class::isInstance)
                        .map(byte[].class::cast)
                        .findFirst()
                        .orElse(null);
            default -> null;
        };
    }
}
