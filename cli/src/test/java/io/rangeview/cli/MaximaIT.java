package io.rangeview.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.Directories;
import io.rangeview.cli.local.LocalNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes one partition that combines documented maxima through a write, a catch-up, a build, a backup, a restore and a delete, on
 * nodes of the least memory. {@code -Dmaxima.seed=100 -Dmaxima.count=20} runs other shapes.
 */
class MaximaIT {
    /** Bounds the bytes of the table and its views, and so the duration. One row may exceed it. */
    private static final long MAX_TOTAL_BYTES = 128 << 20;
    /** With the longest key, this stays below the request size of a 512m node. */
    private static final int MAX_ASSIGNED_BYTES = 800_000;

    private static final int DOCUMENT_COUNT = 4;
    private static final int PAGE_COUNT = 7;
    private static final int PAGE_BYTES = 2_000_000;
    private static final int LABELED_ROW_COUNT = 60;
    private static final String LONG_ROUTE = "r".repeat(450);

    private ProcessCluster cluster;
    private CqlSession session;
    private Shape shape;

    /** The table also has the columns {@code id} and {@code depot}, which are in the key of each view. */
    record Shape(long seed, int keyColumnCount, int keyBytes, int columnCount, int cellBytes, int viewCount) {
        static Shape createShape(long seed) {
            SplittableRandom random = new SplittableRandom(seed);
            int columnCount = chooseValue(random, 16, 992);
            return new Shape(
                    seed,
                    chooseValue(random, 1, 4, 30),
                    chooseValue(random, 8, 1600, 65_535),
                    columnCount,
                    chooseValue(random, 1, 1023, 1024, 12_800_000 / columnCount),
                    chooseValue(random, 2, 16));
        }

        private static int chooseValue(SplittableRandom random, int... values) {
            return values[random.nextInt(values.length)];
        }

        int getRowCount() {
            long rowBytes = 2L * keyColumnCount * keyBytes + columnCount * (cellBytes + 4L);
            return Math.clamp(MAX_TOTAL_BYTES / (viewCount + 1) / rowBytes, 1, 10_000);
        }
    }

