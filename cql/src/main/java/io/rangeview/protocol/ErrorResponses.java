package io.rangeview.protocol;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.WriteType;
import com.datastax.oss.protocol.internal.response.error.AlreadyExists;
import com.datastax.oss.protocol.internal.response.error.ReadTimeout;
import com.datastax.oss.protocol.internal.response.error.Unavailable;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import io.rangeview.protocol.codec.FrameHeader;
import io.rangeview.query.api.QueryException;

/**
 * Chooses error responses so that no driver's default retry applies a write twice.
 *
 * <p>Drivers resend after {@code Unavailable}, {@code Overloaded} and {@code ServerError}, some even if the statement is
 * not idempotent, so those are only for requests that changed nothing. None resends after a {@code WriteTimeout} of type
 * {@code SIMPLE}, or after a {@code ReadTimeout} that reports fewer answers than required.
 */
final class ErrorResponses {
    private static final int MAX_MESSAGE_LENGTH = 2048;
    private static final int REQUIRED_REPLICA_COUNT = 2;

    private ErrorResponses() {}

    static Message createError(int errorCode, String message) {
        return new com.datastax.oss.protocol.internal.response.Error(errorCode, truncateMessage(message));
    }

    static Message createProtocolError(String message) {
        return createError(ErrorCode.PROTOCOL_ERROR, message);
    }

    static Message createOverloaded(String cause) {
        return createError(ErrorCode.OVERLOADED, cause);
    }

    /** Drivers match the first words to negotiate a version, and gocql also the last. */
    static Message createUnsupportedVersion(int version) {
        return createProtocolError(
                "Invalid or unsupported protocol version (" + version + "); the lowest supported version is "
                        + FrameHeader.MIN_VERSION + " and the greatest is " + FrameHeader.MAX_VERSION);
    }

    static Message createShuttingDown() {
        return new Unavailable("the node is shutting down", ConsistencyLevel.ONE, 1, 0);
    }

    /** @param preparedId the id that the request executed, or an empty array */
    static Message convertException(QueryException exception, int consistency, byte[] preparedId) {
        String message = String.valueOf(exception.getMessage());
        if (exception instanceof QueryException.AlreadyExists existing) {
            return new AlreadyExists(message, existing.getKeyspace(), existing.getTable());
        }
        return switch (exception.getKind()) {
            case SYNTAX -> createError(ErrorCode.SYNTAX_ERROR, message);
            case INVALID, ALREADY_EXISTS -> createError(ErrorCode.INVALID, message);
            case CONFIGURATION -> createError(ErrorCode.CONFIG_ERROR, message);
            case UNAUTHORIZED -> createError(ErrorCode.UNAUTHORIZED, message);
            case UNPREPARED -> new Unprepared(message, preparedId);
            case UNAVAILABLE -> new Unavailable(message, consistency, REQUIRED_REPLICA_COUNT, 0);
            case OVERLOADED -> createOverloaded(message);
            case READ_TIMEOUT -> createReadTimeout(message, consistency);
            case WRITE_TIMEOUT -> createWriteTimeout(message, consistency);
        };
    }

    static Message createInternalError(Throwable failure, boolean isReadOnly, int consistency) {
        String message = "internal error (" + failure.getClass().getName() + "); see the node's log";
        return isReadOnly
                ? createError(ErrorCode.SERVER_ERROR, message)
                : createWriteTimeout(message + ". The statement may or may not be applied", consistency);
    }

    /** Returns whether the Java and Node drivers replace the text of {@code response} with their own. */
    static boolean isTextDiscardedByDrivers(Message response) {
        return response instanceof Unavailable || response instanceof ReadTimeout || response instanceof WriteTimeout;
    }

    /** Returns {@code response} in a form whose text drivers show, for a client that does not retry server errors. */
    static Message preserveText(Message response) {
        if (isTextDiscardedByDrivers(response)
                && response instanceof com.datastax.oss.protocol.internal.response.Error error) {
            return createError(ErrorCode.SERVER_ERROR, error.getClass().getSimpleName() + ": " + error.message);
        }
        return response;
    }

    static Message createReadTimeout(String message, int consistency) {
        return new ReadTimeout(message, consistency, 0, REQUIRED_REPLICA_COUNT, false);
    }

    private static Message createWriteTimeout(String message, int consistency) {
        return new WriteTimeout(message, consistency, 0, REQUIRED_REPLICA_COUNT, WriteType.SIMPLE);
    }

    private static String truncateMessage(String message) {
        return message.length() <= MAX_MESSAGE_LENGTH ? message : message.substring(0, MAX_MESSAGE_LENGTH) + "...";
    }
}
