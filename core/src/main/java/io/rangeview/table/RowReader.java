package io.rangeview.table;

import io.rangeview.codec.ByteWriter;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import java.util.List;

/** Answers a {@link ReadRequest} from a snapshot of a base or view store. It blocks on the disk. */
public final class RowReader {
    private static final int MAX_RESULT_BYTES = 1 << 20;
    private static final int MAX_EXAMINED_RECORDS = 50_000;
    private static final int ESTIMATED_VALUE_BYTES = 24;
    private static final int MAX_INITIAL_BYTES = 64 << 10;

    private RowReader() {}

    /**
     * Reads the first rows of {@code request}.
     *
     * @throws DriftException if a selected large cell is damaged
     */
    public static ReadResult readRows(StoreReader snapshot, ReadRequest request, List<String> warnings) {
        KeyRange keys = request.keys();
        RowProjector projector = new RowProjector(snapshot, request);
        long estimatedBytes = (long) request.rowLimit() * request.selectors().size() * ESTIMATED_VALUE_BYTES;
        ByteWriter output = new ByteWriter((int) Math.min(estimatedBytes, MAX_INITIAL_BYTES));
        int maxResultBytes = MAX_RESULT_BYTES / request.bucketCount();
        int rowCount = 0;
        int examinedCount = 0;
        try (StoreIterator iterator =
                snapshot.openIterator(Family.ROWS, keys.start(), keys.end(), request.isReversed(), false)) {
            while (iterator.next()) {
                if (projector.appendRow(iterator, output)) {
                    rowCount++;
                    if (request.bucketCount() > 1) {
                        byte[] key = iterator.getKey();
                        output.writeInt(key.length).writeRaw(key);
                    }
                }
                examinedCount++;
                if (rowCount == request.rowLimit()
                        || output.getLength() >= maxResultBytes
                        || examinedCount == MAX_EXAMINED_RECORDS) {
                    byte[] lastKey = iterator.getKey();
                    KeyRange remainingKeys = request.isReversed()
                            ? keys.withEnd(lastKey)
                            : keys.withStart(KeyRange.getSuccessor(lastKey));
                    return new ReadResult(
                            rowCount, output.toByteArray(), remainingKeys.isEmpty() ? null : remainingKeys, warnings);
                }
            }
        }
        return new ReadResult(rowCount, output.toByteArray(), null, warnings);
    }
}
