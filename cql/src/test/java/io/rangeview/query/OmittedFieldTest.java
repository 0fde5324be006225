package io.rangeview.query;

import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.schema.Values;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Equal values of tuples and user types, with and without null fields at their end. */
class OmittedFieldTest {
    private static final String CREATE_TABLE = "CREATE TABLE shelves (spot tuple<int, int> PRIMARY KEY, count int)";

    @Test
    void viewHasOnePartitionForValuesFromBeforeAndAfterAnAddedField() {
        QueryFixture fixture = new QueryFixture(
                "CREATE TYPE spot (aisle int)",
                "CREATE TABLE books (id int PRIMARY KEY, spots frozen<map<int, spot>>)",
                "INSERT INTO books (id, spots) VALUES (1, {1: {aisle: 7}})",
                "ALTER TYPE spot ADD shelf int",
                "INSERT INTO books (id, spots) VALUES (2, {1: {aisle: 7}})",
                "CREATE MATERIALIZED VIEW placed AS SELECT * FROM books WHERE spots IS NOT NULL PRIMARY KEY (spots, id)");

        assertThat(fixture.selectValues("SELECT id FROM placed WHERE spots = {1: {aisle: 7}}"))
                .containsExactly(1, 2);
        assertThat(fixture.selectValues("SELECT count(*) FROM placed GROUP BY spots"))
                .containsExactly(2L);
        assertThat(fixture.selectValues("SELECT token(spots) FROM placed").stream()
                        .distinct())
                .hasSize(1);
        assertThat(fixture.selectAllPages("SELECT id FROM placed WHERE id > 0 ALLOW FILTERING", 1))
                .containsExactly(createRow(1), createRow(2));
    }

    @Test
    void elementsClusteringAndComparisonsIgnoreAnAddedField() {
        QueryFixture fixture = new QueryFixture(
                "CREATE TYPE spot (aisle int)",
                "CREATE TABLE books (id int, home frozen<spot>, last frozen<spot>, seen set<frozen<spot>>,"
                        + " counts map<frozen<spot>, int>, route list<frozen<spot>>, PRIMARY KEY (id, home))",
                "INSERT INTO books (id, home, last, seen, counts, route)"
                        + " VALUES (1, {aisle: 7}, {aisle: 7}, {{aisle: 7}}, {{aisle: 7}: 1}, [{aisle: 7}])",
                "ALTER TYPE spot ADD shelf int",
                "UPDATE books SET seen += {{aisle: 7}}, counts[{aisle: 7}] = 2, route -= [{aisle: 7}]"
                        + " WHERE id = 1 AND home = {aisle: 7} IF last = {aisle: 7} AND seen = {{aisle: 7}}");

        assertThat(fixture.selectRows("SELECT collection_count(seen), map_values(counts), toJson(route) FROM books"
                        + " WHERE last = {aisle: 7} AND seen CONTAINS {aisle: 7} ALLOW FILTERING"))
                .containsExactly(createRow(1, List.of(2), "null"));
    }

    @Test
    void baseTableHasOnePartitionForEachEncoding() {
        QueryFixture fixture =
                new QueryFixture(CREATE_TABLE, "INSERT INTO shelves (spot, count) VALUES ((1, null), 1)");

        fixture.executePrepared(
                fixture.prepareStatement("UPDATE shelves SET count = 2 WHERE spot = ?"),
                Values.encodeFields(List.of(Values.encodeInt(1))));

        assertThat(fixture.selectValues("SELECT count FROM shelves")).containsExactly(2);
        assertThat(fixture.selectValues("SELECT count FROM shelves WHERE spot IN ((1), (1, null))"))
                .containsExactly(2);
    }

    @Test
    void tableOfFormat1RefusesAnAmbiguousKeyUntilItIsTruncated() {
        QueryFixture fixture = new QueryFixture(CREATE_TABLE);
        fixture.waitForResult(fixture.database.changeSchema(
                schema -> schema.withTables(List.of(fixture.getTable("shelves").withFormatVersion(1)))));

        fixture.executeQuery("INSERT INTO shelves (spot, count) VALUES ((null, 1), 1)");
        fixture.assertInvalid("SELECT * FROM shelves WHERE spot = (1)", "ends in a null field");
        fixture.assertInvalid("DELETE FROM shelves WHERE spot = (1, null)", "ends in a null field");

        fixture.executeQuery("TRUNCATE shelves");
        assertThat(fixture.selectRows("SELECT * FROM shelves WHERE spot = (1)")).isEmpty();
    }
}
