package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNSUPPORTED_TYPE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import io.rangeview.admin.AdminException;
import io.rangeview.cluster.MetadataService;
import io.rangeview.cluster.role.PasswordHash;
import io.rangeview.cluster.role.Role;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request may be served. A web page in the operator's browser can reach a loopback port, so even
 * without a login the guard refuses:
 *
 * <ul>
 *   <li>a {@code Host} that is a DNS name, which a page gets by rebinding its own name to this address;
 *   <li>any request that a browser marks as made by a page, except a GET of the status page itself and a link to it;
 *   <li>a POST that is not JSON, which is all that a page can send without a CORS preflight.
 * </ul>
 */
final class RequestGuard {
    private static final Pattern ADDRESS_HOST =
            Pattern.compile("(localhost|\\d{1,3}(\\.\\d{1,3}){3}|\\[[0-9a-fA-F:.]+])(:\\d{1,5})?");
    private static final String BASIC_PREFIX = "Basic ";

    private final AdminServer.@Nullable Security security;
    private final MetadataService metadataService;
    private final PasswordVerifier passwords = new PasswordVerifier();

    RequestGuard(AdminServer.@Nullable Security security, MetadataService metadataService) {
        this.security = security;
        this.metadataService = metadataService;
    }

    /** Throws {@link AdminException} if the request must be refused. */
    void checkRequest(String method, @Nullable String path, Headers headers) {
        String host = headers.getFirst("Host");
        if (host == null || !ADDRESS_HOST.matcher(host).matches()) {
            throw new AdminException(HTTP_FORBIDDEN, "the Host header must be an IP address or localhost");
        }
        if (isFromWebPage(headers) && !(method.equals("GET") && isStatusPageRequest(path, headers))) {
            throw new AdminException(HTTP_FORBIDDEN, "the admin API does not serve requests from other web pages");
        }
        String contentType = String.valueOf(headers.getFirst("Content-Type")).toLowerCase(Locale.ROOT);
        if (method.equals("POST") && !contentType.startsWith("application/json")) {
            throw new AdminException(HTTP_UNSUPPORTED_TYPE, "a POST needs the Content-Type application/json");
        }
        if (security != null) {
            checkLogin(security, decodeLogin(headers.getFirst("Authorization")));
        }
    }

    private static boolean isFromWebPage(Headers headers) {
        String fetchSite = headers.getFirst("Sec-Fetch-Site");
        return headers.containsKey("Origin") || (fetchSite != null && !fetchSite.equals("none"));
    }

    /** Only the browser can set these headers. The page that links to {@code /} cannot read the response. */
    private static boolean isStatusPageRequest(@Nullable String path, Headers headers) {
        return "same-origin".equals(headers.getFirst("Sec-Fetch-Site"))
                || ("/".equals(path) && "document".equals(headers.getFirst("Sec-Fetch-Dest")));
    }

    private void checkLogin(AdminServer.Security settings, String[] login) {
        String userName = login[0];
        String password = login[1];
        if (userName.equals(settings.superuserName())) {
            if (!MessageDigest.isEqual(
                    password.getBytes(UTF_8), settings.superuserPassword().getBytes(UTF_8))) {
                throw createLoginFailure();
            }
            return;
        }
        Role role = metadataService.getMetadata().findRole(userName);
        PasswordHash hash = role == null ? null : role.findLoginHash();
        if (role == null || hash == null || !passwords.matchesPassword(hash, password)) {
            throw createLoginFailure();
        }
        if (!role.isSuperuser()) {
            throw new AdminException(HTTP_FORBIDDEN, "role " + userName + " needs ADMIN on all keyspaces");
        }
    }

    /** Returns the user name and the password of an HTTP Basic header. */
    private static String[] decodeLogin(@Nullable String header) {
        if (header == null || !header.startsWith(BASIC_PREFIX)) {
            throw createLoginFailure();
        }
        try {
            String text = new String(Base64.getDecoder().decode(header.substring(BASIC_PREFIX.length())), UTF_8);
            String[] login = text.split(":", 2);
            if (login.length != 2) {
                throw createLoginFailure();
            }
            return login;
        } catch (IllegalArgumentException _) {
            throw createLoginFailure();
        }
    }

    private static AdminException createLoginFailure() {
        return new AdminException(HTTP_UNAUTHORIZED, "the user name or the password is missing or wrong");
    }
}
