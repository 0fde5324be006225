package io.rangeview.protocol;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.runtime.ClusterClock;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The first timestamps of the requests that this node has asked their drivers to resend. The Java driver gives a resend a new
 * timestamp, which would order it after the writes that its client has pipelined behind it. Thread-safe.
 */
final class ResendTimestamps {
    /** The Java driver's default request timeout, after which an equal request is the application's. */
    private static final long MAX_RESEND_DELAY_MICROS = ClusterClock.TOLERANCE_MICROS;

    private static final int MAX_RESEND_COUNT = 65_536;

    private final LongSupplier nanoClock;

    /** Equal requests are resent in the order of their responses. */
    private final Cache<Long, ArrayDeque<ExpectedResend>> resendsByRequestHash;

    private volatile long expiryNanos;

    /**
     * @param timestampMicros of the attempt that was answered
     * @param firstMicros the timestamp that ordered that attempt, which is lower if it was a resend too
     * @param isDue whether the driver has sent the PREPARE that precedes the resend, if it needs one
     */
    record ExpectedResend(long timestampMicros, long firstMicros, BooleanSupplier isDue) {}

    ResendTimestamps(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.expiryNanos = nanoClock.getAsLong();
        this.resendsByRequestHash = Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(nanoClock::getAsLong)
                .expireAfterWrite(Challenges.LIFETIME)
                .maximumWeight(MAX_RESEND_COUNT)
                .<Long, ArrayDeque<ExpectedResend>>weigher((_, resends) -> resends.size())
                .build();
    }

    /** Returns false only if no resend is expected, without hashing a request. */
    boolean mayExpectResend() {
        return nanoClock.getAsLong() - expiryNanos < 0;
    }

    void addResend(long requestHash, ExpectedResend resend) {
        expiryNanos = nanoClock.getAsLong() + Challenges.LIFETIME.toNanos();
        resendsByRequestHash.asMap().compute(requestHash, (_, oldResends) -> {
            ArrayDeque<ExpectedResend> resends = oldResends == null ? new ArrayDeque<>(1) : oldResends;
            resends.addLast(resend);
            return resends;
        });
    }

    /** Returns the first timestamp of the resend that a request with {@code timestampMicros} may be, or {@link QueryOptions#NO_TIMESTAMP}. */
    long removeResend(long requestHash, long timestampMicros) {
        long[] firstMicros = {QueryOptions.NO_TIMESTAMP};
        resendsByRequestHash.asMap().computeIfPresent(requestHash, (_, resends) -> {
            ExpectedResend resend = pollResend(resends, timestampMicros);
            if (resend != null && resend.firstMicros() < timestampMicros) {
                firstMicros[0] = resend.firstMicros();
            }
            return resends.isEmpty() ? null : resends;
        });
        return firstMicros[0];
    }

    private static @Nullable ExpectedResend pollResend(ArrayDeque<ExpectedResend> resends, long timestampMicros) {
        while (!resends.isEmpty() && timestampMicros - resends.getFirst().firstMicros() > MAX_RESEND_DELAY_MICROS) {
            resends.removeFirst();
        }
        ExpectedResend resend = resends.peekFirst();
        // A timestamp that the application has set is repeated.
        return resend != null
                        && timestampMicros >= resend.timestampMicros()
                        && resend.isDue().getAsBoolean()
                ? resends.removeFirst()
                : null;
    }
}
