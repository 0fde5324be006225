package io.rangeview.query;

import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.FeatureState;
import io.rangeview.codec.FeatureVersions;
import io.rangeview.schema.Schema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The statements on views with {@code GROUP BY}. */
class AggregateViewTest {
    private static final String TOTALS = "CREATE MATERIALIZED VIEW totals AS SELECT depot, status, count(*) AS parcels,"
            + " sum(weight) AS grams FROM shipments WHERE depot IS NOT NULL AND status IS NOT NULL"
            + " GROUP BY depot, status PRIMARY KEY (depot, status)";

    private final QueryFixture fixture = new QueryFixture("CREATE TABLE shipments (id int, leg int, depot text,"
            + " status text, weight int, tiny tinyint, big bigint, huge varint, price decimal, ratio double,"
            + " tags set<int>, owner int static, PRIMARY KEY (id, leg))");

    @Test
    void followsInsertsMovesAndDeletes() {
        insertRow(1, "oslo", "new", 10);
        fixture.executeQuery(TOTALS);
        insertRow(2, "oslo", "new", 5);
        insertRow(3, "oslo", "sent", null);
        assertThat(selectTotals())
                .containsExactly(createRow("oslo", "new", 15L, 2L), createRow("oslo", "sent", 0L, 1L));

        fixture.executeQuery("UPDATE shipments SET status = 'sent' WHERE id = 1 AND leg = 0");
        fixture.executeQuery("DELETE FROM shipments WHERE id = 2");
        assertThat(selectTotals()).containsExactly(createRow("oslo", "sent", 10L, 2L));

        fixture.executeQuery("DELETE status FROM shipments WHERE id IN (1, 3) AND leg = 0");
        assertThat(selectTotals()).isEmpty();
    }

    @Test
    void widensSumsAndIgnoresZeroLengthValues() {
        createView(
                "sum(tiny) AS a, sum(weight) AS b, sum(big) AS c, sum(huge) AS d, sum(price) AS e, count(weight) AS f");
        for (int id = 0; id < 3; id++) {
            fixture.executeQuery("INSERT INTO shipments (id, leg, depot, tiny, weight, big, huge, price) VALUES (" + id
                    + ", 0, 'oslo', 127, 2147483647, -9223372036854775808, 99999999999999999999, 0.10)");
        }
        fixture.executeQuery("INSERT INTO shipments (id, leg, depot, weight, big, huge, price) VALUES (3, 0, 'oslo',"
                + " blobAsInt(0x), blobAsBigint(0x), blobAsVarint(0x), blobAsDecimal(0x))");

        assertThat(fixture.selectRows("SELECT a, b, c, d, e, f FROM grouped"))
                .containsExactly(createRow(
                        381L,
                        3L * Integer.MAX_VALUE,
                        new BigInteger("-27670116110564327424"),
                        new BigInteger("299999999999999999997"),
                        new BigDecimal("0.3"),
                        4L));
    }

    @Test
    void decimalSumKeepsNoScaleOfRemovedValue() {
        createView("sum(price) AS total");
        fixture.executeQuery("INSERT INTO shipments (id, leg, depot, price) VALUES (1, 0, 'oslo', 1e2)");
        fixture.executeQuery("INSERT INTO shipments (id, leg, depot, price) VALUES (2, 0, 'oslo', 0.0001)");
        fixture.executeQuery("DELETE price FROM shipments WHERE id = 2 AND leg = 0");

        assertThat(fixture.selectValues("SELECT total FROM grouped")).containsExactly(new BigDecimal("100"));
    }

