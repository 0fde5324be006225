package io.rangeview.coordinator.subscription;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of one query of a subscription. It is a reset, is at its end, or has a row. Its rows are from one snapshot of each bucket, so their order is free.
 *
 * @param isReset whether the subscriber must first discard its copy
 * @param deletedKeys the {@linkplain io.rangeview.schema.ComparableDecoding canonical} clustering values of rows that the partition does not have
 * @param upsertedRows the selected values of each row
 * @param waitNanos for how long the query has waited for a change
 */
public record PartitionChanges(
        boolean isReset,
        List<List<byte @Nullable []>> deletedKeys,
        List<List<byte @Nullable []>> upsertedRows,
        SubscriptionCursor cursor,
        List<String> warnings,
        long waitNanos) {

    PartitionChanges withWaitNanos(long newWaitNanos) {
        return new PartitionChanges(isReset, deletedKeys, upsertedRows, cursor, warnings, newWaitNanos);
    }

    boolean isEmpty() {
        return !isReset && !cursor.isAtEnd() && deletedKeys.isEmpty() && upsertedRows.isEmpty();
    }
}
