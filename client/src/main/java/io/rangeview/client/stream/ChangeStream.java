package io.rangeview.client.stream;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The change stream of one table. Thread-safe. */
public final class ChangeStream {
    private final CqlSession session;
    private final String query;

    /**
     * The names are as {@code system_schema} has them, without quotes.
     *
     * @param columnNames the columns to read besides the key; empty for all, also those that are added later
     */
    public ChangeStream(CqlSession session, String keyspace, String table, List<String> columnNames) {
        String selection = columnNames.isEmpty()
                ? "*"
                : columnNames.stream().map(ChangeStream::quoteName).collect(Collectors.joining(", "));
        this.session = session;
        this.query = "SELECT " + selection + " FROM changes(" + quoteName(keyspace) + "." + quoteName(table)
                + ") WHERE cursor = ?";
    }

    /** Returns the position before the oldest retained changes. */
    public StreamPosition readEarliestPosition() {
        return readStartPosition("earliest");
    }

    /** Returns the position after every write that was acknowledged before this call. */
    public StreamPosition readLatestPosition() {
        return readStartPosition("latest");
    }

    /** Returns the columns that a change has now. */
    public ChangeLayout readLayout() {
        return new ChangeLayout(session.execute(createStatement("latest")).getColumnDefinitions());
    }

    /** @param retryTimeout how long the reads of one range may fail before {@link ChangeConsumer#pollChanges} throws */
    public ChangeConsumer createConsumer(StreamPosition position, Duration retryTimeout) {
        return new ChangeConsumer(this::readPage, () -> {}, position, retryTimeout);
    }

    /**
     * As {@link #createConsumer(StreamPosition, Duration)}. The driver reports a refused reconnection like an outage. So while no node is available, this consumer opens
     * another session every few seconds, and {@link ChangeConsumer#pollChanges} throws its failure if that {@linkplain ConnectionFailures#isPermanent is permanent}.
     *
     * @param sessionFactory connects to the given node with the credentials of this stream's session
     */
    public ChangeConsumer createConsumer(
            StreamPosition position, Duration retryTimeout, Function<InetSocketAddress, CqlSession> sessionFactory) {
        return new ChangeConsumer(this::readPage, new LoginCheck(session, sessionFactory), position, retryTimeout);
    }

    private CompletionStage<AsyncResultSet> readPage(String cursor) {
        return session.executeAsync(createStatement(cursor));
    }

    private StreamPosition readStartPosition(String cursor) {
        long generation = Long.MAX_VALUE;
        List<String> cursors = new ArrayList<>();
        for (Row row : session.execute(createStatement(cursor))) {
            generation = Math.min(generation, row.getLong(ResultColumns.GENERATION));
            cursors.add(requireNonNull(row.getString(ResultColumns.CURSOR)));
        }
        return new StreamPosition(generation, cursors);
    }

    /** Nodes cache the plan of an unprepared statement too, and its result always names the current columns. */
    private SimpleStatement createStatement(String cursor) {
        return SimpleStatement.newInstance(query, cursor).setIdempotent(true);
    }

    static String quoteName(String name) {
        return CqlIdentifier.fromInternal(name).asCql(false);
    }
}
