package io.rangeview.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

/** The node closes the connection without a response, so the swap of the tables may have taken effect. */
final class InterruptedUndropTest {
    @Test
    void errorMentionsTheDisplacedTable() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        server.createContext("/v1/undrop", HttpExchange::close);
        server.start();
        var client = new AdminClient("127.0.0.1", server.getAddress().getPort(), null);

        Throwable failure = catchThrowable(() -> client.undropTables(new UndropRequest(null, "k.t", null)));
        server.stop(0);

        assertThat(failure).isInstanceOf(AdminException.class);
        assertThat(failure.getMessage()).as("error of the undrop").contains("displaced_");
    }
}
