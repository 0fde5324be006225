package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.ssl.SslEngineFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach the cluster.
 *
 * @param excludedNodes nodes that get no requests, so that a run measures what the other coordinators see
 * @param credentials the login, or null for none
 * @param sslEngineFactory enables TLS, or null for plain text
 * @param sessionCount driver sessions, each with one generator thread and its own share of the rows
 */
public record ConnectionOptions(
        List<InetSocketAddress> contactPoints,
        List<InetSocketAddress> excludedNodes,
        @Nullable Credentials credentials,
        @Nullable SslEngineFactory sslEngineFactory,
        Duration requestTimeout,
        int sessionCount) {
    public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);

    /** A user name and password. */
    public record Credentials(String username, String password) {
        @Override
        public String toString() {
            return username;
        }
    }

    public ConnectionOptions {
        contactPoints = List.copyOf(contactPoints);
        excludedNodes = List.copyOf(excludedNodes);
        if (contactPoints.isEmpty()) {
            throw new IllegalArgumentException("contactPoints must not be empty");
        }
        if (!requestTimeout.isPositive()) {
            throw new IllegalArgumentException(
                    "requestTimeout must be positive, got " + requestTimeout.toMillis() + " ms");
        }
        if (sessionCount < 1 || sessionCount > 64) {
            throw new IllegalArgumentException("sessionCount must be in 1..64, got " + sessionCount);
        }
    }

    /** Returns options for one plain-text session without a login. */
    public static ConnectionOptions of(List<InetSocketAddress> contactPoints) {
        return new ConnectionOptions(contactPoints, List.of(), null, null, DEFAULT_REQUEST_TIMEOUT, 1);
    }
}
