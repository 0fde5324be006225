package io.rangeview.protocol;

import io.netty.handler.ssl.SslContext;
import io.rangeview.query.api.DriverTraits;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.query.log.SlowRequestLog;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link CqlServer}.
 *
 * @param bindAddress port 0 selects a free port
 * @param sslContext if not null, every connection must use TLS
 * @param isLoginRequired whether clients must log in as the superuser or as a role
 * @param superuser a login that may do everything and is not stored in the metadata; it hides a role of the same name
 * @param extraTables system tables whose rows come from outside the {@code Database}
 * @param slowRequestThreshold a request that takes this long is logged; zero logs none
 * @param isLeaderRoutingEnabled whether drivers learn only of each range's preferred leader. That saves two of three requests a hop.
 *     It is off by default, because a driver then cannot avoid a slow node. Enable it where CPU time limits the write rate.
 *     See journal/design/token-advertising.md
 * @param requestTimeout within which a page is answered, unless its driver waits longer
 */
public record CqlServerOptions(
        InetSocketAddress bindAddress,
        @Nullable SslContext sslContext,
        boolean isLoginRequired,
        @Nullable Superuser superuser,
        CqlLimits limits,
        List<VirtualTable> extraTables,
        Duration slowRequestThreshold,
        boolean isLeaderRoutingEnabled,
        Duration requestTimeout) {

    /** Returns options without TLS or login, with the default limits for this JVM's heap. */
    public static CqlServerOptions createDefault(InetSocketAddress bindAddress) {
        CqlLimits limits = CqlLimits.createForHeap(Runtime.getRuntime().maxMemory());
        return new CqlServerOptions(
                bindAddress,
                null,
                false,
                null,
                limits,
                List.of(),
                Duration.ofMillis(SlowRequestLog.DEFAULT_THRESHOLD_MILLIS),
                false,
                DriverTraits.UNKNOWN.pageTimeout());
    }

    public CqlServerOptions withSslContext(@Nullable SslContext newSslContext) {
        return new CqlServerOptions(
                bindAddress,
                newSslContext,
                isLoginRequired,
                superuser,
                limits,
                extraTables,
                slowRequestThreshold,
                isLeaderRoutingEnabled,
                requestTimeout);
    }

    public CqlServerOptions withLoginRequired(boolean isRequired) {
        return new CqlServerOptions(
                bindAddress,
                sslContext,
                isRequired,
                superuser,
                limits,
                extraTables,
                slowRequestThreshold,
                isLeaderRoutingEnabled,
                requestTimeout);
    }

    public CqlServerOptions withSuperuser(Superuser newSuperuser) {
        return new CqlServerOptions(
                bindAddress,
                sslContext,
                isLoginRequired,
                newSuperuser,
                limits,
                extraTables,
                slowRequestThreshold,
                isLeaderRoutingEnabled,
                requestTimeout);
    }

    public CqlServerOptions withLimits(CqlLimits newLimits) {
        return new CqlServerOptions(
                bindAddress,
                sslContext,
                isLoginRequired,
                superuser,
                newLimits,
                extraTables,
                slowRequestThreshold,
                isLeaderRoutingEnabled,
                requestTimeout);
    }

    public CqlServerOptions withSlowRequestThreshold(Duration threshold) {
        return new CqlServerOptions(
                bindAddress,
                sslContext,
                isLoginRequired,
                superuser,
                limits,
                extraTables,
                threshold,
                isLeaderRoutingEnabled,
                requestTimeout);
    }

    public CqlServerOptions withLeaderRouting(boolean isEnabled) {
        return new CqlServerOptions(
                bindAddress,
                sslContext,
                isLoginRequired,
                superuser,
                limits,
                extraTables,
                slowRequestThreshold,
                isEnabled,
                requestTimeout);
    }

    public CqlServerOptions withExtraTables(List<VirtualTable> tables) {
        return new CqlServerOptions(
                bindAddress,
                sslContext,
                isLoginRequired,
                superuser,
                limits,
                tables,
                slowRequestThreshold,
                isLeaderRoutingEnabled,
                requestTimeout);
    }

    public CqlServerOptions withRequestTimeout(Duration timeout) {
        return new CqlServerOptions(
                bindAddress,
                sslContext,
                isLoginRequired,
                superuser,
                limits,
                extraTables,
                slowRequestThreshold,
                isLeaderRoutingEnabled,
                timeout);
    }
}
