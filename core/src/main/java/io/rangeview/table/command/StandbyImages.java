package io.rangeview.table.command;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.schema.KeyRange;
import io.rangeview.table.edit.PendingDelete;
import io.rangeview.table.row.PartitionHeader;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes of the primary, for one range of its standby.
 *
 * @param epoch as in {@code StandbyState}
 * @param rows at most one version of each row or partition header. It has each large cell that has changed since the standby's position
 * @param replacedKeys an interval of one table in which the range must keep no record but {@code rows}
 * @param deletes empty, or the unfinished range deletes of one partition
 */
public record StandbyImages(
        long epoch,
        List<RowMutation> rows,
        @Nullable KeyRange replacedKeys,
        List<HeaderEdit> headerEdits,
        List<PendingDelete.Remainder> deletes)
        implements Encodable {

    /** Removes tombstones from the stored header at {@code key}, and then adds those that it lacks. */
    @SuppressWarnings("ArrayRecordComponent")
    public record HeaderEdit(byte[] key, boolean removesAll, PartitionHeader removed, PartitionHeader added)
            implements Encodable {
        public PartitionHeader applyEdit(PartitionHeader header) {
            Set<PartitionHeader.RangeTombstone> tombstones =
                    new LinkedHashSet<>(removesAll ? List.of() : header.tombstones());
            removed.tombstones().forEach(tombstones::remove);
            tombstones.addAll(added.tombstones());
            return new PartitionHeader(List.copyOf(tombstones));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeBytes(key)
                    .writeBoolean(removesAll)
                    .writeNullableBytes(removed.encode())
                    .writeNullableBytes(added.encode());
        }

        static HeaderEdit readFrom(ByteReader reader) {
            return new HeaderEdit(
                    reader.readBytes(),
                    reader.readBoolean(),
                    PartitionHeader.decode(reader.readNullableBytes()),
                    PartitionHeader.decode(reader.readNullableBytes()));
        }
    }

    /** Returns a key of each change. */
    public List<byte[]> listKeys() {
        List<byte[]> keys = new ArrayList<>();
        rows.forEach(row -> keys.add(row.key()));
        if (replacedKeys != null) {
            keys.add(replacedKeys.start());
        }
        headerEdits.forEach(edit -> keys.add(edit.key()));
        deletes.forEach(delete -> keys.add(delete.keys().start()));
        return keys;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(epoch)
                .writeList(rows, RowMutation::writeTo)
                .writeList(replacedKeys == null ? List.<KeyRange>of() : List.of(replacedKeys), KeyRange::writeTo)
                .writeList(headerEdits, HeaderEdit::writeTo)
                .writeList(deletes, PendingDelete.Remainder::writeTo);
    }

    public static StandbyImages readFrom(ByteReader reader) {
        return new StandbyImages(
                reader.readLong(),
                reader.readList(RowMutation::readFrom),
                reader.readList(KeyRange::readFrom).stream().findFirst().orElse(null),
                reader.readList(HeaderEdit::readFrom),
                reader.readList(PendingDelete.Remainder::readFrom));
    }
}
