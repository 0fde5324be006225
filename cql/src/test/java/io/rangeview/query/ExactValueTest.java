package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.bindValues;
import static io.rangeview.query.QueryFixture.createRow;
import static io.rangeview.query.api.QueryOptions.UNSET;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.ByteReader;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.Values;
import java.math.BigDecimal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A term keeps its meaning when it becomes a token, a key, an operand or a field. */
class ExactValueTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE route (stops list<int>, tags set<int>, scans map<int, int>)",
            "CREATE TYPE size (width int, height int, depth int)",
            "CREATE TABLE parcels (id text PRIMARY KEY, depot text, price decimal, route frozen<route>, size size)");

    @Test
    void scansTheWholeTableFromOrToTheTokenOfTheEmptyKey() {
        fixture.executeQuery("UPDATE parcels SET depot = 'a' WHERE id IN ('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h')");

        assertThat(fixture.selectValues("SELECT id FROM parcels WHERE token(id) > token('')"))
                .hasSize(8);
        assertThat(fixture.selectValues("SELECT id FROM parcels WHERE token(id) <= token('')"))
                .hasSize(8);
    }

    @Test
    void refusesTheTokenOfTheEmptyKeyAsABoundOfAView() {
        fixture.executeQuery("CREATE MATERIALIZED VIEW by_depot AS SELECT id FROM parcels"
                + " WHERE depot IS NOT NULL PRIMARY KEY (depot, id)");
        fixture.executeQuery("INSERT INTO parcels (id, depot) VALUES ('a', '')");

        fixture.assertInvalid("SELECT id FROM by_depot WHERE token(depot) > token('')", "ambiguous");
        assertThat(fixture.selectValues("SELECT token(depot) FROM by_depot WHERE token(depot) = token('')"))
                .containsExactly(0L);
    }

    @ParameterizedTest
    @CsvSource({"stops, []", "tags, {}", "scans, {}"})
    void distinguishesAnEmptyCollectionFieldFromNull(String field, String emptyValue) {
        fixture.executeQuery("INSERT INTO parcels (id, route) VALUES ('empty', {%s: %s})".formatted(field, emptyValue));
        fixture.executeQuery("INSERT INTO parcels (id, route) VALUES ('null', {%s: null})".formatted(field));

        assertThat(isConditionMet("empty", "route." + field + " = " + emptyValue))
                .isTrue();
        assertThat(isConditionMet("empty", "route." + field + " != " + emptyValue))
                .isFalse();
        assertThat(isConditionMet("null", "route." + field + " = " + emptyValue))
                .isFalse();
        assertThat(isConditionMet("null", "route." + field + " != " + emptyValue))
                .isTrue();
        assertThat(fixture.selectValues(
                        "SELECT id FROM parcels WHERE route.%s = %s ALLOW FILTERING".formatted(field, emptyValue)))
                .containsExactly("empty");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"(int) 1", "(bigint) 1", "CAST(1 AS int)", "(varint) (int) 1", "toUnixTimestamp((timestamp) 1)"})
    void findsAVarintKeyThatWasWrittenAsAFixedSizeInteger(String key) {
        fixture.executeQuery("CREATE TABLE numbers (id varint PRIMARY KEY, value int)");

        fixture.executeQuery("INSERT INTO numbers (id, value) VALUES (" + key + ", 7)");

        assertThat(fixture.selectValues("SELECT value FROM numbers WHERE id = 1"))
                .containsExactly(7);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE parcels SET size = {width: ?, height: ?} WHERE id = 'a'",
                "INSERT INTO parcels (id, size) VALUES ('a', {width: ?, height: ?})"
            })
    void keepsAFieldWhoseMarkerIsUnset(String write) {
        fixture.executeQuery("INSERT INTO parcels (id, size) VALUES ('a', {width: 1, height: 2, depth: 3})");

        fixture.executeQuery(write, bindValues(UNSET, Values.encodeInt(5)));

        assertThat(fixture.selectRows("SELECT size.width, size.height, size.depth FROM parcels"))
                .containsExactly(createRow(1, 5, null));
    }

    @Test
    void refusesAnUnsetFieldInACondition() {
        String write = "DELETE FROM parcels WHERE id = 'a' IF size = {width: ?}";

        assertRefused(() -> fixture.executeQuery(write, bindValues(UNSET)), Kind.INVALID, "unset value inside");
    }

    @Test
    void keepsEveryDigitOfALiteralThatADoubleCannotHold() {
        fixture.executeQuery("INSERT INTO parcels (id, price) VALUES ('a', 1.5)");

        assertThat(fixture.selectRows(
                        "SELECT price + 12345678901234567.89, CAST(1e-400 AS decimal), 1 + 0.1, 1 + NaN FROM parcels"))
                .containsExactly(
                        createRow(new BigDecimal("12345678901234569.39"), new BigDecimal("1e-400"), 1.1, Double.NaN));
    }

    @Test
    void resolvesAHintOfATypeThatNoColumnUses() {
        fixture.executeQuery("CREATE TYPE dock (number int)");
        fixture.executeQuery("CREATE MATERIALIZED VIEW docked AS SELECT id FROM parcels"
                + " WHERE depot = toJson((dock) {number: 1}) PRIMARY KEY (depot, id)");

        fixture.executeQuery("INSERT INTO parcels (id, depot) VALUES ('a', toJson((dock) {number: 1}))");

        assertThat(fixture.selectValues("SELECT id FROM docked WHERE depot = toJson((dock) {number: 1})"))
                .containsExactly("a");
    }

    @Test
    void keepsALongLiteralADoubleBesideADoubleAndAnUnsetVarintUnset() {
        fixture.executeQuery("CREATE TABLE numbers (id int PRIMARY KEY, real double, whole varint)");
        fixture.executeQuery("INSERT INTO numbers (id, real, whole) VALUES (1, abs(0.10000000000000001) * 0, 7)");

        fixture.executeQuery("UPDATE numbers SET whole = (int) ? WHERE id = 1", bindValues(UNSET));

        assertThat(fixture.selectRows("SELECT 0.10000000000000001 / real, CAST(whole AS int) FROM numbers"))
                .containsExactly(createRow(Double.POSITIVE_INFINITY, 7));
    }

    private boolean isConditionMet(String id, String condition) {
        fixture.executeQuery("DELETE depot FROM parcels WHERE id = '" + id + "'");
        var result = (QueryResult.Rows)
                fixture.executeQuery("UPDATE parcels SET depot = 'a' WHERE id = '" + id + "' IF " + condition);
        ByteReader appliedColumn = new ByteReader(result.chunks().getFirst());
        assertThat(appliedColumn.readInt()).isOne();
        boolean isApplied = appliedColumn.readBoolean();
        assertThat(fixture.selectValues("SELECT depot FROM parcels WHERE id = '" + id + "'")
                        .getFirst())
                .isEqualTo(isApplied ? "a" : null);
        return isApplied;
    }
}
