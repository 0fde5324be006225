package io.rangeview.transport.netty;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Checks with this node's resolver that a peer which has changed its address owns its DNS name. The peer's own resolver is no evidence: a
 * cloned machine or pod maps the name to itself. Only one shard's event loop uses it. See journal/design/changing-machines.md.
 */
final class NameVerifier {
    private static final int MAX_NAME_COUNT = 4096;

    private final Executor loop;
    private final SequencedMap<String, Lookup> lookupsByName = new LinkedHashMap<>();

    private static final class Lookup {
        private @Nullable List<InetAddress> addresses;
        private boolean isRunning;
    }

    NameVerifier(Executor loop) {
        this.loop = loop;
    }

    /**
     * Returns the addresses of the last successful lookup of {@code name}, or null before the first has ended. It starts another lookup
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
                List<InetAddress> addresses = resolveName(name);
                loop.execute(() -> {
                    lookup.isRunning = false;
                    if (!addresses.isEmpty() || lookup.addresses == null) {
                        lookup.addresses = addresses;
                    }
                });
            });
        }
        return lookup.addresses;
    }

    private static List<InetAddress> resolveName(String name) {
        try {
            return List.of(InetAddress.getAllByName(name));
        } catch (UnknownHostException _) {
            return List.of();
        }
    }
}
