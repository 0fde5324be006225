package io.rangeview.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import io.rangeview.query.log.CapturedLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowRequestTest {
    private static final String INSERT = "INSERT INTO shop.items (id, position, name) VALUES (1, 2, ?)";
    private static final String REDACTED_INSERT = "INSERT INTO shop.items (id, position, name) VALUES (?, ?, ?)";

    @Test
    void logsStatementsWithoutTheirValues() throws Exception {
        try (TestCluster cluster =
                        new TestCluster(1, options -> options.withSlowRequestThreshold(Duration.ofNanos(1)));
                CapturedLog log = new CapturedLog();
                RawClient client = new RawClient(cluster.getAddress(1))) {
            client.exchangeMessage(new Startup());

            byte[] id = ((Prepared) client.exchangeMessage(new Prepare(INSERT))).preparedQueryId;
            assertThat(log.takeMessage())
                    .startsWith("event=slow_request duration_ms=")
                    .endsWith(" role=- client=127.0.0.1 outcome=ok request=\"PREPARE " + REDACTED_INSERT + "\"");

            client.exchangeMessage(new Execute(id, QueryOptions.DEFAULT));
            assertThat(log.takeMessage()).endsWith("outcome=invalid request=\"" + REDACTED_INSERT + "\"");

            List<ByteBuffer> values = List.of(UTF_8.encode("secret"));
            client.exchangeMessage(new Batch(
                    ProtocolConstants.BatchType.UNLOGGED,
                    List.of(id, INSERT),
                    List.of(values, values),
                    ProtocolConstants.ConsistencyLevel.ONE,
                    ProtocolConstants.ConsistencyLevel.SERIAL,
                    QueryOptions.NO_DEFAULT_TIMESTAMP,
                    null,
                    QueryOptions.NO_NOW_IN_SECONDS));
            assertThat(log.takeMessage()).endsWith("outcome=ok request=\"BATCH of 2: " + REDACTED_INSERT + "\"");

            client.exchangeMessage(new Query("CREATE ROLE app WITH PASSWORD = \"secret\""));
            assertThat(log.takeMessage()).endsWith("request=\"(an invalid statement)\"");
        }
    }
}
