package io.rangeview.protocol;

import static io.rangeview.protocol.TestCluster.waitUntil;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.AlreadyExistsException;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.ReadTimeoutException;
import com.datastax.oss.driver.api.core.servererrors.ServerError;
import com.datastax.oss.driver.api.core.servererrors.SyntaxError;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import com.datastax.oss.driver.api.core.type.DataTypes;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.request.RequestException;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements, results and errors through the stock Java driver. */
class DriverStatementTest {
    private static final String INSERT = "INSERT INTO shop.items (id, position) VALUES (1, 1)";
    private static final String SELECT = "SELECT position FROM shop.items WHERE id = 1";

    private final TestCluster cluster = new TestCluster(3);
    private final FakeDatabase database = cluster.database;
    private final CqlSession session = cluster.createSessionBuilder().build();

    @AfterEach
    void closeSessionAndCluster() {
        session.close();
        cluster.close();
    }

    @Test
    void distinguishesNullFromUnsetValues() {
        PreparedStatement update =
                session.prepare("UPDATE shop.items SET name = ?, payload = ? WHERE id = ? AND position = ?");
        session.execute(update.bind().setToNull("name").setInt("id", 1).setInt("position", 2));

        assertThat(getLastUpsert().assignments()).containsExactly(new RowOperation.Assignment(2, null));
    }

    @Test
    void bindsNamedValuesInTheSessionKeyspace() {
        session.execute("USE shop");
        session.execute(SimpleStatement.newInstance(
                "INSERT INTO items (id, position) VALUES (:a, :b)", Map.<String, Object>of("b", 2, "a", 1)));

        assertThat(getLastWrite().partitionKey()).containsExactly(Values.encodeInt(1));
        assertThat(getLastUpsert().clustering()).containsExactly(Values.encodeInt(2));
    }

    @Test
    void givesOneSessionTheSameWriterIdOnEveryNode() {
        for (Node node : session.getMetadata().getNodes().values()) {
            session.execute(SimpleStatement.newInstance(INSERT).setNode(node).setQueryTimestamp(1234));
        }
        assertThat(database.writes.stream()
                        .map(write -> write.write().timestamp().writerId())
                        .distinct())
                .hasSize(1);
        assertThat(getLastWrite().timestamp().micros()).isEqualTo(1234);

        long firstWriterId = getLastWrite().timestamp().writerId();
        try (CqlSession otherSession = cluster.createSessionBuilder().build()) {
            otherSession.execute(INSERT);
        }
        assertThat(getLastWrite().timestamp().writerId()).isNotIn(0L, firstWriterId);
    }

    @Test
    void pagesThroughRowsAndDeliversWarnings() {
        database.readHandler = request -> completedFuture(readPositions(request, 25));
        ResultSet result = session.execute(session.prepare(SELECT).bind().setPageSize(10));

        assertThat(result.getAvailableWithoutFetching()).isEqualTo(10);
        assertThat(result.getExecutionInfo().getWarnings()).containsExactly("the view is stale");
        assertThat(result.map(row -> row.getInt(0)))
                .containsExactlyElementsOf(IntStream.range(0, 25).boxed().toList());
    }

    @Test
    void transfersValuesOfSeveralMegabytesInBothDirections() {
        byte[] payload = new byte[5 << 20];
        new Random(1).nextBytes(payload);
        session.execute("UPDATE shop.items SET payload = ? WHERE id = 1 AND position = 1", ByteBuffer.wrap(payload));
        answerReadsWithOneValue(getLastUpsert().assignments().getFirst().value());

        Row row = session.execute("SELECT payload FROM shop.items WHERE id = 1").one();
        assertThat(row.getByteBuffer(0)).isEqualTo(ByteBuffer.wrap(payload));
    }

