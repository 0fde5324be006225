package io.rangeview.table.read;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.schema.RowKeys;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.row.KeyVersions;
import io.rangeview.table.row.OmittedRowException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a {@link ReadRequest} from a snapshot of a base or view store. It blocks on the disk. */
public final class RowReader {
    static final int MAX_RESULT_BYTES = 1 << 20;
    private static final int MAX_EXAMINED_RECORDS = 50_000;

    private RowReader() {}

    /**
     * Reads the first rows of {@code request}.
     *
     * @throws DriftException if a selected large cell is damaged
     */
    public static ReadResult readRows(StoreReader snapshot, ReadRequest request, List<String> warnings) {
        return readRows(snapshot, request, warnings, new ByteWriter(), null, new ReadMeter(ReadMeter.Listener.NONE, 0));
    }

    /** Builds the rows in {@code output}, whose content it replaces. Only a result above {@link #MAX_RESULT_BYTES} may share its array. */
    static ReadResult readRows(
            StoreReader snapshot,
            ReadRequest request,
            List<String> warnings,
            ByteWriter output,
            @Nullable PartitionBoundary boundary,
            ReadMeter meter) {
        ReadResult result = scanRows(snapshot, request, warnings, output, false, boundary, meter);
        return boundary != null && request.requiresRetention(result)
                ? boundary.truncateResult(request, result)
                : result;
    }

    /** Returns whether the keys that remain after the {@code result} of a scan belong to no partition that it has read. */
    public static boolean endsBetweenPartitions(ReadRequest request, ReadResult result) {
        KeyRange remainingKeys = result.remainingKeys();
        return remainingKeys != null
                && remainingKeys.start().length == RowKeys.TOKEN_PREFIX_BYTES
                && isForwardScan(request);
    }

    static boolean isForwardScan(ReadRequest request) {
        return request.isScan() && !request.isReversed();
    }

    /** Returns values until a selected one is a base reference, and then starts again with {@code returnsRecords}. */
    private static ReadResult scanRows(
            StoreReader snapshot,
            ReadRequest request,
            List<String> warnings,
            ByteWriter output,
            boolean returnsRecords,
            @Nullable PartitionBoundary boundary,
            ReadMeter meter) {
        output.truncate(0);
        KeyRange keys = request.keys();
        try (StoreIterator iterator = request.subranges().isEmpty() || request.isReversed()
                ? snapshot.openIterator(Family.ROWS, keys.start(), keys.end(), request.isReversed(), false)
                : new SubrangeIterator(snapshot, request)) {
            iterator.setExpectedRecordCount(request.rowLimit());
            ReadResult result = collectRows(
                    iterator,
                    new RowProjector(snapshot, request, meter),
                    request,
                    warnings,
                    output,
                    returnsRecords,
                    boundary,
                    meter);
            meter.countDiskRecords(iterator.getDiskRecordCount());
            if (result != null) {
                return result;
            }
        }
        return scanRows(snapshot, request, warnings, output, true, null, meter);
    }

    /** Returns null at a base reference, unless it {@code returnsRecords}. */
    private static @Nullable ReadResult collectRows(
            StoreIterator iterator,
            RowProjector projector,
            ReadRequest request,
            List<String> warnings,
            ByteWriter output,
            boolean returnsRecords,
            @Nullable PartitionBoundary boundary,
            ReadMeter meter) {
        KeyRange keys = request.keys();
        int maxResultBytes = MAX_RESULT_BYTES / request.bucketCount();
        int rowCount = 0;
        int examinedCount = 0;
        while (iterator.next()) {
            meter.countRecord();
            int rowOffset = output.getLength();
            if (boundary != null) {
                boundary.addRecord(iterator.getKey(), rowCount, rowOffset);
            }
            boolean isLive;
            try {
                isLive = projector.appendRow(iterator, output);
            } catch (OmittedRowException omission) {
                // The statement may end among the earlier rows of this result or of other buckets.
                KeyRange remainingKeys = request.getKeysFrom(iterator.getKey());
                if (rowCount == 0 && (request.bucketCount() == 1 || remainingKeys.equals(keys))) {
                    throw omission;
                }
                return new ReadResult(
                        rowCount, output.toByteArray(), remainingKeys, warnings, returnsRecords, List.of());
            }
            if (isLive) {
                if (returnsRecords) {
                    output.truncate(rowOffset);
                    ReferencingRow.appendRecord(
                            iterator.getKey(),
                            iterator.getValue(),
                            KeyVersions.computeReadSeconds(iterator.getValue(), request),
                            output);
                } else if (projector.getReferencedBytes() != 0) {
                    return null;
                } else if (request.bucketCount() > 1) {
                    byte[] key = iterator.getKey();
                    output.writeInt(key.length).writeRaw(key);
                }
                if (projector.exceedsMaxResultBytes(output)) {
                    output.truncate(rowOffset);
                    KeyRange remainingKeys = request.getKeysFrom(iterator.getKey());
                    return new ReadResult(
                            rowCount, output.toByteArray(), remainingKeys, warnings, returnsRecords, List.of());
                }
                rowCount++;
            }
            examinedCount++;
            if (rowCount == request.rowLimit()
                    || output.getLength() + projector.getReferencedBytes() >= maxResultBytes
                    || examinedCount == MAX_EXAMINED_RECORDS) {
                byte[] lastKey = iterator.getKey();
                KeyRange remainingKeys =
                        request.isReversed() ? keys.withEnd(lastKey) : keys.withStart(KeyRange.getSuccessor(lastKey));
                return new ReadResult(
                        rowCount,
                        output.getLength() > MAX_RESULT_BYTES ? output.finishArray() : output.toByteArray(),
                        remainingKeys.isEmpty() ? null : remainingKeys,
                        warnings,
                        returnsRecords,
                        List.of());
            }
        }
        return new ReadResult(rowCount, output.toByteArray(), null, warnings, returnsRecords, List.of());
    }
}
