package io.rangeview.query.write;

import io.rangeview.table.PartitionWrite;
import io.rangeview.table.RowOperation;
import java.util.List;

/** Bounds the encoded size of a write without encoding it. */
final class WriteSizes {
    /** Covers the table id, schema version, two counts, the timestamp and the flag. */
    private static final int MAX_HEADER_BYTES = 48;

    /** Covers a tag, a flag and two counts or lengths. */
    private static final int MAX_OPERATION_HEADER_BYTES = 12;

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
                    byte[] value = assignment.value();
                    byteCount += 2 * MAX_VAR_INT_BYTES + (value == null ? 0 : value.length);
                }
                yield byteCount;
            }
            case RowOperation.DeleteRow deletion -> getMaxKeyBytes(deletion.clustering());
            case RowOperation.DeleteRange deletion ->
                (long) deletion.keys().start().length + deletion.keys().end().length;
        };
    }

    private static long getMaxKeyBytes(List<byte[]> values) {
        long byteCount = 0;
        for (byte[] value : values) {
            byteCount += MAX_VAR_INT_BYTES + value.length;
        }
        return byteCount;
    }
}
