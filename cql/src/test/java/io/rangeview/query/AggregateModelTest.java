package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * After random writes with TTLs, each statement on an aggregate view returns what it does on a plain view that holds the totals, which the test computes from a
 * {@code SELECT} of the base rows.
 */
class AggregateModelTest {
    private static final List<String> FILTERS = List.of(
            "",
            " AND weight > 0",
            " AND tags CONTAINS 1",
            " AND holder IS NULL",
            " AND holder IS NULL AND tags IS NULL",
            " AND leg IN (0, 2) AND price IS NOT NULL");

    private static final List<String> QUERIES = List.of(
            "SELECT * FROM @",
            "SELECT JSON * FROM @",
            "SELECT * FROM @ LIMIT 3",
            "SELECT * FROM @ PER PARTITION LIMIT 2",
            "SELECT DISTINCT depot FROM @",
            "SELECT count(*) FROM @",
            "SELECT depot, sum(parcels), max(grams) FROM @ GROUP BY depot",
            "SELECT * FROM @ WHERE token(depot) > token(1)",
            "SELECT * FROM @ WHERE depot = 1",
            "SELECT * FROM @ WHERE depot = 1 AND status IS NULL ALLOW FILTERING",
            "SELECT * FROM @ WHERE depot = 1 AND status < 2",
            "SELECT * FROM @ WHERE depot = 1 AND status = 2",
            "SELECT * FROM @ WHERE depot = 1 ORDER BY status ASC",
            "SELECT * FROM @ WHERE depot = 2 ORDER BY status DESC",
            "SELECT * FROM @ WHERE depot = 0 AND status >= 1 AND status < 4 ORDER BY status DESC LIMIT 2",
            "SELECT * FROM @ WHERE depot = 0 AND status > 1 AND status <= 3",
            "SELECT * FROM @ WHERE depot IN (0, 2) AND status IN (0, 3, 4)",
            "SELECT status FROM @ WHERE parcels > 1 ALLOW FILTERING");

    private static final String COLUMNS = "depot, status, parcels, weighed, tagged, grams, bytes, cost";

    private final QueryFixture fixture = new QueryFixture("CREATE TABLE shipments (id int, leg int, depot int,"
            + " status int, weight int, size bigint, price decimal, tags set<int>, holder int, owner int static,"
            + " PRIMARY KEY (id, leg))");

