package io.rangeview.transport.netty;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why connections are closed. Peers retry every second, so each message appears at most once a minute. */
final class RefusalLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(RefusalLog.class);
    private static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int MAX_MESSAGES_PER_INTERVAL = 64;

    private final Set<String> loggedMessages = new HashSet<>();
    private long intervalStartNanos = System.nanoTime();

    void logRefusal(Channel socket, String reason) {
        if (System.nanoTime() - intervalStartNanos > INTERVAL_NANOS) {
            intervalStartNanos = System.nanoTime();
            loggedMessages.clear();
        }
        String host = socket.remoteAddress() instanceof InetSocketAddress address ? address.getHostString() : "a peer";
        if (loggedMessages.size() < MAX_MESSAGES_PER_INTERVAL && loggedMessages.add(host + reason)) {
            LOGGER.warn("Closed the internode connection with {}: {}", host, reason);
        }
    }
}
