package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.management.ThreadMXBean;
import io.rangeview.query.api.BatchKind;
import io.rangeview.query.api.BatchRequest;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.schema.Schema;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The syntax trees, plans and row operations that unfinished requests hold. */
final class PlanMemoryTest {
    private static final int REQUEST_COUNT = 80;
    private static final int SMALL_REQUEST_COUNT = 300;
    private static final String CONDITIONAL_INSERT = "INSERT INTO wide (id) VALUES (1) IF NOT EXISTS;";
    private static final String JSON_INSERT = "INSERT INTO wide JSON '{\"id\": 1}';";

    private final QueryFixture fixture = new QueryFixture("CREATE TABLE wide (id int PRIMARY KEY"
            + IntStream.range(0, 500).mapToObj(", c%d int"::formatted).collect(Collectors.joining()) + ")");
    private final QueryProcessor processor = new QueryProcessor(
            fixture.database, List.of(), true, fixture, QueryFixture.createMemory(2 << 20), Runnable::run);

    @Test
    void refusesExcessTextBatches() {
        assertOnlyExcessRequestsAreRefused(() -> startQuery(formatBatch(JSON_INSERT.repeat(10))));
    }

    @Test
    void refusesExcessBatchesOfAPreparedStatement() {
        var entry = new BatchRequest.PreparedEntry(prepareStatement(JSON_INSERT), List.of());
        BatchRequest batch = new BatchRequest(BatchKind.UNLOGGED, Collections.nCopies(20, entry));

        assertOnlyExcessRequestsAreRefused(() -> processor.executeBatch(batch, QueryOptions.DEFAULT, fixture.client));
    }

    @Test
    void refusesExcessConditionalTextBatches() {
        assertOnlyExcessRequestsAreRefused(SMALL_REQUEST_COUNT, () -> startQuery(formatBatch(CONDITIONAL_INSERT)));
    }

    @Test
    void refusesExcessBatchesOfAPreparedConditionalStatement() {
        var entry = new BatchRequest.PreparedEntry(prepareStatement(CONDITIONAL_INSERT), List.of());
        BatchRequest batch = new BatchRequest(BatchKind.UNLOGGED, List.of(entry));

        assertOnlyExcessRequestsAreRefused(
                SMALL_REQUEST_COUNT, () -> processor.executeBatch(batch, QueryOptions.DEFAULT, fixture.client));
    }

    @Test
    void refusesExcessReadsWithManyLiteralsUnlessTheyShareAPlan() {
        String query = "SELECT id FROM wide WHERE id IN (1" + ", 1".repeat(3000) + ")";
        assertOnlyExcessRequestsAreRefused(() -> startQuery(query));

        byte[] id = prepareStatement(query);
        assertThat(runConcurrently(
                        SMALL_REQUEST_COUNT, () -> processor.executePrepared(id, QueryOptions.DEFAULT, fixture.client)))
                .noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void refusesExcessReadsOfAllColumns() {
        assertOnlyExcessRequestsAreRefused(() -> startQuery("SELECT * FROM wide WHERE id = 1"));
        assertOnlyExcessRequestsAreRefused(() -> startQuery("SELECT JSON * FROM wide WHERE id = 1"));
    }

    @Test
    void runsABatchAboveTheLimitBesideSmallerRequests() {
        List<CompletableFuture<QueryResult>> requests = Stream.of(
                        JSON_INSERT, formatBatch(JSON_INSERT.repeat(200)), JSON_INSERT)
                .map(this::startQuery)
                .toList();

        assertThat(requests).allMatch(request -> fixture.waitForResult(request) instanceof QueryResult.Empty);
    }

    @Test
    void grantCoversAllStatementsOfARefusedBatch() {
        var entry = new BatchRequest.PreparedEntry(prepareStatement(JSON_INSERT), List.of());
        BatchRequest batch = new BatchRequest(BatchKind.UNLOGGED, Collections.nCopies(20, entry));
        Supplier<CompletableFuture<QueryResult>> attempt =
                () -> processor.executeBatch(batch, QueryOptions.DEFAULT, fixture.client);
        AtomicInteger grantCount = new AtomicInteger();
        List<PlanMemory.Grant> grants = new ArrayList<>();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            CompletableFuture<QueryResult> request = attempt.get();
            if (request.isCompletedExceptionally()) {
                grants.add(((PlanMemory.ExhaustedException) request.exceptionNow())
                        .requestGrant(grantCount::incrementAndGet));
            }
        }
        assertThat(grantCount).hasValue(0);

        fixture.database.runPendingTasks();

        assertThat(grantCount).hasPositiveValue().hasValue(REQUEST_COUNT - grants.size());
        List<CompletableFuture<QueryResult>> requests = grants.stream()
                .limit(grantCount.get())
                .map(grant -> grant.runAttempt(attempt))
                .toList();
        assertThat(requests).allMatch(request -> fixture.waitForResult(request) instanceof QueryResult.Empty);
    }

