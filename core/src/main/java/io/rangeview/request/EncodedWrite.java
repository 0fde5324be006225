package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import java.util.OptionalInt;

/**
 * A write on its way from a coordinator to a range's log.
 *
 * @param schemaVersion the range must have this version or a later one
 * @param payload a {@code LoggedBatch} for {@link WriteKind#BATCH_LOG}, rows of a backup for {@link WriteKind#RESTORE},
 *     a {@link BatchRank} for {@link WriteKind#BATCH_ABORT}, otherwise a {@link PartitionWrite}
 * @param mayTestExpiry whether its effect may depend on which values have expired at its proposal, through a condition or a list index
 */
public record EncodedWrite(WriteKind kind, long schemaVersion, byte[] payload, boolean mayTestExpiry)
        implements Encodable {
    private static final int ESTIMATED_HEADER_BYTES = 96;
    private static final int ESTIMATED_ASSIGNMENT_OVERHEAD_BYTES = 4;

    public EncodedWrite(WriteKind kind, long schemaVersion, byte[] payload) {
        this(kind, schemaVersion, payload, false);
    }

    public static EncodedWrite create(WriteKind kind, PartitionWrite write) {
        boolean mayTestExpiry = kind == WriteKind.CONDITIONAL;
        int estimatedBytes = ESTIMATED_HEADER_BYTES;
        for (RowOperation operation : write.operations()) {
            mayTestExpiry |= mayNameListIndex(operation);
            estimatedBytes += estimateAssignmentBytes(operation);
        }
        ByteWriter writer = new ByteWriter(estimatedBytes);
        write.writeTo(writer);
        return new EncodedWrite(kind, write.schemaVersion(), writer.finishArray(), mayTestExpiry);
    }

    /** Returns the table of a {@link PartitionWrite}; empty for any other payload. */
    public OptionalInt findTableId() {
        return kind.hasPartitionWrite() ? OptionalInt.of(new ByteReader(payload).readVarInt()) : OptionalInt.empty();
    }

    /** Returns whether the write may store a new row or value. It decodes the payload. */
    public boolean addsData() {
        return kind.hasPartitionWrite()
                ? PartitionWrite.readFrom(new ByteReader(payload)).operations().stream()
                        .anyMatch(RowOperation::addsData)
                : kind == WriteKind.RESTORE || kind == WriteKind.STANDBY_IMAGES;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeEnum(kind).writeVarLong(schemaVersion).writeBytes(payload).writeBoolean(mayTestExpiry);
    }

    public static EncodedWrite readFrom(ByteReader reader) {
        return new EncodedWrite(
                WriteKind.readFrom(reader), reader.readVarLong(), reader.readBytes(), reader.readBoolean());
    }

    private static int estimateAssignmentBytes(RowOperation operation) {
        int byteCount = 0;
        if (operation instanceof RowOperation.Upsert upsert) {
            for (RowOperation.Assignment assignment : upsert.assignments()) {
                byteCount += ESTIMATED_ASSIGNMENT_OVERHEAD_BYTES
                        + (assignment.value() == null ? 0 : assignment.value().length);
            }
        }
        return byteCount;
    }

    /** Without the schema, a field index or a map key of four bytes looks the same. */
    private static boolean mayNameListIndex(RowOperation operation) {
        if (operation instanceof RowOperation.Timestamped timestamped) {
            return mayNameListIndex(timestamped.operation());
        }
        return operation instanceof RowOperation.Upsert upsert
                && !upsert.elementUpdates().isEmpty()
                && upsert.elementUpdates().stream()
                        .anyMatch(update -> update.key() != null && update.key().length == Integer.BYTES);
    }
}
