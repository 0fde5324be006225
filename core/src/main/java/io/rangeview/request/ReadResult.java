package io.rangeview.request;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link ReadRequest}.
 *
 * @param rows for each row and selector, a native protocol {@code [bytes]}: an int length, -1 for null, and the value
 * @param remainingKeys the part of the requested keys that is still unread, or null if none is
 * @param warnings text for the client
 * @param hasBaseReferences whether a selected value is in the base table. {@code rows} then holds the stored key and record
 *     of each view row, each with its length, and the coordinator resolves them
 * @param snapshotIds the retained snapshots from which the rows were read, one for each bucket, or empty. The caller releases them
 * @param keyChanges the rows that got another key when the coordinator resolved their base references. They are not encoded
 */
public record ReadResult(
        int rowCount,
        byte[] rows,
        @Nullable KeyRange remainingKeys,
        List<String> warnings,
        boolean hasBaseReferences,
        List<SnapshotId> snapshotIds,
        List<KeyChange> keyChanges)
        implements Encodable {
    private static final int OTHER_FIELD_BYTES = 256;

    /** The stored key of a row in the view's snapshot, and the one under which the result has it. */
    public record KeyChange(byte[] oldKey, byte[] newKey) {

        /** A read of {@code unreadKeys} finds rows by their old keys, so it would miss or repeat a row for which this is true. */
        public boolean crossesBoundaryOf(KeyRange unreadKeys) {
            return unreadKeys.contains(oldKey) != unreadKeys.contains(newKey);
        }
    }

    /** Creates a result whose rows have their stored keys. */
    public ReadResult(
            int rowCount,
            byte[] rows,
            @Nullable KeyRange remainingKeys,
            List<String> warnings,
            boolean hasBaseReferences,
            List<SnapshotId> snapshotIds) {
        this(rowCount, rows, remainingKeys, warnings, hasBaseReferences, snapshotIds, List.of());
    }

    /** Creates a result that holds all its values. */
    public ReadResult(int rowCount, byte[] rows, @Nullable KeyRange remainingKeys, List<String> warnings) {
        this(rowCount, rows, remainingKeys, warnings, false, List.of());
    }

    public ReadResult withSnapshotIds(List<SnapshotId> newSnapshotIds) {
        return new ReadResult(rowCount, rows, remainingKeys, warnings, hasBaseReferences, newSnapshotIds, keyChanges);
    }

    public ReadResult withRemainingKeys(KeyRange newRemainingKeys) {
        return new ReadResult(rowCount, rows, newRemainingKeys, warnings, hasBaseReferences, snapshotIds, keyChanges);
    }

    public ReadResult withWarnings(List<String> newWarnings) {
        return new ReadResult(rowCount, rows, remainingKeys, newWarnings, hasBaseReferences, snapshotIds, keyChanges);
    }

    public ReadResult withKeyChanges(List<KeyChange> newKeyChanges) {
        return new ReadResult(rowCount, rows, remainingKeys, warnings, hasBaseReferences, snapshotIds, newKeyChanges);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        // Growing the buffer for the fields after large rows would double it.
        writer.ensureCapacity(rows.length
                + OTHER_FIELD_BYTES
                + (remainingKeys == null ? 0 : remainingKeys.start().length + remainingKeys.end().length));
        writer.writeVarLong(rowCount).writeBytes(rows).writeBoolean(remainingKeys != null);
        if (remainingKeys != null) {
            remainingKeys.writeTo(writer);
        }
        writer.writeList(warnings, (warning, output) -> output.writeString(warning))
                .writeBoolean(hasBaseReferences)
                .writeList(snapshotIds, SnapshotId::writeTo);
    }

    public static ReadResult readFrom(ByteReader reader) {
        return new ReadResult(
                reader.readVarInt(),
                reader.readBytes(),
                reader.readBoolean() ? KeyRange.readFrom(reader) : null,
                reader.readList(ByteReader::readString),
                reader.readBoolean(),
                reader.readList(SnapshotId::readFrom));
    }
}
