package io.rangeview.storage.blob;

import io.rangeview.codec.Checksums;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Stores values by sharing existing records, or else in one new blob file. One thread uses it. */
final class DeduplicatingWriter implements AutoCloseable {
    private final BlobFiles files;
    private final LongConsumer pacer;
    private final long flushNumber;
    private @Nullable BlobWriter writer;

    /**
     * @param pacer gets the number of bytes that are written next, and may block
     * @param flushNumber the flush that will make the returned references durable
     */
    DeduplicatingWriter(BlobFiles files, LongConsumer pacer, long flushNumber) {
        this.files = files;
        this.pacer = pacer;
        this.flushNumber = flushNumber;
    }

    /** Returns a reference that is readable after {@link #publishFile}. */
    BlobReference storeValue(byte[] value) {
        int checksum = Checksums.computeCrc32c(value);
        BlobReference duplicate = files.getDuplicateIndex().findRecord(value, checksum);
        if (duplicate != null && (isInOwnFile(duplicate) || files.tryShareRecord(duplicate, flushNumber))) {
            return duplicate;
        }
        if (writer == null) {
            writer = files.createWriter(pacer);
        }
        BlobReference reference = writer.append(value, checksum);
        files.getDuplicateIndex().addRecord(value, reference);
        return reference;
    }

    long getByteCount() {
        return writer == null ? 0 : writer.getByteCount();
    }

    /** Returns once the disk has stored the records so far. */
    void syncRecords() {
        if (writer != null) {
            writer.syncRecords();
        }
    }

    /** Makes the new file and its name durable. */
    void syncFile() {
        if (writer != null) {
            writer.syncFile();
        }
    }

    /** Makes the synced file readable. */
    void publishFile() {
        if (writer != null) {
            files.addFile(writer.finishFile(flushNumber));
        }
    }

    /** Deletes the new file unless it is published. */
    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
    }

    private boolean isInOwnFile(BlobReference reference) {
        return writer != null && writer.getFileNumber() == reference.fileNumber();
    }
}
