package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.bindValues;
import static io.rangeview.query.QueryFixture.createRow;
import static io.rangeview.query.QueryFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.request.ReadRequest;
import io.rangeview.schema.Tokens;
import io.rangeview.schema.Values;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SelectTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE loans (branch int, shelf int, slot int, title text, author text,"
                    + " PRIMARY KEY (branch, shelf, slot))",
            "CREATE MATERIALIZED VIEW by_author AS SELECT title FROM loans WHERE author IS NOT NULL"
                    + " AND title != 'd' PRIMARY KEY (author, shelf, branch, slot)",
            "INSERT INTO loans (branch, shelf, slot, title, author) VALUES (1, 1, 1, 'a', 'x') USING TIMESTAMP 5",
            "INSERT INTO loans (branch, shelf, slot, title) VALUES (1, 3, 1, 'c')",
            "INSERT INTO loans (branch, shelf, slot, title, author) VALUES (2, 2, 1, 'b', '')",
            "INSERT INTO loans (branch, shelf, slot, title, author) VALUES (2, 4, 1, 'd', 'x')");

    @Test
    void returnsKeyColumnsThenOthersByNameForWildcard() {
        assertThat(fixture.selectRows("SELECT * FROM loans WHERE branch = 1"))
                .containsExactly(createRow(1, 1, 1, "x", "a"), createRow(1, 3, 1, null, "c"));
    }

    @Test
    void namesAndComputesSelectorsAsCassandraDoes() {
        QueryResult.Rows result = (QueryResult.Rows) fixture.executeQuery(
                "SELECT title AS \"Name\", title, WRITETIME(author), token(branch) FROM loans WHERE branch = 1");
        long token = Tokens.computeToken(Values.encodeInt(1));

        assertThat(result.columns())
                .extracting(ColumnSpecification::name)
                .containsExactly("Name", "title", "writetime(author)", "system.token(branch)");
        assertThat(decodeRows(result))
                .containsExactly(createRow("a", "a", 5L, token), createRow("c", "c", null, token));
    }

    @Test
    void passesPlainRowsThroughAsOneChunkForEachRead() {
        QueryResult.Rows result = fixture.selectPage("SELECT slot, title FROM loans WHERE branch = 1", 10, null);

        assertThat(result.rowCount()).isEqualTo(2);
        assertThat(result.chunks()).hasSize(1);
    }

    @Test
    void countsAllRowsWhateverTheLimitAndPageSize() {
        assertThat(fixture.selectAllPages("SELECT count(*), COUNT(2), count(author) FROM loans LIMIT 1", 1))
                .containsExactly(createRow(4L, 4L, 3L));
        assertThat(fixture.selectValues("SELECT count(*) FROM loans WHERE branch IN ()"))
                .containsExactly(0L);
    }

    @Test
    void returnsEachPartitionOfInListOnceInValueOrder() {
        byte[] list = Values.encodeElements(List.of(Values.encodeInt(2), Values.encodeInt(1), Values.encodeInt(2)));

        assertThat(decodeRows(fixture.executeQuery("SELECT title FROM loans WHERE branch IN ?", bindValues(list))))
                .containsExactly(createRow("a"), createRow("c"), createRow("b"), createRow("d"));
    }

    @Test
    void sortsSeveralPartitionsOnlyIfTheResultFitsOnePage() {
        String select = "SELECT title FROM loans WHERE branch IN (1, 2) ORDER BY shelf";

        assertThat(fixture.selectValues(select)).containsExactly("a", "b", "c", "d");
        assertThat(fixture.selectAllPages(select + " DESC LIMIT 3", 3))
                .containsExactly(createRow("d"), createRow("c"), createRow("b"));
        assertRefused(() -> fixture.selectPage(select, 3, null), Kind.INVALID, "cannot page");
    }

    @Test
    void selectsTokenRangesWithTheMinimumAsEndOfRing() {
        String select = "SELECT title FROM loans WHERE token(branch) ";

        assertThat(fixture.selectValues(select + "> token(1)")).containsExactly("b", "d");
        assertThat(fixture.selectValues(select + "= token(1)")).containsExactly("a", "c");
        assertThat(fixture.selectValues(select + ">= token(1) AND token(branch) < token(2)"))
                .containsExactly("a", "c");
        assertThat(fixture.selectValues(select + "> token(1) AND token(branch) <= " + Long.MIN_VALUE))
                .containsExactly("b", "d");
        assertThat(fixture.selectValues(select + "> token(1) AND branch IN (1, 2)"))
                .containsExactly("b", "d");
        assertThat(fixture.selectValues(select + "> " + Long.MAX_VALUE)).isEmpty();
        assertThat(fixture.selectValues(select + "> 5 AND token(branch) < 5")).isEmpty();
    }

    @Test
    void readsViewByItsOwnKeyIncludingEmptyString() {
        assertThat(fixture.selectRows("SELECT * FROM by_author WHERE author IN ('x', '')"))
                .containsExactly(createRow("", 2, 2, 1, "b"), createRow("x", 1, 1, 1, "a"));
    }

    @Test
    void forwardsSerialFlagAndDistinctWarnings() {
        fixture.database.readWarnings = List.of("stale");
        QueryOptions options = new QueryOptions(List.of(), null, true, 0, null, QueryOptions.NO_TIMESTAMP);

        assertThat(fixture.executeQuery("SELECT * FROM by_author", options).warnings())
                .containsExactly("stale");
        assertThat(fixture.database.reads).isNotEmpty().allMatch(ReadRequest::isSerial);
    }

    @Test
    void acceptsAllowFilteringThatFiltersNothing() {
        assertThat(fixture.selectValues("SELECT title FROM loans WHERE branch = 1 AND shelf = 3 ORDER BY slot DESC"
                        + " ALLOW FILTERING"))
                .containsExactly("c");
    }

    @Test
    void filtersAndPagesVirtualTable() {
        assertThat(fixture.selectAllPages("SELECT number FROM system.numbers WHERE label = 'even' LIMIT 4", 3))
                .containsExactly(createRow(0), createRow(2), createRow(4), createRow(6));
        assertThat(fixture.selectRows("SELECT * FROM system.numbers WHERE number IN (3, 4, 99)"))
                .containsExactly(createRow(3, null), createRow(4, "even"));
        assertRefused(() -> fixture.executeQuery("DROP KEYSPACE system"), Kind.UNAUTHORIZED, "read-only");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            * FROM loans WHERE title = 'a'                                      | title needs ALLOW FILTERING
            * FROM loans WHERE shelf = 1                                        | shelf needs ALLOW FILTERING
            * FROM loans WHERE shelf > 1                                        | shelf needs ALLOW FILTERING
            * FROM loans WHERE branch > 1                                       | branch needs ALLOW FILTERING
            * FROM loans WHERE branch = 1 AND slot = 1                          | slot needs ALLOW FILTERING
            * FROM loans WHERE branch = 1 AND shelf > 1 AND slot < 1            | slot needs ALLOW FILTERING
            * FROM loans WHERE branch = 1 AND shelf > 1 AND slot = 1            | slot needs ALLOW FILTERING
            * FROM loans WHERE branch = 1 AND shelf = 1 AND shelf > 0           | another restriction
            * FROM loans WHERE branch = 1 AND branch = 2                        | another restriction
            * FROM loans WHERE branch = 1 AND shelf > 1 AND shelf >= 2          | more than one
            * FROM loans WHERE branch = 1 AND (slot, shelf) > (1, 1)            | consecutive
            * FROM loans WHERE branch = 1 AND (shelf, slot) > (1)               | expected 2 values
            * FROM loans WHERE branch = null                                    | null value for branch
            * FROM loans WHERE branch != 1                                      | needs ALLOW FILTERING
            * FROM loans WHERE token(shelf) > 0                                 | partition key columns
            * FROM loans ORDER BY shelf                                         | requires = or IN
            * FROM loans WHERE branch = 1 ORDER BY slot                         | key order
            * FROM loans WHERE branch = 1 ORDER BY title                        | key order
            * FROM loans WHERE branch = 1 ORDER BY shelf ASC, slot DESC         | reverse all
            * FROM loans LIMIT 0                                                | positive
            missing FROM loans                                                  | undefined column name missing
            writetime(slot) FROM loans                                          | has no WRITETIME
            writetime(title) FROM by_author                                     | WRITETIME on a view
            * FROM system.numbers WHERE token(number) > 1                       | on a system table
            * FROM system.missing                                               | does not exist
            """)
    void refusesSelectBeforeReading(String text, String expectedText) {
        fixture.assertInvalid("SELECT " + text, expectedText);
        assertThat(fixture.database.reads).isEmpty();
    }
}
