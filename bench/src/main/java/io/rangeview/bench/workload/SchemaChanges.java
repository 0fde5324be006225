package io.rangeview.bench.workload;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.loadbalancing.NodeDistance;
import com.datastax.oss.driver.api.core.metadata.Node;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Runs idempotent schema statements, with retries. */
public final class SchemaChanges {
    private static final int MAX_REPLICATION_FACTOR = 3;
    private static final Duration SCHEMA_CHANGE_TIMEOUT = Duration.ofSeconds(30);

    private SchemaChanges() {}

    /** Drops {@code keyspace} if it exists, and creates it in the session's datacenter. */
    public static void recreateKeyspace(CqlSession session, String keyspace) {
        List<Node> localNodes = session.getMetadata().getNodes().values().stream()
                .filter(node -> node.getDistance() == NodeDistance.LOCAL)
                .toList();
        String datacenter = Objects.requireNonNull(localNodes.getFirst().getDatacenter());
        int replicationFactor = Math.min(MAX_REPLICATION_FACTOR, localNodes.size());
        dropKeyspace(session, keyspace);
        changeSchema(
                session,
                "CREATE KEYSPACE IF NOT EXISTS %s WITH replication = {'class': 'NetworkTopologyStrategy', '%s': %s}"
                        .formatted(keyspace, datacenter.replace("'", "''"), replicationFactor));
    }

    public static void dropKeyspace(CqlSession session, String keyspace) {
        changeSchema(session, "DROP KEYSPACE IF EXISTS " + keyspace);
    }

    public static void changeSchema(CqlSession session, String cql) {
        SimpleStatement statement = SimpleStatement.newInstance(cql).setTimeout(SCHEMA_CHANGE_TIMEOUT);
        Retries.callWithRetries("run " + cql, () -> session.execute(statement));
    }
}
