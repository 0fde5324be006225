package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryOptions;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FunctionBudgetTest {
    /** Each call doubles the escapes, so all calls together yield 4 MiB. */
    private static final String LARGE_TEXT = "toJson(".repeat(14) + "'" + "\"".repeat(126) + "'" + ")".repeat(14);

    private static final String SLOW_QUOTIENT = "(decimal) 1e10000 / 1";

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE books (id int PRIMARY KEY, title text)",
            "UPDATE books SET title = 'a' WHERE id IN (1, 2, 3, 4, 5)");

    @Test
    void limitsTheBytesOfAllFiltersTogether() {
        fixture.assertInvalid(
                formatFilteredRead(20), "the size in bytes of the values that functions and literals build");
    }

    @Test
    void limitsTheBytesOfAViewFilter() {
        fixture.assertInvalid(
                "CREATE MATERIALIZED VIEW titles AS SELECT id FROM books WHERE title != " + LARGE_TEXT
                        + " PRIMARY KEY (title, id)",
                "the size in bytes of the values that functions and literals build");
    }

    @Test
    void refusesFurtherLargeValuesUntilUnfinishedStatementsReleaseTheirs() {
        var unfinishedReads = IntStream.range(0, 2)
                .mapToObj(_ ->
                        fixture.processor.executeQuery(formatFilteredRead(8), QueryOptions.DEFAULT, fixture.client))
                .toList();

        assertRefused(() -> fixture.executeQuery(formatFilteredRead(8)), Kind.OVERLOADED, "no memory left");

        unfinishedReads.forEach(fixture::waitForResult);
        assertThat(fixture.selectValues(formatFilteredRead(8))).hasSize(5);
    }

    @Test
    void limitsTheWorkOfEachRowAndNotOfThePage() {
        assertThat(fixture.selectValues("SELECT " + repeatText(SLOW_QUOTIENT, 8, ", ") + " FROM books"))
                .hasSize(5);
        fixture.assertInvalid("SELECT " + repeatText(SLOW_QUOTIENT, 40, ", ") + " FROM books", "the work of functions");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id / 2 FROM books",
                "SELECT sum(id / 2) FROM books",
                "SELECT number / 2 FROM system.numbers"
            })
    void evaluatesSelectorsOutsideTheThreadThatCompletesTheRead(String read) {
        Deque<Runnable> functionTasks = new ArrayDeque<>();
        fixture.functionExecutor = functionTasks::add;

        var result = fixture.processor.executeQuery(read, QueryOptions.DEFAULT, fixture.client);
        fixture.database.runPendingTasks();

        assertThat(result).isNotDone();
        fixture.functionExecutor = Runnable::run;
        functionTasks.forEach(Runnable::run);
        assertThat(QueryFixture.decodeRows(fixture.waitForResult(result))).isNotEmpty();
    }

    @Test
    void chargesNoScaleToAFunctionThatDoesNotExpandIt() {
        String list = "(list<decimal>) [" + repeatText("1e9999", 40, ", ") + "]";

        assertThat(fixture.selectValues(
                        "SELECT collection_count(%s), toJson(%s) FROM books WHERE id = 1".formatted(list, list)))
                .containsExactly(40);
    }

    @Test
    void limitsTheLargeRowsThatWaitForTheirSelectors() {
        fixture.executeQuery("UPDATE books SET title = ? WHERE id = 1", QueryFixture.bindValues(new byte[12 << 20]));
        Deque<Runnable> functionTasks = new ArrayDeque<>();
        fixture.functionExecutor = functionTasks::add;

        var reads = IntStream.range(0, 3)
                .mapToObj(_ -> fixture.processor.executeQuery(
                        "SELECT count(title), id / 2 FROM books WHERE id = 1", QueryOptions.DEFAULT, fixture.client))
                .toList();
        fixture.database.runPendingTasks();
        fixture.functionExecutor = Runnable::run;
        functionTasks.forEach(Runnable::run);

        assertThat(reads)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .singleElement()
                .satisfies(read -> assertRefused(() -> fixture.waitForResult(read), Kind.OVERLOADED, "no memory left"));
    }

    private static String formatFilteredRead(int filterCount) {
        return "SELECT id FROM books WHERE " + repeatText("title != " + LARGE_TEXT, filterCount, " AND ")
                + " ALLOW FILTERING";
    }

    private static String repeatText(String text, int count, String separator) {
        return String.join(separator, Collections.nCopies(count, text));
    }
}
