package io.rangeview.backup.format;

import io.rangeview.codec.ByteWriter;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Rows of one range in key order, as {@link RowMutation}s in numbered files that never change. A file of mostly large cells
 * has a <em>record file</em> beside it: the same rows without those cells, which only a later backup reads.
 *
 * @param prefix the name of each file, without its number
 * @param byteCount the total size of the files, without the record files
 * @param fileIndexesByLastTableId for each table in which a file ends, the first such file
 */
public record Layer(
        String prefix,
        int fileCount,
        long byteCount,
        long rowCount,
        NavigableMap<Integer, Integer> fileIndexesByLastTableId) {
    private static final int ESTIMATED_ROW_OVERHEAD_BYTES = 32;

    public static Layer createEmpty(String prefix) {
        return new Layer(prefix, 0, 0, 0, new TreeMap<>());
    }

    public static byte[] encodeFile(String name, List<RowMutation> rows) {
        ByteWriter writer = BackupFile.startFile(rows.stream()
                .mapToInt(row -> row.getByteCount() + ESTIMATED_ROW_OVERHEAD_BYTES)
                .sum());
        rows.forEach(row -> row.writeTo(writer));
        return BackupFile.finishFile(name, writer);
    }

    public String getFileName(int fileIndex) {
        return prefix + "-" + fileIndex + ".rows";
    }

    public String getRecordFileName(int fileIndex) {
        return prefix + "-" + fileIndex + ".records";
    }

    public Layer withNextFile(int fileBytes, int fileRowCount, int lastTableId) {
        NavigableMap<Integer, Integer> fileIndexes = new TreeMap<>(fileIndexesByLastTableId);
        fileIndexes.putIfAbsent(lastTableId, fileCount);
        return new Layer(prefix, fileCount + 1, byteCount + fileBytes, rowCount + fileRowCount, fileIndexes);
    }

    /** Returns the index of the first file that can hold a row of {@code tableId}, or {@link #fileCount}. */
    int findFirstFile(int tableId) {
        Map.Entry<Integer, Integer> entry = fileIndexesByLastTableId.ceilingEntry(tableId);
        return entry == null ? fileCount : entry.getValue();
    }

    public boolean mayContainTable(int tableId) {
        return findFirstFile(tableId) < fileCount;
    }

    /** Returns whether a directory listing has all files, with their total size. */
    boolean isListed(Map<String, Long> sizesByName) {
        return listFileSizes(sizesByName).sum() == byteCount;
    }

    LongStream listFileSizes(Map<String, Long> sizesByName) {
        return IntStream.range(0, fileCount)
                .mapToLong(fileIndex -> sizesByName.getOrDefault(getFileName(fileIndex), 0L));
    }

    public String getDirectory() {
        return prefix.substring(0, prefix.lastIndexOf('/'));
    }
}
