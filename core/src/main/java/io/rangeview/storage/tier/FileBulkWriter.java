package io.rangeview.storage.tier;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.KeyRange;
import io.rangeview.storage.BulkWriteTarget;
import io.rangeview.storage.BulkWriter;
import io.rangeview.storage.Family;
import io.rangeview.storage.RangeBounds;
import io.rangeview.storage.WriteSet;
import io.rangeview.storage.blob.BlobStore;
import io.rangeview.storage.blob.BulkCellWriter;
import io.rangeview.storage.rocks.TableFileWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes many rows to a table file, and many large cells to a blob file, past the memory layer. See journal/design/view-stores.md. */
final class FileBulkWriter implements BulkWriter {
    /** Each table file counts toward the next compaction, so it must have this fraction of a checkpoint. */
    private static final int MIN_TABLE_FILE_DIVISOR = 32;

    /** The first values go to the memory layer, because only more are worth a file and two syncs. */
    private static final int MAX_BUFFERED_VALUE_BYTES = 128 << 10;

    private final RocksTier tier;
    private final RangeBounds range;
    private final BulkWriteTarget target;
    private final BlobStore files;
    private final BulkCellWriter cellWriter;
    private final WriteSet bufferedCells = new WriteSet();
    private WriteSet bufferedRows = new WriteSet();
    private @Nullable TableFileWriter rowWriter;
    private byte @Nullable [] firstKey;
    private byte[] lastKey = new byte[0];
    private boolean isSynced;

    FileBulkWriter(RocksTier tier, RangeBounds range, BulkWriteTarget target) {
        this.tier = tier;
        this.range = range;
        this.target = target;
        this.files = tier.getRouter().getRouting().getSharedStore();
        this.cellWriter = files.createCellWriter();
    }

    @Override
    public void addRow(byte[] key, byte[] record) {
        firstKey = Objects.requireNonNullElse(firstKey, key);
        lastKey = key;
        if (rowWriter != null) {
            rowWriter.addRow(key, record);
            return;
        }
        bufferedRows.put(Family.ROWS, key, record);
        if (bufferedRows.getByteCount() >= target.getBulkWriteBytes() / MIN_TABLE_FILE_DIVISOR) {
            rowWriter = files.getDatabase().createTableFileWriter();
            for (WriteSet.Operation operation : bufferedRows.getOperations()) {
                WriteSet.Put put = (WriteSet.Put) operation;
                rowWriter.addRow(put.key(), put.value());
            }
            bufferedRows = new WriteSet();
        }
    }

    @Override
    public void addLargeCell(byte[] key, ByteReader value, byte @Nullable [] digest) {
        // A reference in the memory layer would point into the wrong store once its range has moved.
        if (tier.getRouter().mayHaveDedicatedStores()
                || bufferedCells.getByteCount() + value.getRemaining() <= MAX_BUFFERED_VALUE_BYTES) {
            bufferedCells.put(Family.LARGE_CELLS, key, value.readRaw(value.getRemaining()));
        } else {
            cellWriter.addCell(key, value, digest);
        }
    }

    @Override
    public void syncFiles() {
        if (!isSynced) {
            isSynced = true;
            cellWriter.syncFile();
            if (rowWriter != null) {
                rowWriter.syncFile();
            }
        }
    }

    @Override
    public void commitWrites(WriteSet writes) {
        syncFiles();
        TableFileWriter rows = rowWriter;
        if (rows != null) {
            target.commitRows(
                    new KeyRange(Objects.requireNonNull(firstKey), KeyRange.getSuccessor(lastKey)),
                    () -> tier.ingestRows(range, rows));
        }
        bufferedRows.addAll(bufferedCells);
        bufferedRows.addAll(writes);
        if (firstKey == null && bufferedRows.isEmpty() && cellWriter.isEmpty()) {
            return;
        }
        var deduplicatedWrites = files.deduplicateWrites(bufferedRows);
        target.writePlanned(flushNumber -> {
            WriteSet allWrites = cellWriter.publishFile(flushNumber);
            allWrites.addAll(deduplicatedWrites.createWriteSet(flushNumber));
            return allWrites;
        });
    }

    @Override
    public void close() {
        try (cellWriter) {
            if (rowWriter != null) {
                rowWriter.close();
            }
        }
    }
}
