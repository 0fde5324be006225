package io.rangeview.protocol;

import io.netty.handler.ssl.SslContext;
import io.rangeview.query.api.VirtualTable;
import java.net.InetSocketAddress;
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
 */
public record CqlServerOptions(
        InetSocketAddress bindAddress,
        @Nullable SslContext sslContext,
        boolean isLoginRequired,
        @Nullable Credentials superuser,
        CqlLimits limits,
        List<VirtualTable> extraTables) {

    /** Returns options without TLS or login, with the default limits for this JVM's heap. */
    public static CqlServerOptions createDefault(InetSocketAddress bindAddress) {
        CqlLimits limits = CqlLimits.createForHeap(Runtime.getRuntime().maxMemory());
        return new CqlServerOptions(bindAddress, null, false, null, limits, List.of());
    }

    public CqlServerOptions withSslContext(@Nullable SslContext newSslContext) {
        return new CqlServerOptions(bindAddress, newSslContext, isLoginRequired, superuser, limits, extraTables);
    }

    public CqlServerOptions withLoginRequired(boolean isRequired) {
        return new CqlServerOptions(bindAddress, sslContext, isRequired, superuser, limits, extraTables);
    }

    public CqlServerOptions withSuperuser(String name, String password) {
        return new CqlServerOptions(
                bindAddress, sslContext, isLoginRequired, new Credentials(name, password), limits, extraTables);
    }

    public CqlServerOptions withLimits(CqlLimits newLimits) {
        return new CqlServerOptions(bindAddress, sslContext, isLoginRequired, superuser, newLimits, extraTables);
    }

    public CqlServerOptions withExtraTables(List<VirtualTable> tables) {
        return new CqlServerOptions(bindAddress, sslContext, isLoginRequired, superuser, limits, tables);
    }
}
