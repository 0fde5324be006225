package io.rangeview.query;

import static io.rangeview.query.QueryFixture.createRow;
import static io.rangeview.query.QueryFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryResult;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionalWriteTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE person (name text)",
            "CREATE TABLE copies (isbn int, copy int, title text STATIC, holder text, fines map<text, int>, donor person, PRIMARY KEY (isbn, copy))",
            "INSERT INTO copies (isbn, copy, title, holder, fines) VALUES (1, 1, 'Emma', 'ana', {'may': 2})");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            EXISTS                                 | true
            holder = 'ana' AND title > 'A'         | true
            holder = 'ana' AND title = null        | false
            holder != 'ana'                        | false
            holder IN ('bo', 'ana')                | true
            holder IN ()                           | false
            fines['may'] >= 2 AND fines['june'] = null | true
            fines CONTAINS KEY 'may'               | true
            fines CONTAINS 3                       | false
            fines = {}                             | false
            donor = null AND donor.name = null     | true
            donor.name < 'z'                       | false
            """)
    void appliesWriteOnlyIfConditionHolds(String condition, boolean isApplied) {
        assertThat(fixture.selectValues("UPDATE copies SET holder = 'bo' WHERE isbn = 1 AND copy = 1 IF " + condition))
                .containsExactly(isApplied);
        assertThat(fixture.selectValues("SELECT holder FROM copies")).containsExactly(isApplied ? "bo" : "ana");
    }

    @Test
    void returnsOnlyAppliedColumnOnSuccessOrWithoutStoredValues() {
        assertResult("INSERT INTO copies (isbn, copy) VALUES (1, 2) IF NOT EXISTS", "[applied]", createRow(true));
        assertResult("DELETE FROM copies WHERE isbn = 2 AND copy = 1 IF holder = 'ana'", "[applied]", createRow(false));
    }

    @Test
    void returnsComparedColumnsOnceEachWithStaticColumnsLast() {
        assertResult(
                "UPDATE copies SET holder = 'bo' WHERE isbn = 1 AND copy = 1 IF title = 'x' AND holder > 'a' AND holder < 'b'",
                "[applied] holder title",
                createRow(false, "ana", "Emma"));
    }

    @Test
    void returnsExistingRowWithoutStaticValuesThatItDoesNotWrite() {
        assertResult(
                "INSERT INTO copies (isbn, copy) VALUES (1, 1) IF NOT EXISTS",
                "[applied] isbn copy title donor fines holder",
                createRow(false, 1, 1, null, null, Map.of("may", 2), "ana"));
    }

    @Test
    void returnsKeyOfEachTestedRowOfBatchAndAppliesNothing() {
        fixture.executeQuery("INSERT INTO copies (isbn, copy) VALUES (1, 2)");

        assertResult(
                "BEGIN BATCH UPDATE copies SET holder = 'bo' WHERE isbn = 1 AND copy = 2 IF holder = null;"
                        + " DELETE FROM copies WHERE isbn = 1 AND copy = 1 IF holder = 'bo'; UPDATE copies SET title = 'x' WHERE isbn = 1 APPLY BATCH",
                "[applied] isbn copy holder",
                createRow(false, 1, 1, "ana"),
                createRow(false, 1, 2, null));
        assertThat(fixture.selectRows("SELECT title, holder FROM copies"))
                .containsExactly(createRow("Emma", "ana"), createRow("Emma", null));
    }

    @Test
    void deletesRowOnStaticCondition() {
        assertResult("DELETE FROM copies WHERE isbn = 1 AND copy = 1 IF title = 'Emma'", "[applied]", createRow(true));

        assertThat(fixture.selectRows("SELECT title, copy FROM copies")).containsExactly(createRow("Emma", null));
    }

    @Test
    void replacesPartitionButNotRowInConditionalBatch() {
        fixture.executeQuery(
                "BEGIN BATCH INSERT INTO copies (isbn, copy) VALUES (1, 2) IF NOT EXISTS; DELETE FROM copies WHERE isbn = 1;"
                        + " INSERT INTO copies (isbn, copy) VALUES (1, 3); DELETE FROM copies WHERE isbn = 1 AND copy = 3 APPLY BATCH");

        assertThat(fixture.selectRows("SELECT title, copy FROM copies")).containsExactly(createRow(null, 2));
    }

    @Test
    void requiresReadPermissionBecauseResultShowsValues() {
        fixture.executeQuery("CREATE ROLE clerk WITH PASSWORD = 'x' AND LOGIN = true");
        fixture.executeQuery("GRANT MODIFY ON KEYSPACE library TO clerk");
        fixture.client = new ClientState("library", 1, "clerk");

        QueryFixture.assertRefused(
                () -> fixture.executeQuery(
                        "BEGIN BATCH INSERT INTO copies (isbn, copy) VALUES (1, 1) IF NOT EXISTS APPLY BATCH"),
                QueryException.Kind.UNAUTHORIZED,
                "READ");
    }

    @Test
    void failedStaticConditionShowsItsColumnsBehindManyDeletedRows() {
        String update = "UPDATE copies SET title = 'Emma' WHERE isbn = 2 IF title = 'Ulysses'";
        for (int copy = 0; copy < 512; copy++) {
            fixture.executeQuery("DELETE FROM copies WHERE isbn = 2 AND copy = " + copy);
        }
        assertThat(fixture.selectRows(update)).containsExactly(createRow(false));

        fixture.executeQuery("INSERT INTO copies (isbn, copy) VALUES (2, 512)");

        assertThat(fixture.selectRows(update)).containsExactly(createRow(false, null));
        assertThat(fixture.selectRows("BEGIN BATCH " + update + " APPLY BATCH"))
                .containsExactly(createRow(false, 2, null, null));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            DELETE FROM copies USING TIMESTAMP 1 WHERE isbn = 1 AND copy = 1 IF EXISTS | USING TIMESTAMP
            DELETE FROM copies WHERE isbn = 1 AND copy IN (1, 2) IF EXISTS             | restrict copy by IN
            DELETE FROM copies WHERE isbn = 1 IF EXISTS                                | clustering column copy
            DELETE FROM copies WHERE isbn = 1 AND copy = 1 IF copy = 1                 | primary key column copy
            DELETE FROM copies WHERE isbn = 1 AND copy = 1 IF holder > null            | null value
            DELETE FROM copies WHERE isbn = 1 AND copy = 1 IF holder CONTAINS 'a'      | CONTAINS cannot test
            UPDATE copies SET title = 'x' WHERE isbn = 1 AND copy = 1 IF title = 'y'   | only static columns
            """)
    void refusesStatement(String text, String expectedText) {
        fixture.assertInvalid(text, expectedText);
    }

    @SafeVarargs
    private void assertResult(String text, String expectedColumns, List<Object>... expectedRows) {
        QueryResult.Rows result = (QueryResult.Rows) fixture.executeQuery(text);
        assertThat(result.columns())
                .extracting(ColumnSpecification::name)
                .containsExactly(expectedColumns.split(" ", -1));
        assertThat(decodeRows(result).toArray()).isEqualTo(expectedRows);
    }
}
