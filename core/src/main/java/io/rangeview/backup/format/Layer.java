package io.rangeview.backup.format;

import io.rangeview.codec.ByteWriter;
import io.rangeview.table.row.RowMutation;
import java.util.List;
import java.util.Map;

/**
 * Rows of one range in key order, as {@link RowMutation}s in numbered files that never change.
 *
 * @param prefix the name of each file, without its number
 */
public record Layer(String prefix, int fileCount, long byteCount, long rowCount) {
    private static final int ESTIMATED_ROW_OVERHEAD_BYTES = 32;

    public String getFileName(int fileIndex) {
        return prefix + "-" + fileIndex + ".rows";
    }

    /** Returns the content of the file after the last one. */
    public byte[] encodeNextFile(List<RowMutation> rows) {
        ByteWriter writer = BackupFile.startFile(rows.stream()
                .mapToInt(row -> row.getByteCount() + ESTIMATED_ROW_OVERHEAD_BYTES)
                .sum());
        rows.forEach(row -> row.writeTo(writer));
        return BackupFile.finishFile(getFileName(fileCount), writer);
    }

    public Layer withNextFile(int fileBytes, int fileRowCount) {
        return new Layer(prefix, fileCount + 1, byteCount + fileBytes, rowCount + fileRowCount);
    }

    /** Returns whether a directory listing has all files, with their total size. */
    boolean isListed(Map<String, Long> sizesByName) {
        long listedBytes = 0;
        for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
            listedBytes += sizesByName.getOrDefault(getFileName(fileIndex), 0L);
        }
        return listedBytes == byteCount;
    }
}
