package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No log entry removes expired values here, so only the expiry in a view row can hide it. */
class ViewExpiryTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            set<int>      | tags CONTAINS 1                     | {2}    | {1}    | {3}    | 10
            set<int>      | tags CONTAINS 1 AND tags CONTAINS 3 | {2}    | {3}    | {1}    | 10
            list<int>     | tags CONTAINS 1                     | [2]    | [1]    | [1]    | 20
            list<int>     | tags CONTAINS 1                     | [1]    | [1]    | [1]    | 0
            map<int, int> | tags CONTAINS KEY 1                 | {2: 1} | {3: 1} | {1: 5} | 20
            map<int, int> | tags CONTAINS 1                     | {1: 2} | {2: 1} | {3: 3} | 10
            set<int>      | tags IS NOT NULL                    | {}     | {1}    | {2}    | 20
            """)
    void hidesARowOnceNoElementSatisfiesTheFilter(
            String type,
            String filter,
            String permanent,
            String forTenSeconds,
            String forTwentySeconds,
            int expectedSeconds) {
        QueryFixture fixture = new QueryFixture(
                "CREATE TABLE books (id int PRIMARY KEY, shelf int, tags " + type + ")",
                "CREATE MATERIALIZED VIEW tagged AS SELECT id FROM books WHERE shelf IS NOT NULL AND " + filter
                        + " PRIMARY KEY (shelf, id)",
                "INSERT INTO books (id, shelf, tags) VALUES (1, 1, " + permanent + ")",
                "UPDATE books USING TTL 10 SET tags += " + forTenSeconds + " WHERE id = 1",
                "UPDATE books USING TTL 20 SET tags += " + forTwentySeconds + " WHERE id = 1");

        for (int seconds = 0; seconds <= 21; seconds++) {
            assertThat(fixture.selectValues("SELECT id FROM tagged"))
                    .as("rows after %d s", seconds)
                    .hasSize(expectedSeconds == 0 || seconds < expectedSeconds ? 1 : 0);
            fixture.database.advanceTime(Duration.ofSeconds(1));
        }
    }
}
