package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.schema.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Mutates valid statements and executes them with random values. The only allowed failure is a {@link QueryException},
 * and the database checks that what reaches it is valid. {@code -Dfuzz.seed} and {@code -Dfuzz.iterations} vary the run.
 */
class StatementFuzzTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 30_000);
    private static final int ITERATIONS_PER_SCHEMA = 50;

    private static final String CREATE_TABLE =
            "CREATE TABLE t ( a int , b text , c timeuuid , d decimal , e timestamp ,"
                    + " f duration , g blob , l list < int > , m map < text , frozen < set < int > > > , u p , s tuple < int , text > STATIC , PRIMARY KEY ( ( a , b ) , c , d ) ) WITH CLUSTERING ORDER BY ( c DESC )";
    private static final String CREATE_VIEW = "CREATE MATERIALIZED VIEW v AS SELECT g , m FROM t WHERE e IS NOT NULL"
            + " AND a IN ( 1 , 2 ) AND d > 0.5 PRIMARY KEY ( e , a , b , c , d ) WITH max_staleness = 9s";
    private static final List<String> STATEMENTS = List.of(
            CREATE_TABLE.replace(" t ", " u "),
            CREATE_VIEW.replace(" v ", " w "),
            "INSERT INTO t ( a , b , c , d , e , f ) VALUES ( 1 , 'x' , now ( ) , 1.5 , '2020-01-01' , 1h ) USING TIMESTAMP ?",
            "UPDATE t SET g = textAsBlob ( :n ) , e = ? WHERE a IN ? AND b = ? AND c = minTimeuuid ( 0 ) AND d = 1",
            "DELETE g FROM library . t WHERE a = 1 AND b = 'x' AND ( c , d ) IN ( ( now ( ) , 1 ) ) ;",
            "DELETE FROM t WHERE a = ? AND b IN ( 'x' , '' ) AND ( c , d ) >= ( maxTimeuuid ( ? ) , 1e9 )",
            "SELECT a AS x , writetime ( e ) , toDate ( c ) FROM t WHERE a IN ( 1 , 2 ) AND b = 'x' ORDER BY c ASC LIMIT ?",
            "SELECT count ( * ) , count ( g ) FROM v WHERE token ( e ) > token ( ( timestamp ) 0 ) ALLOW FILTERING",
            "SELECT token ( a , b ) , blobAsInt ( g ) FROM t LIMIT 2",
            "SELECT label FROM system . numbers WHERE number IN ( 1 , ? )",
            "CREATE KEYSPACE IF NOT EXISTS k WITH replication = { 'class' : 'SimpleStrategy' , 'replication_factor' : 1 }",
            "ALTER MATERIALIZED VIEW v WITH max_staleness = '1m' AND gc_grace_seconds = 1",
            "GRANT SELECT , MODIFY ON KEYSPACE library TO r",
            "DROP ROLE IF EXISTS r",
            "UPDATE t USING TTL ? SET l = [ 1 , ? ] + l , m [ 'k' ] = { 1 } , u . x = 1 + 2 * - ? , s = ( 1 , ? ) WHERE a = 1 AND b = 'x' AND c = now ( ) AND d = 1",
            "DELETE m [ ? ] , u . y FROM t WHERE a = 1 AND b = 'x' AND c = now ( ) AND d = 1 IF l [ 0 ] IN ( 1 , null ) AND m CONTAINS KEY 'k' AND u > { x : 1 }",
            "BEGIN BATCH INSERT INTO t ( a , b , s ) VALUES ( 1 , 'x' , ( 1 ) ) IF NOT EXISTS ; DELETE FROM t WHERE a = 1 AND b = 'x' APPLY BATCH",
            "INSERT INTO t JSON '{\"a\":1,\"b\":\"x\",\"c\":\"00000000-0000-1000-8000-000000000000\",\"d\":1,\"l\":[1],\"m\":{\"k\":[2]},\"u\":{\"x\":1},\"e\":1}' DEFAULT UNSET",
            "SELECT toJson ( m [ 'a' .. ? ] ) , cast ( d / a AS text ) , e + 1d , collection_sum ( l ) , ttl ( u . x ) , ( int ) 1 FROM t",
            "TRUNCATE t");
    private static final List<String> TOKENS = Stream.concat(
                    STATEMENTS.stream(),
                    Stream.of("null NaN - -1 0x 0xff [ ] < != + true P1D 9223372036854775808 1e999 ' \" $$ /* é \0 ttl"
                            + " JSON STATIC CONTAINS 99999999999y 12345678-1234-1234-1234-123456789012"))
            .flatMap(statement -> Arrays.stream(statement.split(" ")))
            .toList();

    private static final List<String> LITERALS =
            List.of(("null ? 0 -1 2147483648 -9223372036854775808 1e999 1e-2147483648 NaN 0x 0xf '' 'é'"
                            + " '+999999-12-31' '2020-02-30' '2020-01-01T00:00+99' 99999999999y P1D 12345678-1234-1234-1234-123456789012")
                    .split(" "));

    private final Random random = new Random(SEED);

    @Test
    void answersEveryStatementWithResultOrQueryException() {
        QueryFixture fixture = null;
        int successCount = 0;
        for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            if (iteration % ITERATIONS_PER_SCHEMA == 0) {
                fixture = new QueryFixture("CREATE TYPE p ( x int , y text )", CREATE_TABLE, CREATE_VIEW);
            }
            String text = generateStatement();
            try {
                PreparedStatement statement = fixture.prepareStatement(text);
                fixture.executePrepared(
                        statement,
                        statement.variables().stream().map(this::generateValue).toArray(byte[][]::new));
                successCount++;
            } catch (QueryException exception) {
                assertThat(exception.getMessage()).isNotBlank();
            } catch (RuntimeException exception) {
                throw new AssertionError("-Dfuzz.seed=" + SEED + ", iteration " + iteration + ": " + text, exception);
            }
        }
        assertThat(successCount).isBetween(ITERATION_COUNT / 20, ITERATION_COUNT / 2);
    }

    private String generateStatement() {
        List<String> tokens = new ArrayList<>(List.of(pickElement(STATEMENTS).split(" ")));
        for (int count = random.nextInt(4); count > 0 && !tokens.isEmpty(); count--) {
            int index = random.nextInt(tokens.size());
            switch (random.nextInt(6)) {
                case 0 ->
                    tokens.subList(index, Math.min(index + random.nextInt(1, 5), tokens.size()))
                            .clear();
                case 1 -> tokens.add(index, pickElement(TOKENS));
                case 2 -> tokens.set(index, pickElement(tokens));
                case 3 ->
                    tokens.replaceAll(token ->
                            token.matches("[0-9'?].*") && random.nextInt(4) == 0 ? pickElement(LITERALS) : token);
                default -> tokens.set(index, pickElement(TOKENS));
            }
        }
        return String.join(" ", tokens);
    }

    private byte[] generateValue(ColumnSpecification variable) {
        byte[] randomBytes = new byte[random.nextInt(17)];
        random.nextBytes(randomBytes);
        if (random.nextInt(4) == 0) {
            return pickElement(Arrays.asList(null, QueryOptions.UNSET, randomBytes));
        }
        return switch (variable.type().getCqlName()) {
            case "int" -> Values.encodeInt(random.nextInt(-1, 3));
            case "bigint", "timestamp" -> Values.encodeBigint(random.nextLong() >> random.nextInt(Long.SIZE));
            case "text" -> Values.encodeText("x");
            case "list<int>" -> Values.encodeElements(List.of(Values.encodeInt(1), Values.encodeInt(2)));
            default -> randomBytes;
        };
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
