package io.rangeview.query;

import static io.rangeview.query.QueryFixture.assertRefused;
import static io.rangeview.query.QueryFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.QueryException.Kind;
import io.rangeview.query.api.QueryLimits;
import io.rangeview.query.parse.CqlLexer;
import io.rangeview.query.parse.Statement;
import io.rangeview.query.parse.StatementParser;
import io.rangeview.schema.Names;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyntaxTest {
    private final QueryFixture fixture =
            new QueryFixture("CREATE TABLE t (key int, json int, type int, \"a\"\"é\" int, PRIMARY KEY (key, json))");

    @Test
    void acceptsCommentsAnyCaseAndUnreservedWordsAsNames() {
        fixture.executeQuery(
                "/* é */ insert INTO Library.T (KEY, json, type, \"a\"\"é\") // x\n VALUES (1,2,3,4) USING TTL 0; -- y");

        assertThat(fixture.selectRows("SELECT json, type AS user, \"a\"\"é\" FROM t WHERE (key=1) AND (json) IN ((2))"))
                .containsExactly(createRow(2, 3, 4));
        assertThat(fixture.selectValues("SELECT json AS distinct FROM t")).containsExactly(2);
    }

    @Test
    void quotesEveryKeywordThatCannotBeAName() {
        for (int type = 1; type <= CqlLexer.VOCABULARY.getMaxTokenType(); type++) {
            String word =
                    String.valueOf(CqlLexer.VOCABULARY.getSymbolicName(type)).toLowerCase(Locale.ROOT);
            assertThat(StatementParser.parseStatement("USE " + Names.formatName(word), null)
                            .statement())
                    .isEqualTo(new Statement.Use(word));
        }
    }

    @Test
    void requiresKeyspaceForUnqualifiedName() {
        fixture.client = new ClientState(null, 1, null);

        fixture.assertInvalid("SELECT * FROM t", "no keyspace");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                             | line 1:1: unexpected end of statement
            SELEC * FROM t                 | line 1:1: unexpected 'SELEC'
            SELECT * FORM t                | line 1:10: unexpected 'FORM', expected 'from'
            USE a; USE b                   | line 1:8: unexpected 'USE', expected end of statement
            SELECT * FROM t WHERE key = 'a | line 1:29: invalid character, or unterminated
            SELECT * FROM t /* a           | unterminated
            SELECT é FROM t                | invalid character
            """)
    void locatesSyntaxError(String text, String expectedText) {
        assertRefused(() -> fixture.executeQuery(text), Kind.SYNTAX, expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT library.f(type) FROM t                               | user-defined functions
            SELECT * FROM t WHERE type LIKE 'a%'                        | LIKE
            CREATE TABLE u (a int PRIMARY KEY, b vector<float, 3>)      | vectors
            CREATE TABLE u (a int PRIMARY KEY) WITH COMPACT STORAGE     | COMPACT STORAGE
            CREATE CUSTOM INDEX ON t (type) USING 'lucene'              | custom index class
            CREATE OR REPLACE FUNCTION f (a int)                        | user-defined functions
            GRANT chief TO clerk                                        | granting roles
            """)
    void namesUnsupportedFeature(String text, String feature) {
        fixture.assertInvalid(text, "unsupported feature: " + feature);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE UNIQUE INDEX ON t (type)                             | unique constraints
            CREATE TABLE u (a int PRIMARY KEY, b int UNIQUE)            | unique constraints
            CREATE TABLE u (a int PRIMARY KEY, b int REFERENCES t)      | foreign keys
            ALTER TABLE t RENAME TO u                                   | renaming a table
            SELECT * FROM t WHERE key = 1 OR key = 2                    | OR; use IN
            SELECT * FROM t WHERE (key = 1 OR key = 2)                  | OR; use IN
            CREATE MATERIALIZED VIEW v AS SELECT * FROM t WHERE a = 1 or b = 2 PRIMARY KEY (a, key) | OR; use IN
            SELECT * FROM t JOIN u ON a = b                             | joins
            SELECT * FROM t left join u ON a = b                        | joins
            SELECT * FROM t WHERE key IN (SELECT a FROM u)              | subqueries
            SELECT key FROM t GROUP BY key HAVING count(*) > 1          | HAVING
            SELECT * FROM t LIMIT 10 OFFSET 20                          | OFFSET
            """)
    void namesUnsupportedSqlFeatureInItsSyntaxError(String text, String feature) {
        assertRefused(() -> fixture.executeQuery(text), Kind.SYNTAX, "unsupported feature: " + feature);
    }

    @Test
    void refusesStatementsBeyondLimits() {
        String select = "SELECT * FROM t WHERE key ";

        fixture.assertInvalid(" ".repeat(QueryLimits.MAX_STATEMENT_LENGTH + 1), "statement length");
        fixture.assertInvalid(select + "IN (" + "1,".repeat(40_000) + "1)", "token count");
        fixture.assertInvalid(select + "IN (" + "1,".repeat(10_000) + "1)", "size of an IN list");
        fixture.assertInvalid(select + "= " + "(".repeat(60_000), "nesting depth");
        fixture.assertInvalid("SELECT * FROM t WHERE " + "(".repeat(60_000), "nesting depth");
        fixture.assertInvalid(select + "= " + "f([{".repeat(10_000), "nesting depth");
        fixture.assertInvalid(select + "= " + "9".repeat(1_000_000), "length of a literal");
        fixture.assertInvalid("CREATE TABLE u (a " + "list<".repeat(30_000), "nesting depth");
        fixture.assertInvalid("USE " + "a".repeat(256), "length of a name");
        fixture.assertInvalid("SELECT " + "key,".repeat(3080) + "key FROM t", "number of selectors");
    }
}
