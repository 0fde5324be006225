package io.rangeview.admin.service;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import io.rangeview.admin.AdminException;
import io.rangeview.admin.MessageResponse;
import io.rangeview.codec.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/** A response body that is sent as it is, whereas any other result of a {@link Route} becomes JSON. */
record Document(String contentType, byte[] body) {
    private static final Map<String, String> CONTENT_TYPES_BY_EXTENSION = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    static Document fromResult(Object result, boolean includesRowData) {
        if (result instanceof Document document) {
            return document;
        }
        return new Document(
                "application/json", includesRowData ? Json.encode(result) : Json.encodeWithoutRowData(result));
    }

    static Document fromMessage(String message) {
        return fromResult(new MessageResponse(message), true);
    }

    /** Reads a file of the status page from the class path, or throws {@link AdminException}. */
    static Document readPageFile(String fileName) {
        String contentType = CONTENT_TYPES_BY_EXTENSION.get(fileName.substring(fileName.lastIndexOf('.') + 1));
        try (InputStream input = Document.class.getResourceAsStream("page/" + fileName)) {
            if (input == null || contentType == null) {
                throw new AdminException(HTTP_NOT_FOUND, "the status page has no file " + fileName);
            }
            return new Document(contentType, input.readAllBytes());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
