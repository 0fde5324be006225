package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Views that are created over a row whose key value is too long. */
class OversizedViewKeyTest {
    private static final String REFUSAL = "the row of library.books with id = 2 belongs to it";

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE books (id int PRIMARY KEY, shelf int, title text, pages int)",
            "INSERT INTO books (id, shelf, title) VALUES (1, 1, '" + "m".repeat(65_535) + "')",
            "INSERT INTO books (id, shelf) VALUES (2, 1)",
            "UPDATE books USING TTL 10 SET title = '" + "m".repeat(300_000) + "' WHERE id = 2",
            "INSERT INTO books (id, shelf, title) VALUES (3, 1, 'z')",
            "INSERT INTO books (id, shelf, title) VALUES (4, 2, 'z')");

    @Test
    void refusesExactlyTheReadsThatTheRowBelongsTo() {
        createView("shelf, title, id");
        String longestTitle = "'" + "m".repeat(65_535) + "'";

        fixture.assertInvalid("SELECT id FROM sorted", REFUSAL);
        fixture.assertInvalid("SELECT count(*) FROM sorted WHERE shelf = 1", REFUSAL);
        fixture.assertInvalid("SELECT id FROM sorted WHERE shelf = 1 AND title > " + longestTitle, REFUSAL);
        fixture.assertInvalid("SELECT id FROM sorted WHERE shelf = 1 ORDER BY title DESC LIMIT 2", REFUSAL);
        assertThat(fixture.selectValues("SELECT id FROM sorted WHERE shelf = 1 AND title <= " + longestTitle))
                .containsExactly(1);
        assertThat(fixture.selectValues("SELECT id FROM sorted WHERE shelf = 1 AND title > 'n'"))
                .containsExactly(3);
        assertThat(fixture.selectValues("SELECT id FROM sorted WHERE shelf = 2"))
                .containsExactly(4);
    }

    @Test
    void refusesOnlyScansIfThePartitionKeyIsTooLong() {
        createView("(title, shelf), id");

        fixture.assertInvalid("SELECT id FROM sorted", REFUSAL);
        assertThat(fixture.selectValues("SELECT id FROM sorted WHERE title = 'z' AND shelf = 1"))
                .containsExactly(3);
    }

    @Test
    void followsTheRowUntilItsValueExpires() {
        createView("shelf, title, id");
        fixture.executeQuery("UPDATE books SET shelf = 2, pages = 5 WHERE id = 2");
        assertThat(fixture.selectValues("SELECT id FROM sorted WHERE shelf = 1"))
                .containsExactly(1, 3);
        fixture.assertInvalid("SELECT id FROM sorted WHERE shelf = 2", REFUSAL);

        fixture.database.advanceTime(Duration.ofSeconds(10));

        assertThat(fixture.selectValues("SELECT id FROM sorted")).containsExactlyInAnyOrder(1, 3, 4);
    }

    private void createView(String primaryKey) {
        fixture.executeQuery("CREATE MATERIALIZED VIEW sorted AS SELECT * FROM books"
                + " WHERE shelf IS NOT NULL AND title IS NOT NULL PRIMARY KEY (" + primaryKey + ")");
    }
}
