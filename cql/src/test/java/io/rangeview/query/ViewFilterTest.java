package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.Table;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No log entry removes expired values here, so only the expiry in a view row can show or hide it. */
class ViewFilterTest {
    private static final String KEY = " WHERE id = 1 AND day = 1 AND stop = 1";

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE size (width int, height int)",
            "CREATE TABLE stops (id int, day int, stop int, driver int, dock int, tags set<int>, size size,"
                    + " PRIMARY KEY (id, day, stop)) WITH CLUSTERING ORDER BY (day DESC)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            driver IS NULL                               | [4]
            tags IS NULL AND driver IS NOT NULL          | [2, 3]
            driver NOT IN (10, 30)                       | [2]
            driver NOT IN ()                             | [1, 2, 3]
            id NOT IN (1) AND day != 2                   | [2]
            (day, stop) > (1, 1)                         | [2, 3, 4]
            (day, stop) >= (1, 2) AND (day, stop) < (2, 2) | [2, 3]
            (day, stop) = (2, 1)                         | [3]
            (day, stop) IN ((2, 2), (1, 1))              | [1, 4]
            (day, stop) NOT IN ((2, 2), (1, 1))          | [2, 3]
            (stop) <= (1)                                | [1, 3]
            driver = 4 * 5                               | [2]
            driver IN (blobAsInt(0x0000000a), - -30)     | [1, 3]
            driver > fromJson('20')                      | [3]
            tags CONTAINS cast(7.5 AS int)               | [1]
            """)
    void selectsSameRowsInViewAndBaseTable(String filter, String expectedIds) {
        createView(filter);
        fixture.executeQuery("INSERT INTO stops (id, day, stop, driver, tags) VALUES (1, 1, 1, 10, {7})");
        fixture.executeQuery("INSERT INTO stops (id, day, stop, driver) VALUES (2, 1, 2, 20)");
        fixture.executeQuery("INSERT INTO stops (id, day, stop, driver, tags) VALUES (3, 2, 1, 30, {})");
        fixture.executeQuery("INSERT INTO stops (id, day, stop, driver) VALUES (4, 2, 2, null)");
        String storedFilter = fixture.getTable("filtered").view().whereClause();

        assertThat(selectIds("filtered")).hasToString(expectedIds);
        assertThat(selectIds("stops WHERE " + storedFilter + " ALLOW FILTERING"))
                .hasToString(expectedIds);
        assertThat(fixture.selectRows("SELECT id, view_ttl('filtered') FROM stops").stream()
                        .filter(row -> row.getLast() != null)
                        .map(List::getFirst)
                        .sorted()
                        .toList())
                .hasToString(expectedIds);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            driver IS NULL                     | 10 | 40
            tags IS NULL                       | 30 | 40
            driver IS NULL AND tags IS NULL    | 30 | 40
            driver IS NULL AND tags CONTAINS 1 | 10 | 20
            tags IS NULL AND driver = 5        | 0  | 0
            dock IS NULL                       | 0  | 0
            size IS NULL                       | 0  | 40
            driver NOT IN (6)                  | 0  | 10
            """)
    void showsRowExactlyWhileItSatisfiesFilter(String filter, int startSeconds, int endSeconds) {
        createView(filter);
        fixture.executeQuery("UPDATE stops USING TTL 10 SET driver = 5" + KEY);
        fixture.executeQuery("UPDATE stops USING TTL 20 SET tags += {1}" + KEY);
        fixture.executeQuery("UPDATE stops USING TTL 30 SET tags += {2}" + KEY);
        fixture.executeQuery("UPDATE stops USING TTL 40 SET dock = 1" + KEY);

        for (int seconds = 0; seconds <= 41; seconds++) {
            assertThat(selectIds("filtered"))
                    .as("rows after %d s", seconds)
                    .hasSize(seconds >= startSeconds && seconds < endSeconds ? 1 : 0);
            fixture.database.advanceTime(Duration.ofSeconds(1));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"driver IS NULL", "size IS NULL AND tags IS NULL", "driver IS NULL AND dock NOT IN (0)"})
    void equalsItsSelectAfterRandomWritesAndExpiries(String filter) {
        createView(filter);
        List<String> assignments = List.of(
                "driver = 1",
                "driver = null",
                "dock = 0",
                "dock = 1",
                "tags += {1}",
                "tags += {2}",
                "tags -= {1, 2}",
                "size.height = 1",
                "size.height = null");
        Random random = new Random(1);
        Set<List<Object>> results = new HashSet<>();
        for (int index = 0; index < 300; index++) {
            String assignment = assignments.get(random.nextInt(assignments.size()));
            fixture.executeQuery("UPDATE stops USING TTL " + random.nextInt(5) + " SET " + assignment + KEY);
            fixture.database.advanceTime(Duration.ofSeconds(random.nextInt(3)));

            List<Object> expectedIds = selectIds("stops WHERE " + filter + " ALLOW FILTERING");
            assertThat(selectIds("filtered")).as("after write %d", index).isEqualTo(expectedIds);
            results.add(expectedIds);
        }
        assertThat(results).containsExactlyInAnyOrder(List.of(), List.of(1));
    }

    @Test
    void changesViewRowWhenOnlyTheTtlOfNullColumnChanges() {
        createView("driver IS NULL");
        fixture.executeQuery("UPDATE stops SET driver = 5, dock = 1" + KEY);
        assertThat(fixture.database.getViewDeltaCount()).isZero();

        fixture.executeQuery("UPDATE stops USING TTL 10 SET driver = 5" + KEY);
        assertThat(fixture.database.getViewDeltaCount()).isEqualTo(1);
    }

    @Test
    void storesNoViewRowThatExpiresTogetherWithItsNullColumn() {
        createView("driver IS NULL");
        fixture.executeQuery("INSERT INTO stops (id, day, stop, driver) VALUES (1, 1, 1, 5) USING TTL 10");

        assertThat(fixture.database.getViewDeltaCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            dock = 1 AND driver < 200 | dock = 1 AND driver < abs(269)
            driver > 7                | driver > abs(1) / 0
            driver IN (1, 2)          | driver IN (1, abs(3))
            (day, stop) > (1, 2)      | (day, stop) > (1, abs(3))
            (stop) IN ((1), (2))      | (stop) IN ((1), (abs(3)))
            tags CONTAINS 2           | tags CONTAINS abs(3)
            price < 200               | price < log10(500) * 100
            sizes = {'a': [{width: 2}], 'b': []} | sizes = {'a': [{width: abs(3)}], 'b': []}
            """)
    void describesTheStoredValueOfATermThatNowHasAnother(String storedFilter, String storedText) {
        fixture.executeQuery("ALTER TABLE stops ADD (price double, sizes frozen<map<text, list<size>>>)");
        createView(storedFilter);
        Table view = fixture.getTable("filtered");
        Table oldView = view.withView(view.view().withFilters(view.view().filters(), storedText));
        fixture.waitForResult(fixture.database.changeSchema(
                schema -> schema.withTables(List.of(fixture.getTable("stops"), oldView))));
        String statement = describeView();

        fixture.executeQuery("DROP MATERIALIZED VIEW filtered");
        fixture.executeQuery(statement);

        assertThat(fixture.getTable("filtered").view().filters())
                .isEqualTo(view.view().filters());
    }

    @Test
    void describesTheOriginalTextAfterAFieldWasAdded() {
        fixture.executeQuery("ALTER TABLE stops ADD box frozen<size>");
        createView("box = {width: 2}");
        fixture.executeQuery("ALTER TYPE size ADD depth int");

        assertThat(describeView()).contains("box = {width: 2}");
    }

    private String describeView() {
        return (String) fixture.selectRows("DESCRIBE MATERIALIZED VIEW filtered")
                .getFirst()
                .getLast();
    }

    @Test
    void renamesColumnInMultiColumnRestriction() {
        createView("(day, stop) > (1, 1) AND driver IS NULL");
        fixture.executeQuery("ALTER TABLE stops RENAME stop TO \"Halt\"");

        assertThat(fixture.getTable("filtered").view().whereClause())
                .isEqualTo("(day, \"Halt\") > (1, 1) AND driver IS NULL");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            day IS NULL                            | never null
            (stop, day) > (1, 1)                   | consecutive clustering columns
            (day, stop) > (1, null)                | null value for stop
            driver NOT IN (1, null)                | null value for driver
            driver = blobAsInt(uuidAsBlob(uuid())) | random value
            token(id) > 0                          | token()
            size.width = 1                         | a field
            day > 0 GROUP BY id                    | GROUP BY must list each column
            day > 0 ORDER BY day                   | ORDER BY in a materialized view
            day > 0 LIMIT 5                        | LIMIT
            day > 0 ALLOW FILTERING                | ALLOW FILTERING in a materialized view
            """)
    void refusesViewClause(String filter, String expectedText) {
        fixture.assertInvalid(formatDefinition(filter), expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER MATERIALIZED VIEW filtered ADD dock int       | ALTER MATERIALIZED VIEW ADD
            ALTER MATERIALIZED VIEW filtered rename day TO date | ALTER MATERIALIZED VIEW RENAME
            ALTER MATERIALIZED VIEW filtered DROP driver        | ALTER MATERIALIZED VIEW DROP
            SELECT * FROM stops WHERE id = 1 AND day NOT IN (1) | needs ALLOW FILTERING
            SELECT * FROM stops WHERE token(id) != 1            | != on token()
            DELETE FROM stops WHERE id = 1 AND day NOT IN (1)   | NOT IN
            DELETE FROM stops WHERE id = 1 AND day IS NULL      | IS NULL
            DELETE FROM stops WHERE id = 1 AND day = 1 AND stop = 1 IF dock NOT IN (1) | NOT IN in an IF clause
            """)
    void refusesStatement(String statement, String expectedText) {
        createView("driver IS NULL");

        fixture.assertInvalid(statement, expectedText);
    }

    private void createView(String filter) {
        fixture.executeQuery(formatDefinition(filter));
    }

    private static String formatDefinition(String filter) {
        return "CREATE MATERIALIZED VIEW filtered AS SELECT id FROM stops WHERE " + filter
                + " PRIMARY KEY (day, stop, id)";
    }

    private List<Object> selectIds(String source) {
        return fixture.selectValues("SELECT id FROM " + source).stream()
                .sorted()
                .toList();
    }
}
