package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.bindValues;
import static io.rangeview.query.QueryFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteWriter;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.RequestException;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Paging and reading ahead. */
class ScanTest {
    private final QueryFixture fixture =
            new QueryFixture("CREATE TABLE pages (book int, page int, image blob, PRIMARY KEY (book, page))");

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 50, 1000})
    void returnsEveryRowOnceInTokenOrderWithFullPages(int pageSize) {
        List<List<Object>> expectedRows = insertBooks(40);

        assertThat(fixture.selectAllPages("SELECT book, page FROM pages", pageSize))
                .isEqualTo(expectedRows);
        assertThat(fixture.selectAllPages("SELECT book, page FROM pages LIMIT 50", pageSize))
                .isEqualTo(expectedRows.subList(0, 50));
    }

    @Test
    void readsEmptyRangesConcurrentlyWithinABound() {
        assertThat(fixture.selectRows("SELECT * FROM pages")).isEmpty();

        assertThat(fixture.database.reads).hasSize(64);
        assertThat(fixture.database.maxPendingCount).isBetween(8, 32);
    }

    @Test
    void failsOnlyIfAFailedRangeIsNeeded() {
        List<List<Object>> rows = insertBooks(5);
        long firstToken = getToken((int) rows.getFirst().getFirst());
        fixture.database.failureRule = request ->
                RowKeys.getToken(((ReadRequest) request).keys().start()) > firstToken
                        ? RequestException.Kind.UNAVAILABLE
                        : null;

        assertThat(fixture.selectRows("SELECT book, page FROM pages LIMIT 1")).containsExactly(rows.getFirst());
        assertRefused(() -> fixture.executeQuery("SELECT * FROM pages"), Kind.UNAVAILABLE, "injected");
    }

    @Test
    void endsScanAtItsTimeout() {
        fixture.database.failureRule = _ -> {
            fixture.monotonicNanos += TimeUnit.SECONDS.toNanos(10);
            return null;
        };

        assertRefused(() -> fixture.executeQuery("SELECT count(*) FROM pages"), Kind.READ_TIMEOUT, "token ranges");
    }

    @Test
    void boundsPagesAndUnpagedResultsInBytes() {
        byte[] image = new byte[QueryLimits.PAGE_BYTES / 2];
        for (int page = 0; page < 8; page++) {
            fixture.executeQuery("UPDATE pages SET image = ? WHERE book = 1 AND page = " + page, bindValues(image));
        }
        fixture.database.maxRowsPerRead = 1;

        QueryResult.Rows firstPage = fixture.selectPage("SELECT image FROM pages", 100, null);
        assertThat(firstPage.rowCount()).isEqualTo(2);
        assertThat(firstPage.pagingState()).isNotNull();
        fixture.assertInvalid("SELECT image FROM pages", "use paging");
    }

    @Test
    void shortensPagesAndRefusesUnpagedResultsWhileMemoryIsExhausted() {
        for (int page = 0; page < 12; page++) {
            fixture.executeQuery(
                    "UPDATE pages SET image = ? WHERE book = 1 AND page = " + page, bindValues(new byte[1 << 20]));
        }
        fixture.database.maxRowsPerRead = 1;
        String select = "SELECT image FROM pages WHERE book = 1";

        assertThat(executeConcurrently(select, 100))
                .anyMatch(future -> ((QueryResult.Rows) future.resultNow()).pagingState() != null);
        assertThat(executeConcurrently(select, 0))
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .isNotEmpty()
                .allSatisfy(future -> assertRefused(() -> fixture.waitForResult(future), Kind.OVERLOADED, "no memory"));
        assertThat(fixture.selectPage(select, 0, null).rowCount()).isEqualTo(12);
    }

    @Test
    void refusesDamagedPagingState() {
        insertBooks(5);
        byte[] state = fixture.selectPage("SELECT * FROM pages", 2, null).pagingState();

        for (int index = 0; index < state.length; index++) {
            byte[] flippedState = state.clone();
            flippedState[index] ^= 1;
            for (byte[] damagedState : List.of(flippedState, Arrays.copyOf(state, index))) {
                assertRefused(() -> fixture.selectPage("SELECT * FROM pages", 2, damagedState), Kind.INVALID, "paging");
            }
        }
    }

    @Test
    void continuesPagingAfterAnAlterationAndRefusesItInAViewThatWasCreatedAgain() {
        String createView = "CREATE MATERIALIZED VIEW sorted AS SELECT * FROM pages PRIMARY KEY (page, book)";
        String select = "SELECT book FROM sorted WHERE page = 0";
        insertBooks(10);
        fixture.executeQuery(createView);
        List<List<Object>> rows = fixture.selectRows(select);
        byte[] state = fixture.selectPage(select, 2, null).pagingState();

        fixture.executeQuery("ALTER TABLE pages ADD added int");
        assertThat(decodeRows(fixture.selectPage(select, 100, state))).isEqualTo(rows.subList(2, rows.size()));

        fixture.executeQuery("DROP MATERIALIZED VIEW sorted");
        fixture.executeQuery(createView + " WITH CLUSTERING ORDER BY (book DESC)");
        assertRefused(() -> fixture.selectPage(select, 100, state), Kind.INVALID, "created again");
    }

    @Test
    void refusesTheOffsetOfASystemTableWhoseEarlierRowsDiffer() {
        String select = "SELECT number FROM system.numbers WHERE number > ";
        byte[] state = fixture.selectPage(select + 0, 2, null).pagingState();

        assertThat(fixture.selectPage(select + 0, 100, state).rowCount()).isEqualTo(7);
        assertRefused(() -> fixture.selectPage(select + 1, 100, state), Kind.INVALID, "has changed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ASC", "DESC"})
    void staysWithinTheStatementsKeysForForgedPagingState(String direction) {
        insertBooks(10);
        String select =
                "SELECT book, page FROM pages WHERE book = 4 AND page > 0 AND page < 4 ORDER BY page " + direction;
        List<List<Object>> allowedRows = fixture.selectRows(select);
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int iteration = 0; iteration < 500; iteration++) {
            byte[] key = RowKeys.encodeRowKey(
                    fixture.getTable("pages"),
                    List.of(Values.encodeInt(random.nextInt(10))),
                    List.of(Values.encodeInt(random.nextInt(-1, 6))));
            byte[] state =
                    forgePagingState(random.nextInt(2), Arrays.copyOfRange(key, 4, random.nextInt(4, key.length + 3)));
            try {
                assertThat(decodeRows(fixture.selectPage(select, 100, state))).isSubsetOf(allowedRows);
                acceptedCount++;
            } catch (QueryException exception) {
                assertThat(exception).hasMessageContaining("paging state");
            }
        }
        assertThat(acceptedCount).isPositive();
    }

    private List<CompletableFuture<QueryResult>> executeConcurrently(String text, int pageSize) {
        QueryOptions options = QueryOptions.DEFAULT.withPage(pageSize, null);
        List<CompletableFuture<QueryResult>> futures = IntStream.range(0, 16)
                .mapToObj(_ -> fixture.processor.executeQuery(text, options, fixture.client))
                .toList();
        fixture.database.runPendingTasks();
        return futures;
    }

    private byte[] forgePagingState(int rangeIndex, byte[] resumeKey) {
        ByteWriter writer = new ByteWriter()
                .writeByte(2)
                .writeVarLong(fixture.getTable("pages").id())
                .writeVarLong(0);
        writer.writeVarLong(rangeIndex)
                .writeBytes(resumeKey)
                .writeBytes(new byte[0])
                .writeVarLong(0);
        CRC32C checksum = new CRC32C();
        checksum.update(writer.toByteArray());
        return writer.writeInt((int) checksum.getValue()).toByteArray();
    }

    /** Inserts books of 1 to 5 pages, and returns the keys in token order. */
    private List<List<Object>> insertBooks(int bookCount) {
        List<List<Object>> rows = new ArrayList<>();
        IntStream.range(0, bookCount)
                .boxed()
                .sorted(Comparator.comparingLong(ScanTest::getToken))
                .forEach(book -> IntStream.rangeClosed(0, book % 5).forEach(page -> rows.add(List.of(book, page))));
        for (List<Object> row : rows) {
            fixture.executeQuery("INSERT INTO pages (book, page) VALUES (" + row.get(0) + ", " + row.get(1) + ")");
        }
        return rows;
    }

    private static long getToken(int book) {
        return Tokens.computeToken(Values.encodeInt(book));
    }
}
