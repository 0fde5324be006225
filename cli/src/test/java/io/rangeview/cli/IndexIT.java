package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.fasterxml.jackson.databind.JsonNode;
import io.rangeview.cli.fixture.Launcher;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class IndexIT {
    private static final int ROW_COUNT = 300;
    private static final int VALUE_COUNT = 5;

    private ProcessCluster cluster;
    private CqlSession session;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("index", 3, 8);
        session = cluster.openSession();
        session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
    }

    @AfterAll
    void stopCluster() throws Exception {
        try (var _ = cluster;
                var _ = session) {
            // Closes whichever of the two was created.
        }
    }

    @Test
    void repairRestoresMissingEntries() throws Exception {
        createIndexedTable("repaired");
        cluster.waitUntilHealthy();
        assertThat(cluster.runCommand("status").assertSuccess().output()).contains("k.repaired.repaired_tags_idx");
        LocalNode node = cluster.getNode(2);
        cluster.stopNode(node);
        Launcher.runCommand(
                        "debug",
                        "inject-drift",
                        "--data-directory=" + node.getDataDirectory(),
                        "--table=k.repaired_tags_idx",
                        "--kind=missing",
                        "--rows=1")
                .assertSuccess();
        cluster.startNode(node);
        cluster.waitUntilHealthy();

        JsonNode repair = cluster.runCommand("repair", "--view", "k.repaired_tags_idx", "--json")
                .assertSuccess()
                .parseJson();

        assertThat(repair.get("drifted_segments").asInt()).isEqualTo(1);
        cluster.runCommand("rebuild", "--view", "k.repaired.repaired_v_idx").assertSuccess();
        cluster.assertNoDrift();
        assertLookupsFindAllRows("repaired");
    }

    @Test
    void restoreAndUndropCreateTheIndexesAgain(@TempDir Path backupDirectory) throws Exception {
        createIndexedTable("original");
        cluster.runCommand("backup", "--to", backupDirectory).assertSuccess();

        cluster.runCommand("restore", "--from", backupDirectory, "--table", "k.original", "--as", "k.copy")
                .assertSuccess();
        session.execute("DROP TABLE k.original");
        cluster.runCommand("undrop", "--table", "k.original").assertSuccess();

        cluster.waitUntilHealthy();
        assertLookupsFindAllRows("copy");
        assertLookupsFindAllRows("original");
        assertThat(session.execute("SELECT index_name FROM system_schema.indexes WHERE table_name = 'copy'"))
                .extracting(row -> row.getString(0))
                .containsExactly("copy_original_tags_idx", "copy_original_v_idx");
    }

    /** The first lookups do not wait for the build. */
    private void createIndexedTable(String name) {
        session.execute("CREATE TABLE k." + name + " (id int PRIMARY KEY, v int, tags set<int>)");
        for (int id = 0; id < ROW_COUNT; id++) {
            session.execute(
                    "INSERT INTO k." + name + " (id, v, tags) VALUES (?, ?, ?)",
                    id,
                    id % VALUE_COUNT,
                    Set.of(-1, id % VALUE_COUNT));
        }
        session.execute("CREATE INDEX ON k." + name + " (v)");
        session.execute("CREATE INDEX ON k." + name + " (tags) WITH OPTIONS = {'buckets': 3}");
        assertLookupsFindAllRows(name);
    }

    private void assertLookupsFindAllRows(String name) {
        for (String restriction : List.of("v = ?", "tags CONTAINS ?")) {
            for (int value = 0; value < VALUE_COUNT; value++) {
                SimpleStatement query =
                        SimpleStatement.newInstance("SELECT id FROM k." + name + " WHERE " + restriction, value);
                assertThat(session.execute(query.setPageSize(25)))
                        .extracting(row -> row.getInt(0))
                        .containsExactlyInAnyOrderElementsOf(
                                IntStream.iterate(value, id -> id < ROW_COUNT, id -> id + VALUE_COUNT)
                                        .boxed()
                                        .toList());
            }
        }
    }
}
