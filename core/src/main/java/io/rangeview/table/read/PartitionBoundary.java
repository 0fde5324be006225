package io.rangeview.table.read;

import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.RowKeys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The start of the last token that a scan has reached. A result that ends there needs no retained snapshot. */
final class PartitionBoundary {
    private byte @Nullable [] tokenPrefix;
    private boolean hasEarlierRecords;
    private int rowCount;
    private int outputBytes;

    /** Takes the next record's {@code key}, and the size of the result before that record. */
    void addRecord(byte[] key, int precedingRowCount, int precedingBytes) {
        if (tokenPrefix == null || Arrays.mismatch(tokenPrefix, key) < RowKeys.TOKEN_PREFIX_BYTES) {
            hasEarlierRecords = tokenPrefix != null;
            tokenPrefix = Arrays.copyOf(key, RowKeys.TOKEN_PREFIX_BYTES);
            rowCount = precedingRowCount;
            outputBytes = precedingBytes;
        }
    }

    /** Removes the rows of the last token from {@code result}, unless the scan has examined no other. */
    ReadResult truncateResult(ReadRequest request, ReadResult result) {
        if (tokenPrefix == null || !hasEarlierRecords || result.hasBaseReferences()) {
            return result;
        }
        return new ReadResult(
                rowCount,
                Arrays.copyOf(result.rows(), outputBytes),
                request.keys().withStart(tokenPrefix),
                result.warnings());
    }
}
