package io.rangeview.storage.blob;

import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.StorageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongConsumer;

/** A complete, immutable file of {@link BlobRecord}s. Thread-safe. */
record BlobFile(int number, Path path, long byteCount, NativeFile content) {
    private static final long DELETION_STEP_BYTES = 4 << 20;
    private static final long DELETION_STEP_COST_BYTES = 256 << 10;

    /** Reads a record into {@code buffer}, or into a new array if that is too short. */
    BlobRecord readRecord(int offset, int length, byte[] buffer) {
        BlobRecord record = new BlobRecord(buffer.length >= length ? buffer : new byte[length]);
        if (!content.readFully(offset, record.bytes(), length) || !record.isIntact(length)) {
            throw createCorruption(offset);
        }
        return record;
    }

    /** Returns the location of the record that starts at {@code offset}. */
    BlobReference locateRecord(int offset) {
        BlobRecord header = new BlobRecord(new byte[BlobRecord.HEADER_BYTES]);
        if (!content.readFully(offset, header.bytes(), BlobRecord.HEADER_BYTES)
                || offset + header.getLength() > byteCount) {
            throw createCorruption(offset);
        }
        return new BlobReference(number, offset, (int) header.getLength());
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

    private CorruptionException createCorruption(int offset) {
        return new CorruptionException("the record at offset " + offset + " of " + path + " is damaged");
    }
}