    @Test
    void countsEachExpiryAtItsSecond() {
        fixture.executeQuery(TOTALS);
        insertRow(1, "oslo", "new", 1);
        fixture.executeQuery("UPDATE shipments USING TTL 5 SET weight = 2 WHERE id = 1 AND leg = 0");
        for (int id = 10; id < 50; id++) {
            fixture.executeQuery("INSERT INTO shipments (id, leg, depot, status, weight) VALUES (" + id
                    + ", 0, 'oslo', 'lost', 100) USING TTL " + id);
        }

        fixture.database.advanceTime(Duration.ofSeconds(4));
        assertThat(selectTotals())
                .containsExactly(createRow("oslo", "lost", 4000L, 40L), createRow("oslo", "new", 2L, 1L));
        fixture.database.advanceTime(Duration.ofSeconds(7));
        assertThat(fixture.selectRows("SELECT * FROM totals WHERE depot = 'oslo' ORDER BY status DESC"))
                .containsExactly(createRow("oslo", "new", 0L, 1L), createRow("oslo", "lost", 3800L, 38L));
        fixture.database.advanceTime(Duration.ofSeconds(38));
        assertThat(selectTotals()).containsExactly(createRow("oslo", "new", 0L, 1L));
    }

    @Test
    void expiryMovesRowToTheNullGroup() {
        fixture.executeQuery(TOTALS.replace(" AND status IS NOT NULL", ""));
        insertRow(1, "oslo", "new", 1);
        insertRow(2, "oslo", "new", 2);
        fixture.executeQuery("UPDATE shipments USING TTL 5 SET status = 'held' WHERE id = 2 AND leg = 0");
        assertThat(fixture.selectValues("SELECT status FROM totals")).containsExactly("held", "new");

        fixture.database.advanceTime(Duration.ofSeconds(5));

        assertThat(selectTotals()).containsExactly(createRow("oslo", null, 2L, 1L), createRow("oslo", "new", 1L, 1L));
        assertThat(fixture.selectValues("SELECT grams FROM totals WHERE depot = 'oslo' AND status IS NULL"))
                .containsExactly(2L);
    }

    @Test
    void staticCellsAreNoRow() {
        fixture.executeQuery("CREATE MATERIALIZED VIEW legs AS SELECT count(*) AS legs FROM shipments GROUP BY id"
                + " PRIMARY KEY (id)");
        fixture.executeQuery("UPDATE shipments SET owner = 1 WHERE id IN (1, 2)");
        insertRow(2, "oslo", "new", 1);

        assertThat(fixture.selectRows("SELECT * FROM legs")).containsExactly(createRow(2, 1L));
    }

    @Test
    void groupsValuesThatAreEqualInOrder() {
        fixture.executeQuery("CREATE MATERIALIZED VIEW prices AS SELECT count(*) AS parcels FROM shipments"
                + " WHERE depot IS NOT NULL AND price IS NOT NULL GROUP BY depot, price PRIMARY KEY (depot, price)");
        fixture.executeQuery("INSERT INTO shipments (id, leg, depot, price) VALUES (1, 0, 'oslo', 1.0)");
        fixture.executeQuery("INSERT INTO shipments (id, leg, depot, price) VALUES (2, 0, 'oslo', 1.00)");

        assertThat(fixture.selectValues("SELECT parcels FROM prices WHERE depot = 'oslo' AND price = 1"))
                .containsExactly(2L);
    }

