package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.Json;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Values of zero bytes in types that have no empty value of their own, as gocql binds for an unset time. */
class ZeroLengthValueTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE loads (id int, due timestamp, done timestamp, weight int, stops list<int>,"
                    + " costs map<int, int>, span tuple<int, int>, PRIMARY KEY (id, due))",
            "INSERT INTO loads (id, due, done, weight) VALUES (1, -5, 7, 8)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            bigint    | -9223372036854775808
            boolean   | false
            decimal   | -1e100
            double    | -Infinity
            float     | -Infinity
            inet      | '0.0.0.0'
            int       | -2147483648
            timestamp | -9223372036854775808
            timeuuid  | 00000000-0000-1000-8080-808080808080
            uuid      | 00000000-0000-0000-0000-000000000000
            varint    | -99999999999999999999999
            """)
    void storesValueAndSortsItBeforeLowestValueInView(String type, String lowestValue) {
        fixture.executeQuery("CREATE TABLE t (p int, id int, v " + type + ", PRIMARY KEY (p, id))");
        fixture.executeQuery(
                "CREATE MATERIALIZED VIEW by_v AS SELECT * FROM t WHERE v IS NOT NULL PRIMARY KEY (p, v, id)");
        fixture.executeQuery("INSERT INTO t (p, id, v) VALUES (0, 1, " + lowestValue + ")");
        fixture.executePrepared(fixture.prepareStatement("INSERT INTO t (p, id, v) VALUES (0, 2, ?)"), new byte[0]);
        Object json = fixture.selectValues("SELECT JSON * FROM t WHERE p = 0 AND id = 2")
                .getFirst();
        fixture.executeQuery("INSERT INTO t JSON '" + json.toString().replace('2', '3') + "'");

        assertThat(fixture.selectValues("SELECT " + type + "AsBlob(v) FROM t WHERE p = 0 AND id > 1"))
                .containsExactly(ByteBuffer.allocate(0), ByteBuffer.allocate(0));
        assertThat(fixture.selectAllPages("SELECT id FROM by_v WHERE p = 0", 1)).hasToString("[[2], [3], [1]]");
        assertThat(fixture.selectValues("SELECT id FROM by_v WHERE p = 0 AND v = " + lowestValue))
                .containsExactly(1);
        assertThat(fixture.selectValues("SELECT id FROM t WHERE v < " + lowestValue + " ALLOW FILTERING"))
                .containsExactly(2, 3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            weight + 1, -weight, abs(weight), cast(weight AS text) | [null, null, null, null]
            toDate(due), due + 1d, minTimeuuid(due), toJson(due)   | [null, null, null, null]
            count(weight), sum(weight), avg(weight), max(weight)   | [2, 8, 8, 8]
            collection_avg(stops), toJson(stops), stops[weight]    | [4, ["", 4], null]
            costs[weight], toJson(costs[..weight])                 | [3, {"": 3}]
            """)
    void computesSelectors(String selectors, String expectedRow) {
        fixture.executeQuery("INSERT INTO loads (id, due, weight, stops, costs)"
                + " VALUES (1, '', blobAsInt(0x), [blobAsInt(0x), 4], {0: 2, blobAsInt(0x): 3})");

        assertThat(fixture.selectRows("SELECT " + selectors + " FROM loads").getFirst())
                .hasToString(expectedRow);
    }

    @Test
    void tellsValueFromNullInCondition() {
        String update = "UPDATE loads SET done = '' WHERE id = 1 AND due = -5";
        fixture.executeQuery(update);

        assertThat(fixture.selectValues(update + " IF done = null")).containsExactly(false);
        assertThat(fixture.selectValues(update + " IF done = ''")).containsExactly(true);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM loads LIMIT ?                                            | positive number
            SELECT * FROM loads WHERE token(id) > ?                                | zero-length
            DELETE FROM loads USING TIMESTAMP ? WHERE id = 1                       | zero-length
            UPDATE loads SET stops[?] = 1 WHERE id = 1 AND due = 1                 | zero-length
            UPDATE loads SET weight = 1 WHERE id = 1 AND due = 1 IF stops[?] = 1   | zero-length
            INSERT INTO loads (id, due) VALUES (?, 1)                              | empty
            """)
    void refusesValueWhereItHasNoMeaning(String text, String expectedText) {
        PreparedStatement statement = fixture.prepareStatement(text);

        assertRefused(() -> fixture.executePrepared(statement, new byte[0]), QueryException.Kind.INVALID, expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            loads (id, due) VALUES (1, '')                               | clustering column due
            loads (id, due, done) VALUES (1, 1, '')                      | view library.by_done
            loads (id, due, span) VALUES (1, 1, (1, blobAsInt(0x)))      | view library.by_done
            docks (depot, dock) VALUES (1, blobAsInt(0x))                | view library.by_depot
            """)
    void refusesValueInClusteringColumnOfReleasedSchema(String insert, String expectedText) {
        fixture.executeQuery("CREATE MATERIALIZED VIEW by_done AS SELECT * FROM loads"
                + " WHERE done IS NOT NULL AND span IS NOT NULL PRIMARY KEY (id, done, span, due)");
        fixture.executeQuery("CREATE TABLE docks (depot int, dock int, PRIMARY KEY ((depot, dock)))");
        fixture.executeQuery("CREATE MATERIALIZED VIEW by_depot AS SELECT * FROM docks PRIMARY KEY (depot, dock)");
        fixture.waitForResult(fixture.database.changeSchema(ZeroLengthValueTest::removeKeyEncodings));

        fixture.assertInvalid("INSERT INTO " + insert, expectedText);
        fixture.executeQuery("UPDATE loads SET weight = blobAsInt(0x), span = (1, 2) WHERE id = 1 AND due = -5");
        assertThat(fixture.selectValues("SELECT count(weight) FROM by_done")).containsExactly(1L);
    }

    private static Schema removeKeyEncodings(Schema schema) {
        String json = Values.decodeText(Json.encode(schema)).replace(",\"key_encoding\":\"V2\"", "");
        return schema.withTables(
                Json.decode(Values.encodeText(json), Schema.class).tables());
    }
}
