package io.rangeview.simulation.cluster;

import io.rangeview.coordinator.subscription.PartitionChanges;
import io.rangeview.coordinator.subscription.SubscriptionCursor;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.Values;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One client's copy of the totals of a depot. It abandons a query after a timeout, and then repeats its cursor. */
final class TotalsSubscriber {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Map<Long, List<byte[]>> rowsByStatus = new TreeMap<>();
    private @Nullable SubscriptionCursor cursor;
    private long queryStartNanos = -TIMEOUT_NANOS;

    @Nullable
    SubscriptionCursor getCursor() {
        return cursor;
    }

    boolean tryStartQuery(long nowNanos) {
        boolean isIdle = nowNanos - queryStartNanos >= TIMEOUT_NANOS;
        queryStartNanos = isIdle ? nowNanos : queryStartNanos;
        return isIdle;
    }

    /** Returns the copy as the result of a read, if the query from {@code startNanos} is still awaited and has reached the end. */
    @Nullable
    ReadResult applyChanges(long startNanos, PartitionChanges changes) {
        if (startNanos != queryStartNanos) {
            return null;
        }
        queryStartNanos = -TIMEOUT_NANOS;
        cursor = changes.cursor();
        if (changes.isReset()) {
            rowsByStatus.clear();
        }
        changes.deletedKeys().forEach(key -> rowsByStatus.remove(Values.decodeInteger(key.getFirst())));
        changes.upsertedRows().forEach(row -> rowsByStatus.put(Values.decodeInteger(row.get(1)), row));
        byte[] rows = Values.encodeFields(
                rowsByStatus.values().stream().flatMap(List::stream).toList());
        return cursor.isAtEnd() ? new ReadResult(rowsByStatus.size(), rows, null, List.of()) : null;
    }
}
