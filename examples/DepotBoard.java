import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.rangeview.client.stream.PartitionSubscription;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.Executors;

/** Serves a web page with the parcels and the totals of one depot, which follow each write. See README.md. */
public class DepotBoard {
    private static final String PAGE = """
            <!doctype html>
            <meta charset="utf-8"><meta name="viewport" content="width=device-width">
            <title>Depot board</title>
            <style>body { font-family: sans-serif } th, td { padding: 0 1em; text-align: left } .stale { opacity: 0.4 }</style>
            <h1>Totals</h1>
            <table id="totals"><thead><tr><th>Status<th>Parcels<th>Grams<tbody></table>
            <h1>Parcels</h1>
            <table id="board"><thead><tr><th>Id<th>Status<th>Grams<tbody></table>
            <script>
            function followView(view, keyName, valueNames) {
              const table = document.getElementById(view);
              const rowsByKey = new Map();
              let hasChanged = false;
              const events = new EventSource("events/" + view);
              events.onerror = () => table.classList.add("stale");
              events.onmessage = ({data}) => {
                const row = new URLSearchParams(data);
                const operation = row.get("operation");
                if (operation === "reset") rowsByKey.clear();
                if (operation === "upsert") rowsByKey.set(row.get(keyName), row);
                if (operation === "delete") rowsByKey.delete(row.get(keyName));
                // Only at an end is the copy one state of the partition.
                if (operation === "end" && hasChanged) renderRows(table, rowsByKey, [keyName, ...valueNames]);
                hasChanged = operation !== "end";
              };
            }

            function renderRows(table, rowsByKey, names) {
              table.classList.remove("stale");
              table.tBodies[0].replaceChildren();
              const collator = new Intl.Collator(undefined, {numeric: true});
              for (const key of [...rowsByKey.keys()].sort(collator.compare)) {
                const tableRow = table.tBodies[0].insertRow();
                names.forEach((name) => tableRow.insertCell().textContent = rowsByKey.get(key).get(name));
              }
            }

            followView("totals", "key_status", ["new_parcels", "new_total_grams"]);
            followView("board", "key_id", ["new_status", "new_grams"]);
            </script>
            """;

    public static void main(String[] arguments) throws IOException {
        if (arguments.length < 1) {
            System.err.println("usage: DepotBoard.java DEPOT [ADDRESS]");
            System.exit(2);
        }
        CqlSession session = CqlSession.builder()
                .addContactPoint(new InetSocketAddress(arguments.length > 1 ? arguments[1] : "127.0.0.1", 9042))
                .withLocalDatacenter("datacenter1")
                .build();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/", DepotBoard::sendPage);
        for (String view : List.of("totals", "board")) {
            server.createContext("/events/" + view, exchange -> sendEvents(
                    exchange,
                    new PartitionSubscription(session, "dispatch", view, List.of(), "depot = ?", List.of(arguments[0]))));
        }
        server.start();
        System.out.println("http://127.0.0.1:" + server.getAddress().getPort() + "/");
    }

    private static void sendPage(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "text/html");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(PAGE.getBytes(UTF_8));
        }
    }

    /** Sends each row as a server-sent event. After a failure the browser connects again, and gets a reset. */
    private static void sendEvents(HttpExchange exchange, PartitionSubscription subscription) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "text/event-stream");
            exchange.sendResponseHeaders(200, 0);
            OutputStream output = exchange.getResponseBody();
            while (true) {
                for (Row row : subscription.pollRows(ConsistencyLevel.LOCAL_ONE, Duration.ofSeconds(5))) {
                    output.write(formatEvent(row).getBytes(UTF_8));
                }
                output.flush();
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
    }

    private static String formatEvent(Row row) {
        StringJoiner fields = new StringJoiner("&", "data: ", "\n\n");
        for (int index = 0; index < row.size(); index++) {
            String name = row.getColumnDefinitions().get(index).getName().asInternal();
            if (!name.equals("cursor") && !row.isNull(index)) {
                fields.add(name + "=" + URLEncoder.encode(Objects.toString(row.getObject(index)), UTF_8));
            }
        }
        return fields.toString();
    }
}
