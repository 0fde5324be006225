package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.rangeview.admin.AdminException;
import io.rangeview.cluster.CommandOrigin;
import io.rangeview.protocol.Superuser;
import io.rangeview.query.log.AuditLog;
import io.rangeview.query.system.ViewStatusSource;
import io.rangeview.runtime.netty.SystemClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The admin API, metrics and status page of one node. Each request blocks a virtual thread, never an event loop. */
public final class AdminServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(AdminServer.class);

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
    private final HttpPort port;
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
        port = new HttpPort(
                address,
                security == null ? null : security.sslContext(),
                auditLog,
                (request, body, clientAddress) -> encodeResponse(createResponse(request, body, clientAddress)));
    }

    public ViewStatusSource getViewStatusSource() {
        return monitor;
    }

    public InetSocketAddress getAddress() {
        return port.getAddress();
    }

    @Override
    public void close() {
        port.close();
        guard.close();
    }

    private Response createResponse(HttpRequest request, byte @Nullable [] body, String clientAddress) {
        String method = request.method().name();
        String path;
        Caller caller;
        try {
            path = parsePath(request);
            caller = guard.checkRequest(method, path, request.headers(), clientAddress);
        } catch (AdminException exception) {
            return Response.createFailure(exception);
        }
        Response response = ScopedValue.where(MetadataAccess.ORIGIN, new CommandOrigin(null, caller.requirement()))
                .call(() -> executeRequest(method, path, body, caller));
        if (method.equals("POST")) {
            String outcome = response.statusCode() == HTTP_OK ? "ok" : "http_" + response.statusCode();
            auditLog.logChange(caller.roleName(), clientAddress, method + " " + path, outcome);
        }
        if (response.statusCode() != HTTP_OK && !caller.hasAccess(Caller.AccessLevel.MONITOR)) {
            return new Response(response.statusCode(), Document.fromMessage("unavailable; log in to see the cause"));
        }
        return response;
    }

    private Response executeRequest(String method, String path, byte @Nullable [] body, Caller caller) {
        try {
            boolean includesRowData = caller.hasAccess(Caller.AccessLevel.MONITOR_WITH_ROW_DATA);
            return new Response(HTTP_OK, Document.fromResult(routeRequest(method, path, body), includesRowData));
        } catch (AdminException exception) {
            return Response.createFailure(exception);
        } catch (RuntimeException exception) {
            LOGGER.error("The admin request {} failed", URLEncoder.encode(path, StandardCharsets.UTF_8), exception);
            return new Response(HTTP_INTERNAL_ERROR, Document.fromMessage(exception.toString()));
        }
    }

    private Object routeRequest(String method, String path, byte @Nullable [] body) {
        if (body == null) {
            throw new AdminException(
                    HTTP_ENTITY_TOO_LARGE, "the request body exceeds " + HttpConnection.MAX_BODY_BYTES + " bytes");
        }
        for (Route route : routes) {
            Matcher matcher = route.pathPattern().matcher(path);
            if (route.method().equals(method) && matcher.matches()) {

                return route.handler().apply(new Route.Request(matcher, body));
            }
        }
        String hint = path.startsWith("/v1/faults/") ? "; fault endpoints need 'fault_injection: true'" : "";
        throw new AdminException(HTTP_NOT_FOUND, "no endpoint " + method + " " + path + hint);
    }

    private static String parsePath(HttpRequest request) {
        if (request.decoderResult().isFailure()) {
            throw new AdminException(HTTP_BAD_REQUEST, "the request is not valid HTTP, or its headers are too long");
        }
        try {
            return String.valueOf(new URI(request.uri()).getPath());
        } catch (URISyntaxException exception) {
            throw new AdminException(HTTP_BAD_REQUEST, "the request's URI is invalid: " + exception.getReason());
        }
    }

    private static FullHttpResponse encodeResponse(Response response) {
        Document document = response.document();
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.statusCode()),
                Unpooled.wrappedBuffer(document.body()));
        HttpHeaders headers = message.headers();
        headers.set("Content-Type", document.contentType());
        headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
        headers.set("Cache-Control", "no-store");
        headers.set("X-Content-Type-Options", "nosniff");
        if (response.statusCode() == HTTP_UNAUTHORIZED) {
            headers.set("WWW-Authenticate", "Basic realm=\"rangeview\"");
        }
        return message;
    }
}
