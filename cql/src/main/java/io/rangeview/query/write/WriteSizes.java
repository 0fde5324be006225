package io.rangeview.query.write;

import io.rangeview.query.api.QueryLimits;
import io.rangeview.request.Condition;
import io.rangeview.request.ElementUpdate;
import io.rangeview.request.PartitionWrite;
import io.rangeview.request.RowOperation;
import io.rangeview.schema.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds the encoded size of a write without encoding it. */
final class WriteSizes {
    /** Covers the table id, schema version, the counts, the timestamp and the flags. */
    private static final int MAX_HEADER_BYTES = 56;

    /** Covers the tags, flags, counts and column id, a TTL and a timestamp. */
    private static final int MAX_OPERATION_HEADER_BYTES = 28;

    private static final int MAX_VAR_INT_BYTES = 5;

    private WriteSizes() {}

    /** Returns {@code byteCount} plus the size of {@code mutation}, or refuses the statement if that is too large. */
    static long addMutation(long byteCount, CompiledWrite.Mutation mutation) {
        long newByteCount = byteCount + MAX_HEADER_BYTES + getMaxBytes(mutation.partitionKey());
        for (RowOperation operation : mutation.operations()) {
            newByteCount = checkSize(newByteCount + MAX_OPERATION_HEADER_BYTES + getMaxContentBytes(operation));
        }
        for (Condition condition : mutation.conditions()) {
            newByteCount += MAX_OPERATION_HEADER_BYTES + getMaxBytes(condition.clustering());
            if (condition instanceof Condition.ColumnMatches comparison) {
                newByteCount += getMaxBytes(comparison.elementKey()) + getMaxBytes(comparison.operands());
            }
        }
        long resultColumnBytes = mutation.conditions().isEmpty() ? 0 : MAX_VAR_INT_BYTES * QueryLimits.MAX_COLUMN_COUNT;
        checkSize(newByteCount + resultColumnBytes);
        return newByteCount;
    }

    private static long checkSize(long byteCount) {
        QueryLimits.checkLimit("the size of the write in bytes", byteCount, PartitionWrite.MAX_BYTES);
        return byteCount;
    }

    private static long getMaxContentBytes(RowOperation operation) {
        return switch (operation) {
            case RowOperation.Upsert upsert -> {
                long byteCount = getMaxBytes(upsert.clustering());
                for (RowOperation.Assignment assignment : upsert.assignments()) {
                    byteCount += MAX_VAR_INT_BYTES + getMaxBytes(assignment.value());
                }
                for (ElementUpdate update : upsert.elementUpdates()) {
                    byteCount += MAX_VAR_INT_BYTES + getMaxBytes(update.key()) + getMaxBytes(update.value());
                }
                yield byteCount;
            }
            case RowOperation.DeleteRow deletion -> getMaxBytes(deletion.clustering());
            case RowOperation.DeleteRange(KeyRange keys) -> getMaxBytes(keys.start()) + getMaxBytes(keys.end());
            case RowOperation.Timestamped timestamped -> getMaxContentBytes(timestamped.operation());
        };
    }

    private static long getMaxBytes(List<? extends byte @Nullable []> values) {
        long byteCount = 0;
        for (byte[] value : values) {
            byteCount += getMaxBytes(value);
        }
        return byteCount;
    }

    private static long getMaxBytes(byte @Nullable [] value) {
        return MAX_VAR_INT_BYTES + (value == null ? 0L : value.length);
    }
}
