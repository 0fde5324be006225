package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks the cluster which view replicas are behind. Reads cannot show them, because they go to a fresh replica. */
public final class ViewReplicaStatus {
    private static final String QUERY = "SELECT keyspace_name, replicas, fresh_replicas FROM system_views.view_status";

    private ViewReplicaStatus() {}

    /** Returns how many view replicas of {@code keyspace} cannot serve reads, or null if the server has no such status. */
    public static @Nullable Integer countStaleReplicas(CqlSession session, String keyspace) {
        List<Row> views = Retries.callWithRetries("read the status of the views", () -> readViews(session)).stream()
                .filter(row -> keyspace.equals(row.getString("keyspace_name")))
                .toList();
        if (views.isEmpty()) {
            return null;
        }
        return views.stream()
                .mapToInt(row -> row.getInt("replicas") - row.getInt("fresh_replicas"))
                .sum();
    }

    private static List<Row> readViews(CqlSession session) {
        try {
            return session.execute(QUERY).all();
        } catch (InvalidQueryException _) {
            return List.of(); // Cassandra has no such table.
        }
    }
}
