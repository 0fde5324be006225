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

    /** Selects the records that end after the images of the entry at {@code afterIndex}. */
    public ImageRecordScan(StoreReader snapshot, RangeKeyspace keyspace, List<Integer> logIds, long afterIndex) {
        this.snapshot = snapshot;
        logIds.forEach(
                logId -> remainingKeys.add(ImageKeys.getKeys(keyspace, logId, ImagePosition.afterEntry(afterIndex))));
    }

    public boolean hasRemainingRecords() {
        return !remainingKeys.isEmpty();
    }

    /** Passes about {@code maxBytes} of records to {@code consumer}, and returns their size. */
    public long scanChunk(long maxBytes, Consumer<StoredImageRecord> consumer) {
        long byteCount = 0;
        while (!remainingKeys.isEmpty()) {
            KeyRange keys = remainingKeys.removeFirst();
            try (StoreIterator records =
                    snapshot.openIterator(Family.CHANGE_LOG, keys.start(), keys.end(), false, false)) {
                while (records.next()) {
                    StoredImageRecord record = new StoredImageRecord(records.getKey(), records.getValue());
                    consumer.accept(record);
                    byteCount += record.value().length;
                    if (byteCount >= maxBytes) {
                        remainingKeys.addFirst(keys.withStart(KeyRange.getSuccessor(record.key())));
                        return byteCount;
                    }
                }
            }
        }
        return byteCount;
    }
}
