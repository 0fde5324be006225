package io.rangeview.protocol;

import static io.rangeview.protocol.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClientAdvisorTest {
    private static final Query INSERT = new Query("INSERT INTO shop.items (id, position) VALUES (1, 1)");

    @AutoClose
    private final TestCluster cluster = new TestCluster(1);

    @ParameterizedTest
    @CsvSource({"Node.js Driver, rangeview.js", "Python Driver, rangeview.py", "Java Driver, the client jar"})
    void namesAClientOnceItPipelinesAndUntilItDisconnects(String driverName, String remedy) throws IOException {
        var write = new CompletableFuture<Void>();
        try (var client = new RawClient(cluster.getAddress(1))) {
            client.exchangeMessage(new Startup(Map.of("DRIVER_NAME", driverName, "DRIVER_VERSION", "4.0.0")));
            client.exchangeMessage(INSERT);
            client.exchangeMessage(INSERT);
            assertThat(cluster.getServer(1).listClientHints()).isEmpty();

            cluster.database.writeHandler = _ -> write;
            client.sendRequest(1, INSERT);
            client.sendRequest(2, INSERT);
            waitUntil("both writes start", () -> cluster.database.writes.size() == 4);

            assertThat(cluster.getServer(1).listClientHints())
                    .singleElement()
                    .asString()
                    .contains("127.0.0.1", remedy);
        } finally {
            write.complete(null);
        }
        waitUntil("the hint ends", () -> cluster.getServer(1).listClientHints().isEmpty());
    }

    @Test
    void namesAnOldPythonDriverAtItsFirstWrite() throws IOException {
        try (var client = new RawClient(cluster.getAddress(1))) {
            client.exchangeMessage(
                    new Startup(Map.of("DRIVER_NAME", "DataStax Python Driver", "DRIVER_VERSION", "3.25.0")));
            client.exchangeMessage(INSERT);

            assertThat(cluster.getServer(1).listClientHints())
                    .singleElement()
                    .asString()
                    .contains("upgrade it to 3.26");
        }
    }
}
