package io.rangeview.query.write;

import io.rangeview.table.ElementUpdate;
import io.rangeview.table.PartitionWrite;
import io.rangeview.table.RowOperation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bounds the encoded size of a write without encoding it. */
final class WriteSizes {
    /** Covers the table id, schema version, two counts, the timestamp and the flag. */
    private static final int MAX_HEADER_BYTES = 48;

    /** Covers a tag, a flag, three counts or lengths, and a TTL. */
    private static final int MAX_OPERATION_HEADER_BYTES = 22;

    private static final int MAX_VAR_INT_BYTES = 5;

    private WriteSizes() {}

    static long getMaxEncodedBytes(PartitionWrite write) {
        long byteCount = MAX_HEADER_BYTES + getMaxKeyBytes(write.partitionKey());
        for (RowOperation operation : write.operations()) {
            byteCount += MAX_OPERATION_HEADER_BYTES + getMaxContentBytes(operation);
        }
        return byteCount;
    }

    private static long getMaxContentBytes(RowOperation operation) {
        return switch (operation) {
            case RowOperation.Upsert upsert -> {
                long byteCount = getMaxKeyBytes(upsert.clustering());
                for (RowOperation.Assignment assignment : upsert.assignments()) {
                    byteCount += 2 * MAX_VAR_INT_BYTES + getLength(assignment.value());
                }
                for (ElementUpdate update : upsert.elementUpdates()) {
                    byteCount += 4 * MAX_VAR_INT_BYTES + getLength(update.key()) + getLength(update.value());
                }
                yield byteCount;
            }
            case RowOperation.Timestamped timestamped -> 1 + Long.BYTES + getMaxContentBytes(timestamped.operation());
            case RowOperation.DeleteRow deletion -> getMaxKeyBytes(deletion.clustering());
            case RowOperation.DeleteRange deletion ->
                (long) deletion.keys().start().length + deletion.keys().end().length;
        };
    }

    private static int getLength(byte @Nullable [] value) {
        return value == null ? 0 : value.length;
    }

    private static long getMaxKeyBytes(List<byte[]> values) {
        long byteCount = 0;
        for (byte[] value : values) {
            byteCount += MAX_VAR_INT_BYTES + value.length;
        }
        return byteCount;
    }
}
