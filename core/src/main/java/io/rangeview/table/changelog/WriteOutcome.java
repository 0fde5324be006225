package io.rangeview.table.changelog;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.request.ReadResult;
import io.rangeview.request.Reply;
import io.rangeview.request.RequestException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The final result of a write. It was applied if both {@code failure} and {@code currentRows} are null.
 *
 * @param currentRows the rows on which a conditional write's conditions failed, or the rank that a batch's check requires
 * @param refusedIndex 0, or the index of the only entry that {@code failure} concerns. Such an outcome is not final and never
 *     stored: another entry of the same write may apply it
 */
public record WriteOutcome(
        WriteId id,
        @Nullable RequestException failure,
        @Nullable ReadResult currentRows,
        long refusedIndex) implements Encodable {
    /** Bounds the session table, which keeps outcomes for retries, and the change log. */
    private static final int MAX_RETAINED_ROW_BYTES = 8 << 10;

    private static final int APPLIED_TAG = 0;
    private static final int FAILED_TAG = 1;
    /** As {@link #NOT_APPLIED_TAG}, followed by unused fields: two bytes in format 1, and four in format 2. */
    private static final int PADDED_NOT_APPLIED_TAG = 2;

    private static final int NOT_APPLIED_TAG = 3;

    public WriteOutcome(WriteId id, @Nullable RequestException failure) {
        this(id, failure, null);
    }

    public WriteOutcome(WriteId id, @Nullable RequestException failure, @Nullable ReadResult currentRows) {
        this(id, failure, currentRows, 0);
    }

    public Reply toReply() {
        if (failure != null) {
            return new Reply.Failure(failure);
        }
        return currentRows == null ? Reply.DONE : new Reply.Success(currentRows);
    }

    public int countRowBytes() {
        return currentRows == null ? 0 : currentRows.rows().length;
    }

    /** Returns the outcome that a retry gets. */
    WriteOutcome toRetained() {
        if (currentRows == null || currentRows.rows().length <= MAX_RETAINED_ROW_BYTES) {
            return this;
        }
        return new WriteOutcome(
                id,
                new RequestException(
                        RequestException.Kind.UNAVAILABLE,
                        "The conditional write was not applied, and its result of " + currentRows.rows().length
                                + " bytes was lost. Retry the write"));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        id.writeTo(writer);
        if (failure != null) {
            RequestException.writeNullable(failure, writer.writeByte(FAILED_TAG));
        } else if (currentRows != null) {
            // Outcomes are stored, so they must not follow changes of the wire encoding of a ReadResult.
            writer.writeByte(NOT_APPLIED_TAG)
                    .writeVarLong(currentRows.rowCount())
                    .writeBytes(currentRows.rows());
        } else {
            writer.writeByte(APPLIED_TAG);
        }
    }

    public static WriteOutcome readFrom(ByteReader reader, int formatVersion) {
        WriteId id = WriteId.readFrom(reader);
        int tag = reader.readByte();
        return switch (tag) {
            case APPLIED_TAG -> new WriteOutcome(id, null);
            case FAILED_TAG -> new WriteOutcome(id, RequestException.readNullable(reader));
            case NOT_APPLIED_TAG -> readNotApplied(id, reader, 0);
            case PADDED_NOT_APPLIED_TAG -> readNotApplied(id, reader, formatVersion == 1 ? 2 : 4);
            default -> throw new DecodingException("unknown write outcome tag " + tag);
        };
    }

    private static WriteOutcome readNotApplied(WriteId id, ByteReader reader, int paddingBytes) {
        ReadResult currentRows = new ReadResult(reader.readVarInt(), reader.readBytes(), null, List.of());
        if (!Arrays.equals(reader.readRaw(paddingBytes), new byte[paddingBytes])) {
            throw new DecodingException("a failed condition must end with " + paddingBytes + " zero bytes");
        }
        return new WriteOutcome(id, null, currentRows);
    }
}