    @Test
    void describesEveryScalarType() {
        String columns = Arrays.stream(ScalarType.values())
                .filter(type -> type != ScalarType.COUNTER)
                .map(type -> type.getCqlName() + "_column " + type.getCqlName())
                .collect(Collectors.joining(", "));
        session.execute("CREATE TABLE shop.scalars (" + columns + ", PRIMARY KEY (int_column))");

        assertThat(session.execute("SELECT * FROM shop.scalars WHERE int_column = 1")
                        .getColumnDefinitions())
                .hasSize(ScalarType.values().length - 1)
                .allSatisfy(column -> assertThat(column.getName().asInternal())
                        .isEqualTo(column.getType().asCql(false, true) + "_column"));
    }

    @Test
    void describesCountersAndAcceptsACounterBatch() {
        session.execute("CREATE TABLE shop.hits (id int PRIMARY KEY, total counter)");
        var increment = session.prepare("UPDATE shop.hits SET total = total + ? WHERE id = 1");

        assertThat(increment.getVariableDefinitions().get(0).getType().asCql(false, true))
                .isEqualTo("counter");
        assertThat(session.execute(BatchStatement.newInstance(BatchType.COUNTER, increment.bind(1L)))
                        .wasApplied())
                .isTrue();
    }

    @Test
    void passesSerialConsistencyToReads() {
        List<Boolean> serialFlags = new CopyOnWriteArrayList<>();
        database.readHandler = request -> {
            serialFlags.add(request.isSerial());
            return completedFuture(readPositions(request, 0));
        };
        for (ConsistencyLevel level : List.of(
                ConsistencyLevel.QUORUM,
                ConsistencyLevel.SERIAL,
                ConsistencyLevel.LOCAL_SERIAL,
                ConsistencyLevel.ALL)) {
            session.execute(SimpleStatement.newInstance(SELECT).setConsistencyLevel(level));
        }
        assertThat(serialFlags).containsExactly(false, true, true, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void executesAPreparedStatementOnARestartedNode(boolean isInBatch) {
        BoundStatement insert = session.prepare(INSERT).bind();
        Statement<?> request = isInBatch ? BatchStatement.newInstance(BatchType.LOGGED, insert) : insert;
        Node node = session.getMetadata().findNode(cluster.getAddress(2)).orElseThrow();
        cluster.getServer(2).close();
        waitUntil("the driver disconnects", () -> node.getOpenConnections() == 0);
        cluster.startServer(2);
        waitUntil(
                "the node applies the write",
                () -> session.executeAsync(request.setNode(node))
                        .handle((_, failure) -> failure == null)
                        .toCompletableFuture()
                        .join());

        assertThat(database.writes)
                .extracting(FakeDatabase.ReceivedWrite::nodeId)
                .containsExactly(2L);
    }

    @Test
    void decodesRowsWithTheColumnsOfATableThatWasCreatedAgain() {
        session.execute("CREATE TABLE shop.notes (id int PRIMARY KEY, content int)");
        PreparedStatement select = session.prepare("SELECT content FROM shop.notes WHERE id = 1");
        session.execute("DROP TABLE shop.notes");
        session.execute("CREATE TABLE shop.notes (id int PRIMARY KEY, content text)");
        answerReadsWithOneValue(Values.encodeText("four"));

        Row row = session.execute(select.bind()).one();
        assertThat(row.getType(0)).isEqualTo(DataTypes.TEXT);
        assertThat(row.getObject(0)).isEqualTo("four");
    }

    @Test
    void reportsStatementErrorsByTheirKind() {
        assertThatThrownBy(() -> session.execute("SELEKT")).isInstanceOf(SyntaxError.class);
        assertThatThrownBy(() -> session.execute("SELECT * FROM shop.absent"))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageContaining("absent");
        assertThatThrownBy(() -> session.execute("CREATE TABLE shop.items (id int PRIMARY KEY)"))
                .isInstanceOf(AlreadyExistsException.class);
        assertThatThrownBy(() -> session.execute(
                        BatchStatement.newInstance(BatchType.COUNTER, SimpleStatement.newInstance(INSERT))))
                .isInstanceOf(InvalidQueryException.class);
    }

    @Test
    void doesNotRetryAWriteWithAnUnknownOutcome() {
        List<RuntimeException> failures =
                List.of(new RequestException(RequestException.Kind.TIMEOUT, "no majority"), new ArithmeticException());
        for (RuntimeException failure : failures) {
            database.writes.clear();
            database.writeHandler = _ -> failedFuture(failure);
            assertThatThrownBy(
                            () -> session.execute(session.prepare(INSERT).bind().setIdempotent(true)))
                    .isInstanceOf(WriteTimeoutException.class);
            assertThat(database.writes).hasSize(1);
        }
    }

    @Test
    void retriesAnUnavailableWriteOnAnotherNode() {
        failWrites(RequestException.Kind.UNAVAILABLE, "range 7 has no leader");
        assertThatThrownBy(() -> session.execute(INSERT)).isInstanceOf(UnavailableException.class);
        assertThat(database.writes.stream()
                        .map(FakeDatabase.ReceivedWrite::nodeId)
                        .distinct())
                .hasSize(2);
    }

    @Test
    void showsTheShellTheCauseOfATimeoutWithoutARetry() {
        failWrites(RequestException.Kind.TIMEOUT, "range 7 has no majority");
        try (CqlSession shell = cluster.createSessionBuilder()
                .withApplicationName(CqlServer.SHELL_APPLICATION_NAME)
                .build()) {
            assertThatThrownBy(() -> shell.execute(INSERT)).hasMessage("WriteTimeout: range 7 has no majority");
        }
        assertThat(database.writes).hasSize(1);
    }

    @Test
    void namesTheCauseOfAnOverload() {
        failWrites(RequestException.Kind.OVERLOADED, "the view lags");
        assertThatThrownBy(() -> session.execute(INSERT))
                .isInstanceOf(OverloadedException.class)
                .hasMessageContaining("the view lags");
    }

    @Test
    void reportsFailedReadsAsReadErrors() {
        database.readHandler = _ -> failedFuture(new RequestException(RequestException.Kind.TIMEOUT, "no answer"));
        assertThatThrownBy(() -> session.execute(SELECT)).isInstanceOf(ReadTimeoutException.class);

        database.readHandler = _ -> failedFuture(new ArithmeticException());
        assertThatThrownBy(() -> session.execute(session.prepare(SELECT).bind()))
                .isInstanceOf(ServerError.class);
    }

    private void failWrites(RequestException.Kind kind, String message) {
        database.writeHandler = _ -> failedFuture(new RequestException(kind, message));
    }

    private void answerReadsWithOneValue(byte[] value) {
        byte[] row = new ByteWriter().writeInt(value.length).writeRaw(value).toByteArray();
        database.readHandler = _ -> completedFuture(new ReadResult(1, row, null, List.of()));
    }

    /** Answers {@link #SELECT} from a partition with the positions below {@code positionCount}. */
    private ReadResult readPositions(ReadRequest request, int positionCount) {
        Table table = database.getMetadata().schema().findTable(request.tableId());
        ByteWriter rows = new ByteWriter();
        List<byte[]> keys = new ArrayList<>();
        for (int position = 0; position < positionCount && keys.size() < request.rowLimit(); position++) {
            byte[] key = RowKeys.encodeRowKey(table, List.of(Values.encodeInt(1)), List.of(Values.encodeInt(position)));
            if (request.keys().contains(key)) {
                keys.add(key);
                rows.writeInt(Integer.BYTES).writeInt(position);
            }
        }
        KeyRange remainingKeys = keys.size() < request.rowLimit()
                ? null
                : request.keys().withStart(KeyRange.getSuccessor(keys.getLast()));
        return new ReadResult(keys.size(), rows.toByteArray(), remainingKeys, List.of("the view is stale"));
    }

    private PartitionWrite getLastWrite() {
        return database.writes.getLast().write();
    }

    private RowOperation.Upsert getLastUpsert() {
        return (RowOperation.Upsert) getLastWrite().operations().getFirst();
    }
}
