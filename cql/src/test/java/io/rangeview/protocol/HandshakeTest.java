package io.rangeview.protocol;

import static io.rangeview.protocol.RawClient.assertError;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Frame;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Ready;
import com.datastax.oss.protocol.internal.response.Supported;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeTest {
    @AutoClose
    private final TestCluster cluster = new TestCluster(1);

    @ParameterizedTest
    @ValueSource(ints = {3, 6, 0x41, 0x42, 0x84})
    void refusesAnotherVersionInAVersion4FrameOnTheSameStream(int version) throws IOException {
        try (RawClient client = new RawClient(cluster.getAddress(1))) {
            client.sendBytes(RawClient.encodeHeader(version, 300, Opcode.OPTIONS, 0));
            Frame response = client.readFrame();

            assertThat(response.protocolVersion).isEqualTo(4);
            assertThat(response.streamId).isEqualTo(300);
            assertError(response.message, ErrorCode.PROTOCOL_ERROR, "Invalid or unsupported protocol version");
            client.assertClosedByServer();
        }
    }

    @Test
    void refusesTheEightByteHeaderOfVersion2() throws IOException {
        try (RawClient client = new RawClient(cluster.getAddress(1))) {
            client.sendBytes(new byte[] {2, 0, 7, Opcode.OPTIONS, 0, 0, 0, 0});
            assertThat(client.readFrame().streamId).isEqualTo(7);
        }
    }

    @Test
    void acceptsOnlyOptionsBeforeStartupAndStartupOnlyOnce() throws IOException {
        try (RawClient client = new RawClient(cluster.getAddress(1))) {
            assertThat(((Supported) client.exchangeMessage(Options.INSTANCE)).options)
                    .containsKeys("CQL_VERSION", "COMPRESSION");
            assertError(client.exchangeMessage(new Query("USE shop")), ErrorCode.PROTOCOL_ERROR, "expected STARTUP");
            assertError(client.exchangeMessage(new Startup("zstd")), ErrorCode.PROTOCOL_ERROR, "compression");
            assertThat(client.exchangeMessage(new Startup())).isInstanceOf(Ready.class);
            assertError(client.exchangeMessage(new Startup()), ErrorCode.PROTOCOL_ERROR, "expected QUERY");
            assertError(client.exchangeMessage(new Register(List.of("X"))), ErrorCode.PROTOCOL_ERROR, "event type");
        }
    }

    @Test
    void answersAnUnknownPreparedIdWithThatId() throws IOException {
        try (RawClient client = RawClient.connectAndStart(cluster.getAddress(1))) {
            byte[] id = {1, 2, 3};
            assertThat(((Unprepared) client.exchangeMessage(new Execute(id, QueryOptions.DEFAULT))).id)
                    .isEqualTo(id);
        }
    }

    @Test
    void givesConnectionsFromOneAddressWithoutAClientIdOneWriterId() throws IOException {
        QueryOptions options = new QueryOptions(
                1, List.of(), Map.of(), false, -1, null, 8, 1234, null, QueryOptions.NO_NOW_IN_SECONDS);
        for (int connection = 0; connection < 2; connection++) {
            try (RawClient client = RawClient.connectAndStart(cluster.getAddress(1))) {
                client.exchangeMessage(new Query("DELETE FROM shop.items WHERE id = 1", options));
            }
        }
        assertThat(cluster.database.writes)
                .extracting(write -> write.write().timestamp().writerId())
                .hasSize(2)
                .containsOnly(
                        cluster.database.writes.getFirst().write().timestamp().writerId())
                .doesNotContain(0L);
    }
}
