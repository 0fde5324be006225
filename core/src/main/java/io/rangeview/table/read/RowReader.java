package io.rangeview.table.read;

import io.rangeview.codec.ByteWriter;
import io.rangeview.request.ReadRequest;
import io.rangeview.request.ReadResult;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import java.util.List;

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
        return readRows(snapshot, request, warnings, new ByteWriter());
    }

    /** Builds the rows in {@code output}, whose content it replaces. The result does not refer to it. */
    static ReadResult readRows(StoreReader snapshot, ReadRequest request, List<String> warnings, ByteWriter output) {
        return scanRows(snapshot, request, warnings, output, false);
    }

    /** Returns values until a selected one is a base reference, and then starts again with {@code returnsRecords}. */
    private static ReadResult scanRows(
            StoreReader snapshot,
            ReadRequest request,
            List<String> warnings,
            ByteWriter output,
            boolean returnsRecords) {
        output.truncate(0);
        KeyRange keys = request.keys();
        RowProjector projector = new RowProjector(snapshot, request);
        int maxResultBytes = MAX_RESULT_BYTES / request.bucketCount();
        int rowCount = 0;
        int examinedCount = 0;
        try (StoreIterator iterator =
                snapshot.openIterator(Family.ROWS, keys.start(), keys.end(), request.isReversed(), false)) {
            while (iterator.next()) {
                int rowOffset = output.getLength();
                if (projector.appendRow(iterator, output)) {
                    rowCount++;
                    if (returnsRecords) {
                        output.truncate(rowOffset);
                        ReferencingRow.appendRecord(iterator.getKey(), iterator.getValue(), output);
                    } else if (projector.getReferencedBytes() != 0) {
                        return scanRows(snapshot, request, warnings, output, true);
                    } else if (request.bucketCount() > 1) {
                        byte[] key = iterator.getKey();
                        output.writeInt(key.length).writeRaw(key);
                    }
                }
                examinedCount++;
                if (rowCount == request.rowLimit()
                        || output.getLength() + projector.getReferencedBytes() >= maxResultBytes
                        || examinedCount == MAX_EXAMINED_RECORDS) {
                    byte[] lastKey = iterator.getKey();
                    KeyRange remainingKeys = request.isReversed()
                            ? keys.withEnd(lastKey)
                            : keys.withStart(KeyRange.getSuccessor(lastKey));
                    return new ReadResult(
                            rowCount,
                            output.toByteArray(),
                            remainingKeys.isEmpty() ? null : remainingKeys,
                            warnings,
                            returnsRecords,
                            List.of());
                }
            }
        }
        return new ReadResult(rowCount, output.toByteArray(), null, warnings, returnsRecords, List.of());
    }
}
