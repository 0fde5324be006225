package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.QueryResult.ChangeKind;
import io.rangeview.schema.Column;
import io.rangeview.schema.Schema;
import io.rangeview.schema.Table;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaStatementTest {
    private static final String VIEW_QUERY =
            " AS SELECT * FROM loans WHERE reader IS NOT NULL PRIMARY KEY (reader, day, book)";

    private final QueryFixture fixture = new QueryFixture(
            "CREATE TABLE loans (book int, day date, reader text, period duration, \"Order\" text,"
                    + " PRIMARY KEY (book, day),) WITH CLUSTERING ORDER BY (day DESC)",
            "CREATE MATERIALIZED VIEW by_reader" + VIEW_QUERY);

    @Test
    void repeatedChangeOfMaxStalenessWaitsForAllNodesAgain() {
        fixture.executeQuery("ALTER MATERIALIZED VIEW by_reader WITH max_staleness = '9s'");

        fixture.executeQuery("ALTER MATERIALIZED VIEW by_reader WITH max_staleness = '9s'");

        assertThat(fixture.database.awaitedViewNames)
                .containsExactly(fixture.getTable("by_reader").getQualifiedName());
    }

    @Test
    void repeatedCreationOfATableWithTheNameOfADroppedViewWaitsForAllNodes() {
        fixture.executeQuery("ALTER MATERIALIZED VIEW by_reader WITH max_staleness = '1h'");
        fixture.executeQuery("DROP MATERIALIZED VIEW by_reader");
        fixture.executeQuery("CREATE TABLE IF NOT EXISTS by_reader (id int PRIMARY KEY)");

        fixture.executeQuery("CREATE TABLE IF NOT EXISTS by_reader (id int PRIMARY KEY)");

        assertThat(fixture.database.awaitedViewNames).containsExactly("library.by_reader");
    }

    @Test
    void reportsChangeOnlyIfTheSchemaChanged() {
        assertThat(fixture.executeQuery("DROP MATERIALIZED VIEW IF EXISTS by_reader"))
                .isEqualTo(new QueryResult.SchemaChange(
                        ChangeKind.DROPPED, QueryResult.ChangeTarget.TABLE, "library", "by_reader", List.of()));
        Schema schema = getSchema();

        for (String text : List.of(
                "DROP MATERIALIZED VIEW IF EXISTS by_reader",
                "ALTER MATERIALIZED VIEW IF EXISTS by_reader WITH comment = ''",
                "DROP TABLE IF EXISTS missing.loans",
                "DROP KEYSPACE IF EXISTS missing",
                "CREATE TABLE IF NOT EXISTS loans (id int PRIMARY KEY)",
                "CREATE KEYSPACE IF NOT EXISTS library WITH replication = {'class': 'Any'}")) {
            assertThat(fixture.executeQuery(text)).isEqualTo(QueryResult.Empty.INSTANCE);
        }
        assertThat(getSchema()).isSameAs(schema);
    }

    @Test
    void dropsKeyspaceWithItsTablesAndViews() {
        fixture.executeQuery("DROP KEYSPACE library");

        assertThat(getSchema().tables()).isEmpty();
        fixture.assertInvalid("USE library", "keyspace library does not exist");
    }

    @Test
    void warnsOfReplicationFactorThatDiffersFromTheClusters() {
        String create = "CREATE KEYSPACE %s WITH replication = {'class': 'SimpleStrategy', 'replication_factor': %s}";
        int clusterCopyCount = 1;

        assertThat(fixture.executeQuery(create.formatted("five", "'5'")).warnings())
                .singleElement()
                .asString()
                .contains("factor 5 has no effect");
        assertThat(fixture.executeQuery(create.formatted("equal", clusterCopyCount))
                        .warnings())
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "compression = {'class': 'EncryptingLZ4Compressor'}",
                "compression = {'sstable_compression': 'org.apache.cassandra.io.compress.Encryptor'}",
                "compression = {'class': 'LZ4Compressor', 'cipher_algorithm': 'DESede'}",
                "comment = 'a' AND compression = {'class': 'Custom', 'Secret_Key_Strength': 128}",
                "compaction = {'class': 'Custom', 'key_provider': 'KmipKeyProviderFactory'}",
                "extensions = {'scylla_encryption_options': '0x00'}"
            })
    void refusesEncryptionInEveryStatement(String options) {
        String view = " AS SELECT * FROM plain WHERE v IS NOT NULL AND id IS NOT NULL PRIMARY KEY (v, id)";
        fixture.executeQuery("CREATE TABLE plain (id int PRIMARY KEY, v text)");
        fixture.executeQuery("CREATE MATERIALIZED VIEW plain_view" + view);

        for (String statement : List.of(
                "CREATE TABLE secret (id int PRIMARY KEY)",
                "CREATE TABLE IF NOT EXISTS plain (id int PRIMARY KEY, v text)",
                "ALTER TABLE plain",
                "CREATE MATERIALIZED VIEW secret_view" + view,
                "ALTER MATERIALIZED VIEW plain_view")) {
            assertThatThrownBy(() -> fixture.executeQuery(statement + " WITH " + options))
                    .hasMessageContaining("asks for encryption");
        }
    }

    @Test
    void warnsOfEachOptionWithoutEffect() {
        assertThat(fixture.executeQuery("CREATE TABLE packed (id int PRIMARY KEY) WITH comment = '{encrypted}'"
                                + " AND compression = {'class': 'ZstdCompressor'} AND gc_grace_seconds = 1")
                        .warnings())
                .containsExactly("these options have no effect: compression, gc_grace_seconds");
        assertThat(fixture.executeQuery("ALTER TABLE packed WITH caching = {'keys': 'NONE'}")
                        .warnings())
                .containsExactly("these options have no effect: caching");
        assertThat(fixture.executeQuery("ALTER TABLE packed WITH default_time_to_live = 5 AND cdc = true")
                        .warnings())
                .isEmpty();
        assertThat(fixture.executeQuery("CREATE KEYSPACE volatile WITH durable_writes = false"
                                + " AND replication = {'class': 'SimpleStrategy', 'replication_factor': 1}")
                        .warnings())
                .singleElement()
                .asString()
                .startsWith("durable_writes = false has no effect");
    }

    @Test
    void recordsOptionsThatChangeNoResult() {
        fixture.executeQuery("CREATE TABLE tuned (id int PRIMARY KEY) WITH comment = 'a''b' AND cdc = false"
                + " AND default_time_to_live = 0 AND crc_check_chance = 1.0 AND extensions = {}"
                + " AND compaction = {'class': 'UnifiedCompactionStrategy', 'max_threshold': 32}");

        assertThat(fixture.getTable("tuned").options())
                .contains(entry("comment", "'a''b'"), entry("crc_check_chance", "1.0"));
    }

    @Test
    void givesViewTheBaseColumnIdsAndClusteringOrder() {
        Table view = fixture.getTable("by_reader");

        assertThat(view.getColumns()).extracting(Column::id).containsExactly(2, 1, 0, 4, 3);
        assertThat(view.clusteringKey()).extracting(Column::isDescending).containsExactly(true, false);
    }

    @Test
    void storesWhereClauseThatParsesToTheSameFilters() {
        String create = "CREATE MATERIALIZED VIEW %s AS SELECT book FROM loans WHERE %s PRIMARY KEY (day, book)";
        fixture.executeQuery(create.formatted("first", "\"Order\" in ($$a'b$$, '') and BOOK>=-1 and period != 1h"));
        String whereClause = fixture.getTable("first").view().whereClause();
        fixture.executeQuery(create.formatted("second", whereClause));

        assertThat(whereClause).isEqualTo("\"Order\" IN ('a''b', '') AND book >= -1 AND period != 1h");
        assertThat(fixture.getTable("second").view())
                .isEqualTo(fixture.getTable("first").view());
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"30, 30000", "1500ms, 1500", "'2m', 120000", "1d, 86400000"})
    void altersMaxStalenessWithoutChangingViewId(String value, long expectedMillis) {
        Table oldView = fixture.getTable("by_reader");
        fixture.executeQuery("ALTER MATERIALIZED VIEW by_reader WITH max_staleness = " + value);
        fixture.executeQuery("ALTER MATERIALIZED VIEW by_reader WITH comment = 'kept'");

        assertThat(oldView.view().maxStalenessMillis()).isEqualTo(8000);
        assertThat(getSchema().findTable(oldView.id()).view().maxStalenessMillis())
                .isEqualTo(expectedMillis);
    }

    @Test
    void truncatesTableAndViewsByGivingThemNewIds() {
        int firstNewId = getSchema().nextTableId();
        fixture.executeQuery("TRUNCATE TABLE loans");

        assertThat(getSchema().tables()).extracting(Table::id).containsExactly(firstNewId, firstNewId + 1);
        assertThat(getSchema().getViewsOf(firstNewId)).containsExactly(fixture.getTable("by_reader"));
    }

    @Test
    void limitsViewsOfOneTable() {
        for (int index = 1; index < QueryLimits.MAX_VIEWS_PER_TABLE; index++) {
            fixture.executeQuery("CREATE MATERIALIZED VIEW view_" + index + VIEW_QUERY);
        }

        fixture.assertInvalid("CREATE MATERIALIZED VIEW one_more" + VIEW_QUERY, "number of views");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE TABLE by_reader (id int PRIMARY KEY)                        | ALREADY_EXISTS | library.by_reader
            CREATE KEYSPACE library WITH replication = {'class': 'Any'}        | ALREADY_EXISTS | keyspace library
            CREATE KEYSPACE other WITH durable_writes = true                   | CONFIGURATION  | 'class'
            CREATE KEYSPACE other WITH replication = {'class': 'SimpleStrategy', 'factor': 3} | CONFIGURATION | replication_factor
            CREATE KEYSPACE "a b" WITH replication = {'class': 'Any'}          | INVALID        | ASCII letters
            CREATE TABLE missing.t (id int PRIMARY KEY)                        | INVALID        | keyspace missing
            CREATE TABLE t (id int)                                            | INVALID        | exactly one PRIMARY KEY
            CREATE TABLE t (id int PRIMARY KEY, id text)                       | INVALID        | more than once
            CREATE TABLE t (id int, PRIMARY KEY (id, id))                      | INVALID        | more than once
            CREATE TABLE t (id duration PRIMARY KEY)                           | INVALID        | duration
            CREATE TABLE t (id int PRIMARY KEY) WITH CLUSTERING ORDER BY (id)  | INVALID        | CLUSTERING ORDER
            CREATE TABLE t (id int PRIMARY KEY) WITH max_staleness = 9s        | CONFIGURATION  | unknown table option
            CREATE TABLE t (id int PRIMARY KEY) WITH gc_grace_seconds = 'x'    | CONFIGURATION  | an integer
            CREATE TABLE t (id int PRIMARY KEY) WITH default_time_to_live = -1 | CONFIGURATION  | from 0 to 630720000
            ALTER MATERIALIZED VIEW by_reader WITH max_staleness = 0           | CONFIGURATION  | from 1s
            ALTER MATERIALIZED VIEW by_reader WITH large_cells = 'link'        | CONFIGURATION  | or 'reference'
            ALTER MATERIALIZED VIEW loans WITH comment = ''                    | INVALID        | base table
            DROP TABLE loans                                                   | INVALID        | [by_reader]
            DROP TABLE by_reader                                               | INVALID        | use DROP MATERIALIZED VIEW
            DROP MATERIALIZED VIEW loans                                       | INVALID        | use DROP TABLE
            TRUNCATE by_reader                                                 | INVALID        | base table
            """)
    void refusesStatementWithoutChange(String text, Kind expectedKind, String expectedText) {
        Schema schema = getSchema();

        assertRefused(() -> fixture.executeQuery(text), expectedKind, expectedText);
        assertThat(getSchema()).isSameAs(schema);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            * FROM loans WHERE reader IS NOT NULL PRIMARY KEY (reader, book)   | base key column day
            * FROM loans PRIMARY KEY (reader, book, day)                       | IS NOT NULL
            * FROM by_reader PRIMARY KEY (day, book, reader)                   | from the view
            * FROM other.loans PRIMARY KEY (day, book)                         | in the keyspace
            missing FROM loans PRIMARY KEY (day, book)                         | undefined column
            book AS alias FROM loans PRIMARY KEY (day, book)                   | aliases
            * FROM loans WHERE book = ? PRIMARY KEY (day, book)                | bind markers
            * FROM loans WHERE book = null PRIMARY KEY (day, book)             | null value for book
            * FROM loans WHERE day < currentDate() PRIMARY KEY (day, book)     | current time
            * FROM loans WHERE period > 1h PRIMARY KEY (day, book)             | no order
            * FROM loans WHERE token(book) > 0 PRIMARY KEY (day, book)         | token()
            """)
    void refusesViewDefinition(String query, String expectedText) {
        fixture.assertInvalid("CREATE MATERIALIZED VIEW refused AS SELECT " + query, expectedText);
    }

    private Schema getSchema() {
        return fixture.database.getMetadata().schema();
    }
}
