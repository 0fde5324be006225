package io.rangeview.client.stream;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A subscription to one partition of a view. Not thread-safe. */
public final class PartitionSubscription {
    /** A query can wait for 1 s, then for the replica of its cursor, and then for another. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final CqlSession session;
    private final String query;
    private final List<?> partitionValues;
    private String cursor = "snapshot";
    private boolean isAtEnd;

    /**
     * The names are as {@code system_schema} has them, without quotes.
     *
     * @param columnNames the columns to read besides the key; empty for all, also those that are added later
     * @param partitionRestriction CQL text, such as {@code depot = ?}
     * @param partitionValues one for each of its markers
     */
    public PartitionSubscription(
            CqlSession session,
            String keyspace,
            String view,
            List<String> columnNames,
            String partitionRestriction,
            List<?> partitionValues) {
        String selection = columnNames.isEmpty()
                ? "*"
                : columnNames.stream().map(ChangeStream::quoteName).collect(Collectors.joining(", "));
        this.session = session;
        this.query = "SELECT " + selection + " FROM changes(" + ChangeStream.quoteName(keyspace) + "."
                + ChangeStream.quoteName(view) + ") WHERE " + partitionRestriction + " AND cursor = ?";
        this.partitionValues = List.copyOf(partitionValues);
    }

    /**
     * Returns the next result, whose rows the caller must apply to its copy in order: {@code reset}, {@code upsert}, {@code delete} or {@code end}. Without
     * changes, it returns only {@code end} after 1 s.
     *
     * @param consistency with {@code SERIAL}, an {@code end} includes every write that was acknowledged before this call
     * @throws DriverException if the query is invalid, or has failed for {@code retryTimeout}. A later call continues from the same cursor
     */
    public List<Row> pollRows(ConsistencyLevel consistency, Duration retryTimeout) throws InterruptedException {
        List<Object> values = new ArrayList<>(partitionValues);
        values.add(cursor);
        SimpleStatement statement = SimpleStatement.newInstance(query, values.toArray())
                .setConsistencyLevel(consistency)
                .setIdempotent(true)
                .setTimeout(QUERY_TIMEOUT);
        isAtEnd = false;
        long startNanos = System.nanoTime();
        while (true) {
            try {
                List<Row> rows = session.execute(statement).all();
                Row lastRow = rows.get(rows.size() - 1);
                cursor = requireNonNull(lastRow.getString(ResultColumns.CURSOR));
                isAtEnd = "end".equals(lastRow.getString(ResultColumns.OPERATION));
                return rows;
            } catch (DriverException failure) {
                if (ConnectionFailures.isPermanent(failure)
                        || Duration.ofNanos(System.nanoTime() - startNanos).compareTo(retryTimeout) >= 0) {
                    throw failure;
                }
                Thread.sleep(RETRY_DELAY.toMillis());
            }
        }
    }

    /** Returns whether the latest poll has left a copy that equals one read of the partition. */
    public boolean isAtEnd() {
        return isAtEnd;
    }
}
