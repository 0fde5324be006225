package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.bindValues;
import static io.rangeview.query.QueryFixture.createRow;
import static io.rangeview.query.api.QueryOptions.UNSET;
import static io.rangeview.schema.Values.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.request.IssueTime;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.request.WriteTimestamp;
import io.rangeview.schema.Values;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteTest {
    private static final String UPDATE_TWO_BOOKS = "UPDATE books SET title = 'x' WHERE isbn IN ('a', 'b')";

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE books (isbn text PRIMARY KEY, title text, author text)",
            "CREATE MATERIALIZED VIEW by_author AS SELECT * FROM books WHERE author IS NOT NULL"
                    + " PRIMARY KEY (author, isbn)",
            "CREATE TABLE copies (city text, branch text, copy int, state text, PRIMARY KEY ((city, branch), copy))");
    private final List<PartitionWrite> writes = fixture.database.writes;

    @Test
    void deletesNullCellsAndKeepsUnsetCells() {
        String insert = "INSERT INTO books (isbn, title, author) VALUES ('a', ?, ?)";
        fixture.executeQuery(insert, bindValues(encodeText("x"), encodeText("y")));
        fixture.executeQuery(insert, bindValues(null, UNSET));
        fixture.executeQuery("UPDATE books SET author = ? WHERE isbn = 'a'", bindValues(UNSET));

        assertThat(fixture.selectRows("SELECT title, author FROM books")).containsExactly(createRow(null, "y"));
        assertThat(writes).hasSize(2);
    }

    @Test
    void keepsRowWithoutCellsOnlyAfterInsert() {
        fixture.executeQuery("INSERT INTO books (isbn, title) VALUES ('a', 'x')");
        fixture.executeQuery("UPDATE books SET title = 'x' WHERE isbn = 'b'");
        fixture.executeQuery("DELETE title FROM books WHERE isbn IN ('a', 'b')");

        assertThat(fixture.selectValues("SELECT isbn FROM books")).containsExactly("a");
    }

    @Test
    void deletesRangeOnlyIfClusteringKeyIsPartlyRestricted() {
        fixture.executeQuery("DELETE FROM books WHERE isbn = 'a'");
        fixture.executeQuery("DELETE FROM copies WHERE city = '' AND branch = '' AND copy = 1");
        fixture.executeQuery("DELETE FROM copies WHERE city = '' AND branch = ''");
        fixture.executeQuery("DELETE FROM copies WHERE city = '' AND branch = '' AND copy > 1");

        assertThat(writes)
                .flatMap(PartitionWrite::operations)
                .hasExactlyElementsOfTypes(
                        RowOperation.DeleteRow.class,
                        RowOperation.DeleteRow.class,
                        RowOperation.DeleteRow.class,
                        RowOperation.DeleteRange.class);
    }

    @Test
    void prefersExplicitTimestampThenDriverTimestamp() {
        String delete = "DELETE FROM books USING TIMESTAMP ? WHERE isbn = 'a'";
        QueryOptions driverOptions = new QueryOptions(List.of(), null, false, 0, null, 9);
        fixture.executeQuery(delete, driverOptions.withValues(List.of(Values.encodeBigint(-5))));
        fixture.executeQuery(delete, driverOptions.withValues(List.of(UNSET)));
        fixture.executeQuery(delete, bindValues(UNSET));

        assertThat(writes)
                .extracting(PartitionWrite::timestamp)
                .containsExactly(
                        WriteTimestamp.ofExplicit(-5),
                        WriteTimestamp.ofDriver(9, QueryFixture.WRITER_ID).withIssueTime(IssueTime.UNKNOWN),
                        WriteTimestamp.NONE);
    }

    @Test
    void marksWriteRefusableOnlyIfItIsTheWholeStatement() {
        fixture.executeQuery(
                "UPDATE copies SET state = 'x' WHERE city = 'a' AND branch IN ('b', 'b') AND copy IN (1, 2)");
        fixture.executeQuery(UPDATE_TWO_BOOKS);

        assertThat(writes).extracting(PartitionWrite::isRefusable).containsExactly(true, false, false);
    }

    @Test
    void reportsTimeoutWhenRefusalFollowsAppliedPartition() {
        fixture.database.failureRule = request ->
                Arrays.equals(((PartitionWrite) request).partitionKey().getFirst(), encodeText("b"))
                        ? RequestException.Kind.OVERLOADED
                        : null;

        assertRefused(() -> fixture.executeQuery(UPDATE_TWO_BOOKS), Kind.WRITE_TIMEOUT, "1 of 2 partitions");
    }

    @ParameterizedTest
    @CsvSource({"INVALID, INVALID", "UNAVAILABLE, UNAVAILABLE", "OVERLOADED, OVERLOADED", "TIMEOUT, WRITE_TIMEOUT"})
    void keepsCauseWhenEveryPartitionFails(RequestException.Kind cause, Kind expectedKind) {
        fixture.database.failureRule = _ -> cause;

        assertRefused(() -> fixture.executeQuery(UPDATE_TWO_BOOKS), expectedKind, "injected");
        assertRefused(() -> fixture.executeQuery("DELETE FROM books WHERE isbn = 'a'"), expectedKind, "injected");
    }

    @Test
    void writesManyPartitionsInBoundedWindows() {
        fixture.executeQuery("UPDATE books SET title = 'x' WHERE isbn IN " + formatTextList(300));

        assertThat(fixture.database.maxPendingCount).isEqualTo(128);
        assertThat(fixture.selectValues("SELECT count(*) FROM books")).containsExactly(300L);
    }

    @Test
    void limitsKeyValuesOfTableAndViews() {
        QueryOptions longest = bindValues(new byte[QueryLimits.MAX_KEY_BYTES]);
        QueryOptions tooLong = bindValues(new byte[QueryLimits.MAX_KEY_BYTES + 1]);

        assertWriteRefused("INSERT INTO books (isbn) VALUES (?)", tooLong, "key column isbn");
        assertWriteRefused("UPDATE books SET author = ? WHERE isbn = 'a'", tooLong, "key column author");
        assertWriteRefused("DELETE FROM copies WHERE city = ? AND branch = ''", longest, "partition key's size");
        fixture.executeQuery("UPDATE books SET author = ? WHERE isbn = 'a'", longest);
        fixture.executeQuery("UPDATE books SET title = ? WHERE isbn = 'a'", tooLong);
    }

    @Test
    void limitsTotalSizeAndKeyCount() {
        String lists = "city IN " + formatTextList(100) + " AND branch IN " + formatTextList(100);

        assertWriteRefused(
                "UPDATE books SET title = ? WHERE isbn IN ('a', 'b')",
                bindValues(new byte[PartitionWrite.MAX_BYTES / 2]),
                "size of the write");
        assertWriteRefused("DELETE FROM copies WHERE " + lists + " AND copy IN (1, 2)", bindValues(), "is 20000");
        assertWriteRefused(
                "DELETE FROM copies WHERE city = ? AND copy > 0 AND branch IN " + formatTextList(1000),
                bindValues(new byte[60_000]),
                "size of the selected keys");
    }

    @Test
    void validatesBoundValues() {
        String insert = "INSERT INTO books (isbn) VALUES (?)";

        assertWriteRefused(insert, bindValues(new byte[] {-1}), "UTF-8");
        assertWriteRefused(insert, bindValues(UNSET), "unset value for isbn");
        assertWriteRefused(insert, bindValues(), "1 bind markers, got 0");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            INSERT INTO books (title) VALUES ('x')                               | primary key column isbn
            INSERT INTO books (isbn) VALUES (null)                               | null value for isbn
            INSERT INTO books (isbn, isbn) VALUES ('a', 'b')                     | more than once
            INSERT INTO books (isbn, title) VALUES ('a')                         | 2 columns and 1 values
            INSERT INTO by_author (author, isbn) VALUES ('a', 'b')               | materialized view
            UPDATE books SET title = 'x' WHERE isbn IN ('a', '')                 | must not be empty
            UPDATE books SET isbn = 'b' WHERE isbn = 'a'                         | cannot be set
            UPDATE books SET title = 'x' WHERE isbn = 'a' AND author = 'b'       | not in the primary key
            UPDATE books USING TIMESTAMP null SET title = 'x' WHERE isbn = 'a'   | must not be null
            UPDATE copies SET state = 'x' WHERE city = 'a' AND branch = 'b'      | clustering column copy
            DELETE state FROM copies WHERE city = '' AND branch = '' AND copy > 1 | clustering column copy
            DELETE FROM copies WHERE city = 'a'                                  | branch is not restricted
            DELETE FROM books WHERE token(isbn) > 0                              | token()
            """)
    void refusesStatementBeforeWriting(String text, String expectedText) {
        assertWriteRefused(text, QueryOptions.DEFAULT, expectedText);
    }

    private void assertWriteRefused(String text, QueryOptions options, String expectedText) {
        assertRefused(() -> fixture.executeQuery(text, options), Kind.INVALID, expectedText);
        assertThat(writes).isEmpty();
    }

    private static String formatTextList(int size) {
        return IntStream.range(0, size).mapToObj(index -> "'" + index + "'").collect(Collectors.joining(",", "(", ")"));
    }
}