    static Stream<Shape> listShapes() {
        long firstSeed = Long.getLong("maxima.seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("maxima.count", 2))
                .mapToObj(Shape::createShape);
    }

    @ParameterizedTest
    @MethodSource("listShapes")
    void stopsNoNodeAndFinishesEveryJob(Shape testedShape, @TempDir Path backupDirectory) throws Exception {
        shape = testedShape;
        try (ProcessCluster startedCluster = ProcessCluster.startCluster("maxima-" + shape.seed(), 3, 4);
                CqlSession openedSession = startedCluster.openSession()) {
            cluster = startedCluster;
            session = openedSession;
            createTable();
            createViews(0, shape.viewCount() / 2);
            writeCells();
            changeAllRows("UPDATE freight.parcels SET depot = 1", List.of());

            cluster.waitUntilHealthy();
            cluster.stopNode(cluster.getNode(3));
            changeAllRows("UPDATE freight.parcels SET depot = 2", List.of());
            cluster.startNode(cluster.getNode(3));
            createViews(shape.viewCount() / 2, shape.viewCount());
            assertRowCount("after the catch-up and the builds", shape.getRowCount());

            cluster.runCommand("backup", "--to", backupDirectory).assertSuccess();
            executeWithRetries("DROP KEYSPACE IF EXISTS freight", List.of());
            cluster.runCommand("restore", "--from", backupDirectory).assertSuccess();
            assertRowCount("after the restore", shape.getRowCount());

            changeAllRows("DELETE FROM freight.parcels", List.of());
            assertRowCount("after the delete", 0);
        }
    }

    @Test
    void servesBatchesIndexesStreamsAndAnArchiveOfLargeRowsAcrossRestarts(@TempDir Path backupDirectory)
            throws Exception {
        try (ProcessCluster startedCluster = ProcessCluster.startCluster("maxima-features", 3, 4);
                CqlSession openedSession = startedCluster.openSession()) {
            cluster = startedCluster;
            session = openedSession;
            loadDocuments();
            cluster.runCommand("backup", "--to", backupDirectory, "--continuous")
                    .assertSuccess();

            for (int route = 0; route < DOCUMENT_COUNT; route++) {
                executeWithRetries(
                        "UPDATE freight.documents SET pages[-1] = 0x00 WHERE route = ? AND stop = 0", List.of(route));
            }
            executeWithRetries(
                    "BEGIN BATCH DELETE FROM freight.labels WHERE route = ? AND stop IN ?; DELETE FROM freight.documents WHERE route = 0 AND stop = 0; APPLY BATCH",
                    List.of(
                            LONG_ROUTE,
                            IntStream.range(0, LABELED_ROW_COUNT).boxed().toList()));
            assertThat(cluster.listRunningNodes()).hasSize(3);
            cluster.killNodes(cluster.listNodes().toArray(LocalNode[]::new));
            cluster.runClusterCommand("start").assertSuccess();
            cluster.waitUntilHealthy();
            long oldNodeId = cluster.getMember(cluster.getNode(3)).id();
            cluster.stopNode(cluster.getNode(3));
            Directories.deleteRecursively(cluster.getNode(3).getDataDirectory());
            cluster.startNode(cluster.getNode(3));
            cluster.createClient().waitUntilRemoved(oldNodeId, ProcessCluster.TIMEOUT);
            cluster.waitUntilHealthy();

            assertThat(executeWithRetries("SELECT stop FROM freight.labels WHERE labels CONTAINS 7", List.of())
                            .all())
                    .isEmpty();
            String changes = cluster.runCommand(
                            "changes", "--table=freight.documents", "--from-start", "--columns=status")
                    .assertSuccess()
                    .output();
            assertThat(changes.lines().filter(line -> line.contains("\"delete\"")))
                    .hasSize(1);
            assertThat(changes.lines().filter(line -> line.contains("\"update\"")))
                    .hasSizeGreaterThanOrEqualTo(DOCUMENT_COUNT);
            cluster.runCommand("restore", "--from", backupDirectory, "--at", Instant.now(), "--verify-only")
                    .assertSuccess();
            cluster.assertNoDrift();
            assertThat(cluster.listRunningNodes()).hasSize(3);
        }
    }

    /** Stores maps of 14 MB in a table with a stream, and indexed sets under long keys. */
    private void loadDocuments() throws InterruptedException {
        createKeyspace();
        executeWithRetries(
                "CREATE TABLE IF NOT EXISTS freight.documents (route int, stop int, status int, pages map<int, blob>, PRIMARY KEY (route, stop))",
                List.of());
        executeWithRetries(
                "CREATE TABLE IF NOT EXISTS freight.labels (route text, stop int, labels set<int>, PRIMARY KEY (route, stop))",
                List.of());
        executeWithRetries("CREATE INDEX IF NOT EXISTS ON freight.labels (labels)", List.of());
        for (int index = 0; index < DOCUMENT_COUNT * PAGE_COUNT; index++) {
            executeWithRetries(
                    "UPDATE freight.documents SET pages[?] = ? WHERE route = ? AND stop = 0",
                    List.of(index % PAGE_COUNT, ByteBuffer.allocate(PAGE_BYTES), index / PAGE_COUNT));
        }
        Set<Integer> labels = IntStream.range(0, 4000).boxed().collect(Collectors.toSet());
        for (int stop = 0; stop < LABELED_ROW_COUNT; stop++) {
            executeWithRetries(
                    "UPDATE freight.labels SET labels = ? WHERE route = ? AND stop = ?",
                    List.of(labels, LONG_ROUTE, stop));
        }
        executeWithRetries("ALTER TABLE freight.documents WITH cdc = true", List.of());
    }

    private void createKeyspace() throws InterruptedException {
        executeWithRetries(
                "CREATE KEYSPACE IF NOT EXISTS freight WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}",
                List.of());
    }

    private void createTable() throws InterruptedException {
        createKeyspace();
        executeWithRetries(
                "CREATE TABLE IF NOT EXISTS freight.parcels (id int, depot int, %s, %s, PRIMARY KEY (%s, id))"
                        .formatted(
                                joinKeyColumns("key%d text", ", "),
                                joinColumns("cell%d blob", ", ", 0, shape.columnCount()),
                                joinKeyColumns("key%d", ", ")),
                List.of());
    }

    private void createViews(int startIndex, int endIndex) throws InterruptedException {
        for (int index = startIndex; index < endIndex; index++) {
            executeWithRetries("""
                    CREATE MATERIALIZED VIEW IF NOT EXISTS freight.view%d AS SELECT * FROM freight.parcels
                    WHERE depot IS NOT NULL PRIMARY KEY (depot, %s, id)""".formatted(index, joinKeyColumns("key%d", ", ")), List.of());
        }
    }

    private void writeCells() throws InterruptedException {
        SplittableRandom random = new SplittableRandom(shape.seed());
        int columnsPerStatement = MAX_ASSIGNED_BYTES / shape.cellBytes();
        for (int startIndex = 0; startIndex < shape.columnCount(); startIndex += columnsPerStatement) {
            int endIndex = Math.min(shape.columnCount(), startIndex + columnsPerStatement);
            List<Object> values = new ArrayList<>();
            while (values.size() < endIndex - startIndex) {
                byte[] value = new byte[shape.cellBytes()];
                random.nextBytes(value);
                values.add(ByteBuffer.wrap(value));
            }
            changeAllRows(
                    "UPDATE freight.parcels SET " + joinColumns("cell%d = ?", ", ", startIndex, endIndex), values);
        }
    }

    private void changeAllRows(String statementPrefix, List<Object> assignedValues) throws InterruptedException {
        changeRows(
                statementPrefix,
                assignedValues,
                IntStream.range(0, shape.getRowCount()).boxed().toList());
    }

    /** Halves a statement that exceeds a limit, so each one that is applied comes close to the limits. */
    private void changeRows(String statementPrefix, List<Object> assignedValues, List<Integer> ids)
            throws InterruptedException {
        List<Object> values = new ArrayList<>(assignedValues);
        values.addAll(Collections.nCopies(shape.keyColumnCount(), "k".repeat(shape.keyBytes())));
        values.add(ids);
        try {
            executeWithRetries(
                    statementPrefix + " WHERE " + joinKeyColumns("key%d = ?", " AND ") + " AND id IN ?", values);
        } catch (InvalidQueryException refusal) {
            if (ids.size() == 1) {
                throw refusal;
            }
            assertThat(refusal).hasMessageContaining("limit");
            changeRows(statementPrefix, assignedValues, ids.subList(0, ids.size() / 2));
            changeRows(statementPrefix, assignedValues, ids.subList(ids.size() / 2, ids.size()));
        }
    }

    private void assertRowCount(String phase, long expectedCount) throws IOException, InterruptedException {
        cluster.waitUntilHealthy();
        for (String table : ("parcels " + joinColumns("view%d", " ", 0, shape.viewCount())).split(" ", -1)) {
            ResultSet result = executeWithRetries(
                    "SELECT count(*) FROM freight." + table + " WHERE depot = 2 ALLOW FILTERING", List.of());
            assertThat(result.one().getLong(0))
                    .as("rows of %s %s, with %s", table, phase, shape)
                    .isEqualTo(expectedCount);
        }
        cluster.assertNoDrift();
        assertThat(cluster.listRunningNodes())
                .as("running nodes %s, with %s", phase, shape)
                .hasSize(3);
    }

    private String joinKeyColumns(String format, String separator) {
        return joinColumns(format, separator, 0, shape.keyColumnCount());
    }

    private static String joinColumns(String format, String separator, int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex).mapToObj(format::formatted).collect(Collectors.joining(separator));
    }

    /** Repeats a statement that timed out or was refused for load. */
    private ResultSet executeWithRetries(String text, List<Object> values) throws InterruptedException {
        SimpleStatement statement = SimpleStatement.newInstance(text, values.toArray())
                .setConsistencyLevel(text.startsWith("SELECT") ? ConsistencyLevel.SERIAL : ConsistencyLevel.QUORUM);
        AtomicReference<ResultSet> result = new AtomicReference<>();
        cluster.waitUntil("a statement on " + shape + " succeeds", () -> {
            try {
                result.set(session.execute(statement));
                return true;
            } catch (QueryValidationException refusal) {
                throw refusal;
            } catch (DriverException _) {
                return false;
            }
        });
        return result.get();
    }
}
