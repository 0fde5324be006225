package io.rangeview.coordinator.subscription;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of one query of a subscription. It is a reset, is at its end, or has a row. Its rows are from one snapshot of each bucket, so their order is free.
 *
 * @param isReset whether the subscriber must first discard its copy
 * @param deletedKeys the {@linkplain io.rangeview.schema.ComparableDecoding canonical} clustering values of rows that the partition does not have. With a
 *     {@linkplain io.rangeview.table.row.ViewFunction#needsKeySuffix key suffix}, the exact values of the base partition key follow
 * @param upsertedRows the selected values of each row
 */
public record PartitionChanges(
        boolean isReset,
        List<List<byte @Nullable []>> deletedKeys,
        List<List<byte @Nullable []>> upsertedRows,
        SubscriptionCursor cursor,
        List<String> warnings) {
    private static final int VALUE_OVERHEAD_BYTES = 4;

    /** Returns the encoded size of the keys and rows. */
    public long countBytes() {
        return Stream.concat(deletedKeys.stream(), upsertedRows.stream())
                .flatMap(List::stream)
                .mapToLong(value -> VALUE_OVERHEAD_BYTES + (value == null ? 0L : value.length))
                .sum();
    }

    boolean isEmpty() {
        return !isReset && !cursor.isAtEnd() && deletedKeys.isEmpty() && upsertedRows.isEmpty();
    }
}
