package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RequestException;
import io.rangeview.schema.Values;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements on a coordinator whose metadata lacks an acknowledged schema change. */
class MissedSchemaChangeTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE size (width int)",
            "CREATE TABLE books (id int PRIMARY KEY, title text, loans list<int>, size frozen<size>)"
                    + " WITH default_time_to_live = 5");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO books (id, title) VALUES (1, 'a')",
                "INSERT INTO books (id, title) VALUES (1, 'a') IF NOT EXISTS",
                "UPDATE books SET title = 'a' WHERE id IN (1, 2)",
                "BEGIN BATCH UPDATE books SET title = 'a' WHERE id IN (1, 2) APPLY BATCH",
                "BEGIN UNLOGGED BATCH UPDATE books SET title = 'a' WHERE id IN (1, 2) APPLY BATCH"
            })
    void writesWithTheCurrentColumnAndDefaultTtl(String write) {
        executeOnOtherNode(
                "ALTER TABLE books DROP title",
                "ALTER TABLE books ADD title text",
                "ALTER TABLE books WITH default_time_to_live = 0");

        fixture.executeQuery(write);

        fixture.database.advanceTime(Duration.ofSeconds(10));
        assertThat(fixture.selectValues("SELECT title FROM books WHERE id = 1")).containsExactly("a");
    }

    @Test
    void datesADroppedColumnByTheClusterTime() {
        fixture.database.clusterTime = QueryFixture.NOW.plus(Duration.ofHours(1));

        fixture.executeQuery("ALTER TABLE books DROP title");

        var table = fixture.database.getMetadata().schema().tables().getFirst();
        assertThat(table.droppedColumns().get("title").droppedAtMillis() * 1000)
                .isEqualTo(fixture.database.findClusterTimeMicros().orElseThrow());
    }

    @Test
    void writesWithTheCurrentDefaultTtl() {
        executeOnOtherNode("ALTER TABLE books WITH default_time_to_live = 50");

        fixture.executeQuery("INSERT INTO books (id, title) VALUES (1, 'a')");

        assertThat(fixture.selectValues("SELECT ttl(title) FROM books")).containsExactly(50);
    }

    @Test
    void readsTheCurrentColumnsAndFields() {
        executeOnOtherNode("ALTER TYPE size ADD height int", "INSERT INTO books (id, size) VALUES (1, {height: 2})");
        assertThat(fixture.selectValues("SELECT toJson(size) FROM books"))
                .containsExactly("{\"width\": null, \"height\": 2}");

        executeOnOtherNode("ALTER TABLE books DROP (size, loans, title)", "ALTER TABLE books ADD pages int");
        assertThat(fixture.selectRows("SELECT * FROM books")).containsExactly(createRow(1, null));
    }

    @Test
    void refusesAWriteWhileTheSchemaCannotBeRefreshed() {
        executeOnOtherNode("ALTER TABLE books ADD pages int");
        fixture.database.isMetadataGroupDown = true;

        assertRefused(() -> fixture.executeQuery("DELETE FROM books WHERE id = 1"), Kind.UNAVAILABLE, "altered");
    }

    @Test
    void doesNotRepeatAStatementThatSomeRangesAppliedBeforeTheTableWasAltered() {
        fixture.database.failureRule = request -> request instanceof PartitionWrite write
                        && Values.decodeInteger(write.partitionKey().getFirst()) == 2
                ? RequestException.Kind.STALE_SCHEMA
                : null;

        assertRefused(
                () -> fixture.executeQuery("UPDATE books SET loans = loans + [7] WHERE id IN (1, 2)"),
                Kind.WRITE_TIMEOUT,
                "confirmed in 1 of 2");

        assertThat(fixture.selectValues("SELECT loans FROM books")).containsExactly(List.of(7));
    }

    @Test
    void timeoutNamesThePartitionsThatWereNotSent() {
        fixture.database.failureRule = _ -> RequestException.Kind.TIMEOUT;
        String ids = IntStream.range(0, 400).mapToObj(Integer::toString).collect(Collectors.joining(", "));

        assertRefused(
                () -> fixture.executeQuery("DELETE FROM books WHERE id IN (" + ids + ")"),
                Kind.WRITE_TIMEOUT,
                "confirmed in 0 of 400 partitions, and 272 were not sent and never will be");
    }

    @Test
    void waitsForAllRangesWhenAnAlterationIsRetried() {
        fixture.executeQuery("ALTER TABLE books ADD IF NOT EXISTS title text");

        assertThat(fixture.database.schemaBarrierCount).isOne();
    }

    @Test
    void waitsForAllRangesWhenAPlainCreationOfADroppedNameIsRetried() {
        String creation = "CREATE TABLE books (id int PRIMARY KEY)";
        fixture.executeQuery("DROP TABLE books");
        fixture.executeQuery(creation);
        fixture.executeQuery("CREATE TABLE IF NOT EXISTS books (id int PRIMARY KEY)");
        assertThat(fixture.database.schemaBarrierCount).isOne();

        assertRefused(() -> fixture.executeQuery(creation), Kind.ALREADY_EXISTS, "already exists");

        assertThat(fixture.database.schemaBarrierCount)
                .as("barriers before AlreadyExists")
                .isEqualTo(2);
    }

    private void executeOnOtherNode(String... statements) {
        ClusterMetadata oldMetadata = fixture.database.getMetadata();
        List.of(statements).forEach(fixture::executeQuery);
        fixture.database.setLocalMetadata(oldMetadata);
    }
}
