package io.rangeview.backup.format;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.command.RestoredRows;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Merges the layers of a {@link RangeImage} into whole rows in key order, and checks them against the image's digests. It
 * does no I/O: the caller supplies the files that it asks for, which are those with rows of the image's tables. One thread
 * uses it at a time.
 */
public final class LayerMerger {
    /** The most that each layer but the first keeps in memory. */
    private static final int MAX_RETAINED_FILE_BYTES = 640 << 10;

    /** The first layer's target size, and a row at the size limit. */
    private static final int MAX_CHUNK_BYTES = 20 << 20;

    /** A chunk is in memory as a file, as rows and as log entries, beside the entries of the previous one. */
    private static final int CHUNK_COPY_COUNT = 4;

    private final RangeImage image;
    private final NavigableSet<Integer> tableIds;
    private final @Nullable Set<String> listedFileNames;
    private final boolean isIncrement;
    private final Map<Integer, Long> tableDigests = new HashMap<>();

    /** Newest layer first. */
    private final List<Cursor> cursors;

    /** The cursors that are at the key being merged, newest layer first. */
    private final Queue<Cursor> mergingCursors = new ArrayDeque<>();

    private @Nullable MergedRow mergedRow;

    /** The last row of a file, which is read again if the merge needs more than its key. */
    private record EvictedRow(byte[] key, int offset) {}

    private final class Cursor {
        final Layer layer;
        int nextFileIndex;
        int lastTableId;
        ByteReader reader = new ByteReader(new byte[0]);

        /** It follows the rows of {@link #reader}. */
        @Nullable
        EvictedRow evictedRow;

        /** It has only its key if {@link #isAtEvictedRow}. */
        @Nullable
        RowMutation row;

        boolean isAtEvictedRow;

        Cursor(Layer layer) {
            this.layer = layer;
            readRow();
        }

        String getNextFileName() {
            String recordFileName = layer.getRecordFileName(nextFileIndex);
            return listedFileNames != null && listedFileNames.contains(recordFileName)
                    ? recordFileName
                    : layer.getFileName(nextFileIndex);
        }

        boolean needsFile() {
            return row == null && nextFileIndex < layer.fileCount();
        }

        void requireFileAgain() {
            row = null;
            nextFileIndex--;
        }

        void addFile(byte[] file) {
            reader = BackupFile.openFile(getNextFileName(), file);
            nextFileIndex++;
            if (isAtEvictedRow) {
                reader.skip(requireNonNull(evictedRow).offset() - reader.getPosition());
            } else if (file.length > MAX_RETAINED_FILE_BYTES
                    && !layer.equals(image.layers().getFirst())) {
                evictLastRow();
            }
            readRow();
        }

        void readRow() {
            for (row = pollRow(); row != null; row = pollRow()) {
                lastTableId = RowKeys.getTableId(row.key());
                if (tableIds.contains(lastTableId)) {
                    return;
                }
            }
            Integer nextTableId = tableIds.ceiling(lastTableId);
            nextFileIndex =
                    nextTableId == null ? layer.fileCount() : Math.max(nextFileIndex, layer.findFirstFile(nextTableId));
        }

        private @Nullable RowMutation pollRow() {
            if (isAtEvictedRow) {
                isAtEvictedRow = false;
                evictedRow = null;
            }
            if (reader.hasRemaining()) {
                RowMutation nextRow = RowMutation.readFrom(reader);
                reader = reader.hasRemaining() ? reader : new ByteReader(new byte[0]);
                return nextRow;
            }
            isAtEvictedRow = evictedRow != null;
            return evictedRow == null ? null : RowMutation.createDelete(evictedRow.key(), List.of());
        }

        /** A file ends with the row that takes it to its target size, so no other row makes it large. */
        private void evictLastRow() {
            int startOffset = reader.getPosition();
            do {
                int offset = reader.getPosition();
                evictedRow = new EvictedRow(RowMutation.readFrom(reader).key(), offset);
            } while (reader.hasRemaining());
            reader = new ByteReader(Arrays.copyOfRange(reader.getArray(), startOffset, evictedRow.offset()));
        }
    }

    private LayerMerger(RangeImage image, @Nullable Set<String> listedFileNames, boolean isIncrement) {
        this.image = image;
        this.isIncrement = isIncrement;
        this.tableIds = new TreeSet<>(image.tableDigests().keySet());
        this.listedFileNames = listedFileNames;
        this.cursors = image.layers().reversed().stream().map(Cursor::new).toList();
    }

    public static LayerMerger createForRows(RangeImage image) {
        return new LayerMerger(image, null, false);
    }

