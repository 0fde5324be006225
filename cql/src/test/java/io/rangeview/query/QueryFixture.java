package io.rangeview.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.datastax.oss.driver.api.core.ProtocolVersion;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.driver.api.core.type.codec.registry.CodecRegistry;
import com.datastax.oss.driver.internal.core.metadata.schema.parsing.DataTypeCqlNameParser;
import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.memory.MemoryAccounts;
import io.rangeview.query.api.ClientState;
import io.rangeview.query.api.ColumnSpecification;
import io.rangeview.query.api.PreparedStatement;
import io.rangeview.query.api.QueryException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.QueryResult;
import io.rangeview.query.api.VirtualTable;
import io.rangeview.runtime.Clock;
import io.rangeview.schema.Column;
import io.rangeview.schema.ColumnKind;
import io.rangeview.schema.CqlType;
import io.rangeview.schema.ScalarType;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/**
 * A query processor on an {@link InMemoryDatabase} with the keyspace {@code library} and the virtual table
 * {@code system.numbers}. Results are decoded by the Java driver's codecs.
 */
final class QueryFixture implements Clock {
    static final Instant NOW = Instant.parse("2030-05-06T07:08:09.123Z");
    static final long WRITER_ID = 77;
    static final long RESULT_MEMORY_BYTES = 80 << 20;
    static final ClientState SUPERUSER = new ClientState("library", WRITER_ID, null).withSuperuser("admin");

    final MemoryAccounts memory = createMemory(RESULT_MEMORY_BYTES);
    final InMemoryDatabase database = new InMemoryDatabase();
    final QueryProcessor processor = new QueryProcessor(
            database, List.of(new NumberTable()), true, this, memory, task -> this.functionExecutor.execute(task));
    Executor functionExecutor = Runnable::run;
    ClientState client = SUPERUSER;
    long monotonicNanos;

    /** Returns accounts in which pages end early beyond {@code resultBytes}. */
    static MemoryAccounts createMemory(long resultBytes) {
        return new MemoryAccounts(Math.ceilDiv(resultBytes * 10, 3), 1);
    }

    QueryFixture(String... statements) {
        executeQuery("CREATE KEYSPACE library WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        Arrays.stream(statements).forEach(this::executeQuery);
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicNanos;
    }

    @Override
    public long getWallClockMicros() {
        return NOW.toEpochMilli() * 1000;
    }

    static QueryOptions bindValues(byte[]... values) {
        return QueryOptions.DEFAULT.withValues(Arrays.asList(values));
    }

    static List<Object> createRow(Object... values) {
        return Arrays.asList(values);
    }

    static void assertRefused(ThrowingCallable action, QueryException.Kind expectedKind, String expectedText) {
        QueryException exception = catchThrowableOfType(QueryException.class, action);
        assertThat(exception).hasMessageContaining(expectedText);
        assertThat(exception.getKind()).isEqualTo(expectedKind);
    }

    void assertInvalid(String text, String expectedText) {
        assertRefused(() -> executeQuery(text), QueryException.Kind.INVALID, expectedText);
    }

    QueryResult executeQuery(String text) {
        return executeQuery(text, QueryOptions.DEFAULT);
    }

    QueryResult executeQuery(String text, QueryOptions options) {
        return waitForResult(processor.executeQuery(text, options, client));
    }

    PreparedStatement prepareStatement(String text) {
        return waitForResult(processor.prepareStatement(text, client));
    }

    QueryResult executePrepared(PreparedStatement statement, byte[]... values) {
        return waitForResult(processor.executePrepared(statement.id(), bindValues(values), client));
    }

    List<List<Object>> selectRows(String text) {
        return decodeRows(executeQuery(text));
    }

    /** Returns the first column of every row. */
    List<Object> selectValues(String text) {
        return selectRows(text).stream().map(List::getFirst).toList();
    }

    QueryResult.Rows selectPage(String text, int pageSize, byte[] pagingState) {
        return (QueryResult.Rows) executeQuery(text, QueryOptions.DEFAULT.withPage(pageSize, pagingState));
    }

    /** Returns the rows of all pages, and checks that every page but the last is full. */
    List<List<Object>> selectAllPages(String text, int pageSize) {
        QueryResult.Rows page = selectPage(text, pageSize, null);
        List<List<Object>> rows = decodeRows(page);
        while (page.pagingState() != null) {
            assertThat(page.rowCount()).as(text).isEqualTo(pageSize);
            page = selectPage(text, pageSize, page.pagingState());
            rows.addAll(decodeRows(page));
        }
        assertThat(page.rowCount()).isLessThanOrEqualTo(pageSize);
        return rows;
    }

    Table getTable(String name) {
        return database.getMetadata().schema().findTable("library", name);
    }

    <T> T waitForResult(CompletableFuture<T> future) {
        database.runPendingTasks();
        try {
            return future.join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof QueryException cause ? cause : exception;
        }
    }

    static List<List<Object>> decodeRows(QueryResult result) {
        QueryResult.Rows page = (QueryResult.Rows) result;
        ByteWriter bytes = new ByteWriter();
        page.chunks().forEach(bytes::writeRaw);
        ByteReader reader = new ByteReader(bytes.toByteArray());
        List<List<Object>> rows = new ArrayList<>();
        for (int index = 0; index < page.rowCount(); index++) {
            List<Object> row = new ArrayList<>();
            for (ColumnSpecification column : page.columns()) {
                int length = reader.readInt();
                row.add(length < 0 ? null : decodeValue(column.type(), reader.readRaw(length)));
            }
            rows.add(row);
        }
        assertThat(reader.hasRemaining()).isFalse();
        return rows;
    }

    static DataType getDriverType(CqlType type) {
        return new DataTypeCqlNameParser().parse(null, type.getCqlName(), null, null);
    }

    private static Object decodeValue(CqlType type, byte[] value) {
        return CodecRegistry.DEFAULT.codecFor(getDriverType(type)).decode(ByteBuffer.wrap(value), ProtocolVersion.V4);
    }

    /** The numbers 0 to 9. Only the even ones have a label. */
    private static final class NumberTable implements VirtualTable {
        @Override
        public Table getTable() {
            Column number = new Column(0, "number", ScalarType.INT, ColumnKind.PARTITION_KEY, false);
            Column label = new Column(1, "label", ScalarType.TEXT, ColumnKind.REGULAR, false);
            return new Table(0, "system", "numbers", List.of(number), List.of(), List.of(label), Map.of(), null);
        }

        @Override
        public CompletableFuture<List<Map<String, byte[]>>> fetchRows(Map<String, byte[]> equalities) {
            return CompletableFuture.completedFuture(readRows());
        }

        private List<Map<String, byte[]>> readRows() {
            return IntStream.range(0, 10)
                    .mapToObj(number -> number % 2 == 0
                            ? Map.of("number", Values.encodeInt(number), "label", Values.encodeText("even"))
                            : Map.of("number", Values.encodeInt(number)))
                    .toList();
        }
    }
}
