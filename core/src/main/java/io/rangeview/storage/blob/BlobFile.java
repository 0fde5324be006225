package io.rangeview.storage.blob;

import io.rangeview.codec.Checksums;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A complete, immutable file of records. A record is a value without a header, as its {@link BlobReference} has the checksum. Thread-safe. */
record BlobFile(int number, Path path, long byteCount, NativeFile content, SharingState sharing) {
    private static final long DELETION_STEP_BYTES = 4 << 20;
    private static final long DELETION_STEP_COST_BYTES = 256 << 10;

    /** Returns the value of the cell that has {@code key} and {@code reference}. */
    byte[] readValue(byte[] key, BlobReference reference) {
        byte[] record = content.readBytes(reference.offset(), reference.length());
        byte[] value = record == null ? null : extractValue(record, key, reference);
        if (value == null) {
            throw new CorruptionException("the record at offset " + reference.offset() + " of " + path + " is damaged")
                    .confineToStore(path.getParent());
        }
        return value;
    }

    /**
     * Deletes the closed file in steps, because the log's sync waits while the disk discards the freed blocks. {@code pacer} gets
     * the cost of each step as a number of written bytes, and may block.
     */
    void deleteGradually(LongConsumer pacer) {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
            // Truncation would also destroy a copy of the directory that consists of hard links.
            boolean isOnlyLink = Files.getAttribute(path, "unix:nlink").equals(1);
            Files.delete(path);
            for (long size = byteCount - DELETION_STEP_BYTES; isOnlyLink && size > 0; size -= DELETION_STEP_BYTES) {
                channel.truncate(size);
                pacer.accept(DELETION_STEP_COST_BYTES);
            }
        } catch (IOException exception) {
            throw new StorageException("cannot delete " + path + ": " + exception, exception);
        }
    }

    private static byte @Nullable [] extractValue(byte[] record, byte[] key, BlobReference reference) {
        if (reference.kind() == BlobReference.Kind.FORMAT_2) {
            return KeyedRecord.extractValue(record, key);
        }
        return Checksums.computeCrc32c(record) == reference.checksum() ? record : null;
    }
}
