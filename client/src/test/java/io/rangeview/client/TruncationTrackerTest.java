package io.rangeview.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import com.datastax.oss.driver.api.core.connection.ClosedConnectionException;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TruncationTrackerTest {
    private final UnavailableException refusal = new UnavailableException(null, ConsistencyLevel.ONE, 2, 1);

    @Test
    void statementThatEveryNodeRefusedNeedsNoFence() {
        assertThat(List.of(refusal, new NoNodeAvailableException(), combineErrors(refusal, refusal)))
                .noneMatch(TruncationTracker::isOutcomeUnknown);
    }

    @Test
    void statementWithAnUnansweredAttemptNeedsAFence() {
        assertThat(List.of(
                        new DriverTimeoutException("timeout"),
                        combineErrors(new ClosedConnectionException("closed"), refusal)))
                .allMatch(TruncationTracker::isOutcomeUnknown);
    }

    private static AllNodesFailedException combineErrors(Throwable first, Throwable second) {
        // The exception only uses the node as a key and in its message.
        Node node = (Node) Proxy.newProxyInstance(
                Node.class.getClassLoader(),
                new Class<?>[] {Node.class},
                (proxy, method, arguments) -> method.getName().equals("toString") ? "node" : (Object) 0);
        return AllNodesFailedException.fromErrors(List.of(Map.entry(node, first), Map.entry(node, second)));
    }
}
