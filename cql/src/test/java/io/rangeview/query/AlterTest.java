package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.cluster.ClusterMetadata;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.ChangeStreams;
import io.rangeview.schema.Column;
import io.rangeview.schema.Keyspace;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import io.rangeview.schema.UserType;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ALTER} of keyspaces and tables, and the statements on user types. */
class AlterTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE point (x int)",
            "CREATE TYPE area (corners set<frozen<point>>)",
            "CREATE TYPE code (digits int)",
            "CREATE TYPE label (name text)",
            "CREATE TABLE loans (book int, day int, reader text, fee int, note text, label label, PRIMARY KEY (book, day))",
            "CREATE MATERIALIZED VIEW by_reader AS SELECT label FROM loans WHERE reader IS NOT NULL AND fee > 0 AND day < 9"
                    + " PRIMARY KEY (reader, day, book) WITH buckets = 2",
            "CREATE TABLE shelves (code frozen<code>, position frozen<point>, size int, PRIMARY KEY (code, position))",
            "CREATE MATERIALIZED VIEW by_position AS SELECT * FROM shelves WHERE position > {x: 0} PRIMARY KEY (position, code)",
            "CREATE TABLE readers (id int PRIMARY KEY)");

    @Test
    void addsColumnOnlyToViewsThatSelectAll() {
        fixture.executeQuery("ALTER TABLE shelves ADD (color text, width int)");
        fixture.executeQuery("ALTER TABLE loans ADD title text STATIC");

        assertThat(fixture.getTable("by_position").regularColumns())
                .isEqualTo(fixture.getTable("shelves").regularColumns())
                .extracting(Column::name)
                .containsExactly("color", "size", "width");
        assertThat(fixture.getTable("loans").staticColumns())
                .extracting(Column::name)
                .containsExactly("title");
        assertThat(fixture.getTable("by_reader").getColumns()).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP TABLE boxes                  | y, x
            DROP TABLE boxes; DROP TYPE size  | x, y
            DROP TABLE boxes; DROP KEYSPACE library; CREATE KEYSPACE library WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3} | x, y
            """)
    void renamesRetainedFieldsOnlyUntilTheirTypeIsDropped(String statements, String expectedNames) {
        fixture.executeQuery("CREATE TYPE size (x int, y int)");
        fixture.executeQuery("CREATE TABLE boxes (id int PRIMARY KEY, size frozen<size>)");
        Arrays.stream(statements.split(";", -1)).forEach(fixture::executeQuery);

        fixture.executeQuery("CREATE TYPE IF NOT EXISTS size (x int, y int)");
        for (String renaming : List.of("x TO z", "y TO x", "z TO y")) {
            fixture.executeQuery("ALTER TYPE size RENAME " + renaming);
        }

        Table retainedTable =
                fixture.database.getMetadata().schema().listRetainedTables().getFirst();
        assertThat(String.join(
                        ", ", ((UserType) retainedTable.findColumn("size").type()).fieldNames()))
                .isEqualTo(expectedNames);
    }

    @Test
    void addsDroppedColumnAgainWithoutItsValuesAndOnlyWithItsType() {
        fixture.executeQuery("INSERT INTO loans (book, day, note) VALUES (1, 1, 'old')");
        fixture.executeQuery("ALTER TABLE loans DROP note");

        fixture.assertInvalid("SELECT note FROM loans", "undefined column");
        fixture.assertInvalid("ALTER TABLE loans ADD note blob", "was dropped with type text");
        fixture.executeQuery("ALTER TABLE loans ADD note text");
        assertThat(fixture.selectRows("SELECT day, note FROM loans")).containsExactly(createRow(1, null));
    }

    @Test
    void renamesKeyColumnInViewsAndKeepsRows() {
        fixture.executeQuery("INSERT INTO loans (book, day, reader, fee) VALUES (1, 2, 'ana', 3)");

        fixture.executeQuery("ALTER TABLE loans RENAME day TO \"Due\" AND book TO day");

        assertThat(fixture.getTable("by_reader").view().whereClause()).endsWith("fee > 0 AND \"Due\" < 9");
        assertThat(fixture.selectRows("SELECT day, \"Due\" FROM loans")).containsExactly(createRow(1, 2));
        assertThat(fixture.getTable("by_reader").clusteringKey())
                .extracting(Column::name)
                .containsExactly("Due", "day");
    }

    @Test
    void keepsOptionsThatAStatementDoesNotName() {
        fixture.executeQuery("ALTER TABLE loans WITH comment = 'kept' AND default_time_to_live = 5");
        QueryResult result = fixture.executeQuery("ALTER TABLE loans WITH cdc = true");
        fixture.executeQuery("ALTER KEYSPACE library WITH durable_writes = false");

        assertThat(fixture.getTable("loans").options()).containsOnlyKeys("cdc", ChangeStreams.ID_OPTION, "comment");
        assertThat(fixture.getTable("loans").defaultTtlSeconds()).isEqualTo(5);
        assertThat(result.warnings()).isEmpty();
        Keyspace keyspace = getSchema().findKeyspace("library");
        assertThat(keyspace.hasDurableWrites()).isFalse();
        assertThat(keyspace.replication()).containsEntry("replication_factor", "3");
        assertThat(keyspace.userTypes()).hasSize(4);
    }

    @Test
    void changesTypeWhereverItIsUsed() {
        fixture.executeQuery("INSERT INTO loans (book, day, label) VALUES (1, 1, {name: 'a'})");

        fixture.executeQuery("ALTER TYPE label ADD size int");
        fixture.executeQuery("ALTER TYPE label RENAME name TO title");

        assertThat(fixture.selectRows("SELECT label.title, label.size FROM loans"))
                .containsExactly(createRow("a", null));
        assertThat(fixture.getTable("by_reader").findColumn("label"))
                .isEqualTo(fixture.getTable("loans").findColumn("label"));
    }

    @Test
    void requiresNewPreparationOnlyIfTheResultColumnsChange() {
        PreparedStatement all = fixture.prepareStatement("SELECT * FROM readers");
        PreparedStatement named = fixture.prepareStatement("SELECT id FROM readers");

        fixture.executeQuery("ALTER TABLE readers ADD age int");

        fixture.executePrepared(named);
        assertRefused(() -> fixture.executePrepared(all), Kind.UNPREPARED, "result columns changed");
        PreparedStatement newAll = fixture.prepareStatement("SELECT * FROM readers");
        assertThat(((QueryResult.Rows) fixture.executePrepared(newAll)).columns())
                .hasSize(2);
        assertRefused(() -> fixture.executePrepared(all), Kind.UNPREPARED, "result columns changed");
    }

    @Test
    void refreshesMetadataForColumnThatWasAddedThroughAnotherNode() {
        ClusterMetadata oldMetadata = fixture.database.getMetadata();
        fixture.executeQuery("ALTER TABLE readers ADD age int");
        fixture.database.setLocalMetadata(oldMetadata);

        assertThat(fixture.selectRows("SELECT age FROM readers")).isEmpty();
    }

    @Test
    void refusesTypesWhoseDefinitionsMultiply() {
        String fields = IntStream.range(0, 1000)
                .mapToObj(index -> "f" + index + " %1$s")
                .collect(Collectors.joining(", "));
        fixture.executeQuery("CREATE TYPE wide (" + fields.formatted("int") + ")");

        fixture.assertInvalid("CREATE TYPE wider (" + fields.formatted("frozen<wide>") + ")", "types nested in a type");
        fixture.assertInvalid(
                "CREATE TABLE t (id int PRIMARY KEY, " + fields.formatted("frozen<wide>") + ")", "schema's size");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER KEYSPACE IF EXISTS missing WITH durable_writes = false",
                "ALTER TABLE IF EXISTS missing ADD a int",
                "ALTER TABLE loans ADD IF NOT EXISTS fee text",
                "ALTER TABLE loans DROP IF EXISTS missing",
                "ALTER TABLE loans RENAME IF EXISTS missing TO other",
                "ALTER MATERIALIZED VIEW by_reader WITH buckets = 2 AND default_time_to_live = 0",
                "CREATE TYPE IF NOT EXISTS point (y int)",
                "ALTER TYPE IF EXISTS missing ADD a int",
                "ALTER TYPE point ADD IF NOT EXISTS x text",
                "DROP TYPE IF EXISTS missing.point"
            })
    void reportsNoChange(String text) {
        assertThat(fixture.executeQuery(text)).isEqualTo(QueryResult.Empty.INSTANCE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ALTER KEYSPACE missing WITH durable_writes = false       | keyspace missing
            ALTER TABLE by_reader ADD a int                          | use ALTER MATERIALIZED VIEW
            ALTER TABLE loans DROP missing                           | column missing was not found
            ALTER TABLE loans ADD (a int, a int)                     | already exists
            ALTER TABLE loans ADD a missing                          | unknown type
            ALTER TABLE readers ADD a int STATIC                     | without clustering columns
            ALTER TABLE shelves ADD a int STATIC                     | by_position selects *
            ALTER TABLE loans DROP day                               | primary key
            ALTER TABLE loans DROP (note, reader)                    | view by_reader
            ALTER TABLE loans DROP fee                               | view by_reader
            ALTER TABLE loans DROP label                             | view by_reader
            ALTER TABLE shelves DROP size                            | view by_position
            ALTER TABLE loans RENAME note TO other                   | not in the primary key
            ALTER TABLE loans RENAME day TO note                     | already exists
            ALTER MATERIALIZED VIEW by_reader WITH buckets = 3       | cannot change
            ALTER MATERIALIZED VIEW by_reader WITH large_cells = 'reference' | cannot change
            ALTER MATERIALIZED VIEW by_reader WITH default_time_to_live = 1 | must be 0
            CREATE TABLE t (a int PRIMARY KEY, b int STATIC)         | without clustering columns
            CREATE TABLE t (a int, b int STATIC, PRIMARY KEY (a, b)) | cannot be static
            CREATE TABLE t (a list<int> PRIMARY KEY)                 | not frozen
            CREATE TABLE t (a tuple<duration> PRIMARY KEY)           | no order
            CREATE TYPE point (y int)                                | already exists
            CREATE TYPE "text" (y int)                               | built-in
            CREATE TYPE t (a int, a int)                             | already exists
            ALTER TYPE missing ADD a int                             | does not exist
            ALTER TYPE point ADD a frozen<area>                      | its own type
            ALTER TYPE point ADD a duration                          | need an order
            ALTER TYPE code ADD a int                                | partition key
            ALTER TYPE label ADD a list<int>                         | must be frozen
            ALTER TYPE label RENAME missing TO other                 | no field missing
            ALTER TYPE point RENAME x TO y                           | view by_position
            DROP TYPE point                                          | type area uses
            DROP TYPE label                                          | table loans uses
            """)
    void refusesStatementWithoutChange(String text, String expectedText) {
        Schema schema = getSchema();

        fixture.assertInvalid(text, expectedText);

        assertThat(getSchema()).isSameAs(schema);
    }

    @ParameterizedTest
    @ValueSource(strings = {"* FROM loans", "title FROM loans", "fee FROM loans WHERE title = 'a'"})
    void refusesViewThatUsesStaticColumn(String query) {
        fixture.executeQuery("ALTER TABLE loans ADD title text STATIC");

        fixture.assertInvalid(
                "CREATE MATERIALIZED VIEW v AS SELECT " + query + " PRIMARY KEY (day, book)", "static column title");
    }

    private Schema getSchema() {
        return fixture.database.getMetadata().schema();
    }
}
