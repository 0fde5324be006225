package io.rangeview.backup.format;

import static java.util.Objects.requireNonNull;

import io.rangeview.codec.ByteReader;
import io.rangeview.schema.RowKeys;
import io.rangeview.table.apply.RestoredRows;
import io.rangeview.table.row.BaseRow;
import io.rangeview.table.row.Cell;
import io.rangeview.table.row.Hashes;
import io.rangeview.table.row.LargeCells;
import io.rangeview.table.row.RowMutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Merges the layers of a {@link RangeImage} into whole rows in key order, and checks them against the image's digests. It
 * does no I/O: the caller supplies the files that it asks for, which are those with rows of the image's tables. One thread
 * uses it at a time.
 */
public final class LayerMerger {
    private final RangeImage image;
    private final NavigableSet<Integer> tableIds;
    private final @Nullable Set<String> listedFileNames;
    private final Map<Integer, Long> tableDigests = new HashMap<>();

    /** Newest layer first. */
    private final List<Cursor> cursors;

    private final class Cursor {
        final Layer layer;
        int nextFileIndex;
        int lastTableId;
        ByteReader reader = new ByteReader(new byte[0]);

        @Nullable
        RowMutation row;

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

        void readRow() {
            while (reader.hasRemaining()) {
                row = RowMutation.readFrom(reader);
                lastTableId = RowKeys.getTableId(row.key());
                if (tableIds.contains(lastTableId)) {
                    return;
                }
            }
            row = null;
            Integer nextTableId = tableIds.ceiling(lastTableId);
            nextFileIndex =
                    nextTableId == null ? layer.fileCount() : Math.max(nextFileIndex, layer.findFirstFile(nextTableId));
        }
    }

    private LayerMerger(RangeImage image, @Nullable Set<String> listedFileNames) {
        this.image = image;
        this.tableIds = new TreeSet<>(image.tableDigests().keySet());
        this.listedFileNames = listedFileNames;
        this.cursors = image.layers().reversed().stream().map(Cursor::new).toList();
    }

    public static LayerMerger createForRows(RangeImage image) {
        return new LayerMerger(image, null);
    }

    /** Returns a merger whose rows may lack their large cells. It prefers the record files among {@code listedFileNames}. */
    public static LayerMerger createForRecords(RangeImage image, Set<String> listedFileNames) {
        return new LayerMerger(image, listedFileNames);
    }

    /** Returns the name of the file that {@link #addFile} must get before the merge can continue, or null. */
    public @Nullable String findRequiredFile() {
        Cursor cursor = findEmptyCursor();
        return cursor == null ? null : cursor.getNextFileName();
    }

    /** @throws BackupException if {@code file} is damaged */
    public void addFile(byte[] file) {
        Cursor cursor = requireNonNull(findEmptyCursor());
        cursor.reader = BackupFile.openFile(cursor.getNextFileName(), file);
        cursor.nextFileIndex++;
        cursor.readRow();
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
            List<RowMutation> versions = pollVersions();
            if (versions.isEmpty()) {
                break;
            }
            RowMutation newest = versions.getFirst();
            int tableId = RowKeys.getTableId(newest.key());
            if (newest.record() != null) {
                tableDigests.merge(tableId, Hashes.hashRow(newest.key(), newest.record()), Long::sum);
                RestoredRows.checkRow(newest);
                rows.add(listedFileNames == null ? mergeVersions(versions) : newest);
                byteCount += rows.getLast().getByteCount();
            }
        }
        if (isFinished()) {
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

    /** Removes and returns the versions of the lowest key, newest first. */
    private List<RowMutation> pollVersions() {
        byte[] lowestKey = null;
        for (Cursor cursor : cursors) {
            if (cursor.row != null && (lowestKey == null || Arrays.compareUnsigned(cursor.row.key(), lowestKey) < 0)) {
                lowestKey = cursor.row.key();
            }
        }
        List<RowMutation> versions = new ArrayList<>(1);
        for (Cursor cursor : cursors) {
            if (cursor.row != null && Arrays.equals(cursor.row.key(), lowestKey)) {
                versions.add(cursor.row);
                cursor.readRow();
            }
        }
        return versions;
    }

    private static RowMutation mergeVersions(List<RowMutation> versions) {
        RowMutation newest = versions.getFirst();
        List<Cell> cells = BaseRow.decodeLiveCells(newest.record()).cells();
        return RowMutation.createUpdate(
                newest.key(), newest.record(), List.of(), cells, cell -> findLargeValue(versions, cell));
    }

    private static byte[] findLargeValue(List<RowMutation> versions, Cell cell) {
        for (RowMutation version : versions) {
            for (RowMutation.LargeValue value : version.largeValues()) {
                if (value.columnId() == cell.columnId() && LargeCells.isValueOf(cell, value.value())) {
                    return value.value();
                }
            }
        }
        throw BackupException.createInvalid("the backup is damaged: it lacks a large cell of table "
                + RowKeys.getTableId(versions.getFirst().key()));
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
