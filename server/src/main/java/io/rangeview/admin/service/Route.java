package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;

import io.rangeview.admin.AdminException;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Json;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * One endpoint of the admin API.
 *
 * @param handler returns a {@link Document} or a value to send as JSON, or throws {@link AdminException}
 */
record Route(String method, Pattern pathPattern, Function<Request, Object> handler) {
    /** A request whose path has matched. */
    record Request(MatchResult path, byte[] body) {
        String getPathParameter() {
            return path.group(1);
        }

        long getNumericPathParameter() {
            return Long.parseLong(getPathParameter());
        }

        <T> T decodeBody(Class<T> type) {
            try {
                return Json.decode(body, type);
            } catch (DecodingException exception) {
                throw new AdminException(HTTP_BAD_REQUEST, "the request body is " + exception.getMessage());
            }
        }
    }

    static Route createGet(String pathTemplate, Function<Request, Object> handler) {
        return new Route("GET", compileTemplate(pathTemplate), handler);
    }

    static Route createPost(String pathTemplate, Function<Request, Object> handler) {
        return new Route("POST", compileTemplate(pathTemplate), handler);
    }

    /** A template has at most one parameter: <code>{number}</code>, <code>{text}</code> or <code>{file}</code>. */
    private static Pattern compileTemplate(String pathTemplate) {
        return Pattern.compile(pathTemplate
                .replace("{number}", "(\\d{1,18})")
                .replace("{text}", "([^/]+)")
                .replace("{file}", "([a-z-]+\\.[a-z]+)"));
    }
}
