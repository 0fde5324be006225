package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.net.HttpURLConnection.HTTP_UNSUPPORTED_TYPE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaders;
import io.rangeview.admin.AdminException;
import io.rangeview.admin.service.Caller.AccessLevel;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.role.Role;
import io.rangeview.cluster.role.RoleSnapshot;
import io.rangeview.protocol.Credentials;
import io.rangeview.protocol.LoginQueue;
import io.rangeview.protocol.LoginVerifier;
import io.rangeview.query.log.AuditLog;
import io.rangeview.runtime.DescriptorBudget;
import java.util.Base64;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request may be served. A web page in the operator's browser can reach a loopback port, so even
 * without a login the guard refuses:
 *
 * <ul>
 *   <li>a {@code Host} that is a DNS name, which a page gets by rebinding its own name to this address. Under TLS
 *       the browser's check of the certificate prevents that, so any name is accepted;
 *   <li>any request that a browser marks as made by a page, except a GET of the status page itself and a link to it;
 *   <li>a POST that is not JSON, which is all that a page can send without a CORS preflight.
 * </ul>
 */
final class RequestGuard implements AutoCloseable {
    private static final Pattern ADDRESS_HOST =
            Pattern.compile("(localhost|\\d{1,3}(\\.\\d{1,3}){3}|\\[[0-9a-fA-F:.]+])(:\\d{1,5})?");
    private static final String BASIC_PREFIX = "Basic ";
    private static final Set<String> PROBE_PATHS = Set.of("/health", "/ready");
    private static final int MAX_CONCURRENT_HASHES = 1;

    private final MetadataService metadataService;
    private final AuditLog auditLog;
    private final LoginQueue loginQueue = new LoginQueue(
            "admin-login",
            MAX_CONCURRENT_HASHES,
            DescriptorBudget.readFromProcess().getMaxAdminConnections());

    /** Null if the node requires no credentials. */
    private final @Nullable LoginVerifier logins;

    RequestGuard(AdminServer.@Nullable Security security, MetadataService metadataService, AuditLog auditLog) {
        this.metadataService = metadataService;
        this.auditLog = auditLog;
        this.logins = security == null ? null : new LoginVerifier(security.superuser(), auditLog);
    }

    @Override
    public void close() {
        loginQueue.close();
    }

    /** Returns the sender, or throws {@link AdminException} if the request must be refused. */
    Caller checkRequest(String method, String path, HttpHeaders headers, String clientAddress) {
        try {
            checkBrowserHeaders(method, path, headers);
        } catch (AdminException refusal) {
            auditLog.logDeniedRequest(null, clientAddress, () -> method + " " + path);
            throw refusal;
        }
        if (logins == null) {
            return new Caller(null, AccessLevel.ADMIN);
        }
        AccessLevel requiredLevel = getRequiredLevel(method, path);
        String authorization = headers.get("Authorization");
        if (authorization == null) {
            if (requiredLevel != AccessLevel.PROBE) {
                // Not logged: a browser sends its password only after this response.
                throw createLoginFailure();
            }
            return new Caller(null, AccessLevel.PROBE);
        }
        Caller caller = authenticateCaller(logins, authorization, clientAddress, requiredLevel);
        if (!caller.hasAccess(requiredLevel)) {
            auditLog.logDeniedRequest(caller.roleName(), clientAddress, () -> method + " " + path);
            if (!caller.isConfirmed()) {
                throw new AdminException(HTTP_UNAVAILABLE, RoleSnapshot.UNCONFIRMED_CAUSE);
            }
            throw new AdminException(
                    HTTP_FORBIDDEN, "role " + caller.roleName() + " needs " + requiredLevel + " on all keyspaces");
        }
        return caller;
    }

    private static AccessLevel getRequiredLevel(String method, String path) {
        if (!method.equals("GET")) {
            return AccessLevel.ADMIN;
        }
        return PROBE_PATHS.contains(path) ? AccessLevel.PROBE : AccessLevel.MONITOR;
    }

    private void checkBrowserHeaders(String method, String path, HttpHeaders headers) {
        String host = headers.get("Host");
        if (logins == null && (host == null || !ADDRESS_HOST.matcher(host).matches())) {
            throw new AdminException(HTTP_FORBIDDEN, "the Host header must be an IP address or localhost");
        }
        if (isFromWebPage(headers) && !(method.equals("GET") && isStatusPageRequest(path, headers))) {
            throw new AdminException(HTTP_FORBIDDEN, "the admin API does not serve requests from other web pages");
        }
        String contentType = String.valueOf(headers.get("Content-Type")).toLowerCase(Locale.ROOT);
        if (method.equals("POST") && !contentType.startsWith("application/json")) {
            throw new AdminException(HTTP_UNSUPPORTED_TYPE, "a POST needs the Content-Type application/json");
        }
    }

    private static boolean isFromWebPage(HttpHeaders headers) {
        String fetchSite = headers.get("Sec-Fetch-Site");
        return headers.contains("Origin") || (fetchSite != null && !fetchSite.equals("none"));
    }

    /** Only the browser can set these headers. The page that links to {@code /} cannot read the response. */
    private static boolean isStatusPageRequest(String path, HttpHeaders headers) {
        return "same-origin".equals(headers.get("Sec-Fetch-Site"))
                || ("/".equals(path) && "document".equals(headers.get("Sec-Fetch-Dest")));
    }

    private Caller authenticateCaller(
            LoginVerifier verifier, String authorization, String clientAddress, AccessLevel requiredLevel) {
        Credentials credentials = decodeCredentials(authorization);
        if (credentials == null) {
            auditLog.logFailedLogin(null, clientAddress);
            throw createLoginFailure();
        }
        boolean isSuperuser = verifier.isSuperuserName(credentials.name());
        if (!isSuperuser && requiredLevel != AccessLevel.PROBE) {
            MetadataAccess.awaitResult(metadataService.awaitRoleConfirmation(), "the node is stalled");
        }
        RoleSnapshot roles = metadataService.getRoles();
        if (!isSuperuser && roles.isLoginSuspended(credentials.name())) {
            if (requiredLevel == AccessLevel.PROBE) {
                return new Caller(null, AccessLevel.PROBE);
            }
            throw new AdminException(HTTP_UNAVAILABLE, RoleSnapshot.SUSPENDED_CAUSE);
        }
        Role role = isSuperuser ? null : roles.findRole(credentials.name());
        boolean isValid = verifier.isKnownValid(credentials, role)
                || MetadataAccess.awaitResult(
                        loginQueue.submitCheck(
                                credentials.name(),
                                clientAddress,
                                () -> verifier.verifyLogin(credentials, role, clientAddress)),
                        "the login timed out behind other logins");
        if (!isValid) {
            throw createLoginFailure();
        }
        if (isSuperuser) {
            return new Caller(credentials.name(), AccessLevel.ADMIN);
        }
        return Caller.createForRole(Objects.requireNonNull(role), roles.isConfirmed());
    }

    /** Returns null unless {@code header} is a valid HTTP Basic login. */
    private static @Nullable Credentials decodeCredentials(String header) {
        if (!header.startsWith(BASIC_PREFIX)) {
            return null;
        }
        try {
            String text = new String(Base64.getDecoder().decode(header.substring(BASIC_PREFIX.length())), UTF_8);
            String[] login = text.split(":", 2);
            return login.length == 2 ? new Credentials(login[0], login[1]) : null;
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    private static AdminException createLoginFailure() {
        return new AdminException(HTTP_UNAUTHORIZED, "the user name or the password is missing or wrong");
    }
}