    @Test
    void jsonStatementsShareTheCompiledColumnsOfTheirTable() {
        Statement batch = StatementParser.parseStatement(
                        formatBatch(JSON_INSERT.repeat(500)), fixture.client.keyspace())
                .statement();
        Planner planner = new Planner(List.of(), null, null);
        Schema schema = fixture.database.getMetadata().schema();
        planner.planStatement(batch, schema);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        planner.planStatement(batch, schema);

        long bytesPerColumn = (threads.getCurrentThreadAllocatedBytes() - startBytes) / (500 * 500);
        assertThat(bytesPerColumn).isLessThan(32);
    }

    @Test
    void selectsTheTimesOfALargeListOnAnIdleNode() {
        createLargeList();
        var idleProcessor = new QueryProcessor(
                fixture.database, List.of(), true, fixture, QueryFixture.createMemory(10 << 20), Runnable::run);

        var result = idleProcessor.executeQuery(
                "SELECT lines, writetime(lines), ttl(lines) FROM logs WHERE id = 1",
                QueryOptions.DEFAULT,
                fixture.client);

        assertThatCode(() -> fixture.waitForResult(result)).doesNotThrowAnyException();
    }

    @Test
    void decodesOneLargeRowAtATimeIfItExceedsTheResultMemory() {
        createLargeList();
        List<Runnable> tasks = new ArrayList<>();
        var smallProcessor = new QueryProcessor(
                fixture.database, List.of(), true, fixture, QueryFixture.createMemory(1 << 20), tasks::add);
        Supplier<CompletableFuture<QueryResult>> requestFactory = () -> smallProcessor.executeQuery(
                "SELECT lines, writetime(lines), ttl(lines) FROM logs WHERE id = 1",
                QueryOptions.DEFAULT,
                fixture.client);

        // The second round shows that the first has released its memory.
        for (int round = 0; round < 2; round++) {
            List<CompletableFuture<QueryResult>> requests = runConcurrently(2, requestFactory);
            assertThat(tasks).as("tasks that decode a row").hasSize(1);
            while (!tasks.isEmpty()) {
                tasks.removeFirst().run();
                fixture.database.runPendingTasks();
            }

            assertThat(requests)
                    .satisfiesExactlyInAnyOrder(
                            request -> assertThat(request).isCompleted(),
                            request -> assertRefused(
                                    () -> fixture.waitForResult(request), QueryException.Kind.OVERLOADED, "large row"));
        }
    }

    @Test
    void releasesTheMemoryOfInvalidStatements() {
        String batch = formatBatch(JSON_INSERT.repeat(10) + "DELETE absent FROM wide WHERE id = 1;");

        for (int index = 0; index < REQUEST_COUNT; index++) {
            assertRefused(() -> fixture.waitForResult(startQuery(batch)), QueryException.Kind.INVALID, "absent");
            assertRefused(() -> prepareStatement(batch), QueryException.Kind.INVALID, "absent");
        }
    }

    private void assertOnlyExcessRequestsAreRefused(Supplier<CompletableFuture<QueryResult>> requestFactory) {
        assertOnlyExcessRequestsAreRefused(REQUEST_COUNT, requestFactory);
    }

    private void assertOnlyExcessRequestsAreRefused(
            int requestCount, Supplier<CompletableFuture<QueryResult>> requestFactory) {
        // Later rounds show that both answered and refused requests have released their memory.
        for (int round = 0; round < 3; round++) {
            assertThat(runConcurrently(requestCount, requestFactory))
                    .filteredOn(CompletableFuture::isCompletedExceptionally)
                    .hasSizeBetween(requestCount / 2, requestCount - 3)
                    .allSatisfy(request -> assertRefused(
                            () -> fixture.waitForResult(request), QueryException.Kind.OVERLOADED, "large statements"));
        }
    }

    private List<CompletableFuture<QueryResult>> runConcurrently(
            int requestCount, Supplier<CompletableFuture<QueryResult>> requestFactory) {
        List<CompletableFuture<QueryResult>> requests =
                Stream.generate(requestFactory).limit(requestCount).toList();
        fixture.database.runPendingTasks();
        return requests;
    }

    private CompletableFuture<QueryResult> startQuery(String text) {
        return processor.executeQuery(text, QueryOptions.DEFAULT, fixture.client);
    }

    private byte[] prepareStatement(String text) {
        return fixture.waitForResult(processor.prepareStatement(text, fixture.client))
                .id();
    }

    private static String formatBatch(String statements) {
        return "BEGIN UNLOGGED BATCH " + statements + " APPLY BATCH";
    }

    private void createLargeList() {
        fixture.executeQuery("CREATE TABLE logs (id int PRIMARY KEY, lines list<text>)");
        for (int index = 0; index < 3; index++) {
            fixture.executeQuery("UPDATE logs SET lines += ['" + "a".repeat(900_000) + "'] WHERE id = 1");
        }
    }
}
