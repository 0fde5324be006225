package io.rangeview.protocol;

import io.rangeview.codec.DecodingException;
import io.rangeview.query.api.QueryOptions;
import io.rangeview.query.api.RequestOrigin;
import io.rangeview.request.Attempt;
import io.rangeview.request.SessionSequence;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a client declares about a write in its custom payload. The numbers are big-endian.
 *
 * <pre>
 * rangeview-order        generator id:8  [timestamp:8  elapsed microseconds:8]
 * rangeview-sequential   empty
 * rangeview-sequence     session id:8  number:8
 * rangeview-fence        keyspace.table or keyspace, in UTF-8 and separated by commas
 * </pre>
 *
 * @param generatorId identifies the writer, instead of {@code CLIENT_ID}
 * @param timestampMicros the value that a monotonic generator gave all attempts, or {@link QueryOptions#NO_TIMESTAMP}
 * @param elapsedMicros the time from the submission of the write to this attempt
 * @param isSequential as in {@link Attempt.Declaration#SEQUENTIAL}
 * @param fencedTableNames as in {@link RequestOrigin}
 */
record OrderPayload(
        long generatorId,
        long timestampMicros,
        long elapsedMicros,
        boolean isSequential,
        @Nullable SessionSequence sequence,
        List<String> fencedTableNames) {
    static final String ORDER_KEY = "rangeview-order";
    static final String SEQUENTIAL_KEY = "rangeview-sequential";

    static final String SEQUENCE_KEY = "rangeview-sequence";
    static final String FENCE_KEY = "rangeview-fence";

    private static final int MAX_FENCE_BYTES = 4096;
    private static final long MAX_ELAPSED_MICROS = 1L << 48;

    OrderPayload(long generatorId, long timestampMicros, long elapsedMicros, boolean isSequential) {
        this(generatorId, timestampMicros, elapsedMicros, isSequential, null, List.of());
    }

    /** A request that can have an {@link OrderPayload}. */
    interface Carrier {
        @Nullable
        OrderPayload getOrderPayload();
    }

    /**
     * Returns null if {@code customPayload} declares nothing.
     *
     * @throws DecodingException if the declaration is malformed
     */
    static @Nullable OrderPayload decodePayload(Map<String, ByteBuffer> customPayload) {
        ByteBuffer value = customPayload.get(ORDER_KEY);
        SessionSequence sequence = decodeSequence(customPayload.get(SEQUENCE_KEY));
        List<String> fencedTableNames = decodeFence(customPayload.get(FENCE_KEY));
        if (value == null && sequence == null) {
            return null;
        }
        if (value == null || value.remaining() == Long.BYTES) {
            return new OrderPayload(
                    value == null ? 0 : value.getLong(),
                    QueryOptions.NO_TIMESTAMP,
                    0,
                    false,
                    sequence,
                    fencedTableNames);
        }
        if (value.remaining() != 3 * Long.BYTES) {
            throw new DecodingException(
                    "custom payload " + ORDER_KEY + " must have 8 or 24 bytes, got " + value.remaining());
        }
        OrderPayload payload = new OrderPayload(
                value.getLong(),
                value.getLong(),
                value.getLong(),
                customPayload.containsKey(SEQUENTIAL_KEY),
                sequence,
                fencedTableNames);
        if (payload.elapsedMicros < 0 || payload.elapsedMicros > MAX_ELAPSED_MICROS) {
            throw new DecodingException("the elapsed microseconds of custom payload " + ORDER_KEY
                    + " must be from 0 to " + MAX_ELAPSED_MICROS + ", got " + payload.elapsedMicros);
        }
        return payload;
    }

    /** The declaration does not hold for a statement that was given another timestamp afterwards. */
    Attempt.Declaration getDeclaration(long requestTimestampMicros) {
        if (requestTimestampMicros != timestampMicros) {
            return Attempt.Declaration.NONE;
        }
        return isSequential ? Attempt.Declaration.SEQUENTIAL : Attempt.Declaration.MONOTONIC;
    }

    private static @Nullable SessionSequence decodeSequence(@Nullable ByteBuffer value) {
        if (value != null && value.remaining() != 2 * Long.BYTES) {
            throw new DecodingException(
                    "custom payload " + SEQUENCE_KEY + " must have 16 bytes, got " + value.remaining());
        }
        return value == null ? null : new SessionSequence(value.getLong(), value.getLong());
    }

    private static List<String> decodeFence(@Nullable ByteBuffer value) {
        if (value != null && value.remaining() > MAX_FENCE_BYTES) {
            throw new DecodingException("custom payload " + FENCE_KEY + " must have at most " + MAX_FENCE_BYTES
                    + " bytes, got " + value.remaining());
        }
        return value == null
                ? List.of()
                : List.of(StandardCharsets.UTF_8.decode(value).toString().split(",", -1));
    }
}
