package io.rangeview.transport.netty;

import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks with this node's resolver that a peer which has changed its address owns its DNS name. The peer's own resolver is no evidence: a
 * cloned machine or pod maps the name to itself. Only one shard's event loop uses it. See journal/design/changing-machines.md.
 */
final class NameVerifier {
    private static final int MAX_NAME_COUNT = 4096;

    private final Executor loop;
    private final Function<String, List<InetAddress>> resolver;
    private final SequencedMap<String, Lookup> lookupsByName = new LinkedHashMap<>();

    private static final class Lookup {
        private @Nullable List<InetAddress> addresses;
        private boolean isRunning;
    }

    NameVerifier(Executor loop, Function<String, List<InetAddress>> resolver) {
        this.resolver = resolver;
        this.loop = loop;
    }

    /**
     * Returns the addresses of the last lookup of {@code name}, or null before the first has ended. It starts another lookup
     * for the next attempt to connect, because an event loop must not wait for one.
     */
    @Nullable
    List<InetAddress> findAddresses(String name) {
        Lookup lookup = lookupsByName.computeIfAbsent(name, _ -> new Lookup());
        if (lookupsByName.size() > MAX_NAME_COUNT) {
            lookupsByName.pollFirstEntry();
        }
        if (!lookup.isRunning) {
            lookup.isRunning = true;
            Thread.ofPlatform().name("dns-lookup").daemon().start(() -> {
                List<InetAddress> addresses = resolver.apply(name);
                loop.execute(() -> {
                    lookup.isRunning = false;
                    lookup.addresses = addresses;
                });
            });
        }
        return lookup.addresses;
    }
}
