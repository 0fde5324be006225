package io.rangeview.table.edit;

import io.rangeview.table.internal.InternalTables;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The partitions whose stored rows a batch of entries has read or replaced, whatever its outcomes were. Each is the first eight bytes of its
 * keys: the table id and the high bits of the token.
 *
 * <p>It omits the expiry indexes. Those decide only when a value that reads already hide is removed.
 */
public final class ReadPartitions {
    public static final int TOKEN_BIT_COUNT = Integer.SIZE;

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final long[] NO_PARTITIONS = {};

    /** Token bits that stand for all of a table. A partition that has them is only audited more widely than it needs. */
    private static final long WHOLE_TABLE_BITS = (1L << TOKEN_BIT_COUNT) - 1;

    /** Most batches have only this one. */
    private long lastPartition;

    private long[] earlierPartitions = NO_PARTITIONS;
    private int count;

    public static int getTableId(long partition) {
        return (int) (partition >>> TOKEN_BIT_COUNT);
    }

    /** Returns the token of {@code partition} without its low bits. */
    public static long getToken(long partition) {
        return (partition << (Long.SIZE - TOKEN_BIT_COUNT)) ^ Long.MIN_VALUE;
    }

    public static boolean isWholeTable(long partition) {
        return (partition & WHOLE_TABLE_BITS) == WHOLE_TABLE_BITS;
    }

    /** Adds all partitions of a table, for an outcome that depends on which of them exist. */
    public void addTable(int tableId) {
        addPartition((long) tableId << TOKEN_BIT_COUNT | WHOLE_TABLE_BITS);
    }

    /** Adds the partition of a record's key, or of the start of a key range. */
    public void addKey(byte[] key) {
        addPartition((long) LONG_VIEW.get(key.length < Long.BYTES ? Arrays.copyOf(key, Long.BYTES) : key, 0));
    }

    private void addPartition(long partition) {
        if ((count > 0 && partition == lastPartition) || InternalTables.isExpiryIndex(getTableId(partition))) {
            return;
        }
        if (count > earlierPartitions.length) {
            earlierPartitions = Arrays.copyOf(earlierPartitions, 4 * count);
        }
        if (count > 0) {
            earlierPartitions[count - 1] = lastPartition;
        }
        lastPartition = partition;
        count++;
    }

    public int getCount() {
        return count;
    }

    public long getPartition(int index) {
        return index == count - 1 ? lastPartition : earlierPartitions[index];
    }
}