    @Test
    void rowsHaveNoTtlOrWriteTime() {
        fixture.executeQuery(TOTALS);
        fixture.executeQuery("INSERT INTO shipments (id, leg, depot, status) VALUES (1, 0, 'oslo', 'new') USING TTL 9");

        assertThat(fixture.selectRows("SELECT ttl(parcels), row_ttl() FROM totals"))
                .containsExactly(createRow(null, null));
        fixture.assertInvalid("SELECT writetime(parcels) FROM totals", "WRITETIME on a view");
        fixture.assertInvalid("SELECT view_ttl('totals') FROM shipments", "has GROUP BY");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            sum(ratio) AS a           | depot        | floating-point sum
            sum(status) AS a          | depot        | not an integer type or decimal
            sum(owner) AS a           | depot        | static column owner
            count(owner) AS a         | depot        | static column owner
            sum(weight + 1) AS a      | depot        | takes one column
            sum(missing) AS a         | depot        | missing
            avg(weight) AS a          | depot        | select sum and count
            max(weight) AS a          | depot        | LIMIT 1
            ttl(weight) AS a          | depot        | only functions
            count(*)                  | depot        | count(*) AS total
            count(*) + 1 AS a         | depot        | can select only columns
            depot AS a                | depot        | without aliases
            count(*) AS depot         | depot        | more than once
            status, count(*) AS a     | depot        | status must be in GROUP BY
            *                         | depot        | cannot select *
            count(*) AS a             | status       | GROUP BY must list each column
            count(*) AS a             | depot, depot | GROUP BY must list each column
            count(*) AS a             | depot, id    | GROUP BY must list each column
            count(*) AS a             | token(id)    | group only by columns
            """)
    void refusesDefinition(String selectors, String groupBy, String expectedText) {
        fixture.assertInvalid(
                "CREATE MATERIALIZED VIEW grouped AS SELECT " + selectors
                        + " FROM shipments WHERE depot IS NOT NULL GROUP BY " + groupBy + " PRIMARY KEY (depot)",
                expectedText);
    }

    @Test
    void refusesMissingClausesAndUnsuitableOptions() {
        fixture.assertInvalid(TOTALS.replace("GROUP BY depot, status", ""), "needs GROUP BY");
        fixture.assertInvalid(TOTALS.replace("depot IS NOT NULL AND ", ""), "depot must be restricted");
        fixture.assertInvalid(TOTALS + " WITH large_cells = 'reference'", "stores no large cells");
        fixture.assertInvalid(TOTALS + " WITH buckets = 2", "cannot have buckets");
        fixture.executeQuery("CREATE TABLE visits (page int PRIMARY KEY, hits counter)");
        fixture.assertInvalid(
                "CREATE MATERIALIZED VIEW sums AS SELECT sum(hits) AS a FROM visits GROUP BY page PRIMARY KEY (page)",
                "counter table");
    }

    @Test
    void needsFeatureVersionEight() {
        fixture.executeQuery(TOTALS);
        Schema schema = fixture.database.getMetadata().schema();

        assertThat(FeatureState.createActive(FeatureVersions.CORRECTED_APPLY).findRefusal(schema))
                .contains("GROUP BY need feature version 8", "upgrade --finalize");
        assertThat(FeatureState.createActive(FeatureVersions.DATA_PATH).findRefusal(schema))
                .isNull();
    }

    @Test
    void refusesWritesBeyondTheLimits() {
        createView("sum(price) AS a, sum(huge) AS b");
        String update = "UPDATE shipments SET %s WHERE id = 1 AND leg = 0";

        fixture.assertInvalid(update.formatted("price = 1e-257"), "a scale from -256 to 256");
        fixture.assertInvalid(update.formatted("price = 1e2000000000"), "a scale from -256 to 256");
        fixture.assertInvalid(update.formatted("huge = " + "9".repeat(700)), "at most 256 bytes");
        fixture.assertInvalid(update.formatted("depot = '" + "x".repeat(4097) + "'"), "the limit is 4096");
        fixture.executeQuery(update.formatted("price = 1e-256, depot = '" + "x".repeat(4096) + "'"));
        assertThat(fixture.selectRows("SELECT depot, a FROM grouped"))
                .containsExactly(createRow("x".repeat(4096), new BigDecimal("1e-256")));
    }

    @Test
    void refusesOnlyTheGroupOfAnEarlierValueBeyondTheLimits() {
        fixture.executeQuery("INSERT INTO shipments (id, leg, depot, price) VALUES (1, 0, 'oslo', 1e2000000000)");
        fixture.executeQuery("INSERT INTO shipments (id, leg, depot, price) VALUES (2, 0, 'bergen', 1)");
        createView("sum(price) AS total");

        fixture.assertInvalid("SELECT * FROM grouped", "the group with depot = 'oslo' has a row from before the view");
        assertThat(fixture.selectValues("SELECT total FROM grouped WHERE depot = 'bergen'"))
                .containsExactly(BigDecimal.ONE);
        fixture.executeQuery("UPDATE shipments SET price = 2 WHERE id = 1 AND leg = 0");
        assertThat(fixture.selectValues("SELECT sum(total) FROM grouped")).containsExactly(new BigDecimal(3));
    }

    @Test
    void refusesEachReadThatAnEarlierOversizedKeyBelongsTo() {
        String longText = "x".repeat(30_000);
        insertRow(1, "oslo", "new", 1);
        insertRow(2, "oslo", longText, 1);
        insertRow(3, longText, "new", 1);
        fixture.executeQuery(TOTALS);

        fixture.assertInvalid("SELECT * FROM totals WHERE depot = 'oslo'", "beyond its limits");
        fixture.assertInvalid("SELECT * FROM totals WHERE depot = 'oslo' AND status = '" + longText + "'", "longer");
        fixture.assertInvalid("SELECT * FROM totals WHERE depot = '" + longText + "'", "longer");
        assertThat(fixture.selectRows("SELECT * FROM totals WHERE depot = 'oslo' AND status < 'x'"))
                .hasSize(1);
        fixture.executeQuery("DELETE FROM shipments WHERE id = 2");
        fixture.assertInvalid("SELECT * FROM totals", "beyond its limits");
        fixture.executeQuery("UPDATE shipments SET depot = 'oslo' WHERE id = 3 AND leg = 0");
        assertThat(selectTotals()).containsExactly(createRow("oslo", "new", 2L, 2L));
    }

    @Test
    void describesItsDefinition() {
        fixture.executeQuery(TOTALS + " WITH CLUSTERING ORDER BY (status DESC) AND max_staleness = '3s'");
        String definition = (String) fixture.selectRows("DESCRIBE MATERIALIZED VIEW totals")
                .getFirst()
                .getLast();

        assertThat(definition).isEqualTo("""
                CREATE MATERIALIZED VIEW library.totals AS
                    SELECT depot, status, count(*) AS parcels, sum(weight) AS grams
                    FROM library.shipments
                    WHERE depot IS NOT NULL AND status IS NOT NULL
                    GROUP BY depot, status
                    PRIMARY KEY (depot, status)
                    WITH CLUSTERING ORDER BY (status DESC)
                    AND max_staleness = '3s';""");
    }

    @Test
    void keepsItsColumnsThroughAlterTable() {
        fixture.executeQuery("CREATE MATERIALIZED VIEW legs AS SELECT sum(weight) AS tiny, count(id) AS parcels"
                + " FROM shipments GROUP BY leg PRIMARY KEY (leg)");
        insertRow(1, "oslo", "new", 7);

        fixture.assertInvalid("ALTER TABLE shipments DROP weight", "before view legs");
        fixture.assertInvalid("ALTER TABLE shipments RENAME leg TO parcels", "already exists in view");
        fixture.executeQuery("ALTER TABLE shipments DROP tiny");
        fixture.executeQuery("ALTER TABLE shipments ADD note text");
        fixture.executeQuery("ALTER TABLE shipments RENAME leg TO hop AND id TO parcels");

        assertThat(fixture.selectRows("SELECT hop, tiny, parcels FROM legs")).containsExactly(createRow(0, 7L, 1L));
        assertThat((String) fixture.selectRows("DESCRIBE legs").getFirst().getLast())
                .contains("SELECT hop, sum(weight) AS tiny, count(parcels) AS parcels", "GROUP BY hop");
    }

    @Test
    void truncateEmptiesIt() {
        fixture.executeQuery(TOTALS);
        insertRow(1, "oslo", "new", 7);
        fixture.executeQuery("TRUNCATE shipments");
        insertRow(2, "oslo", "new", 1);

        assertThat(selectTotals()).containsExactly(createRow("oslo", "new", 1L, 1L));
    }

    private void createView(String selectors) {
        fixture.executeQuery("CREATE MATERIALIZED VIEW grouped AS SELECT " + selectors
                + " FROM shipments WHERE depot IS NOT NULL GROUP BY depot PRIMARY KEY (depot)");
    }

    private void insertRow(int id, String depot, String status, Integer weight) {
        fixture.executeQuery("INSERT INTO shipments (id, leg, depot, status, weight) VALUES (%d, 0, '%s', '%s', %s)"
                .formatted(id, depot, status, weight));
    }

    private List<List<Object>> selectTotals() {
        return fixture.selectRows("SELECT * FROM totals");
    }
}
