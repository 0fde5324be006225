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
import org.jspecify.annotations.Nullable;

/**
 * Merges the layers of a {@link RangeImage} into whole rows in key order, and checks them against the image's digests. It
 * does no I/O: the caller supplies the files that it asks for. One thread uses it at a time.
 */
public final class LayerMerger {
    private final RangeImage image;
    private final Map<Integer, Long> tableDigests = new HashMap<>();

    /** Newest layer first. */
    private final List<Cursor> cursors;

    private static final class Cursor {
        final Layer layer;
        int nextFileIndex;
        ByteReader reader = new ByteReader(new byte[0]);

        @Nullable
        RowMutation row;

        Cursor(Layer layer) {
            this.layer = layer;
        }

        boolean needsFile() {
            return row == null && nextFileIndex < layer.fileCount();
        }

        void readRow() {
            row = reader.hasRemaining() ? RowMutation.readFrom(reader) : null;
        }
    }

    public LayerMerger(RangeImage image) {
        this.image = image;
        this.cursors = image.layers().reversed().stream().map(Cursor::new).toList();
    }

    /** Returns the name of the file that {@link #addFile} must get before the merge can continue, or null. */
    public @Nullable String findRequiredFile() {
        Cursor cursor = findEmptyCursor();
        return cursor == null ? null : cursor.layer.getFileName(cursor.nextFileIndex);
    }

    /** @throws BackupException if {@code file} is damaged */
    public void addFile(byte[] file) {
        Cursor cursor = requireNonNull(findEmptyCursor());
        cursor.reader = BackupFile.openFile(cursor.layer.getFileName(cursor.nextFileIndex++), file);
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
            if (newest.record() != null && image.tableDigests().containsKey(tableId)) {
                tableDigests.merge(tableId, Hashes.hashRow(newest.key(), newest.record()), Long::sum);
                RestoredRows.checkRow(newest);
                rows.add(mergeVersions(versions));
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
