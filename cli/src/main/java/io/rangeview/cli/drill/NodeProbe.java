package io.rangeview.cli.drill;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.NodeUnavailableException;
import com.datastax.oss.driver.api.core.connection.ClosedConnectionException;
import com.datastax.oss.driver.api.core.connection.HeartbeatException;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Sends a light load through every node separately, on a table and view of its own. The driver may not fail over, so
 * each latency and each refusal belongs to one node, and those of a stopped node can be told from the rest.
 */
final class NodeProbe implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration INTERVAL = Duration.ofMillis(20);
    private static final int INTERVALS_PER_SERIAL_READ = 25;
    private static final int ROW_COUNT = 10_000;
    private static final int VIEW_KEY_COUNT = 1_000;

    private final CqlSession session;
    private final PreparedStatement write;
    private final PreparedStatement viewRead;
    private final SplittableRandom random = new SplittableRandom();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private List<ProbeSamples.Sample> samples = new ArrayList<>();
    private long intervalCount;

    /** Creates the table and the view. Call {@link #start} once the view is built. */
    NodeProbe(List<LocalNode> nodes) {
        session = CqlSessions.openSession(
                nodes.stream().map(LocalNode::getCqlAddress).toList(), null, REQUEST_TIMEOUT, null);
        session.execute(
                "CREATE KEYSPACE probe WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        session.execute("CREATE TABLE probe.rows (id int PRIMARY KEY, view_key int)");
        session.execute("CREATE MATERIALIZED VIEW probe.rows_by_key AS SELECT * FROM probe.rows"
                + " WHERE view_key IS NOT NULL AND id IS NOT NULL PRIMARY KEY (view_key, id)");
        write = session.prepare("UPDATE probe.rows SET view_key = ? WHERE id = ?");
        viewRead = session.prepare("SELECT id FROM probe.rows_by_key WHERE view_key = ?");
    }

    @SuppressWarnings("FutureReturnValueIgnored") // close() ends the task.
    void start() {
        timer.scheduleAtFixedRate(this::sendRequests, 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Returns the requests that have ended since the previous call. */
    synchronized ProbeSamples takeSamples() {
        ProbeSamples result = new ProbeSamples(samples);
        samples = new ArrayList<>();
        return result;
    }

    @Override
    public void close() {
        timer.shutdownNow();
        session.close();
    }

    private void sendRequests() {
        boolean isSerialReadDue = intervalCount++ % INTERVALS_PER_SERIAL_READ == 0;
        for (Node node : session.getMetadata().getNodes().values()) {
            if (node.getOpenConnections() > 0) {
                int viewKey = random.nextInt(VIEW_KEY_COUNT);
                sendRequest(node, ProbeSamples.Kind.WRITE, write.bind(viewKey, random.nextInt(ROW_COUNT)));
                sendRequest(node, ProbeSamples.Kind.VIEW_READ, viewRead.bind(viewKey));
                if (isSerialReadDue) {
                    sendRequest(
                            node,
                            ProbeSamples.Kind.SERIAL_READ,
                            viewRead.bind(viewKey).setConsistencyLevel(ConsistencyLevel.SERIAL));
                }
            }
        }
    }

    private void sendRequest(Node node, ProbeSamples.Kind kind, BoundStatement statement) {
        String address =
                ((InetSocketAddress) node.getEndPoint().resolve()).getAddress().getHostAddress();
        long startNanos = System.nanoTime();
        session.executeAsync(statement.setNode(node)).whenComplete((_, failure) -> {
            Throwable cause = failure == null ? null : findCause(failure);
            if (!(cause instanceof NodeUnavailableException)) {
                addSample(new ProbeSamples.Sample(
                        address,
                        kind,
                        (System.nanoTime() - startNanos) / 1e6,
                        cause == null ? null : cause.getClass().getSimpleName().replace("Exception", ""),
                        cause != null && isCausedByStop(cause)));
            }
        });
    }

    private synchronized void addSample(ProbeSamples.Sample sample) {
        samples.add(sample);
    }

    private static Throwable findCause(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return findCause(failure.getCause());
        }
        return failure instanceof AllNodesFailedException allNodesFailed
                ? allNodesFailed.getAllErrors().values().stream()
                        .flatMap(List::stream)
                        .findFirst()
                        .orElse(failure)
                : failure;
    }

    /** A node that is shutting down answers {@code Unavailable} at a level that no request uses, after which a driver tries the next node. */
    private static boolean isCausedByStop(Throwable cause) {
        return cause instanceof ClosedConnectionException
                || cause instanceof HeartbeatException
                || cause instanceof IOException
                || (cause instanceof UnavailableException refusal
                        && refusal.getConsistencyLevel().equals(ConsistencyLevel.ONE));
    }
}
