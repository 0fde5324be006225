package io.rangeview.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.NoNodeAvailableException;
import com.datastax.oss.driver.api.core.connection.ClosedConnectionException;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.ServerError;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import com.datastax.oss.driver.api.core.servererrors.WriteType;
import io.rangeview.bench.history.WriteOutcome;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestErrorsTest {
    private final Node node = (Node) Proxy.newProxyInstance(
            Node.class.getClassLoader(),
            new Class<?>[] {Node.class},
            (_, method, _) -> method.getName().equals("hashCode") ? (Object) 1 : "node");
    private final Throwable unavailable = new UnavailableException(node, ConsistencyLevel.LOCAL_QUORUM, 2, 1);
    private final Throwable closedConnection = new ClosedConnectionException("closed");

    @Test
    void treatsDeclinedAndUnsentWritesAsRefused() {
        List<Throwable> errors = List.of(
                unavailable, new OverloadedException(node), new NoNodeAvailableException(), combineErrors(unavailable));

        assertThat(errors).map(RequestErrors::getWriteOutcome).containsOnly(WriteOutcome.REFUSED);
    }

    @Test
    void treatsEveryOtherFailureAsUnknown() {
        List<Throwable> errors = List.of(
                new DriverTimeoutException("timeout"),
                new WriteTimeoutException(node, ConsistencyLevel.LOCAL_QUORUM, 1, 2, WriteType.SIMPLE),
                new ServerError(node, "failure"),
                closedConnection,
                combineErrors(closedConnection, unavailable));

        assertThat(errors).map(RequestErrors::getWriteOutcome).containsOnly(WriteOutcome.UNKNOWN);
    }

    private Throwable combineErrors(Throwable... errors) {
        return AllNodesFailedException.fromErrors(
                Stream.of(errors).map(error -> Map.entry(node, error)).toList());
    }
}
