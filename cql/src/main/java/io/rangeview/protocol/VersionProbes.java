package io.rangeview.protocol;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells a driver that negotiates its protocol version from one that requires version 5: it has just tried the next higher
 * version on another connection. See journal/design/protocol-version-5.md. Thread-safe.
 */
final class VersionProbes {
    private static final int NEXT_HIGHER_VERSION = 0x41;
    private static final int MAX_ADDRESS_COUNT = 10_000;

    private final Cache<String, AtomicInteger> countsByAddress = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(Duration.ofSeconds(5))
            .maximumSize(MAX_ADDRESS_COUNT)
            .build();

    void recordRefusal(String address, int version) {
        if (version == NEXT_HIGHER_VERSION) {
            countsByAddress.get(address, _ -> new AtomicInteger()).incrementAndGet();
        }
    }

    /** Returns whether a STARTUP of version 5 from {@code address} continues a negotiation. */
    boolean tryConsumeProbe(String address) {
        AtomicInteger count = countsByAddress.getIfPresent(address);
        return count != null && count.getAndUpdate(value -> Math.max(0, value - 1)) > 0;
    }
}
