package io.rangeview.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.schema.Table;
import io.rangeview.schema.Values;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PageColumnCheckTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster(1);

    @ParameterizedTest
    @CsvSource({"DataStax Java Driver, 3.11.5", "another driver, 1.0"})
    void refusesALaterPageWithOtherColumns(String driverName, String version) throws IOException {
        RawClient.assertError(
                readThirdPageAfterAddedColumn(driverName, version), ErrorCode.INVALID, "columns have changed");
    }

    @Test
    void continuesForADriverThatReadsTheColumnsOfEachPage() throws IOException {
        assertThat(readThirdPageAfterAddedColumn("Java driver for Apache Cassandra", "4.19.0"))
                .isInstanceOf(Rows.class);
    }

    private Message readThirdPageAfterAddedColumn(String driverName, String version) throws IOException {
        cluster.database.readHandler = request -> completedFuture(readNullRow(request));
        try (var client = new RawClient(cluster.getAddress(1))) {
            client.exchangeMessage(new Startup(Map.of("DRIVER_NAME", driverName, "DRIVER_VERSION", version)));
            ByteBuffer state = null;
            for (int page = 0; page < 2; page++) {
                state = ((Rows) client.exchangeMessage(createPageQuery(state))).getMetadata().pagingState;
                assertThat(state).isNotNull();
            }
            client.exchangeMessage(new Query("ALTER TABLE shop.items ADD carrier text"));
            return client.exchangeMessage(createPageQuery(state));
        }
    }

    private static Query createPageQuery(ByteBuffer state) {
        return new Query(
                "SELECT * FROM shop.items WHERE id = 1",
                new QueryOptions(
                        ConsistencyLevel.ONE,
                        List.of(),
                        Map.of(),
                        false,
                        1,
                        state,
                        ConsistencyLevel.SERIAL,
                        QueryOptions.NO_DEFAULT_TIMESTAMP,
                        null,
                        QueryOptions.NO_NOW_IN_SECONDS));
    }

    /** Returns the first row in the request's keys, with null in each selected column. */
    private ReadResult readNullRow(ReadRequest request) {
        Table table = cluster.database.getMetadata().schema().findTable(request.tableId());
        byte[] key = IntStream.range(0, 10)
                .mapToObj(position ->
                        RowKeys.encodeRowKey(table, List.of(Values.encodeInt(1)), List.of(Values.encodeInt(position))))
                .filter(request.keys()::contains)
                .findFirst()
                .orElseThrow();
        ByteWriter row = new ByteWriter();
        request.selectors().forEach(_ -> row.writeInt(-1));
        return new ReadResult(1, row.toByteArray(), request.keys().withStart(KeyRange.getSuccessor(key)), List.of());
    }
}
