package io.rangeview.table.state;

import io.rangeview.codec.protobuf.ProtobufMessage;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.entry.RangeSchema;
import io.rangeview.table.transaction.IntentTable;
import java.util.ArrayList;
import java.util.List;

/**
 * The truncations that their change streams do not show yet, because the old table has a transaction part or a delete that is unfinished.
 * Those precede the truncation, so the old table still records its changes, and the new one takes no write.
 */
final class DeferredTruncations {
    private final List<Truncation> truncations = new ArrayList<>(0);

    record Truncation(int streamId, int oldTableId) implements ProtobufMessage {}

    boolean isEmpty() {
        return truncations.isEmpty();
    }

    /** Adds {@code truncation} unless it is due or its stream has an earlier one, which then stands for both. Returns whether the stream has one. */
    boolean tryAddTruncation(Truncation truncation, RangeSchema schema, IntentTable intents, PendingWork pendingWork) {
        if (!containsStream(truncation.streamId()) && !isDue(truncation, schema, intents, pendingWork)) {
            truncations.add(truncation);
        }
        return containsStream(truncation.streamId());
    }

    boolean containsStream(int streamId) {
        return truncations.stream().anyMatch(truncation -> truncation.streamId() == streamId);
    }

    /** Removes the truncations that need not wait any longer, and returns the ids of their streams. */
    List<Integer> removeDueTruncations(RangeSchema schema, IntentTable intents, PendingWork pendingWork) {
        List<Truncation> dueTruncations = truncations.stream()
                .filter(truncation -> isDue(truncation, schema, intents, pendingWork))
                .toList();
        truncations.removeAll(dueTruncations);
        return dueTruncations.stream().map(Truncation::streamId).toList();
    }

    /** Returns {@code schema} with the streams of the old tables. */
    RangeSchema extendSchema(RangeSchema schema) {
        RangeSchema extendedSchema = schema;
        for (Truncation truncation : truncations) {
            if (isRecordable(truncation, schema)) {
                extendedSchema = extendedSchema.withDeferredTruncation(truncation.oldTableId(), truncation.streamId());
            }
        }
        return extendedSchema;
    }

    List<Truncation> listTruncations() {
        return List.copyOf(truncations);
    }

    void addTruncations(List<Truncation> storedTruncations) {
        truncations.addAll(storedTruncations);
    }

    private static boolean isRecordable(Truncation truncation, RangeSchema schema) {
        return schema.findStreamTable(truncation.streamId()) != null
                && schema.findBaseTable(truncation.oldTableId()) != null
                && schema.getSchema().findTable(truncation.oldTableId()) == null;
    }

    private static boolean isDue(
            Truncation truncation, RangeSchema schema, IntentTable intents, PendingWork pendingWork) {
        int tableId = truncation.oldTableId();
        boolean hasPart = intents.getIntents().stream()
                .anyMatch(
                        intent -> intent.partId() != null && intent.partition().tableId() == tableId);
        boolean hasDelete = pendingWork.getDeletes().stream()
                .anyMatch(delete -> RowKeys.getTableId(delete.getPartitionPrefix()) == tableId);
        return !isRecordable(truncation, schema) || !(hasPart || hasDelete);
    }
}
