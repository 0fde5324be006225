package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.QueryTrace;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.TraceEvent;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.fixture.ProcessCluster;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Traces and size estimates, on three node processes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DiagnosticsIT {
    private static final int RANGE_COUNT = 8;
    private static final int PARTITION_COUNT = 6000;
    private static final int BATCH_SIZE = 100;

    private ProcessCluster cluster;
    private CqlSession session;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("diagnostics", 3, RANGE_COUNT);
        session = CqlSessions.openSession(
                List.of(cluster.getNode(1).getCqlAddress()), null, ProcessCluster.TIMEOUT, null);
        session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
        session.execute("CREATE TABLE k.parcels (id int PRIMARY KEY, depot text)");
        session.execute("CREATE INDEX ON k.parcels (depot)");
    }

    @AfterAll
    void stopCluster() throws IOException {
        if (session != null) {
            session.close();
        }
        cluster.close();
    }

    @Test
    void tracesAWriteWithoutItsValuesAndServesTheTraceOnEveryNode() throws IOException {
        QueryTrace trace = traceStatement("INSERT INTO k.parcels (id, depot) VALUES (1, 'secret')");

        assertThat(trace.getParameters().get("query")).contains("parcels").doesNotContain("secret");
        assertThat(trace.getEvents())
                .extracting(TraceEvent::getSourceElapsedMicros)
                .isSorted()
                .allMatch(micros -> micros <= trace.getDurationMicros());
        assertThat(listActivities(trace, "Applied"))
                .singleElement()
                .asString()
                .contains(
                        "k.parcels",
                        cluster.getNode(1).address(),
                        cluster.getNode(3).address());
        assertThat(queryEachNode("SELECT * FROM system_traces.sessions WHERE session_id = " + trace.getTracingId()))
                .hasSize(3);
    }

    @Test
    void tracesEachRangeOfAScan() {
        for (String selector : List.of("id", "toJson(id)", "count(*)")) {
            assertThat(listActivities(traceStatement("SELECT " + selector + " FROM k.parcels"), "Answered"))
                    .hasSize(RANGE_COUNT);
        }
    }

    @Test
    void tracesBothPhasesOfABatchAndBothReadsOfAnIndex() {
        QueryTrace batch = traceStatement("BEGIN BATCH " + formatInserts("parcels", 100, "north") + " APPLY BATCH");
        session.execute("SELECT * FROM k.parcels WHERE depot = 'north'");
        QueryTrace lookup = traceStatement("SELECT * FROM k.parcels WHERE depot = 'north' LIMIT 1");

        assertThat(listActivities(batch, "Applied")).hasSizeGreaterThanOrEqualTo(2 * RANGE_COUNT);
        assertThat(listActivities(lookup, "Answered"))
                .anyMatch(activity -> activity.contains("parcels_depot_idx"))
                .anyMatch(activity -> activity.contains("k.parcels;"));
    }

    @Test
    void listsNoTraceWithoutItsId() {
        assertThatThrownBy(() -> session.execute("SELECT * FROM system_traces.events"))
                .hasMessageContaining("session_id");
        assertThat(queryEachNode("SELECT * FROM system_traces.events WHERE session_id = " + new UUID(1, 2)))
                .isEmpty();
    }

    @Test
    void printsATraceInTheShell() throws Exception {
        String output = cluster.runCommand("shell", "-e", "TRACING ON; SELECT * FROM k.parcels WHERE id = -1;")
                .assertSuccess()
                .output();

        assertThat(output).contains("Answered the read in range", "rows: 0");
    }

    @Test
    void estimatesEachRangeOnce() {
        session.execute("CREATE TABLE k.sized (id int PRIMARY KEY, depot text)");
        for (int firstId = 0; firstId < PARTITION_COUNT; firstId += BATCH_SIZE) {
            session.execute(
                    "BEGIN UNLOGGED BATCH " + formatInserts("sized", firstId, "d".repeat(500)) + " APPLY BATCH");
        }

        List<Row> rows =
                queryEachNode("SELECT * FROM system.size_estimates WHERE keyspace_name = 'k' AND table_name = 'sized'");

        assertThat(rows)
                .extracting(row -> row.getString("range_end"))
                .hasSize(RANGE_COUNT)
                .doesNotHaveDuplicates();
        assertThat(rows.stream()
                        .mapToLong(row -> row.getLong("partitions_count"))
                        .sum())
                .isCloseTo(PARTITION_COUNT, withinPercentage(15));
        assertThat(rows)
                .allSatisfy(
                        row -> assertThat(row.getLong("mean_partition_size")).isBetween(500L, 700L));
    }

    private QueryTrace traceStatement(String text) {
        return session.execute(SimpleStatement.newInstance(text).setTracing(true))
                .getExecutionInfo()
                .getQueryTrace();
    }

    private List<Row> queryEachNode(String text) {
        return session.getMetadata().getNodes().values().stream()
                .flatMap(node ->
                        session.execute(SimpleStatement.newInstance(text).setNode(node)).all().stream())
                .toList();
    }

    private static List<String> listActivities(QueryTrace trace, String prefix) {
        return trace.getEvents().stream()
                .map(TraceEvent::getActivity)
                .filter(activity -> activity.startsWith(prefix))
                .toList();
    }

    private static String formatInserts(String table, int firstId, String depot) {
        return IntStream.range(firstId, firstId + BATCH_SIZE)
                .mapToObj(id -> "INSERT INTO k.%s (id, depot) VALUES (%d, '%s');".formatted(table, id, depot))
                .collect(Collectors.joining(" "));
    }
}