    /** Returns a merger of layers that follow others. It keeps deleted rows, lets rows lack large cells, and checks no digest. */
    public static LayerMerger createForIncrement(RangeImage image) {
        return new LayerMerger(image, null, true);
    }

    /** Returns a merger whose rows may lack their large cells. It prefers the record files among {@code listedFileNames}. */
    public static LayerMerger createForRecords(RangeImage image, Set<String> listedFileNames) {
        return new LayerMerger(image, listedFileNames, false);
    }

    /** Estimates the heap that a task needs to read {@code image}, from the listing of its directory. */
    public static long estimateHeapBytes(RangeImage image, Map<String, Long> sizesByName) {
        long retainedBytes = 0;
        long chunkBytes = 0;
        for (Layer layer : image.layers()) {
            long fileBytes = layer.listFileSizes(sizesByName).max().orElse(0);
            retainedBytes += Math.min(fileBytes, MAX_RETAINED_FILE_BYTES);
            chunkBytes += fileBytes;
        }
        return retainedBytes + CHUNK_COPY_COUNT * Math.min(chunkBytes, MAX_CHUNK_BYTES);
    }

    /** Returns the name of the file that {@link #addFile} must get before the merge can continue, or null. */
    public @Nullable String findRequiredFile() {
        Cursor cursor = findEmptyCursor();
        return cursor == null ? null : cursor.getNextFileName();
    }

    /** @throws BackupException if {@code file} is damaged */
    public void addFile(byte[] file) {
        requireNonNull(findEmptyCursor()).addFile(file);
    }

    public RangeImage getImage() {
        return image;
    }

    public boolean isFinished() {
        return cursors.stream().allMatch(cursor -> cursor.row == null && !cursor.needsFile());
    }

    /**
     * Returns the next rows, about {@code maxBytes} of them, or fewer if it needs a file.
     *
     * @throws BackupException if a large cell is missing, or if these are the last rows and a digest differs
     */
    public List<RowMutation> mergeRows(int maxBytes) {
        List<RowMutation> rows = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < maxBytes && findEmptyCursor() == null) {
            if (mergingCursors.isEmpty() && !selectLowestKey()) {
                break;
            }
            RowMutation row = mergeVersions();
            if (row != null && isIncrement) {
                rows.add(row);
                byteCount += row.getByteCount();
            } else if (row != null && row.record() != null) {
                tableDigests.merge(RowKeys.getTableId(row.key()), Hashes.hashRow(row.key(), row.record()), Long::sum);
                RestoredRows.checkRow(row);
                rows.add(row);
                byteCount += row.getByteCount();
            }
        }
        if (isFinished() && !isIncrement) {
            checkDigests();
        }
        return rows;
    }

    private @Nullable Cursor findEmptyCursor() {
        for (Cursor cursor : cursors) {
            if (cursor.needsFile()) {
                return cursor;
            }
        }
        return null;
    }

    /** Fills {@link #mergingCursors}, and returns false if no row remains. */
    private boolean selectLowestKey() {
        byte[] lowestKey = null;
        for (Cursor cursor : cursors) {
            if (cursor.row != null && (lowestKey == null || Arrays.compareUnsigned(cursor.row.key(), lowestKey) < 0)) {
                lowestKey = cursor.row.key();
            }
        }
        for (Cursor cursor : cursors) {
            if (cursor.row != null && Arrays.equals(cursor.row.key(), lowestKey)) {
                mergingCursors.add(cursor);
            }
        }
        return lowestKey != null;
    }

    /** Returns the row of {@link #mergingCursors}, or null if one of them needs its file again. */
    private @Nullable RowMutation mergeVersions() {
        while (!mergingCursors.isEmpty()) {
            Cursor cursor = mergingCursors.element();
            if (cursor.isAtEvictedRow && (mergedRow == null || !mergedRow.isComplete())) {
                cursor.requireFileAgain();
                return null;
            }
            RowMutation version = requireNonNull(cursor.row);
            if (mergedRow == null) {
                mergedRow = new MergedRow(version, listedFileNames == null);
            } else {
                mergedRow.addVersion(version);
            }
            mergingCursors.remove().readRow();
        }
        RowMutation row = requireNonNull(mergedRow).createMutation(isIncrement);
        mergedRow = null;
        return row;
    }

    private void checkDigests() {
        image.tableDigests().forEach((tableId, expectedDigest) -> {
            if (!expectedDigest.equals(tableDigests.getOrDefault(tableId, 0L))) {
                throw BackupException.createInvalid(
                        "the backup is damaged: the rows of table " + tableId + " do not match their digest");
            }
        });
    }
}
