package io.rangeview.table.aggregate;

import io.rangeview.codec.ScratchBuffer;
import io.rangeview.table.changelog.RangeKeyspace;
import io.rangeview.table.internal.InternalTables;
import io.rangeview.table.row.PartialRows;
import java.util.Arrays;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The changes that some base rows make to the partial rows of one range, with one delta for each partial row. Not thread-safe. */
public final class PartialDeltas {
    private static final long DELTA_BYTES = 256;

    /** Each sum may be a number of the largest size. */
    private static final long BYTES_PER_SUM = 3 * AggregateLimits.MAX_NUMBER_BYTES;

    private final RangeKeyspace keyspace;
    private final @Nullable ScratchBuffer scratch;
    private final LongConsumer memoryListener;
    private final NavigableMap<byte[], PartialDelta> deltasByKey = new TreeMap<>(Arrays::compareUnsigned);
    private int prefixViewId;
    private byte[] keyPrefix = new byte[0];

    /** @param memoryListener gets the estimated size of each new delta, and may throw */
    public PartialDeltas(RangeKeyspace keyspace, @Nullable ScratchBuffer scratch, LongConsumer memoryListener) {
        this.keyspace = keyspace;
        this.scratch = scratch;
        this.memoryListener = memoryListener;
    }

    /** Returns the deltas in key order. Some may be zero. */
    public Collection<PartialDelta> getDeltas() {
        return deltasByKey.values();
    }

    @Nullable
    ScratchBuffer getScratch() {
        return scratch;
    }

    PartialDelta getOrCreateDelta(AggregateFunction function, byte[] groupKey, long seconds) {
        int viewId = function.getView().id();
        if (viewId != prefixViewId) {
            prefixViewId = viewId;
            keyPrefix = keyspace.getRowKeys(InternalTables.getPartialTableId(viewId))
                    .start();
        }
        return deltasByKey.computeIfAbsent(
                PartialRows.encodeBaseKey(keyPrefix, groupKey, seconds, keyspace.range()), key -> {
                    memoryListener.accept(estimateDeltaBytes(function, key.length));
                    return new PartialDelta(function, key);
                });
    }

    static long estimateDeltaBytes(AggregateFunction function, long keyBytes) {
        return DELTA_BYTES + 2 * keyBytes + BYTES_PER_SUM * function.getUnboundedSumCount();
    }
}
