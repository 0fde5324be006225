package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE t (id int PRIMARY KEY, small tinyint, price decimal, weight float, name text, due date, seen timestamp, stock map<int, int>, tags set<int>)",
            "INSERT INTO t (id, small, price, weight, name, due, seen, stock, tags) VALUES (3 + 4, 100, 1.50, -2.5, 'a', '2032-01-31', 0, {1: 10, 2: 20, 3: 35}, {1, 4})");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1 + id * 2 - 9 / 2 % 3         | int       | 14
            (1 + id) * -id                 | int       | -56
            small + small                  | tinyint   | -56
            small + 100                    | int       | 200
            id * 3000000000                | bigint    | 21000000000
            id / weight                    | float     | -2.8
            price / 4                      | decimal   | 0.375
            name + '!'                     | text      | "a!"
            due + 1mo                      | date      | "2032-02-29"
            seen - 1h30m                   | timestamp | "1969-12-31 22:30:00.000Z"
            cast(weight AS int)            | int       | -2
            cast(price AS text)            | text      | "1.50"
            cast(due AS timestamp)         | timestamp | "2032-01-31 00:00:00.000Z"
            cast(seen AS varint)           | varint    | 0
            cast((bigint) 86400000 AS date) | date     | "1970-01-02"
            (int) abs(-2) + (id) - 1       | int       | 8
            (text) (ascii) 'b'             | text      | "b"
            (varint) id                    | varint    | 7
            (blob) id                      | blob      | "0x00000007"
            (duration) P1D                 | duration  | "1d"
            (duration) 1ms2µs              | duration  | "1ms2us"
            map_values(stock)[1]           | int       | 20
            abs(weight)                    | float     | 2.5
            round((float) 3e9)             | float     | 3.0E9
            round((double) -1e19)          | double    | -1.0E19
            round((double) 1e21 / 4e20)    | double    | 3.0
            round((double) 1e21 / -4e20)   | double    | -2.0
            round((double) 1e21 / 1e4)     | double    | 1.0E17
            round(weight)                  | float     | -2.0
            round(price)                   | decimal   | 2
            stock[2]                       | int       | 20
            stock[2..]                     | map<int, int> | {"2": 20, "3": 35}
            tags[1..3]                     | set<int>  | [1]
            map_values(stock)              | list<int> | [10, 20, 35]
            collection_count(stock)        | int       | 3
            collection_avg(tags)           | int       | 2
            {id: [small]}                  | frozen<map<int, frozen<list<tinyint>>>> | {"7": [100]}
            """)
    void computesSelector(String selector, String expectedType, String expectedJson) {
        PreparedStatement statement = fixture.prepareStatement("SELECT " + selector + " FROM t");

        assertThat(statement.resultColumns().getFirst().type().getCqlName()).isEqualTo(expectedType);
        assertThat(fixture.selectValues("SELECT toJson(" + selector + ") FROM t"))
                .containsExactly(expectedJson);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ttl(tags)                        | [null, 10, 30]
            collection_min(ttl(tags))        | 10
            collection_max(ttl(tags))        | 30
            collection_sum(ttl(tags))        | 40
            collection_avg(ttl(tags))        | 20
            collection_count(ttl(tags))      | 3
            collection_max(ttl(size))        | null
            collection_avg(ttl(size))        | 0
            collection_min(writetime(size))  | 5
            {ttl(tags), ttl(size)}           | [[null, null], [null, 10, 30]]
            min(ttl(tags))                   | [null, 10, 30]
            max(ttl(tags))                   | [30]
            max(writetime(size))             | [null, 5]
            """)
    void computesSelectorOverListOfCellAttributesWithNulls(String selector, String expectedJson) {
        QueryFixture parcels = new QueryFixture(
                "CREATE TYPE size (width int, height int)",
                "CREATE TABLE parcels (depot int, id int, tags set<int>, size size, PRIMARY KEY (depot, id))",
                "INSERT INTO parcels (depot, id, tags, size) VALUES (0, 1, {1}, {height: 2}) USING TIMESTAMP 5",
                "INSERT INTO parcels (depot, id, size) VALUES (0, 2, {height: 2}) USING TIMESTAMP 4",
                "UPDATE parcels USING TTL 10 SET tags += {2} WHERE depot = 0 AND id = 1",
                "UPDATE parcels USING TTL 30 SET tags += {3} WHERE depot = 0 AND id IN (1, 2)");

        assertThat(parcels.selectValues("SELECT toJson(" + selector + ") FROM parcels LIMIT 1"))
                .containsExactly(expectedJson);
    }

    @Test
    void evaluatesLiteralNowAtEachExecution() {
        PreparedStatement update = fixture.prepareStatement("UPDATE t SET seen = 'NOW' WHERE id = 7");
        fixture.executePrepared(update);

        assertThat(fixture.selectValues("SELECT toUnixTimestamp(seen) FROM t"))
                .containsExactly(QueryFixture.NOW.toEpochMilli());
        fixture.database.isClockSynchronized = false;
        QueryFixture.assertRefused(
                () -> fixture.executePrepared(update), QueryException.Kind.UNAVAILABLE, "coordinator");
    }

    @Test
    void takesQualifiedUserTypeAsHint() {
        fixture.executeQuery("CREATE TYPE size (width int)");
        fixture.executeQuery("ALTER TABLE t ADD size size");
        fixture.executeQuery(
                "BEGIN BATCH UPDATE t SET size = (library.size) {width: (int) abs(-3)} WHERE id = (7) APPLY BATCH");

        assertThat(fixture.selectValues("SELECT (size.width) FROM t")).containsExactly(3);
    }

    @Test
    void computesLiteralsInTypeOfTheirColumn() {
        fixture.executeQuery("UPDATE t SET weight = 1 / 2, seen = '1970-01-02' - 1d + 1ms WHERE id = 7");

        assertThat(fixture.selectRows("SELECT weight, toUnixTimestamp(seen) FROM t"))
                .containsExactly(List.of(0.5f, 1L));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id / 0                              | divide by zero
            id + name                           | not defined between int and text
            due + 1h                            | whole number of days
            cast(name AS int)                   | cannot be cast
            cast(weight / 0 AS decimal)         | not a finite number
            cast((decimal) 1e999999999 AS varint) | scale
            price % (decimal) 1e-999999999      | scale
            map_keys(tags)                      | no overload
            fromJson(name)                      | type of its result is known
            []                                  | ambiguous
            """)
    void refusesSelector(String selector, String expectedText) {
        fixture.assertInvalid("SELECT " + selector + " FROM t", expectedText);
    }

    @Test
    void evaluatesAFunctionOperandInTheTypeOfItsColumn() {
        fixture.executeQuery("UPDATE t SET price = exp(1) * 100, weight = exp(1) * 100 WHERE id = 7");

        assertThat(fixture.selectRows("SELECT cast(price AS int), cast(weight AS int) FROM t")
                        .getFirst())
                .containsExactly(271, 271);
    }

    @Test
    void averagesAllDecimals() {
        fixture.executeQuery("CREATE TABLE prices (id int, day int, price decimal, PRIMARY KEY (id, day))");
        for (int day = 0; day < 100; day++) {
            fixture.executeQuery("INSERT INTO prices (id, day, price) VALUES (1, %d, %s)"
                    .formatted(day, day < 25 ? "10.0" : "10.4"));
        }

        assertThat(fixture.selectValues("SELECT toJson(avg(price)) FROM prices"))
                .containsExactly("10.3");
    }

    @Test
    void limitsSizeOfExpression() {
        fixture.assertInvalid("SELECT id" + " + 1".repeat(10_000) + " FROM t", "number of operators");
        fixture.assertInvalid("SELECT " + "- ".repeat(30_000) + "id FROM t", "nesting depth");
        fixture.assertInvalid("SELECT id" + ".a".repeat(30_000) + " FROM t", "nesting depth");
        fixture.assertInvalid("SELECT " + "(int) ".repeat(10_000) + "id FROM t", "nesting depth");
    }
}
