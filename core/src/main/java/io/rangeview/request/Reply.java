package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.runtime.ShardRuntime;
import org.jspecify.annotations.Nullable;

/** A replica's answer to one attempt of a coordinator's request. */
public sealed interface Reply extends Encodable {
    int SUCCESS_TAG = 0;
    int FAILURE_TAG = 1;
    int RETRY_TAG = 2;

    /** The reply to a request that returns no rows. */
    Reply DONE = new Success(null);

    /** The request succeeded. */
    record Success(@Nullable ReadResult result) implements Reply {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(SUCCESS_TAG).writeBoolean(result != null);
            if (result != null) {
                result.writeTo(writer);
            }
        }
    }

    /** The request failed for good, whichever attempt caused it. */
    record Failure(RequestException failure) implements Reply {
        @Override
        public void writeTo(ByteWriter writer) {
            RequestException.writeNullable(failure, writer.writeByte(FAILURE_TAG));
        }
    }

    /**
     * This attempt failed, and a later one or another replica may succeed.
     *
     * @param cause of kind {@code TIMEOUT} if this attempt's write may still be applied
     * @param leaderId the range's leader, or 0 if that is unknown or irrelevant
     */
    record Retry(RequestException cause, long leaderId) implements Reply {
        @Override
        public void writeTo(ByteWriter writer) {
            RequestException.writeNullable(cause, writer.writeByte(RETRY_TAG));
            writer.writeLong(leaderId);
        }
    }

    static Reply createUnavailable(String cause) {
        return new Retry(new RequestException(RequestException.Kind.UNAVAILABLE, cause), ShardRuntime.NO_NODE);
    }

    static Reply readFrom(ByteReader reader) {
        int tag = reader.readByte();
        return switch (tag) {
            case SUCCESS_TAG -> new Success(reader.readBoolean() ? ReadResult.readFrom(reader) : null);
            case FAILURE_TAG -> new Failure(readFailure(reader));
            case RETRY_TAG -> new Retry(readFailure(reader), reader.readLong());
            default -> throw new DecodingException("unknown reply tag " + tag);
        };
    }

    private static RequestException readFailure(ByteReader reader) {
        RequestException failure = RequestException.readNullable(reader);
        if (failure == null) {
            throw new DecodingException("a failed reply has no cause");
        }
        return failure;
    }
}
