package io.rangeview.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.config.ProgrammaticDriverConfigLoaderBuilder;
import com.datastax.oss.driver.api.core.context.DriverContext;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.data.UdtValue;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.time.TimestampGenerator;
import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Query;
import io.rangeview.bench.workload.ConnectionOptions;
import io.rangeview.bench.workload.DriverSessions;
import io.rangeview.cli.client.RequestProxy.ProxiedRequest;
import io.rangeview.cli.fixture.ProcessCluster;
import io.rangeview.cli.local.LocalNode;
import io.rangeview.client.OrderedSession;
import io.rangeview.client.StableTimestamps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reactivestreams.FlowAdapters;

/**
 * The client jar against three node processes. A proxy holds back the write of {@code north}, as a slow link would. Each
 * scenario also runs on the stock driver, which shows that it provokes the fault.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientJarIT {
    private static final String ORDER_KEY = "rangeview-order";
    private static final String UPDATE = "UPDATE shipments SET depot = ? WHERE id = ?";

    private ProcessCluster cluster;
    private RequestProxy proxy;
    private CqlSession stockSession;
    private CqlSession jarSession;
    private CqlSession orderedSession;
    private int id;

    /** Starts with the current time, and counts its calls. */
    public static final class CountingGenerator implements TimestampGenerator {
        private final AtomicLong lastMicros = new AtomicLong(System.currentTimeMillis() * 1000);

        public CountingGenerator(DriverContext context) {}

        @Override
        public long next() {
            return lastMicros.incrementAndGet();
        }

        @Override
        public void close() {}
    }

    @BeforeAll
    void startCluster() throws IOException, InterruptedException {
        cluster = ProcessCluster.startCluster("client-jar", 3, 8);
        proxy = new RequestProxy(
                cluster.listNodes().stream().map(LocalNode::getCqlAddress).toList());
        try (CqlSession session = cluster.openSession()) {
            session.execute(
                    "CREATE KEYSPACE k WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
            session.execute("CREATE TABLE k.shipments (id int PRIMARY KEY, depot text, note text)");
            session.execute("CREATE TABLE k.scans (site text, day date, line int, depot text, note text,"
                    + " PRIMARY KEY ((site, day), line))");
            session.execute("CREATE TABLE k.routes (stops frozen<set<int>> PRIMARY KEY, depot text)");
        }
        stockSession = openSession(DriverSessions.configureStockDriver());
        jarSession = openSession(DriverConfigLoader.programmaticBuilder());
        orderedSession = OrderedSession.wrapSession(openSession(DriverConfigLoader.programmaticBuilder()));
    }

    @AfterAll
    void stopCluster() throws IOException {
        List.of(stockSession, jarSession, orderedSession).forEach(CqlSession::forceCloseAsync);
        proxy.close();
        cluster.close();
    }

    @BeforeEach
    void selectNewRow() {
        id += 10;
        proxy.clearRequests();
    }

    @Test
    void retryDoesNotReplaceALaterWrite() {
        Function<CqlSession, String> scenario = session -> {
            selectNewRow();
            HeldWrite first = holdWrite(session, bindUpdate(session, "north"));
            session.execute(bindUpdate(session, "south"));
            first.request().answerUnprepared();
            first.result().join();
            return readRow(session);
        };

        assertThat(scenario.apply(stockSession)).isEqualTo("north null");
        assertThat(scenario.apply(jarSession)).isEqualTo("south null");
        assertThat(proxy.listRequests("north"))
                .hasSize(2)
                .map(this::getTimestamp)
                .containsOnly(getFirstTimestamp());
        assertThat(proxy.listRequests("north"))
                .map(frame -> frame.customPayload.get(ORDER_KEY).getLong(2 * Long.BYTES))
                .as("elapsed microseconds")
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void speculativeExecutionHasTheTimestampOfTheFirstAttempt() throws IOException {
        try (CqlSession session = openSession(DriverConfigLoader.programmaticBuilder()
                .withString(
                        DefaultDriverOption.SPECULATIVE_EXECUTION_POLICY_CLASS, "ConstantSpeculativeExecutionPolicy")
                .withInt(DefaultDriverOption.SPECULATIVE_EXECUTION_MAX, 2)
                .withDuration(DefaultDriverOption.SPECULATIVE_EXECUTION_DELAY, Duration.ofMillis(20)))) {
            holdWrite(session, bindUpdate(session, "north").setIdempotent(true))
                    .result()
                    .join();
        }

        assertThat(proxy.listRequests("north"))
                .hasSize(2)
                .map(this::getTimestamp)
                .containsOnly(getFirstTimestamp());
    }

    @Test
    void readShowsNoWriteWithoutItsPredecessor() {
        Function<CqlSession, String> scenario = session -> {
            selectNewRow();
            session.execute(bindUpdate(session, "start"));
            HeldWrite first = holdWrite(session, createUpdate("depot = 'north', note = 'new'", ""));
            CompletableFuture<?> second = sendSecondWrite(session, bindUpdate(session, "south"));
            String intermediateRow = readRow(session);
            finishWrites(first, second);
            return intermediateRow + ", " + readRow(session);
        };

        assertThat(scenario.apply(stockSession)).startsWith("south null");
        assertThat(scenario.apply(orderedSession)).isEqualTo("start null, south new");
    }

    @Test
    void conditionalWritePrecedesTheNextPlainWrite() {
        orderedSession.execute(bindUpdate(orderedSession, "start"));
        HeldWrite first = holdWrite(orderedSession, createUpdate("depot = 'north'", "IF EXISTS"));

        finishWrites(first, sendSecondWrite(orderedSession, bindUpdate(orderedSession, "south")));

        assertThat(readRow(orderedSession)).isEqualTo("south null");
    }

    @Test
    void conditionalWritePrecedesTheNextWrite() {
        Function<CqlSession, String> scenario = session -> {
            selectNewRow();
            session.execute(bindUpdate(session, "start"));
            HeldWrite first = holdWrite(session, createUpdate("depot = 'north'", "IF EXISTS"));
            finishWrites(first, sendSecondWrite(session, createUpdate("depot = 'south'", "IF EXISTS")));
            return readRow(session);
        };

        assertThat(scenario.apply(stockSession)).isEqualTo("north null");
        assertThat(scenario.apply(orderedSession)).isEqualTo("south null");
    }

    @Test
    void writeThatTimedOutDoesNotFollowItsSuccessor() {
        orderedSession.execute(bindUpdate(orderedSession, "start"));
        HeldWrite first = holdWrite(
                orderedSession, createUpdate("depot = 'north'", "IF EXISTS").setTimeout(Duration.ofSeconds(1)));

        orderedSession.execute(bindUpdate(orderedSession, "south"));
        first.request().forwardRequest().join();

        assertThat(first.result().exceptionNow()).isInstanceOf(DriverTimeoutException.class);
        assertThat(readRow(orderedSession)).as("row after the late write").isEqualTo("south null");
    }

    @Test
    void writeWithATimestampOfTheApplicationDoesNotFollowItsSuccessor() {
        long micros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        HeldWrite first = holdWrite(
                orderedSession,
                createUpdate("depot = 'north'", "").setQueryTimestamp(micros).setTimeout(Duration.ofSeconds(1)));
        orderedSession.execute(createUpdate("note = 'south'", "").setQueryTimestamp(micros - 1));
        first.request().forwardRequest().join();

        assertThat(first.result().exceptionNow()).isInstanceOf(DriverTimeoutException.class);
        assertThat(readRow(orderedSession)).isEqualTo("null south");
    }

    @Test
    void truncationThatTimedOutDoesNotFollowItsSuccessor() {
        orderedSession.execute(SimpleStatement.newInstance("CREATE TABLE k.notes (id int PRIMARY KEY)")
                .setTimeout(Duration.ofSeconds(30)));
        HeldWrite first = holdWrite(
                orderedSession,
                SimpleStatement.newInstance("/* north */ TRUNCATE notes").setTimeout(Duration.ofSeconds(1)));
        orderedSession.execute("INSERT INTO k.notes (id) VALUES (1)");
        first.request().forwardRequest().join();

        assertThat(first.result().exceptionNow()).isInstanceOf(DriverTimeoutException.class);
        assertThat(orderedSession.execute("SELECT id FROM k.notes").all()).hasSize(1);
        orderedSession.execute("TRUNCATE notes");
        assertThat(orderedSession.execute("SELECT id FROM k.notes").all()).isEmpty();
    }

    @Test
    void loggedBatchPrecedesTheNextConditionalWrite() {
        Function<CqlSession, String> scenario = session -> {
            selectNewRow();
            HeldWrite first = holdWrite(
                    session,
                    BatchStatement.newInstance(
                            BatchType.LOGGED,
                            session.prepare(UPDATE).bind("north", id + 1),
                            bindUpdate(session, "north")));
            finishWrites(first, sendSecondWrite(session, createUpdate("note = 'south'", "IF depot = 'north'")));
            return readRow(session);
        };

        assertThat(scenario.apply(stockSession)).endsWith(" null");
        assertThat(scenario.apply(orderedSession)).isEqualTo("north south");
    }

    /** The first write is bound, to the site {@code oslo} on 2030-05-06. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true  | INSERT INTO scans (line, day, site, depot) VALUES (2, '2030-05-06', 'oslo', 'south')
            false | INSERT INTO k.scans (line, day, site, depot) VALUES (2, '2030-05-07', 'oslo', 'south')
            true  | UPDATE k.scans SET depot = 'south' WHERE site IN ('rome', 'oslo') AND day = '2030-05-06' AND line = 1
            false | UPDATE k.scans SET depot = 'south' WHERE site IN ('rome', 'bern') AND day = '2030-05-06' AND line = 1
            true  | UPDATE scans SET depot = 'south' WHERE site = (text) 'oslo' AND day = '2030-05-06' AND line = 1
            true  | UPDATE scans SET depot = 'south' WHERE site = $$oslo$$ AND day = '2030-05-06' AND line = 1
            true  | INSERT INTO scans JSON '{"site": "oslo", "day": "2030-05-06", "line": 1, "depot": "south"}'
            false | INSERT INTO shipments JSON '{"id": 1, "depot": "south"}'
            true  | /* south */ TRUNCATE scans
            true  | /* south */ USE k
            false | SELECT * FROM scans WHERE site = 'south' AND day = '2030-05-06'
            """)
    void statementWaitsIfItMayWriteThePartitionOfAnEarlierOne(boolean expectsWait, String query) {
        assertThat(isDelayedBy(this::bindScan, SimpleStatement.newInstance(query)))
                .isEqualTo(expectsWait);
    }

    @Test
    void findsThePartitionsInValuesOfEveryKind() {
        String update = "UPDATE k.scans SET depot = :depot WHERE site = :site AND day = '2030-05-06' AND line = 1";
        PreparedStatement batch = orderedSession.prepare(
                "BEGIN BATCH UPDATE shipments SET depot = 'x' WHERE id = ?; " + update + " APPLY BATCH");
        for (String site : List.of("oslo", "rome")) {
            for (Statement<?> statement : List.<Statement<?>>of(
                    SimpleStatement.newInstance(update, "south", site),
                    SimpleStatement.newInstance(update, Map.<String, Object>of("depot", "south", "site", site)),
                    orderedSession.prepare(update).bind("south", site),
                    batch.bind(id, "south", site))) {
                assertThat(isDelayedBy(this::bindScan, statement)).as(site).isEqualTo(site.equals("oslo"));
            }
        }
    }

    /** Without indexes from the server, the driver takes a variable that is named as a key column for the key. */
    @Test
    void preparedWriteWaitsForAPartitionThatTheDriversKeyIndexesOmit() {
        PreparedStatement inList = orderedSession.prepare("UPDATE k.shipments SET depot = 'south' WHERE id IN (?, ?)");
        PreparedStatement namedValue = orderedSession.prepare(
                "UPDATE k.scans SET note = 'south', depot = :site WHERE site = 'oslo' AND day = ? AND line = 1");
        Supplier<Statement<?>> update = () -> bindUpdate(orderedSession, "north");

        assertThat(isDelayedBy(update, inList.bind(id, id + 1)))
                .as("first term")
                .isTrue();
        assertThat(isDelayedBy(update, inList.bind(id + 1, id))).as("last term").isTrue();
        assertThat(isDelayedBy(this::bindScan, namedValue.bind("rome", LocalDate.of(2030, 5, 6))))
                .isTrue();
    }

    @Test
    void setsInAnotherOrderAreOnePartition() {
        PreparedStatement update = orderedSession.prepare("UPDATE routes SET depot = ? WHERE stops = ?");
        var stops = new LinkedHashSet<>(List.of(1, 2));

        assertThat(isDelayedBy(() -> update.bind("north", stops), update.bind("south", stops.reversed())))
                .isTrue();
    }

    @Test
    void synchronousAndReactiveWritesWaitToo() {
        HeldWrite first = holdWrite(orderedSession, bindUpdate(orderedSession, "north"));
        var reactiveResult = new CompletableFuture<Void>();
        FlowAdapters.toFlowPublisher(orderedSession.executeReactive(bindUpdate(orderedSession, "south")))
                .subscribe(createSubscriber(reactiveResult));
        Statement<?> condition = createUpdate("note = 'last'", "IF depot = 'south'");
        var isApplied = CompletableFuture.supplyAsync(
                () -> orderedSession.execute(condition).wasApplied());
        assertThat(hasSent(orderedSession, "south")).isFalse();

        finishWrites(first, reactiveResult);

        assertThat(isApplied.join()).isTrue();
        assertThatThrownBy(() -> orderedSession.execute("DELETE FROM absent WHERE id = 1"))
                .isInstanceOf(InvalidQueryException.class);
    }

    @Test
    void closingFinishesAPipelineOfDependentConditions() throws IOException {
        List<CompletableFuture<AsyncResultSet>> results = new ArrayList<>();
        try (CqlSession session = OrderedSession.wrapSession(openSession(DriverConfigLoader.programmaticBuilder()))) {
            PreparedStatement advance = session.prepare(UPDATE + " IF depot = ?");
            session.executeAsync(bindUpdate(session, "0"));
            for (int step = 0; step < 200; step++) {
                results.add(session.executeAsync(advance.bind("" + (step + 1), id, "" + step))
                        .toCompletableFuture());
            }
        }

        assertThat(results).allMatch(result -> result.resultNow().wasApplied());
        assertThat(readRow(jarSession)).isEqualTo("200 null");
    }

    @Test
    void keepsTheTimestampAndPayloadOfTheApplication() {
        long timestampMicros = System.currentTimeMillis() * 1000;
        var payload = Map.of("trace", ByteBuffer.allocate(1));

        orderedSession.execute(bindUpdate(orderedSession, "north")
                .setQueryTimestamp(timestampMicros)
                .setCustomPayload(payload));

        assertThat(getFirstTimestamp()).isEqualTo(timestampMicros);
        assertThat(proxy.listRequests("north").getFirst().customPayload)
                .containsKey("trace")
                .hasEntrySatisfying(
                        ORDER_KEY, value -> assertThat(value.remaining()).isEqualTo(Long.BYTES));
    }

    @Test
    void leavesReadsAndTheGeneratorOfTheApplicationAlone() throws IOException {
        jarSession.execute("SELECT * FROM scans WHERE site = 'north' AND day = '2030-05-06'");
        try (CqlSession session = openSession(DriverConfigLoader.programmaticBuilder()
                .withClass(DefaultDriverOption.TIMESTAMP_GENERATOR_CLASS, CountingGenerator.class))) {
            BoundStatement update = bindUpdate(session, "north");
            long previousMicros = session.getContext().getTimestampGenerator().next();
            session.execute(update);

            assertThat(getTimestamp(proxy.listRequests("north").getLast())).isEqualTo(previousMicros + 1);
        }
        assertThat(proxy.listRequests("north")).hasSize(2).allMatch(frame -> frame.customPayload.isEmpty());
    }

    @Test
    void statementOfAnEarlierRequestIsANewWrite() {
        var statement = (Statement<?>) jarSession
                .execute(bindUpdate(jarSession, "north"))
                .getExecutionInfo()
                .getRequest();
        jarSession.execute(bindUpdate(jarSession, "south"));

        jarSession.execute(statement);

        assertThat(readRow(jarSession)).isEqualTo("north null");
    }

    /** Other drivers omit the field, which is a known issue. */
    @Test
    void driverRefusesAValueWithAFieldThatItsPreparedStatementLacks() {
        orderedSession.execute("CREATE TYPE size (width int)");
        orderedSession.execute("CREATE TABLE boxes (id int PRIMARY KEY, size frozen<size>)");
        String query = "UPDATE boxes SET size = ? WHERE id = 1";
        PreparedStatement update = orderedSession.prepare(query);
        orderedSession.execute("ALTER TYPE size ADD height int");
        orderedSession.execute("INSERT INTO boxes (id, size) VALUES (1, {width: 1, height: 2})");
        UdtValue size = orderedSession.execute("SELECT size FROM boxes").one().getUdtValue(0);

        assertThatThrownBy(() -> orderedSession.execute(update.bind(size))).hasMessageContaining("size");
        assertThatThrownBy(() -> orderedSession.execute(update.bind().setUdtValue(0, size)))
                .hasMessageContaining("size");
    }

    @Test
    void commandsUseTheJarAndTheBenchmarkDoesNot() throws IOException {
        try (CqlSession commandSession = cluster.openSession();
                CqlSession benchSession = DriverSessions.openSession(
                        ConnectionOptions.of(List.of(cluster.getNode(1).getCqlAddress())), "k")) {
            assertThat(commandSession.getContext().getRequestIdGenerator()).containsInstanceOf(StableTimestamps.class);
            assertThat(benchSession.getContext().getRequestIdGenerator()).isEmpty();
        }
    }

    private record HeldWrite(ProxiedRequest request, CompletableFuture<AsyncResultSet> result) {}

    private CqlSession openSession(ProgrammaticDriverConfigLoaderBuilder configuration) throws IOException {
        return CqlSession.builder()
                .addContactPoint(
                        RequestProxy.translateAddress(cluster.getNode(1).getCqlAddress()))
                .withLocalDatacenter("datacenter1")
                .withKeyspace("k")
                .withConfigLoader(configuration
                        .withClass(DefaultDriverOption.ADDRESS_TRANSLATOR_CLASS, RequestProxy.Translator.class)
                        .withString(DefaultDriverOption.PROTOCOL_VERSION, "V4")
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, ProcessCluster.TIMEOUT)
                        .withInt(DefaultDriverOption.NETTY_IO_SHUTDOWN_QUIET_PERIOD, 0)
                        .withInt(DefaultDriverOption.NETTY_ADMIN_SHUTDOWN_QUIET_PERIOD, 0)
                        .build())
                .build();
    }

    private BoundStatement bindUpdate(CqlSession session, String depot) {
        return session.prepare(UPDATE).bind(depot, id);
    }

    private BoundStatement bindScan() {
        return orderedSession
                .prepare("INSERT INTO scans (depot, day, site, line) VALUES (?, ?, ?, 1)")
                .bind("north", LocalDate.of(2030, 5, 6), "oslo");
    }

    private Statement<?> createUpdate(String assignments, String condition) {
        return SimpleStatement.newInstance(
                "UPDATE shipments SET " + assignments + " WHERE id = " + id + " " + condition);
    }

    private HeldWrite holdWrite(CqlSession session, Statement<?> statement) {
        CompletableFuture<ProxiedRequest> request = proxy.holdRequest("north");
        CompletableFuture<AsyncResultSet> result =
                session.executeAsync(statement).toCompletableFuture();
        return new HeldWrite(request.join(), result);
    }

    /** Awaits the write, which contains {@code south}, unless the session has not sent it. */
    private CompletableFuture<?> sendSecondWrite(CqlSession session, Statement<?> statement) {
        CompletableFuture<?> result = session.executeAsync(statement).toCompletableFuture();
        if (hasSent(session, "south")) {
            result.join();
        }
        return result;
    }

    /** A session has one connection to each node, so a read of each follows whatever it has sent. */
    private boolean hasSent(CqlSession session, String text) {
        for (Node node : session.getMetadata().getNodes().values()) {
            session.execute(
                    SimpleStatement.newInstance("SELECT key FROM system.local").setNode(node));
        }
        return !proxy.listRequests(text).isEmpty();
    }

    private boolean isDelayedBy(Supplier<Statement<?>> firstStatement, Statement<?> secondStatement) {
        proxy.clearRequests();
        HeldWrite first = holdWrite(orderedSession, firstStatement.get());
        CompletableFuture<?> second = sendSecondWrite(orderedSession, secondStatement);
        boolean isDelayed = !second.isDone();
        finishWrites(first, second);
        first.result().join();
        return isDelayed;
    }

    /** The first write may be refused if the stock driver sent it. Its effect is asserted instead. */
    private static void finishWrites(HeldWrite first, CompletableFuture<?> second) {
        first.request().forwardRequest();
        first.result().handle((_, _) -> true).join();
        second.join();
    }

    private String readRow(CqlSession session) {
        Row row = session.execute("SELECT depot, note FROM shipments WHERE id = " + id)
                .one();
        return row == null ? "null null" : row.getString(0) + " " + row.getString(1);
    }

    private long getFirstTimestamp() {
        return getTimestamp(proxy.listRequests("north").getFirst());
    }

    private long getTimestamp(Frame frame) {
        return (frame.message instanceof Query query ? query.options : ((Execute) frame.message).options)
                .defaultTimestamp;
    }

    private static Flow.Subscriber<Object> createSubscriber(CompletableFuture<Void> completion) {
        return new Flow.Subscriber<>() {
            @Override
            public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
            }

            @Override
            public void onNext(Object row) {}

            @Override
            public void onError(Throwable failure) {
                completion.completeExceptionally(failure);
            }

            @Override
            public void onComplete() {
                completion.complete(null);
            }
        };
    }
}
