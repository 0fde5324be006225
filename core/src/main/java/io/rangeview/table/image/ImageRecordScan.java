package io.rangeview.table.image;

import io.rangeview.schema.KeyRange;
import io.rangeview.storage.Family;
import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.StoreReader;
import io.rangeview.table.changelog.RangeKeyspace;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/** Reads the records of several image logs from one snapshot, chunk by chunk. It blocks on the disk. */
public final class ImageRecordScan {
    private final StoreReader snapshot;
    private final ArrayDeque<KeyRange> remainingKeys = new ArrayDeque<>();
    private int nextLargeRecordBytes;

    /** Selects the records that end after the images of the entry at {@code afterIndex}. */
    public ImageRecordScan(StoreReader snapshot, RangeKeyspace keyspace, List<Integer> logIds, long afterIndex) {
        this.snapshot = snapshot;
        logIds.forEach(
                logId -> remainingKeys.add(ImageKeys.getKeys(keyspace, logId, ImagePosition.afterEntry(afterIndex))));
    }

    public boolean hasRemainingRecords() {
        return !remainingKeys.isEmpty();
    }

    /** Returns the size of the record before which the last chunk has ended because it is large, or 0. The next chunk has it. */
    public int getNextLargeRecordBytes() {
        return nextLargeRecordBytes;
    }

    /** Passes about {@code maxBytes} of records to {@code consumer}. */
    public void readChunk(long maxBytes, Consumer<StoredImageRecord> consumer) {
        int maxRecordBytes = Math.max(ImageLog.LARGE_RECORD_BYTES, nextLargeRecordBytes);
        scanChunk(
                maxBytes,
                maxRecordBytes,
                records -> consumer.accept(new StoredImageRecord(records.getKey(), records.getValue())));
    }

    /** Lets the store verify about {@code maxBytes} of records, without copying a large one, and returns their size. */
    public long checkChunk(long maxBytes) {
        return scanChunk(maxBytes, Integer.MAX_VALUE, _ -> {});
    }

    private long scanChunk(long maxBytes, int maxRecordBytes, Consumer<StoreIterator> visitor) {
        nextLargeRecordBytes = 0;
        long byteCount = 0;
        while (!remainingKeys.isEmpty()) {
            KeyRange keys = remainingKeys.removeFirst();
            try (StoreIterator records =
                    snapshot.openIterator(Family.CHANGE_LOG, keys.start(), keys.end(), false, false)) {
                while (records.next()) {
                    int recordBytes = records.getValueLength();
                    if (recordBytes > maxRecordBytes) {
                        nextLargeRecordBytes = recordBytes;
                        remainingKeys.addFirst(keys.withStart(records.getKey()));
                        return byteCount;
                    }
                    visitor.accept(records);
                    byteCount += recordBytes;
                    if (byteCount >= maxBytes) {
                        remainingKeys.addFirst(keys.withStart(KeyRange.getSuccessor(records.getKey())));
                        return byteCount;
                    }
                }
            }
        }
        return byteCount;
    }
}
