package io.rangeview.client.stream;

import com.datastax.oss.driver.api.core.CqlSession;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Logs in to the next node that a session knows, because its contact points may stay down. */
final class LoginCheck implements Runnable {
    private final CqlSession session;
    private final Function<InetSocketAddress, CqlSession> sessionFactory;
    private int attemptCount;

    LoginCheck(CqlSession session, Function<InetSocketAddress, CqlSession> sessionFactory) {
        this.session = session;
        this.sessionFactory = sessionFactory;
    }

    @Override
    public void run() {
        List<InetSocketAddress> addresses = session.getMetadata().getNodes().values().stream()
                .map(node -> (InetSocketAddress) node.getEndPoint().resolve())
                .collect(Collectors.toList());
        sessionFactory.apply(addresses.get(attemptCount++ % addresses.size())).close();
    }
}
