package io.rangeview.cli.transfer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rangeview.cli.client.CqlSessions;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.schema.Values;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Observes, fails and delays the requests of the transfer's writers to one node process. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FailedRequestIT {
    private static final List<ByteBuffer> KEY = List.of(ByteBuffer.wrap(Values.encodeInt(1)));
    private static final int LONG_LIST_SIZE = 10_100;

    private ProcessCluster cluster;
    private CqlSession session;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = ProcessCluster.startCluster("failed-request", 1, 2);
        session = CqlSessions.openSession(
                List.of(cluster.getNode(1).getCqlAddress()), null, ProcessCluster.TIMEOUT, null);
        session.execute("CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy'}");
    }

    @AfterAll
    void stopCluster() throws IOException {
        if (session != null) {
            session.close();
        }
        cluster.close();
    }

    @Test
    void attemptThatArrivesAfterItsRetryAddsNoListElement() {
        session.execute(importRouteWithRetry());

        assertThat(readRows("SELECT stops FROM k.routes")).containsExactly("[stops:[1,1,2]]");
    }

    @Test
    void attemptThatArrivesAfterARemovalAddsNoListElement() {
        Statement<?> delayedAttempt = importRouteWithRetry();

        session.execute("UPDATE k.routes SET stops -= [2] WHERE id = 1");
        session.execute(delayedAttempt);

        assertThat(readRows("SELECT stops FROM k.routes"))
                .as("list after the delayed attempt")
                .containsExactly("[stops:[1,1]]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fixKeepsAConcurrentListRemoval(boolean hasFutureWriteTime) throws InterruptedException {
        assertThat(fixDuringListWrite("stops -= [2]", hasFutureWriteTime))
                .containsExactly("[stops:[1]]", "[stops:[1,3]]");
        assertThat(fixDuringListWrite("stops[0] = 7", hasFutureWriteTime))
                .containsExactly("[stops:[7,2]]", "[stops:[7,2,3]]");
        assertThat(fixDuringListWrite("stops -= [9]", hasFutureWriteTime))
                .containsExactly("[stops:[1,2]]", "[stops:[1,2,3]]");
    }

    @Test
    void fixIsNotRepeatedIfAConcurrentRemovalMakesTheListsEqual() throws InterruptedException {
        assertThat(fixDuringListWrite("stops -= [3]", false)).containsExactly("[stops:[1,2]]");
    }

    /** Applies {@code assignment} to both tables just before the first fix, and returns the target's list after each attempt. */
    private List<String> fixDuringListWrite(String assignment, boolean hasFutureWriteTime) throws InterruptedException {
        for (String name : List.of("k.source_tours", "k.tours")) {
            session.execute(
                    "CREATE TABLE IF NOT EXISTS " + name + " (id int PRIMARY KEY, stops list<int>, weight int)");
            session.execute("TRUNCATE " + name);
        }
        if (hasFutureWriteTime) {
            long futureMicros = Instant.now().plusSeconds(3600).toEpochMilli() * 1000;
            session.execute("UPDATE k.source_tours USING TIMESTAMP " + futureMicros + " SET weight = 1 WHERE id = 1");
        }
        session.execute("UPDATE k.source_tours SET stops = [1, 2, 3] WHERE id = 1");
        session.execute("UPDATE k.tours SET stops = [1, 2] WHERE id = 1");
        TableLayout sourceTable =
                TableLayout.loadLayout(session, "k", "source_tours").withWriteTimeColumns();
        TableLayout table = TableLayout.loadLayout(session, "k", "tours").withWriteTimeColumns();
        var target = new RetryingSession(session, ProcessCluster.TIMEOUT);
        var verifier = new RowVerifier(
                new CellReader(target, sourceTable)::readRow,
                new CellReader(target, table)::readRow,
                new RowDifferences(table),
                Duration.ofMillis(200),
                Thread::sleep);
        List<String> lists = new ArrayList<>();
        verifier.verifyRow(KEY, difference -> {
            if (lists.isEmpty()) {
                session.execute("UPDATE k.source_tours SET " + assignment + " WHERE id = 1");
                session.execute("UPDATE k.tours SET " + assignment + " WHERE id = 1");
            }
            try {
                new RowFixer(target, table, true).fixRow(difference);
            } finally {
                lists.addAll(readRows("SELECT stops FROM k.tours"));
            }
            return true;
        });
        return lists;
    }

    /** Imports the list {@code [1, 1, 2]}, and returns the first attempt, which has not been sent. */
    private Statement<?> importRouteWithRetry() {
        session.execute("CREATE TABLE IF NOT EXISTS k.routes (id int PRIMARY KEY, stops list<int>)");
        session.execute("INSERT INTO k.routes (id, stops) VALUES (1, [1, 1, 2])");
        TableLayout table = TableLayout.loadLayout(session, "k", "routes").withWriteTimeColumns();
        CellRow row = readCells(table);
        session.execute("TRUNCATE k.routes");
        var delayedAttempt = new AtomicReference<Statement<?>>();
        RetryingSession target = interceptRequests(request -> delayedAttempt.compareAndSet(null, request));

        CellWriter.createWriter(target, table, true, new WriteBatcher(target, 1))
                .mergeRow(row, CellWriter.UNKNOWN_READ_MICROS)
                .join();
        return requireNonNull(delayedAttempt.get());
    }

    @Test
    void fixIsCompleteAfterItsFirstRequest() {
        session.execute("CREATE TABLE k.scans (id int PRIMARY KEY, depots set<int>)");
        TableLayout table = TableLayout.loadLayout(session, "k", "scans").withWriteTimeColumns();
        session.execute("UPDATE k.scans SET depots = {1, 2} WHERE id = 1");
        CellRow sourceRow = readCells(table);
        session.execute("UPDATE k.scans SET depots = depots - {2} WHERE id = 1");
        var rows = new RowVerifier.RowPair(Instant.now(), sourceRow, readCells(table));
        var requestCount = new AtomicLong();
        CqlSession target =
                interceptRequests(_ -> requestCount.incrementAndGet() > 1).session();

        fixValueColumn(new RetryingSession(target, Duration.ZERO), table, rows);

        assertThat(readRows("SELECT depots FROM k.scans")).containsExactly("[depots:{1,2}]");
    }

    @Test
    void fixWritesAListWithMoreExpiriesThanABatchHasStatements() {
        fixLongCollection("tracks", "list<int>", "[9]", interceptRequests(_ -> false));

        assertThat(readStops("tracks")).isEqualTo(listIntegers(LONG_LIST_SIZE));
    }

    @Test
    void fixRefusesOnlyTheRowThatExceedsTheRowLimit() {
        assertThatThrownBy(() -> fixListOfThreeImages("photos", 6 << 20, _ -> false))
                .isInstanceOf(UnfixableRowException.class)
                .hasMessageContaining("size of the write");

        assertThat(readRows("SELECT images FROM k.photos")).containsExactly("[images:[0x01]]");
    }

    @Test
    void fixWritesARowThatExceedsTheRequestSizeAfterALostChunk() {
        var requestCount = new AtomicLong();

        fixListOfThreeImages("signatures", 4 << 20, _ -> requestCount.incrementAndGet() == 3);

        assertThat(session.execute("SELECT images FROM k.signatures").one().getList(0, ByteBuffer.class))
                .hasSize(3);
    }

    private void fixListOfThreeImages(String tableName, int imageBytes, Predicate<Statement<?>> isTimedOut) {
        session.execute("CREATE TABLE k." + tableName + " (id int PRIMARY KEY, images list<blob>)");
        session.execute("UPDATE k." + tableName + " SET images = [0x01] WHERE id = 1");
        TableLayout table = TableLayout.loadLayout(session, "k", tableName).withWriteTimeColumns();
        Instant now = Instant.now();
        var cell = new Cell(null, ByteBuffer.allocate(imageBytes), now.toEpochMilli() * 1000, TimeColumns.NO_EXPIRY);
        var rows =
                new RowVerifier.RowPair(now, new CellRow(KEY, Map.of(1, List.of(cell, cell, cell))), readCells(table));
        fixValueColumn(interceptRequests(isTimedOut), table, rows);
    }

    @Test
    void fixRetriesASetWithMoreExpiriesThanABatchHasStatements() {
        var requestCount = new AtomicLong();

        fixLongCollection("lanes", "set<int>", "{-1}", interceptRequests(_ -> requestCount.incrementAndGet() == 1));

        assertThat(readStops("lanes")).isEqualTo(Set.copyOf(listIntegers(LONG_LIST_SIZE)));
    }

    @Test
    void importWritesASetThatExceedsTheMemoryOfOneWrite() {
        session.execute("CREATE TABLE k.zones (id int PRIMARY KEY, stops set<int>)");
        int elementCount = 3 * RowCopier.MAX_SET_ELEMENT_COUNT + 1;
        List<Cell> cells = IntStream.range(0, elementCount)
                .mapToObj(index -> new Cell(null, ByteBuffer.wrap(Values.encodeInt(index)), 10, TimeColumns.NO_EXPIRY))
                .toList();

        importCells("zones", cells);

        assertThat(readRows("SELECT collection_count(stops) AS c FROM k.zones"))
                .containsExactly("[c:" + elementCount + "]");
    }

    @Test
    void importInsertsHundredsOfAppendsAfterTheirStoredPredecessor() {
        importAppends("rounds", 300);

        assertThat(readStops("rounds")).isEqualTo(listIntegers(300));
    }

    @Test
    void importInsertsThousandsOfAppendsAfterTheirStoredPredecessor() {
        importAppends("loops", LONG_LIST_SIZE);

        assertThat(readStops("loops")).isEqualTo(listIntegers(LONG_LIST_SIZE));
    }

    @Test
    void importInsertsAListThatExceedsTheRequestSizeAfterItsStoredPredecessor() {
        session.execute("CREATE TABLE k.permits (id int PRIMARY KEY, stops list<blob>)");
        List<ByteBuffer> values = IntStream.range(0, 120)
                .mapToObj(index -> ByteBuffer.allocate(index < 3 ? 2 << 20 : 4).putInt(0, index))
                .toList();
        session.execute("UPDATE k.permits USING TIMESTAMP 10 SET stops += ? WHERE id = 1", List.of(values.getFirst()));

        importCells(
                "permits",
                values.stream()
                        .map(value -> new Cell(null, value, 10L + value.getInt(0), TimeColumns.NO_EXPIRY))
                        .toList());

        assertThat(readStops("permits")).isEqualTo(values);
    }

    @Test
    void cassandraWriterAddsOnlyTheMissingListElements() {
        session.execute("CREATE TABLE k.legs (id int PRIMARY KEY, stops list<int>)");
        TableLayout layout = TableLayout.loadLayout(session, "k", "legs").withWriteTimeColumns();
        session.execute("UPDATE k.legs USING TIMESTAMP 12 SET stops += [2] WHERE id = 1");
        List<Cell> cells = IntStream.range(0, 3)
                .mapToObj(index ->
                        new Cell(null, ByteBuffer.wrap(Values.encodeInt(index)), 10L + index, TimeColumns.NO_EXPIRY))
                .toList();
        var target = new RetryingSession(session, ProcessCluster.TIMEOUT);
        var writer = new CassandraCellWriter(target, layout, true, new WriteBatcher(target, 1));

        for (int count = 0; count < 2; count++) {
            writer.mergeRow(new CellRow(KEY, Map.of(1, cells)), CellWriter.UNKNOWN_READ_MICROS)
                    .join();
        }

        assertThat(readStops("legs")).isEqualTo(listIntegers(3));
    }

    /** Imports a list whose elements all have different write times into a row that has only the first. */
    private void importAppends(String tableName, int appendCount) {
        session.execute("CREATE TABLE k." + tableName + " (id int PRIMARY KEY, stops list<int>)");
        session.execute("UPDATE k." + tableName + " USING TIMESTAMP 10 SET stops += [0] WHERE id = 1");
        importCells(
                tableName,
                listIntegers(appendCount).stream()
                        .map(index -> new Cell(
                                null, ByteBuffer.wrap(Values.encodeInt(index)), 10L + index, TimeColumns.NO_EXPIRY))
                        .toList());
    }

    private void importCells(String tableName, List<Cell> cells) {
        TableLayout table = TableLayout.loadLayout(session, "k", tableName).withWriteTimeColumns();
        var target = new RetryingSession(session, ProcessCluster.TIMEOUT);
        CellWriter.createWriter(target, table, true, new WriteBatcher(target, 1))
                .mergeRow(new CellRow(KEY, Map.of(1, cells)), CellWriter.UNKNOWN_READ_MICROS)
                .join();
    }

    private Object readStops(String tableName) {
        return session.execute("SELECT stops FROM k." + tableName).one().getObject(0);
    }

    private static List<Integer> listIntegers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    @Test
    void importsAListWithMoreExpiriesThanABatchHasStatements() {
        session.execute("CREATE TABLE k.paths (id int PRIMARY KEY, stops list<int>)");
        TableLayout table = TableLayout.loadLayout(session, "k", "paths").withWriteTimeColumns();
        var target = new RetryingSession(session, ProcessCluster.TIMEOUT);

        CellWriter.createWriter(target, table, true, new WriteBatcher(target, 1))
                .mergeRow(createLongListRow(Instant.now(), 7), CellWriter.UNKNOWN_READ_MICROS)
                .join();

        assertThat(session.execute("SELECT stops FROM k.paths")
                        .map(row -> row.getList(0, Integer.class))
                        .one())
                .isEqualTo(IntStream.range(0, LONG_LIST_SIZE)
                        .mapToObj(index -> index % 7)
                        .toList());
    }

    private static CellRow createLongListRow(Instant now, int distinctValueCount) {
        List<Cell> cells = IntStream.range(0, LONG_LIST_SIZE)
                .mapToObj(index -> new Cell(
                        null,
                        ByteBuffer.wrap(Values.encodeInt(index % distinctValueCount)),
                        now.toEpochMilli() * 1000,
                        now.getEpochSecond() + 90_000 + index))
                .toList();
        return new CellRow(KEY, Map.of(1, cells), Cell.ABSENT_MARKER);
    }

    /** Replaces {@code storedLiteral} with elements that all have different expiries. */
    private void fixLongCollection(String tableName, String typeName, String storedLiteral, RetryingSession target) {
        session.execute("CREATE TABLE k." + tableName + " (id int PRIMARY KEY, stops " + typeName + ")");
        session.execute("UPDATE k." + tableName + " SET stops = " + storedLiteral + " WHERE id = 1");
        TableLayout table = TableLayout.loadLayout(session, "k", tableName).withWriteTimeColumns();
        Instant now = Instant.now();
        CellRow sourceRow = createLongListRow(now, LONG_LIST_SIZE);
        fixValueColumn(target, table, new RowVerifier.RowPair(now, sourceRow, readCells(table)));
    }

    @Test
    void fixFromASourceWithoutMarkersKeepsTheMarkerOfTheTarget() {
        session.execute("CREATE TABLE k.notes (id int PRIMARY KEY, note int) WITH default_time_to_live = 9000");
        session.execute("INSERT INTO k.notes (id, note) VALUES (1, 1) USING TTL 0");
        TableLayout table = TableLayout.loadLayout(session, "k", "notes").withWriteTimeColumns();
        var rows = new RowVerifier.RowPair(Instant.now(), new CellRow(KEY, Map.of()), readCells(table));

        fixValueColumn(interceptRequests(_ -> false), table, rows);

        assertThat(readRows("SELECT note, row_ttl() AS t FROM k.notes")).containsExactly("[note:NULL, t:NULL]");
    }

    @Test
    void retryShortensTtlsByTheOutage() {
        session.execute("CREATE TABLE k.holds (id int PRIMARY KEY, brief int, lasting int)");
        TableLayout table = TableLayout.loadLayout(session, "k", "holds").withExpiryColumns();
        for (int columnIndex = 1; columnIndex <= 2; columnIndex++) {
            var nowSeconds = new AtomicLong(0);
            RetryingSession target = interceptRequests(_ -> nowSeconds.compareAndSet(0, 4000));
            var row = new InputRow(1, table.columns().size());
            row.setValue(0, Values.encodeInt(1));
            row.setValue(columnIndex, Values.encodeInt(7));
            row.setValue(columnIndex + 2, Values.encodeBigint(columnIndex == 1 ? 3000 : 9500));

            new RowInserter(target, table, new WriteBatcher(target, 1), () -> Instant.ofEpochSecond(nowSeconds.get()))
                    .writeRow(row)
                    .join();
        }

        assertThat(readRows("SELECT brief, ttl(lasting) / 1000 AS t FROM k.holds"))
                .containsExactly("[brief:NULL, t:5]");
    }

    /** A request that matches {@code isTimedOut} is not sent. */
    private RetryingSession interceptRequests(Predicate<Statement<?>> isTimedOut) {
        InvocationHandler handler = (_, method, arguments) ->
                method.getName().equals("executeAsync") && isTimedOut.test((Statement<?>) arguments[0])
                        ? CompletableFuture.failedFuture(new DriverTimeoutException("injected"))
                        : method.invoke(session, arguments);
        Object proxy = Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {CqlSession.class}, handler);
        return new RetryingSession((CqlSession) proxy, ProcessCluster.TIMEOUT);
    }

    private static void fixValueColumn(RetryingSession target, TableLayout table, RowVerifier.RowPair rows) {
        new RowFixer(target, table, true).fixRow(new RowVerifier.Difference(KEY, rows, new TreeSet<>(Set.of(1)), true));
    }

    private CellRow readCells(TableLayout table) {
        return new CellReader(new RetryingSession(session, Duration.ZERO), table)
                .readRow(KEY)
                .join()
                .orElseThrow();
    }

    private List<String> readRows(String query) {
        return session.execute(query).map(Row::getFormattedContents).all();
    }

    @Test
    void interruptedFixOfALongSetRemovesNoElement() {
        session.execute("CREATE TABLE k.trails (id int PRIMARY KEY, stops set<int>)");
        int elementCount = RowCopier.MAX_SET_ELEMENT_COUNT + 1;
        Set<Integer> storedStops = Set.of(0, elementCount - 1);
        session.execute("UPDATE k.trails SET stops = ? WHERE id = 1", storedStops);
        TableLayout table = TableLayout.loadLayout(session, "k", "trails").withWriteTimeColumns();
        List<Cell> cells = listIntegers(elementCount).stream()
                .map(value -> createIntegerCell(value, 1_700_000_000_000_000L))
                .toList();
        var rows = new RowVerifier.RowPair(Instant.now(), new CellRow(KEY, Map.of(1, cells)), readCells(table));
        var requestCount = new AtomicLong();
        CqlSession target =
                interceptRequests(_ -> requestCount.incrementAndGet() > 1).session();

        assertThatThrownBy(() -> fixValueColumn(new RetryingSession(target, Duration.ZERO), table, rows))
                .hasCauseInstanceOf(TransferException.class);

        Set<?> stops = (Set<?>) readStops("trails");
        assertThat(stops.size()).isEqualTo(elementCount);
    }

    @Test
    void importKeepsTheStoredOrderOfARepeatedListElement() {
        session.execute("CREATE TABLE k.detours (id int PRIMARY KEY, stops list<int>)");
        session.execute("UPDATE k.detours USING TIMESTAMP 10 SET stops += [0, 0, -1] WHERE id = 1");

        importCells(
                "detours",
                listIntegers(LONG_LIST_SIZE).stream()
                        .flatMap(index -> (index == 0 ? List.of(0, -1, 0) : List.of(index))
                                .stream().map(value -> createIntegerCell(value, 10L + index)))
                        .toList());

        List<Integer> stops =
                session.execute("SELECT stops FROM k.detours").one().getList(0, Integer.class);
        assertThat(stops.subList(0, 5)).as("the first elements").containsExactly(0, 0, -1, 1, 2);
    }

    private static Cell createIntegerCell(int value, long writeMicros) {
        return new Cell(null, ByteBuffer.wrap(Values.encodeInt(value)), writeMicros, TimeColumns.NO_EXPIRY);
    }
}
