package io.rangeview.client;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import io.rangeview.client.ParsedWrite.Term;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteParserTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            TRUNCATE TABLE k.t                | k.t
            drop table if exists "K".t        | K.t
            DROP COLUMNFAMILY t               | null.t
            ALTER TABLE k.t DROP v            | k.t
            DROP KEYSPACE IF EXISTS k         | k.
            DROP INDEX k.i                    |
            ALTER KEYSPACE k WITH comment = 1 |
            DELETE FROM k.t WHERE id = 1      |
            """)
    void findsTheTargetOfARemoval(String query, String expected) {
        ParsedWrite removal = new WriteParser(query).parseRemoval();

        assertThat(removal == null ? null : removal.keyspace + "." + removal.table)
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            insert into K.T (a, "B""c", d) values (-1, 'it''s, )', ?) using ttl 5 | k.t{B"c='it''s, )', a=-1, d=?0}
            INSERT INTO t (m, id) VALUES ({'a':true, :k : ?, 'b': :v}, :id)      | t{id=?3:id, m=*}
            INSERT INTO t (id, v) VALUES (123e4567-e89b-12d3-a456-426614174000, now()) | t{id=123e4567-e89b-12d3-a456-426614174000, v=*}
            INSERT INTO t JSON '{"id": 1}'                                       | t{}
            UPDATE t USING TTL :ttl AND TIMESTAMP ? SET id2 = 5 WHERE id = ? IF a = 1 AND b = 2 | t{id=?2}
            UPDATE t SET v = $$ WHERE id = 2 $$ /* WHERE id = 3 ? */ WHERE id = 1; | t{id=1}
            UPDATE t SET v = 1 WHERE id = 1 + 1 AND a = (int) 2 AND b = 1.5 AND c = -? | t{a=*, b=*, c=*, id=*}
            DELETE m['from'] FROM t WHERE (c, d) > (1, 2) AND id IN (1, ?) AND e > 1 AND f IN ? | t{id=1/?0}
            DELETE FROM t WHERE (id = 1)                                         | t{}
            BEGIN BATCH UPDATE a SET v = ? WHERE id = 1 DELETE FROM b WHERE id = ? INSERT INTO c (id) VALUES (3); DELETE FROM d WHERE id = 4 APPLY BATCH | a{id=1} b{id=?1} c{id=3} d{id=4}
            TRUNCATE TABLE k.t                                                   | k.t{}
            REVOKE MODIFY ON k.t FROM ana                                        | ``
            """)
    void findsTablesAndKeyTerms(String query, String expectedWrites) {
        assertThat(describeWrites(query)).isEqualTo(expectedWrites);
        for (int length = 0; length < query.length(); length++) {
            assertThat(describeWrites(query.substring(0, length))).isNotNull();
        }
    }

    @Test
    void findsAReadBehindComments() {
        assertThat(CqlTokens.isRead(SimpleStatement.newInstance("-- a\n// b\r/* c */ select * from t")))
                .isTrue();
        assertThat(CqlTokens.isRead(SimpleStatement.newInstance("/* SELECT */ DELETE FROM t")))
                .isFalse();
    }

    private static String describeWrites(String query) {
        return new WriteParser(query)
                .parseWrites().stream().map(WriteParserTest::describeWrite).collect(joining(" "));
    }

    private static String describeWrite(ParsedWrite write) {
        var terms = new TreeMap<String, String>();
        write.termsByColumn.forEach((column, columnTerms) -> terms.put(
                column.asInternal(),
                columnTerms.stream().map(WriteParserTest::describeTerm).collect(joining("/"))));
        return (write.keyspace == null ? "" : write.keyspace + ".") + write.table + terms;
    }

    private static String describeTerm(Term term) {
        if (term.markerIndex >= 0) {
            return "?" + term.markerIndex + (term.markerName == null ? "" : ":" + term.markerName);
        }
        return term.literal == null ? "*" : term.literal;
    }
}
