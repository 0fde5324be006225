package io.rangeview.storage.log;

import io.rangeview.codec.Checksums;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.FileErrors;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A lower bound of the log's sync count, in a file of its own: {@code [sync count:8][CRC32C:4]}. The segments alone cannot
 * distinguish the loss of their last frames, or of the last segment, from a torn write. Only the log's writer uses it.
 *
 * <p>Invariant: the count is written only after its frame is durable. An absent or invalid file states no bound, because a crash
 * can interrupt its write.
 */
final class SyncCountFile implements Closeable {
    private static final String NAME = "sync-count";
    private static final int FILE_BYTES = Long.BYTES + Integer.BYTES;

    private final LogDirectory directory;
    private @Nullable LogFile file;

    SyncCountFile(LogDirectory directory) {
        this.directory = directory;
    }

    /** @throws CorruptionException if the log had synced more frames than {@code recoveredSyncCount} */
    void checkSyncCount(long recoveredSyncCount) throws IOException {
        long storedSyncCount = readSyncCount();
        if (recoveredSyncCount < storedSyncCount) {
            throw new CorruptionException("the log ends at frame " + recoveredSyncCount + ", but its file " + NAME
                    + " shows that frame " + storedSyncCount + " was synced");
        }
    }

    void writeSyncCount(long syncCount) throws IOException {
        if (file == null) {
            file = directory.openFile(NAME);
            directory.syncNames();
        }
        ByteBuffer content = ByteBuffer.allocate(FILE_BYTES).putLong(syncCount);
        content.putInt(Checksums.computeCrc32c(content.array(), 0, Long.BYTES));
        file.write(0, content.array(), FILE_BYTES);
        file.sync();
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private long readSyncCount() throws IOException {
        if (!directory.listFiles().contains(NAME)) {
            return 0;
        }
        ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
        try (LogFile storedFile = directory.openFile(NAME)) {
            storedFile.read(0, content.array(), (int) Math.min(FILE_BYTES, storedFile.getSize()));
        } catch (IOException exception) {
            throw FileErrors.translateReadFailure(
                    "the log's file " + NAME + " is unreadable: " + exception, exception, null, null);
        }
        boolean isValid = content.getInt(Long.BYTES) == Checksums.computeCrc32c(content.array(), 0, Long.BYTES);
        return isValid ? content.getLong(0) : 0;
    }
}
