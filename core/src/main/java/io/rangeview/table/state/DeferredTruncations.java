package io.rangeview.table.state;

import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.transaction.IntentTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The truncations that their change streams do not show in full yet. An unfinished transaction part or delete of the old table precedes the
 * truncation, so that table still records its changes, and those of the new table wait in the {@link io.rangeview.table.internal.ChangeBacklog}.
 * The stream then gets the truncation and that backlog, before the next truncation.
 */
public final class DeferredTruncations {
    private final List<Truncation> truncations = new ArrayList<>(0);

    /**
     * @param index of the entry that truncated the table
     * @param lacksChanges whether the old table was released or undropped with an unfinished write
     * @param backlogStart the lowest key that the backlog can still have; null until the stream has the truncation itself
     */
    public record Truncation(
            int streamId,
            int oldTableId,
            int newTableId,
            long index,
            boolean lacksChanges,
            byte @Nullable [] backlogStart)
            implements ProtobufMessage {
        public Truncation withBacklogStart(byte[] key) {
            return new Truncation(streamId, oldTableId, newTableId, index, lacksChanges, key);
        }

        private Truncation withMissingChanges() {
            return new Truncation(streamId, oldTableId, newTableId, index, true, backlogStart);
        }
    }

    boolean isEmpty() {
        return truncations.isEmpty();
    }

    boolean containsStream(int streamId) {
        return truncations.stream().anyMatch(truncation -> truncation.streamId() == streamId);
    }

    /** Returns the truncation that the changes of {@code newTableId} wait for, or null if the stream takes them. */
    public @Nullable Truncation findTruncation(int streamId, int newTableId) {
        for (int index = 0; index < truncations.size(); index++) {
            if (truncations.get(index).newTableId() == newTableId
                    && truncations.get(index).streamId() == streamId) {
                return truncations.get(index);
            }
        }
        return null;
    }

    /** Notes the old tables whose unfinished writes can no longer reach their streams. */
    void markMissingChanges(RangeSchema schema, IntentTable intents, PendingWork pendingWork) {
        truncations.replaceAll(truncation ->
                !isRecordable(truncation, schema) && hasUnfinishedWrite(truncation.oldTableId(), intents, pendingWork)
                        ? truncation.withMissingChanges()
                        : truncation);
    }

    /** Returns a truncation that waits for no write and for no earlier truncation of its stream, or null. */
    @Nullable
    Truncation findDueTruncation(IntentTable intents, PendingWork pendingWork) {
        List<Integer> waitingStreamIds = new ArrayList<>(0);
        for (Truncation truncation : truncations) {
            if (!waitingStreamIds.contains(truncation.streamId())
                    && (truncation.lacksChanges()
                            || truncation.backlogStart() != null
                            || !hasUnfinishedWrite(truncation.oldTableId(), intents, pendingWork))) {
                return truncation;
            }
            waitingStreamIds.add(truncation.streamId());
        }
        return null;
    }

    /** @param newTruncation null to remove {@code oldTruncation} */
    void replaceTruncation(Truncation oldTruncation, @Nullable Truncation newTruncation) {
        if (newTruncation == null) {
            truncations.remove(oldTruncation);
        } else {
            truncations.set(truncations.indexOf(oldTruncation), newTruncation);
        }
    }

    /** Returns {@code schema} with the deferred streams, and with the streams of the old tables. */
    RangeSchema extendSchema(RangeSchema schema) {
        RangeSchema extendedSchema = schema;
        for (Truncation truncation : truncations) {
            extendedSchema = extendedSchema.withDeferredTruncation(
                    truncation.streamId(),
                    truncation.backlogStart() == null && isRecordable(truncation, schema)
                            ? truncation.oldTableId()
                            : RangeSchema.NO_TABLE);
        }
        return extendedSchema;
    }

    List<Truncation> listTruncations() {
        return List.copyOf(truncations);
    }

    void addTruncations(List<Truncation> newTruncations) {
        truncations.addAll(newTruncations);
    }

    static boolean hasUnfinishedWrite(int tableId, IntentTable intents, PendingWork pendingWork) {
        return intents.getIntents().stream()
                        .anyMatch(intent ->
                                intent.partId() != null && intent.partition().tableId() == tableId)
                || pendingWork.getDeletes().stream()
                        .anyMatch(delete -> RowKeys.getTableId(delete.getPartitionPrefix()) == tableId);
    }

    private static boolean isRecordable(Truncation truncation, RangeSchema schema) {
        return schema.findStreamTable(truncation.streamId()) != null
                && schema.findBaseTable(truncation.oldTableId()) != null
                && schema.getSchema().findTable(truncation.oldTableId()) == null;
    }
}
