package io.rangeview.cli.command;

import com.datastax.oss.driver.api.core.CqlSession;
import java.net.InetSocketAddress;
import java.util.function.Function;

/** Opens sessions with one set of credentials. {@code opener} takes the contact point. */
public record CqlSessionFactory(InetSocketAddress hostAddress, Function<InetSocketAddress, CqlSession> opener) {
    public CqlSession openSession() {
        return opener.apply(hostAddress);
    }
}
