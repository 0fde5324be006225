package io.rangeview.server;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the addresses of the seeds current, because their DNS records may be stale or missing at the start. It has its own thread, so that
 * no event loop waits for a lookup. An IP address causes none. Thread-safe.
 */
final class SeedResolver implements AutoCloseable {
    private static final long INTERVAL_SECONDS = 3;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("seed-resolver").daemon().factory());
    private volatile List<InetSocketAddress> addresses;

    /** Starts to resolve the host names of {@code seeds}. */
    SeedResolver(List<InetSocketAddress> seeds) {
        addresses = seeds;
        var _ = executor.scheduleWithFixedDelay(
                this::resolveSeeds, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** Returns the last known address of each seed, which is unresolved if its name has never been known. Never blocks. */
    List<InetSocketAddress> getAddresses() {
        return addresses;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void resolveSeeds() {
        addresses = addresses.stream().map(SeedResolver::resolveSeed).toList();
    }

    private static InetSocketAddress resolveSeed(InetSocketAddress seed) {
        InetSocketAddress current = new InetSocketAddress(seed.getHostString(), seed.getPort());
        return current.isUnresolved() || current.getAddress().isAnyLocalAddress() ? seed : current;
    }
}
