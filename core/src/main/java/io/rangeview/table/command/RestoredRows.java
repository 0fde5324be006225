package io.rangeview.table.command;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.DecodingException;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.RowMutation;
import java.util.List;

/**
 * Rows of one table of a backup, for one range of a staged table.
 *
 * @param rows with the table id that they have in the backup. A large row comes in parts, each with its record and some of its large cells
 * @param pendingDeletes from {@link RowRestorer#encodePendingDeletes}
 */
public record RestoredRows(int stagedTableId, List<RowMutation> rows, byte[] pendingDeletes) implements Encodable {
    /** Creates an entry's content with only those of {@code pendingDeletes} that cover one of {@code rows}. */
    public static RestoredRows createWithCoveringDeletes(
            int stagedTableId, List<RowMutation> rows, byte[] pendingDeletes) {
        List<PendingDelete.Remainder> deletes = decodePendingDeletes(pendingDeletes).stream()
                .filter(delete -> rows.stream().anyMatch(row -> delete.keys().contains(row.key())))
                .toList();
        return new RestoredRows(
                stagedTableId,
                rows,
                new ByteWriter()
                        .writeList(deletes, PendingDelete.Remainder::writeTo)
                        .toByteArray());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarLong(stagedTableId).writeList(rows, RowMutation::writeTo).writeBytes(pendingDeletes);
    }

    /** @throws DecodingException if apply could not store {@code row} */
    public static void checkRow(RowMutation row) {
        if (row.record() == null || RowKeys.getPartitionPrefixLength(row.key()) >= row.key().length) {
            throw new DecodingException("a restored row has no record, or a truncated key");
        }
        if (RowKeys.isPartitionHeaderKey(row.key())) {
            PartitionHeader.decode(row.record());
        } else {
            BaseRow.decode(row.record());
        }
    }

    public static RestoredRows readFrom(ByteReader reader) {
        var rows = new RestoredRows(reader.readVarInt(), reader.readList(RowMutation::readFrom), reader.readBytes());
        var _ = rows.decodePendingDeletes(); // A malformed request must fail here, and not in apply.
        return rows;
    }

    public List<PendingDelete.Remainder> decodePendingDeletes() {
        return decodePendingDeletes(pendingDeletes);
    }

    public static List<PendingDelete.Remainder> decodePendingDeletes(byte[] pendingDeletes) {
        return new ByteReader(pendingDeletes).readList(PendingDelete.Remainder::readFrom);
    }
}
