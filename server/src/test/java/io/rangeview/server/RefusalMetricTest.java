package io.rangeview.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import io.rangeview.server.config.NodeConfiguration;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RefusalMetricTest {
    private static final int CONNECTION_COUNT = 20;
    private static final int BODY_BYTES = 2 << 20;
    private static final int HEADER_BYTES = 9;
    private static final byte[] STARTUP_BODY = "\0\1\0\13CQL_VERSION\0\0053.0.0".getBytes(StandardCharsets.US_ASCII);

    private final List<Socket> sockets = new ArrayList<>();

    @Test
    void refusalByTheCqlPortsOwnLimitIsCounted(@TempDir Path root) throws IOException, InterruptedException {
        try (EmbeddedCluster cluster = EmbeddedCluster.startCluster(root, 1, Map.of())) {
            String address = cluster.getAddress(1);
            try {
                for (int index = 0; index < CONNECTION_COUNT; index++) {
                    openConnection(address);
                }
                // An announced body counts toward the limit of request bytes.
                for (Socket socket : sockets) {
                    socket.getOutputStream().write(encodeHeader(Opcode.QUERY, BODY_BYTES));
                }
                cluster.waitUntil(() -> sumSeries(address, "cql_errors_total{code=\"overloaded\"}") > 0);
            } finally {
                for (Socket socket : sockets) {
                    socket.close();
                }
            }

            assertThat(sumSeries(address, "refused_requests_total"))
                    .as("refused requests")
                    .isPositive();
        }
    }

    private void openConnection(String address) throws IOException {
        Socket socket = new Socket(address, NodeConfiguration.DEFAULT_CQL_PORT);
        sockets.add(socket);
        socket.getOutputStream().write(encodeHeader(Opcode.STARTUP, STARTUP_BODY.length));
        socket.getOutputStream().write(STARTUP_BODY);
        assertThat(socket.getInputStream().readNBytes(HEADER_BYTES)[4]).isEqualTo((byte) Opcode.READY);
    }

    private static byte[] encodeHeader(int opcode, int bodyLength) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .put(new byte[] {4, 0, 0, 0, (byte) opcode})
                .putInt(bodyLength)
                .array();
    }

    private static double sumSeries(String address, String name) {
        URI metrics = URI.create("http://" + address + ":" + NodeConfiguration.DEFAULT_ADMIN_PORT + "/metrics");
        try (InputStream input = metrics.toURL().openStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("rangeview_" + name))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
