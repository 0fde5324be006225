package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.bindValues;
import static io.rangeview.query.api.QueryOptions.UNSET;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.schema.Values;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollectionWriteTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE size (width int, \"Unit\" text)",
            "CREATE TABLE books (id int PRIMARY KEY, pages int, loans list<int>, tags set<text>, stock map<text, int>,"
                    + " size size, editions frozen<list<set<int>>>, shelf tuple<int, text>)",
            "INSERT INTO books (id, loans, tags, stock, size) VALUES (1, [1, 2, 1], {'b', 'a', 'b'}, {'x': 1, 'y': 2}, {width: 3})");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            loans = [0] + loans, loans += [3]      | loans    | [0, 1, 2, 1, 3]
            loans = loans - [1]                    | loans    | [2]
            loans[1] = 9, loans[0] = null          | loans    | [9, 1]
            loans = [0] + loans, loans[1] = 9, loans += [5, 6], loans -= [1, 5] | loans | [0, 9, 2, 6]
            loans = []                             | loans    | null
            loans = loans + null                   | loans    | [1, 2, 1]
            tags = tags + {'c'}, tags -= {'a'}     | tags     | ["b", "c"]
            stock = stock + {'z': 1, 'a': 2, 'z': 3} | stock  | {"a": 2, "x": 1, "y": 2, "z": 3}
            stock = stock - {'x'}, stock['y'] = 5  | stock    | {"y": 5}
            size."Unit" = 'cm'                     | size.width | 3
            size = {"Unit": 'cm'}                  | size.width | null
            editions = [{2, 1}, {}]                | editions | [[1, 2], []]
            editions = []                          | editions | []
            shelf = (7)                            | shelf    | [7, null]
            """)
    void assignsValueOrParts(String assignments, String selector, String expectedJson) {
        fixture.executeQuery("UPDATE books SET " + assignments + " WHERE id = 1");

        assertThat(selectJson(selector)).isEqualTo(expectedJson);
    }

    @Test
    void deletesElementsAndFields() {
        fixture.executeQuery("DELETE loans[0], loans[1], tags['a'], stock['y'], size.width FROM books WHERE id = 1");

        assertThat(selectJson("(loans, tags, stock, size)")).isEqualTo("[[2], [\"b\"], {\"x\": 1}, null]");
    }

    @Test
    void refusesWholeValueBesideAnotherAssignmentOfItsColumn() {
        assertRefused(
                () -> fixture.executeQuery("UPDATE books SET loans += [2], loans = [1] WHERE id = 1"),
                QueryException.Kind.SYNTAX,
                "more than once");
        assertRefused(
                () -> fixture.executeQuery("UPDATE books SET pages = 1, pages = 2 WHERE id = 1"),
                QueryException.Kind.SYNTAX,
                "more than once");
    }

    @Test
    void keepsElementsOfSameTimestampAfterNullAssignmentButNotAfterDelete() {
        fixture.executeQuery(
                "BEGIN BATCH UPDATE books SET tags += {'c'}, loans += [5] WHERE id = 1; UPDATE books SET tags = null WHERE id = 1; DELETE loans FROM books WHERE id = 1 APPLY BATCH");

        assertThat(selectJson("(tags, loans)")).isEqualTo("[[\"c\"], null]");
    }

    @Test
    void sortsBoundSetsAtAnyDepth() {
        byte[] unsortedSet =
                Values.encodeElements(List.of(Values.encodeInt(2), Values.encodeInt(1), Values.encodeInt(2)));

        fixture.executeQuery(
                "UPDATE books SET editions = ? WHERE id = 1", bindValues(Values.encodeElements(List.of(unsortedSet))));

        assertThat(selectJson("editions")).isEqualTo("[[1, 2]]");
    }

    @Test
    void namesMarkersAsCassandraDoes() {
        PreparedStatement statement = fixture.prepareStatement(
                "UPDATE books USING TTL ? SET loans[?] = ?, stock = stock - ?, stock[?] = :count, size.width = ?, tags = {?} WHERE id = ?");

        assertThat(statement.variables())
                .extracting(variable -> variable.name() + " " + variable.type().getCqlName())
                .containsExactly(
                        "[ttl] int",
                        "idx(loans) int",
                        "value(loans) int",
                        "stock set<text>",
                        "key(stock) text",
                        "count int",
                        "size.width int",
                        "value(tags) text",
                        "id int");
    }

    @Test
    void ignoresUnsetValueButNotUnsetKeyOrElement() {
        String update = "UPDATE books SET stock[?] = ?, loans = loans + ? WHERE id = 1";

        fixture.executeQuery(update, bindValues(Values.encodeText("x"), UNSET, UNSET));

        assertThat(selectJson("(stock['x'], loans)")).isEqualTo("[1, [1, 2, 1]]");
        assertRefused(
                () -> fixture.executeQuery(update, bindValues(UNSET, UNSET, UNSET)),
                QueryException.Kind.INVALID,
                "unset value for the key");
        assertRefused(
                () -> fixture.executeQuery("UPDATE books SET loans = [?] WHERE id = 1", bindValues(UNSET)),
                QueryException.Kind.INVALID,
                "unset value inside");
    }

    @Test
    void ordersAndFindsRowsByFrozenKeys() {
        fixture.executeQuery(
                "CREATE TABLE shelves (room frozen<set<int>>, size frozen<size>, PRIMARY KEY (room, size)) WITH CLUSTERING ORDER BY (size DESC)");
        for (String size : List.of("{width: -1}", "{\"Unit\": 'm'}", "{width: 2, \"Unit\": 'm'}", "{width: 2}")) {
            fixture.executeQuery("INSERT INTO shelves (room, size) VALUES ({2, 1}, " + size + ")");
        }

        assertThat(
                        fixture.selectValues(
                                "SELECT toJson((size.width, size.\"Unit\")) FROM shelves WHERE room = {1, 2, 1} AND size <= {width: 2}"))
                .containsExactly("[2, null]", "[-1, null]", "[null, \"m\"]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            loans = [1, null]           | null value inside
            loans = {1}                 | got a set
            loans[3] = 1                | index
            tags['a'] = 'b'             | add or remove
            tags = {'a'} + tags         | is not a list
            stock[null] = 1             | null value for the key
            editions += [{1}]           | is frozen
            size.height = 1             | undefined field height
            size = {'width': 1}         | must be field names
            shelf = (1, 'a', 2)         | got 3 values
            pages[0] = 1                | has no part
            pages = pages + 1           | counters
            """)
    void refusesAssignment(String assignment, String expectedText) {
        fixture.assertInvalid("UPDATE books SET " + assignment + " WHERE id = 1", expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            list<list<int>>             | must be frozen
            map<int, size>              | must be frozen
            set<tuple<int, duration>>   | no order
            frozen<int>                 | frozen takes
            other.size                  | outside its keyspace
            weight                      | unknown type weight
            """)
    void refusesType(String type, String expectedText) {
        fixture.assertInvalid("CREATE TABLE invalid (id int PRIMARY KEY, value " + type + ")", expectedText);
    }

    @Test
    void limitsTypesThatGrowThroughUserTypes() {
        fixture.executeQuery("CREATE TYPE wide (fields tuple<" + "size, ".repeat(999) + "size>)");
        fixture.executeQuery("CREATE TYPE deep (field " + "tuple<".repeat(10) + "int" + ">".repeat(10) + ")");

        fixture.assertInvalid("CREATE TYPE wider (fields tuple<wide, wide>)", "number of types nested");
        fixture.assertInvalid(
                "CREATE TYPE deeper (field " + "tuple<".repeat(5) + "deep" + ">".repeat(5) + ")",
                "nesting depth of a type");
    }

    private Object selectJson(String selector) {
        return fixture.selectValues("SELECT toJson(" + selector + ") FROM books WHERE id = 1")
                .getFirst();
    }
}