    static LongStream listSeeds() {
        return LongStream.range(0, 48);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void viewEqualsTableOfTotals(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean isStatusNullable = seed / FILTERS.size() % 2 == 1;
        String filter = "depot IS NOT NULL" + (isStatusNullable ? "" : " AND status IS NOT NULL")
                + FILTERS.get((int) seed % FILTERS.size());
        String order = " WITH CLUSTERING ORDER BY (status " + (random.nextBoolean() ? "ASC" : "DESC") + ")";
        applyWrites(random, random.nextInt(2) * 80);
        fixture.executeQuery("CREATE MATERIALIZED VIEW totals AS SELECT count(*) AS parcels, count(weight) AS weighed,"
                + " count(tags) AS tagged, sum(weight) AS grams, sum(size) AS bytes, sum(price) AS cost FROM shipments"
                + " WHERE " + filter + " GROUP BY status, depot PRIMARY KEY (depot, status)" + order);
        // A table's key cannot be null, so a view without aggregates presents the expected rows.
        fixture.executeQuery("CREATE TABLE groups (depot int, number int, status int, parcels bigint, weighed bigint,"
                + " tagged bigint, grams bigint, bytes varint, cost decimal, PRIMARY KEY (depot, number))");
        fixture.executeQuery("CREATE MATERIALIZED VIEW expected AS SELECT * FROM groups"
                + (isStatusNullable ? "" : " WHERE status IS NOT NULL") + " PRIMARY KEY (depot, status, number)"
                + order);

        int groupCount = 0;
        for (int round = 0; round < 12; round++) {
            applyWrites(random, 30);
            fixture.database.advanceTime(Duration.ofSeconds(random.nextInt(4)));
            groupCount += storeExpectedTotals(filter);
            for (String query : QUERIES) {
                assertThat(fixture.selectAllPages(
                                query.replace("* FROM", COLUMNS + " FROM").replace("@", "totals"),
                                random.nextInt(1, 8)))
                        .as("%s in round %d", query, round)
                        .isEqualTo(fixture.selectRows(
                                query.replace("* FROM", COLUMNS + " FROM").replace("@", "expected")));
            }
            String sortedQuery = "SELECT status FROM @ WHERE depot IN (0, 1, 2) ORDER BY status DESC LIMIT 7";
            assertThat(fixture.selectRows(sortedQuery.replace("@", "totals")))
                    .isEqualTo(fixture.selectRows(sortedQuery.replace("@", "expected")));
        }
        assertThat(groupCount).isPositive();
    }

    private void applyWrites(SplittableRandom random, int count) {
        for (int index = 0; index < count; index++) {
            fixture.executeQuery(
                    random.nextInt(8) == 0
                            ? "BEGIN BATCH " + drawWrite(random) + "; " + drawWrite(random) + "; APPLY BATCH"
                            : drawWrite(random));
        }
    }

    private static String drawWrite(SplittableRandom random) {
        int id = random.nextInt(12);
        int leg = random.nextInt(4);
        String row = " WHERE id = " + id + " AND leg = " + leg;
        String ttl = " USING TTL " + (random.nextBoolean() ? 0 : random.nextInt(1, 20));
        String assignment = drawAssignment(random);
        return switch (random.nextInt(24)) {
            case 0 -> "DELETE FROM shipments" + row;
            case 1 -> "DELETE FROM shipments WHERE id = " + id + (leg == 0 ? "" : " AND leg >= " + leg);
            case 2 -> "UPDATE shipments" + ttl + " SET owner = 1 WHERE id = " + id;
            case 3, 4, 5, 6, 7, 8, 9, 10 ->
                "INSERT INTO shipments (id, leg, depot, status, weight, price) VALUES (%d, %d, %d, %d, %d, 0.5)%s"
                        .formatted(id, leg, random.nextInt(3), random.nextInt(5), random.nextInt(-2, 9), ttl);
            default -> "UPDATE shipments" + ttl + " SET " + assignment + row;
        };
    }

    private static String drawAssignment(SplittableRandom random) {
        return switch (random.nextInt(10)) {
            case 0 -> "depot = " + random.nextInt(3);
            case 1 -> "status = " + random.nextInt(5);
            case 2 -> "weight = " + random.nextInt();
            case 3 -> "size = " + random.nextLong();
            case 4 -> "price = " + BigDecimal.valueOf(random.nextInt(-999, 999), random.nextInt(-3, 5));
            case 5, 6 -> "tags += {" + random.nextInt(2) + "}";
            case 7 -> "holder = 1";
            default ->
                List.of("depot", "status", "weight", "price", "tags", "holder").get(random.nextInt(6)) + " = null";
        };
    }

    /** Returns the number of groups. */
    private int storeExpectedTotals(String filter) {
        fixture.executeQuery("DELETE FROM groups WHERE depot IN (0, 1, 2)");
        Map<List<Object>, List<List<Object>>> rowsByGroup = fixture
                .selectRows("SELECT depot, status, weight, size, price, toJson(tags) FROM shipments WHERE " + filter
                        + " ALLOW FILTERING")
                .stream()
                .collect(Collectors.groupingBy(row -> row.subList(0, 2)));
        rowsByGroup.forEach((group, rows) -> {
            List<Object> values = new ArrayList<>(group);
            values.add(rows.size());
            values.add(rows.stream().filter(row -> row.get(2) != null).count());
            values.add(rows.stream().filter(row -> !"null".equals(row.get(5))).count());
            values.add(sumColumn(rows, 2));
            values.add(sumColumn(rows, 3));
            values.add(sumColumn(rows, 4));
            fixture.executeQuery("INSERT INTO groups (number, " + COLUMNS + ") VALUES ("
                    + Objects.requireNonNullElse(group.get(1), -1) + ", "
                    + values.stream().map(String::valueOf).collect(Collectors.joining(", ")) + ")");
        });
        return rowsByGroup.size();
    }

    private static String sumColumn(List<List<Object>> rows, int index) {
        return rows.stream()
                .map(row -> row.get(index))
                .filter(Objects::nonNull)
                .map(value -> new BigDecimal(value.toString()))
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .stripTrailingZeros()
                .toPlainString();
    }
}
