package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Values that compare equal although their bytes differ, such as the decimals 1.0 and 1.00. */
final class EquivalentValueTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE tariffs (price decimal PRIMARY KEY, depot int, number int, discounts set<decimal>)",
            "INSERT INTO tariffs (price, depot, number) VALUES (0.5, 1, 0)",
            "INSERT INTO tariffs (price, depot, number) VALUES (1.0, 1, 1)",
            "INSERT INTO tariffs (price, depot, number) VALUES (1.00, 1, 2)",
            "INSERT INTO tariffs (price, depot, number) VALUES (2.0, 1, 3)");

    @Test
    void filteredPagesOfAViewReturnEachRowOnce() {
        createView("price IS NOT NULL");
        String query = "SELECT number FROM by_depot WHERE depot = 1 AND number >= 0 LIMIT 10 ALLOW FILTERING";

        assertThat(fixture.selectAllPages(query, 2).stream().map(List::getFirst))
                .as("rows of all pages")
                .containsExactlyInAnyOrder(0, 1, 2, 3);
        String reversedQuery = "SELECT number FROM by_depot WHERE depot = 1 ORDER BY price DESC PER PARTITION LIMIT 9";
        assertThat(fixture.selectAllPages(reversedQuery, 1)).isEqualTo(fixture.selectRows(reversedQuery));
    }

    @Test
    void readOfAWholeViewKeyReturnsEachEquivalentRow() {
        createView("price IS NOT NULL");

        assertThat(fixture.selectValues("SELECT number FROM by_depot WHERE depot = 1 AND price = 2"))
                .containsExactly(3);
        assertThat(fixture.selectValues("SELECT number FROM by_depot WHERE depot = 1 AND price = 1.0"))
                .containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void viewFilterSelectsTheSamePartitionAsABaseRead() {
        createView("price = 1.0");

        assertThat(fixture.selectValues("SELECT number FROM tariffs WHERE price = 1.0"))
                .containsExactly(1);
        assertThat(fixture.selectValues("SELECT number FROM by_depot"))
                .as("view rows")
                .containsExactly(1);
    }

    @Test
    void addedElementKeepsItsBytesAfterAnEquivalentOneWasRemoved() {
        fixture.executeQuery("UPDATE tariffs SET discounts = discounts - {1.0} WHERE price = 2.0");
        fixture.executeQuery("UPDATE tariffs SET discounts = discounts + {1.00} WHERE price = 2.0");

        assertThat(fixture.selectValues("SELECT discounts FROM tariffs WHERE price = 2.0"))
                .as("stored set")
                .containsExactly(Set.of(new BigDecimal("1.00")));
    }

    @Test
    void viewFilterOnPartOfThePartitionKeySelectsTheSameRowsAsAFilteredRead() {
        fixture.executeQuery("CREATE TABLE fares (price decimal, zone int, PRIMARY KEY ((price, zone)))");
        fixture.executeQuery("INSERT INTO fares (price, zone) VALUES (1.00, 7)");
        fixture.executeQuery("CREATE MATERIALIZED VIEW by_zone AS SELECT * FROM fares"
                + " WHERE price = 1.0 AND zone IS NOT NULL PRIMARY KEY (zone, price)");

        assertThat(fixture.selectValues("SELECT zone FROM by_zone"))
                .containsExactly(7)
                .isEqualTo(fixture.selectValues("SELECT zone FROM fares WHERE price = 1.0 ALLOW FILTERING"));
    }

    @Test
    void addedElementReplacesTheBytesOfAnEquivalentOne() {
        fixture.executeQuery("UPDATE tariffs SET discounts = {0.5, 1.0, 2} WHERE price = 2.0");
        fixture.executeQuery("UPDATE tariffs SET discounts = discounts + {1.00} WHERE price = 2.0");

        assertThat(fixture.selectValues("SELECT toJson(discounts) FROM tariffs WHERE price = 2.0"))
                .containsExactly("[0.5, 1.00, 2]");
    }

    private void createView(String filter) {
        fixture.executeQuery("CREATE MATERIALIZED VIEW by_depot AS SELECT * FROM tariffs WHERE depot IS NOT NULL AND "
                + filter + " PRIMARY KEY (depot, price)");
    }
}
