package io.rangeview.table.edit;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.ByteWriter;
import io.rangeview.codec.Encodable;
import io.rangeview.request.RequestException;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.changelog.WriteId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The range deletes of one write whose tombstones are written and whose rows are not all removed yet. The leader proposes
 * steps until it is finished, even if its coordinator is gone.
 *
 * @param remainders not empty, and all in one partition
 */
public record PendingDelete(WriteId id, List<Remainder> remainders) implements Encodable {
    /** The keys that one range delete has not reached. */
    public record Remainder(KeyRange keys, WriteOrder order) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            keys.writeTo(writer);
            order.writeTo(writer);
        }

        /** Repeats the step's deletion, which changes nothing, with an order that can be refused. */
        private boolean hasKeptCell(PartitionEditor partition) {
            if (order.isFormat3() || order.refusals().isSuppressed()) {
                return !order.isFormat3();
            }
            WriteOrder refusableOrder = order.withRefusals(
                    order.refusals().isLate() ? WriteOrder.Refusals.ANY_WRITER : WriteOrder.Refusals.SAME_WRITER);
            try {
                partition.getRows().stream()
                        .filter(row -> keys.contains(row.getKey()))
                        .forEach(row -> row.applyDeleteStep(refusableOrder));
                return false;
            } catch (RequestException _) {
                return true;
            }
        }

        public static Remainder readFrom(ByteReader reader) {
            return new Remainder(KeyRange.readFrom(reader), WriteOrder.readFrom(reader));
        }
    }

    /**
     * Deletes the next rows. The delete can no longer be refused, so it keeps a cell that would refuse it.
     *
     * @return null, or the failure that its client gets because this or an earlier step has kept such a cell
     */
    public @Nullable RequestException applyStep(PartitionEditor partition) {
        remainders.forEach(remainder -> partition.deleteRows(remainder.keys(), remainder.order()));
        if (id.isBatchPart() || remainders.stream().noneMatch(remainder -> remainder.hasKeptCell(partition))) {
            return null;
        }
        partition
                .getUnfinishedDeletes()
                .replaceAll(remainder ->
                        new Remainder(remainder.keys(), remainder.order().withSuppressedRefusal()));
        return new RequestException(
                RequestException.Kind.TIMEOUT,
                "The delete was applied in part: it has kept values that may have been written after it, because a"
                        + " client has used a higher timestamp in the same partition. Retry to delete them too");
    }

    public boolean coversKey(byte[] rowKey) {
        return remainders.stream().anyMatch(remainder -> remainder.keys().contains(rowKey));
    }

    /** Returns the same delete, whose next step takes as many as it can of the rows at the ascending {@code rowKeys}. */
    public PendingDelete prioritizeRows(List<byte[]> rowKeys) {
        List<Remainder> rowRemainders = new ArrayList<>();
        List<Remainder> otherRemainders = new ArrayList<>();
        for (Remainder remainder : remainders) {
            KeyRange keys = remainder.keys();
            int searchResult = Collections.binarySearch(rowKeys, keys.start(), Arrays::compareUnsigned);
            for (byte[] rowKey : rowKeys.subList(searchResult < 0 ? -searchResult - 1 : searchResult, rowKeys.size())) {
                if (!keys.contains(rowKey) || rowRemainders.size() == PartitionEditor.MAX_DELETED_ROWS_PER_ENTRY) {
                    break;
                }
                rowRemainders.add(new Remainder(KeyRange.ofKey(rowKey), remainder.order()));
                otherRemainders.add(new Remainder(keys.withEnd(rowKey), remainder.order()));
                keys = keys.withStart(KeyRange.getSuccessor(rowKey));
            }
            otherRemainders.add(new Remainder(keys, remainder.order()));
        }
        otherRemainders.removeIf(remainder -> remainder.keys().isEmpty());
        rowRemainders.addAll(otherRemainders);
        return new PendingDelete(id, rowRemainders);
    }

    public byte[] getPartitionPrefix() {
        return RowKeys.getPartitionPrefix(remainders.getFirst().keys().start());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        id.writeTo(writer);
        writer.writeList(remainders, Remainder::writeTo);
    }

    public static PendingDelete readFrom(ByteReader reader) {
        return new PendingDelete(WriteId.readFrom(reader), reader.readList(Remainder::readFrom));
    }
}
