package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.codec.Json;
import io.rangeview.query.api.QueryResult;
import io.rangeview.schema.Schema;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexStatementTest {
    private final QueryFixture fixture = new QueryFixture(
            "CREATE TYPE point (x int, y int)",
            """
            CREATE TABLE t (p int, c int, v int, w int, "Odd name" text, tags set<text>, m map<int, text>, f frozen<set<int>>,
                span duration, position point, origin frozen<point>, PRIMARY KEY (p, c))""",
            "CREATE MATERIALIZED VIEW by_c AS SELECT p, c FROM t PRIMARY KEY (c, p)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE INDEX ON t (p)                                                             | only partition key column p
            CREATE INDEX ON t (absent)                                                        | absent
            CREATE INDEX ON t (v, w)                                                          | exactly one column
            CREATE INDEX ON by_c (p)                                                          | materialized view
            CREATE INDEX ON t (f)                                                             | must be on full(f)
            CREATE INDEX ON t (full(tags))                                                    | must be on values(tags)
            CREATE INDEX ON t (keys(tags))                                                    | must be on values(tags)
            CREATE INDEX ON t (entries(v))                                                    | not a collection
            CREATE INDEX ON t (span)                                                          | duration
            CREATE INDEX ON t (position)                                                      | non-frozen user type
            CREATE INDEX "a b" ON t (v)                                                       | ASCII letters
            CREATE INDEX other.i ON t (v)                                                     | keyspace of its table
            CREATE CUSTOM INDEX ON t (v)                                                      | USING
            CREATE CUSTOM INDEX ON t (v) USING 'org.apache.cassandra.index.sasi.SASIIndex'    | text search
            CREATE INDEX ON t (tags) USING 'sai' WITH OPTIONS = {'case_sensitive': false}     | text search
            CREATE INDEX ON t (tags) USING 'sai' WITH OPTIONS = {'index_analyzer': 'english'} | text search
            DROP INDEX absent                                                                 | library.absent does not exist
            """)
    void refusesInvalidStatement(String statement, String expectedText) {
        fixture.assertInvalid(statement, expectedText);
    }

    @Test
    void describesIndexesAsStatementsThatCreateThemAgain() {
        fixture.executeQuery("CREATE INDEX ON t (m)");
        fixture.executeQuery("CREATE INDEX ON t (KEYS(m))");
        fixture.executeQuery("CREATE INDEX ON t (\"Odd name\") USING 'sai' WITH OPTIONS = {'case_sensitive': true}");
        fixture.executeQuery("CREATE INDEX t ON t (FULL(f)) WITH OPTIONS = {'buckets': 4, 'max_staleness': '2s'}");
        List<String> statements = describeIndexes();

        assertThat(statements)
                .containsExactly(
                        "CREATE INDEX t ON library.t (full(f)) WITH OPTIONS = {'buckets': '4', 'max_staleness': '2s'};",
                        "CREATE CUSTOM INDEX \"t_Oddname_idx\" ON library.t (\"Odd name\") USING 'sai' WITH OPTIONS = {'case_sensitive': 'true'};",
                        "CREATE INDEX t_m_idx ON library.t (values(m));",
                        "CREATE INDEX t_m_idx_1 ON library.t (keys(m));");
        assertThat(fixture.selectRows("DESCRIBE INDEX t_m_idx"))
                .isEqualTo(fixture.selectRows("DESCRIBE t_m_idx"))
                .hasSize(1);

        Stream.of("t", "\"t_Oddname_idx\"", "t_m_idx", "t_m_idx_1")
                .forEach(name -> fixture.executeQuery("DROP INDEX " + name));
        assertThat(describeIndexes()).isEmpty();
        statements.forEach(fixture::executeQuery);
        assertThat(describeIndexes()).isEqualTo(statements);
        Schema schema = fixture.database.getMetadata().schema();
        assertThat(Json.decode(Json.encode(schema), Schema.class)).isEqualTo(schema);
    }

    @Test
    void conditionalStatementsIgnoreAnExistingOrAbsentIndex() {
        fixture.executeQuery("CREATE INDEX first ON t (v)");

        fixture.assertInvalid("CREATE INDEX first ON t (w)", "already exists");
        fixture.assertInvalid("CREATE INDEX second ON t (v)", "duplicate of existing index first");
        for (String statement : List.of(
                "CREATE INDEX IF NOT EXISTS first ON t (w)",
                "CREATE INDEX IF NOT EXISTS ON t (v)",
                "DROP INDEX IF EXISTS second",
                "DROP INDEX IF EXISTS absent.first")) {
            assertThat(fixture.executeQuery(statement)).isEqualTo(QueryResult.Empty.INSTANCE);
        }
        assertThat(describeIndexes()).hasSize(1);
    }

    @Test
    void indexFollowsChangesOfItsTable() {
        fixture.executeQuery("CREATE INDEX by_c ON t (c)");
        fixture.executeQuery("CREATE INDEX by_origin ON t (origin)");
        fixture.executeQuery("INSERT INTO t (p, c, origin) VALUES (1, 2, {x: 3})");

        fixture.executeQuery("ALTER TABLE t RENAME c TO d");
        fixture.executeQuery("ALTER TYPE point ADD z int");
        assertThat(fixture.selectValues("SELECT p FROM t WHERE d = 2")).containsExactly(1);
        assertThat(fixture.selectValues("SELECT p FROM t WHERE origin = {x: 3, z: null}"))
                .containsExactly(1);
        fixture.assertInvalid("ALTER TABLE t DROP origin", "its index by_origin");
        fixture.assertInvalid("SELECT * FROM \"t.by_c\"", "does not exist");

        fixture.executeQuery("TRUNCATE t");
        fixture.executeQuery("INSERT INTO t (p, d) VALUES (5, 2)");
        assertThat(fixture.selectValues("SELECT p FROM t WHERE d = 2")).containsExactly(5);

        fixture.executeQuery("DROP MATERIALIZED VIEW by_c");
        fixture.executeQuery("DROP TABLE t");
        assertThat(fixture.database.getMetadata().schema().tables()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            v = 1                                        | false
            v = 1 AND token(p) > 0                       | false
            p = 1 AND c > 1 AND v = 1                    | false
            w = 1 AND tags CONTAINS 'a'                  | false
            w > 1 AND tags CONTAINS 'a'                  | false
            p = 1 AND w > 1                              | false
            m CONTAINS KEY 1                             | false
            m CONTAINS 'a'                               | true
            m[1] = 'a'                                   | true
            v > 1                                        | true
            w > 1                                        | true
            v IN (1, 2)                                  | true
            v = 1 AND w = 1                              | true
            v = 1 AND c = 1                              | true
            """)
    void requiresAllowFilteringUnlessIndexesCoverTheFilters(String restrictions, boolean needsFiltering) {
        Stream.of("(v)", "(keys(m))", "(w) USING 'sai'", "(tags) USING 'StorageAttachedIndex'")
                .forEach(target -> fixture.executeQuery("CREATE INDEX ON t " + target));
        String query = "SELECT p FROM t WHERE " + restrictions;

        if (needsFiltering) {
            fixture.assertInvalid(query, "ALLOW FILTERING");
        }
        assertThat(fixture.selectRows(query + (needsFiltering ? " ALLOW FILTERING" : "")))
                .isEmpty();
    }

    @Test
    void advisesOneQueryForEachValueOfAnIndexedColumn() {
        fixture.executeQuery("CREATE INDEX ON t (v)");

        fixture.assertInvalid("SELECT p FROM t WHERE v IN (1, 2)", "send one query with = for each value");
        fixture.assertInvalid("SELECT p FROM t WHERE v IN ?", "send one query with = for each value");
        fixture.assertInvalid("SELECT p FROM t WHERE w IN (1, 2)", "w needs ALLOW FILTERING");
    }

    private List<String> describeIndexes() {
        return fixture.selectRows("DESCRIBE TABLE t").stream()
                .filter(row -> row.get(1).equals("index"))
                .map(row -> (String) row.getLast())
                .toList();
    }
}
