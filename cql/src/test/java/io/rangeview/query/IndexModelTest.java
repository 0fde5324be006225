package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Applies the same random writes to a table with indexes and to one without, and compares random queries, read in small pages. */
class IndexModelTest {
    private static final List<String> INDEX_TARGETS = List.of(
            "q",
            "c",
            "d",
            "v",
            "s",
            "tags",
            "items",
            "keys(m)",
            "values(m)",
            "entries(m)",
            "full(f)",
            "labels",
            "amount");

    /** Each # is a random small number. */
    private static final List<String> ROW_UPDATES = List.of(
            "v = #",
            "v = null",
            "tags = tags + {#, #}",
            "tags = tags - {#}",
            "tags = {#}",
            "items = items + [#, #]",
            "items = items - [#]",
            "m[#] = #",
            "m = m - {#}",
            "m = {#: #, #: #}",
            "f = [#]",
            "f = []",
            "amount = #.0",
            "amount = #.00");

    private static final List<String> OTHER_WRITES = List.of(
            "INSERT INTO @ (p, q, c, d) VALUES (#, #, #, #)",
            "INSERT INTO @ (p, q, c, d, v, tags) VALUES (#, #, #, #, #, {#}) USING TTL 1#",
            "UPDATE @ SET s = #, labels = labels + {#} WHERE p = # AND q = #",
            "UPDATE @ USING TTL 1# SET s = # WHERE p = 1# AND q = #",
            "UPDATE @ SET s = null, labels = labels - {#} WHERE p = # AND q = #",
            "DELETE FROM @ WHERE p = # AND q = # AND c = # AND d > #");

    private static final List<List<String>> RESTRICTIONS_BY_COLUMN = List.of(
            List.of("p = #"),
            List.of("q = #", "q IN (#, #)"),
            List.of("c = #", "c > #", "(c) = (#)"),
            List.of("d = #", "d IN (#, #)"),
            List.of("v = #", "v IN (#, #)", "v < #", "v IN ()"),
            List.of("s = #"),
            List.of("tags CONTAINS #", "tags CONTAINS # AND tags CONTAINS #"),
            List.of("items CONTAINS #", "items[0] = #"),
            List.of("m CONTAINS #", "m CONTAINS KEY #", "m[#] = #"),
            List.of("f = [#]", "f = []", "f CONTAINS #"),
            List.of("labels CONTAINS #"),
            List.of("amount = #"),
            List.of("token(p, q) > #000000000000000000", "token(p, q) <= token(#, #)"));

    private static final List<String> QUERIES = List.of(
            "SELECT * FROM @ WHERE %s",
            "SELECT p, q, c, d, ttl(v) FROM @ WHERE %s LIMIT 1#",
            "SELECT p, q, c, d FROM @ WHERE %s PER PARTITION LIMIT 2",
            "SELECT p, q, c, count(*) FROM @ WHERE %s GROUP BY p, q, c",
            "SELECT count(*), sum(v) FROM @ WHERE %s");

    private final Random random = new Random(1);
    private final QueryFixture fixture = new QueryFixture();

    @Test
    void indexedQueriesEqualFilteredScans() {
        executeOnBothTables("""
                CREATE TABLE @ (p int, q int, c int, d int, v int, s int STATIC, labels set<int> STATIC, tags set<int>, items list<int>,
                    m map<int, int>, f frozen<list<int>>, amount decimal, PRIMARY KEY ((p, q), c, d)) WITH CLUSTERING ORDER BY (c DESC)""");
        INDEX_TARGETS.forEach(target -> fixture.executeQuery("CREATE INDEX ON indexed (" + target + ")"));
        int nonEmptyCount = 0;
        for (int iteration = 0; iteration < 1200; iteration++) {
            writeRandomRow();
            fixture.database.maxRowsPerRead = random.nextInt(1, 30);
            String query = fillNumbers(pickElement(QUERIES).formatted(createRestrictions())) + " ALLOW FILTERING";

            List<List<Object>> expectedRows = fixture.selectRows(query.replace("@", "plain"));
            assertThat(fixture.selectAllPages(query.replace("@", "indexed"), random.nextInt(3, 40)))
                    .as(query)
                    .isEqualTo(expectedRows);
            nonEmptyCount += expectedRows.isEmpty() ? 0 : 1;
        }
        assertThat(nonEmptyCount).isGreaterThan(800);
        assertThat(fixture.database.reads)
                .filteredOn(read -> !read.subranges().isEmpty())
                .hasSizeGreaterThan(3000);
        assertThat(fixture.database.getSnapshotCount()).isZero();
    }

    private void writeRandomRow() {
        String ttl = random.nextInt(5) == 0 ? "USING TTL 1# " : "";
        executeOnBothTables(fillNumbers(
                random.nextInt(4) == 0
                        ? pickElement(OTHER_WRITES)
                        : "UPDATE @ " + ttl + "SET " + pickElement(ROW_UPDATES)
                                + " WHERE p = # AND q = # AND c = # AND d = #"));
        fixture.database.advanceTime(Duration.ofSeconds(random.nextInt(4) / 3));
    }

    private String createRestrictions() {
        return random.ints(random.nextInt(1, 3), 0, RESTRICTIONS_BY_COLUMN.size())
                .distinct()
                .mapToObj(column -> pickElement(RESTRICTIONS_BY_COLUMN.get(column)))
                .collect(Collectors.joining(" AND "));
    }

    private void executeOnBothTables(String statement) {
        fixture.executeQuery(statement.replace("@", "plain"));
        fixture.executeQuery(statement.replace("@", "indexed"));
    }

    private String fillNumbers(String template) {
        return Pattern.compile("#").matcher(template).replaceAll(_ -> String.valueOf(random.nextInt(4)));
    }

    private String pickElement(List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
