package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.ErrorTag;
import org.jspecify.annotations.Nullable;

/** A read, write or schema change that did not succeed. It has no stack trace. */
public final class RequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private static final int ABSENT_TAG = 0;
    private static final int WITHOUT_CODE_TAG = 1;
    private static final int WITH_CODE_TAG = 2;

    public static final String EXPIRED_PAGE_MESSAGE = ErrorTag.EXPIRED_PAGE.tagMessage(
            "rows of the view partition have changed since the previous page, whose snapshot has expired;"
                    + " start again from the first page");

    /** The cause of the failure. Every kind but {@link #TIMEOUT} guarantees that a write was not applied. */
    public enum Kind {
        /** The request is not valid and a retry cannot succeed. */
        INVALID,
        /** The table was dropped, truncated or altered. Refresh the metadata and plan the statement again. */
        STALE_SCHEMA,
        /** No replica can serve the request now. */
        UNAVAILABLE,
        /** Admission control refused the request. */
        OVERLOADED,
        /** No answer arrived in time. A write may or may not be applied. */
        TIMEOUT,
        /** A retained view snapshot is older than the expiry of one of its values. Start the page again as a serial read. */
        UNPROVEN_EXPIRY,

        /** The view snapshot of the previous page is closed or too old, and a row may have crossed the end of that page. */
        EXPIRED_PAGE
    }

    /** A cause on which a node acts. No code branches on a failure's text. The ordinal is stored. */
    public enum Code {
        NONE,
        /** The range takes the write for a second attempt, whose first may have been applied. */
        EARLIER_ATTEMPT,
        /** As {@link #EARLIER_ATTEMPT}, while the first attempt is unfinished. */
        PENDING_ATTEMPT,
        /** The batch was aborted for the sake of other writes, and another attempt can succeed. */
        BATCH_ABORTED,
        /** A row's view key and referenced value have changed since the view snapshot of the page. */
        REFERENCE_KEY_CHANGED,
        /** See {@link #createChallenge}. */
        UNCONFIRMED_ATTEMPT,

        /** A node has no disk space for the write. */
        FULL_DISK,

        /** The write may be applied if it is sent again with an {@link Attempt#earliestMicros}. */
        UNBOUNDED_ISSUE
    }

    private final Kind kind;
    private final Code code;

    public RequestException(Kind kind, String message) {
        this(kind, Code.NONE, message);
    }

    public RequestException(Kind kind, Code code, String message) {
        super(message, null, false, false);
        this.kind = kind;
        this.code = code;
    }

    public static boolean hasCode(@Nullable Throwable failure, Code code) {
        return failure instanceof RequestException exception && exception.code == code;
    }

    public static RequestException createAbortedBatch() {
        return new RequestException(
                Kind.UNAVAILABLE,
                Code.BATCH_ABORTED,
                "The batch was not applied: it was delayed while other requests waited for its rows. Retry the batch");
    }

    public static RequestException createStaleSchema(int tableId) {
        return new RequestException(
                Kind.STALE_SCHEMA, "the table with id " + tableId + " was dropped, truncated or altered");
    }

    public static RequestException createEarlierAttempt() {
        return new RequestException(
                Kind.TIMEOUT,
                Code.EARLIER_ATTEMPT,
                "This attempt of the write was not applied, because an earlier one with the same timestamp may have been");
    }

    /**
     * Returns a <em>challenge</em>: the refusal of an attempt that is right to apply only if its client still awaits it. The
     * coordinator reports it as an error after which drivers resend just such requests, and confirms the resend.
     */
    public static RequestException createChallenge(String cause) {
        return new RequestException(
                Kind.UNAVAILABLE,
                Code.UNCONFIRMED_ATTEMPT,
                "This attempt was not applied, because " + cause
                        + ". Another attempt may have been. To apply it, send it to this node again");
    }

    public static RequestException createExpiredPage() {
        return new RequestException(Kind.EXPIRED_PAGE, EXPIRED_PAGE_MESSAGE);
    }

    public static void writeNullable(@Nullable RequestException failure, ByteWriter writer) {
        if (failure == null) {
            writer.writeByte(ABSENT_TAG);
            return;
        }
        writer.writeByte(failure.code == Code.NONE ? WITHOUT_CODE_TAG : WITH_CODE_TAG)
                .writeEnum(failure.kind)
                .writeString(String.valueOf(failure.getMessage()));
        if (failure.code != Code.NONE) {
            writer.writeEnum(failure.code);
        }
    }

    public static @Nullable RequestException readNullable(ByteReader reader) {
        int tag = reader.readByte();
        if (tag == ABSENT_TAG) {
            return null;
        }
        Kind kind = reader.readEnum(Kind.values());
        String message = reader.readString();
        return switch (tag) {
            case WITHOUT_CODE_TAG -> new RequestException(kind, ReleasedErrorTexts.findCode(message), message);
            case WITH_CODE_TAG -> new RequestException(kind, reader.readEnum(Code.values()), message);
            default -> throw new DecodingException("unknown failure tag " + tag);
        };
    }

    public Code getCode() {
        return code;
    }

    public Kind getKind() {
        return kind;
    }
}
