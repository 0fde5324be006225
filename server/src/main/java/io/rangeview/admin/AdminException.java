package io.rangeview.admin;

import java.net.HttpURLConnection;

/** An admin request failed. The message is one line that names the cause. */
public final class AdminException extends RuntimeException {
    /** The status code when no HTTP response arrived. */
    public static final int NO_RESPONSE = 0;

    /** The status code when the node has started work that the request needs. The client repeats the request until it has another result. */
    public static final int HTTP_TOO_EARLY = 425;

    private static final long serialVersionUID = 1;

    private final int statusCode;

    public AdminException(int statusCode, String message) {
        super(message);
        this.statusCode = statusCode;
    }

    AdminException(String message, Throwable cause) {
        super(message, cause);
        this.statusCode = NO_RESPONSE;
    }

    /** Returns the HTTP status code, or {@link #NO_RESPONSE}. */
    public int getStatusCode() {
        return statusCode;
    }

    /** Returns whether the same request may succeed later or on another node. */
    public boolean isTransient() {
        return statusCode == NO_RESPONSE || statusCode == HttpURLConnection.HTTP_UNAVAILABLE;
    }
}
