package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import io.rangeview.admin.AdminException;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.protocol.Superuser;
import io.rangeview.query.log.AuditLog;
import io.rangeview.query.system.ViewStatusSource;
import io.rangeview.runtime.netty.SystemClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The admin API, metrics and status page of one node. Each request blocks a virtual thread, never an event loop. */
public final class AdminServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdminServer.class);
    private static final int MAX_BODY_BYTES = 64 << 10;
    private static final int DEFAULT_BACKLOG = 0;

    /** The page loads only its own files, cannot be framed, and cannot turn a string into markup. */
    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
                    + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

    /** TLS, and a login as {@code superuser} or as a role. */
    public record Security(SSLContext sslContext, Superuser superuser) {}

    private record Response(int statusCode, Document document) {
        static Response createFailure(AdminException exception) {
            return new Response(
                    exception.getStatusCode(), Document.fromMessage(String.valueOf(exception.getMessage())));
        }
    }

    private final AuditLog auditLog = new AuditLog("admin", new SystemClock());
    private final HandshakeFailureLog handshakeFailureLog = new HandshakeFailureLog(auditLog);
    private final HttpServer server;
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final RequestGuard guard;
    private final ClusterMonitor monitor;
    private final List<Route> routes = new ArrayList<>();

    /** Binds {@code address} and starts to serve. With a null {@code security}, it uses plain HTTP and no login. */
    public AdminServer(
            InetSocketAddress address,
            AdministeredNode node,
            @Nullable Security security,
            boolean isFaultInjectionEnabled)
            throws IOException {
        AdminRoutes adminRoutes = new AdminRoutes(node);
        monitor = new ClusterMonitor(node, new SystemClock());
        routes.addAll(adminRoutes.createOperatorRoutes());
        routes.addAll(new MonitoringRoutes(node, monitor).createRoutes());
        if (isFaultInjectionEnabled) {
            routes.addAll(adminRoutes.createFaultRoutes());
        }
        guard = new RequestGuard(security, node.getMetadataService(), auditLog);
        server = createServer(address, security);
        server.setExecutor(executor);
        server.createContext("/", this::handleExchange);
        server.start();
    }

    /** Sets the limits of the JDK's HTTP server, which has none by default and reads them from system properties. */
    public static void configureProcessLimits() {
        System.setProperty("jdk.httpserver.maxConnections", "256");
        System.setProperty("sun.net.httpserver.maxReqTime", "30");
        System.setProperty("sun.net.httpserver.maxRspTime", "60");
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    public ViewStatusSource getViewStatusSource() {
        return monitor;
    }

    public InetSocketAddress getAddress() {
        return server.getAddress();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
        guard.close();
        handshakeFailureLog.close();
    }

    private HttpServer createServer(InetSocketAddress address, @Nullable Security security) throws IOException {
        if (security == null) {
            return HttpServer.create(address, DEFAULT_BACKLOG);
        }
        HttpsServer httpsServer = HttpsServer.create(address, DEFAULT_BACKLOG);
        handshakeFailureLog.configureServer(httpsServer, security.sslContext());
        return httpsServer;
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            sendResponse(exchange, createResponse(exchange));
        }
    }

    private Response createResponse(HttpExchange exchange) throws IOException {
        String method = exchange.getRequestMethod();
        String path = String.valueOf(exchange.getRequestURI().getPath());
        String clientAddress = exchange.getRemoteAddress().getAddress().getHostAddress();
        Caller caller;
        try {
            caller = guard.checkRequest(method, path, exchange.getRequestHeaders(), clientAddress);
        } catch (AdminException exception) {
            return Response.createFailure(exception);
        }
        Response response = ScopedValue.where(MetadataAccess.ORIGIN, new CommandOrigin(null, caller.requirement()))
                .call(() -> executeRequest(exchange, path, caller));
        if (method.equals("POST")) {
            String outcome = response.statusCode() == HTTP_OK ? "ok" : "http_" + response.statusCode();
            auditLog.logChange(caller.roleName(), clientAddress, method + " " + path, outcome);
        }
        if (response.statusCode() != HTTP_OK && !caller.hasAccess(Caller.AccessLevel.MONITOR)) {
            return new Response(response.statusCode(), Document.fromMessage("unavailable; log in to see the cause"));
        }
        return response;
    }

    private Response executeRequest(HttpExchange exchange, String path, Caller caller) throws IOException {
        try {
            boolean includesRowData = caller.hasAccess(Caller.AccessLevel.MONITOR_WITH_ROW_DATA);
            return new Response(HTTP_OK, Document.fromResult(routeRequest(exchange, path), includesRowData));
        } catch (AdminException exception) {
            return Response.createFailure(exception);
        } catch (RuntimeException exception) {
            LOGGER.error("The admin request {} failed", exchange.getRequestURI().getRawPath(), exception);
            return new Response(HTTP_INTERNAL_ERROR, Document.fromMessage(exception.toString()));
        }
    }

    private Object routeRequest(HttpExchange exchange, String path) throws IOException {
        String method = exchange.getRequestMethod();
        for (Route route : routes) {
            Matcher matcher = route.pathPattern().matcher(path);
            if (route.method().equals(method) && matcher.matches()) {

                return route.handler().apply(new Route.Request(matcher, readBody(exchange)));
            }
        }
        String hint = path.startsWith("/v1/faults/") ? "; fault endpoints need 'fault_injection: true'" : "";
        throw new AdminException(HTTP_NOT_FOUND, "no endpoint " + method + " " + path + hint);
    }

    private static byte[] readBody(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
        if (body.length > MAX_BODY_BYTES) {
            throw new AdminException(HTTP_ENTITY_TOO_LARGE, "the request body exceeds " + MAX_BODY_BYTES + " bytes");
        }
        return body;
    }

    private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
        int statusCode = response.statusCode();
        Document document = response.document();
        exchange.getResponseHeaders().set("Content-Type", document.contentType());
        exchange.getResponseHeaders().set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        if (statusCode == HTTP_UNAUTHORIZED) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"rangeview\"");
        }
        if ("close".equalsIgnoreCase(exchange.getRequestHeaders().getFirst("Connection"))) {
            // Without this header, HttpURLConnection sends its next request on the connection that is being closed.
            exchange.getResponseHeaders().set("Connection", "close");
        }
        exchange.sendResponseHeaders(statusCode, document.body().length);
        exchange.getResponseBody().write(document.body());
    }
}
