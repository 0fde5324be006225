package io.rangeview.table.replica;

import io.rangeview.memory.MemoryAccount;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.LargeCells;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The large values of base rows that were replaced or deleted so soon after their write that no periodic snapshot may have them. A view snapshot
 * can still reference them. One per node, thread-safe.
 */
public final class ShortLivedValues {
    /** A value that lives longer is left to the snapshots. */
    public static final long MAX_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int OVERHEAD_BYTES = 192;

    private final MemoryAccount memory;

    /** The current values that are younger than {@link #MAX_LIFETIME_NANOS}, oldest first. */
    private final SequencedMap<ByteBuffer, TimedValue> newValuesByCellKey = new LinkedHashMap<>();

    private final SequencedMap<Long, TimedValue> replacedValuesByHash = new LinkedHashMap<>();
    private volatile Set<Integer> tableIds = Set.of();

    private record TimedValue(byte[] value, long writeNanos, long byteCount) {}

    public ShortLivedValues(MemoryAccount memory) {
        this.memory = memory;
    }

    /** Selects the base tables whose values it retains. */
    public void setTableIds(Set<Integer> newTableIds) {
        tableIds = newTableIds;
    }

    /** Call it before the store has {@code writes}, so that a reader finds each value in one of the two. */
    public void recordWrites(WriteSet writes, long nowNanos) {
        Set<Integer> selectedIds = tableIds;
        if (selectedIds.isEmpty()) {
            return;
        }
        for (int index = 0; index < writes.getOperationCount(); index++) {
            if (writes.getFamily(index) != Family.LARGE_CELLS) {
                continue;
            }
            WriteSet.Operation operation = writes.copyOperation(index);
            if (operation instanceof WriteSet.Put put && selectedIds.contains(RowKeys.getTableId(put.key()))) {
                replaceValue(put.key(), put.value(), nowNanos);
            } else if (operation instanceof WriteSet.Delete delete
                    && selectedIds.contains(RowKeys.getTableId(delete.key()))) {
                replaceValue(delete.key(), null, nowNanos);
            }
        }
    }

    /** Returns the replaced value that the large {@code cell} refers to, or null. */
    public byte @Nullable [] findValue(Cell cell) {
        TimedValue timed;
        synchronized (this) {
            timed = replacedValuesByHash.get(LargeCells.getValueHash(cell));
        }
        return timed != null && LargeCells.isReferencedValue(cell, timed.value()) ? timed.value() : null;
    }

    /** Removes the values that are no longer new, and the replaced ones that were written {@code maxAgeNanos} ago. */
    public synchronized void removeExpiredValues(long nowNanos, long maxAgeNanos) {
        removeValuesBefore(newValuesByCellKey, nowNanos - MAX_LIFETIME_NANOS);
        removeValuesBefore(replacedValuesByHash, nowNanos - maxAgeNanos);
    }

    private synchronized void replaceValue(byte[] cellKey, byte @Nullable [] value, long nowNanos) {
        ByteBuffer key = ByteBuffer.wrap(cellKey);
        TimedValue replaced = newValuesByCellKey.remove(key);
        if (replaced != null) {
            long hash = Hashes.hashBytes(replaced.value());
            releaseValue(replacedValuesByHash.remove(hash));
            replacedValuesByHash.put(hash, replaced);
        }
        if (value != null) {
            TimedValue timed = new TimedValue(value, nowNanos, (long) OVERHEAD_BYTES + cellKey.length + value.length);
            if (timed.byteCount() <= memory.getMaxBytes() && tryReserveBytes(timed.byteCount())) {
                newValuesByCellKey.put(key, timed);
            }
        }
    }

    /** Evicts the oldest values of the map that has more, so that neither displaces the other. */
    private boolean tryReserveBytes(long byteCount) {
        while (!memory.tryReserveBytes(byteCount)) {
            SequencedMap<?, TimedValue> values =
                    newValuesByCellKey.size() > replacedValuesByHash.size() ? newValuesByCellKey : replacedValuesByHash;
            if (values.isEmpty()) {
                return false;
            }
            releaseValue(values.pollFirstEntry().getValue());
        }
        return true;
    }

    private void removeValuesBefore(SequencedMap<?, TimedValue> values, long endNanos) {
        while (!values.isEmpty() && values.firstEntry().getValue().writeNanos() - endNanos < 0) {
            releaseValue(values.pollFirstEntry().getValue());
        }
    }

    private void releaseValue(@Nullable TimedValue timed) {
        if (timed != null) {
            memory.releaseBytes(timed.byteCount());
        }
    }
}
