package io.rangeview.storage.blob;

import io.rangeview.codec.Checksums;
import io.rangeview.storage.CorruptionException;
import io.rangeview.storage.migration.KeyedRecord;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A file of records, to which later flushes may append. A record is a value without a header, as its {@link BlobReference} has the checksum. Thread-safe. */
record BlobFile(int number, Path path, AtomicLong syncedBytes, NativeFile content, SharingState sharing) {
    /** Returns a size that includes every record that has a reference. */
    long byteCount() {
        return syncedBytes.get();
    }

    /** Returns the value of the cell that has {@code key} and {@code reference}. */
    byte[] readValue(byte[] key, BlobReference reference, ReadBuffers buffers) {
        byte[] record = buffers.readBytes(content, reference.offset(), reference.length());
        byte[] value = record == null ? null : extractValue(record, key, reference);
        if (value == null) {
            throw new CorruptionException("the record at offset " + reference.offset() + " of " + path + " is damaged")
                    .confineToStore(path.getParent());
        }
        return value;
    }

    private static byte @Nullable [] extractValue(byte[] record, byte[] key, BlobReference reference) {
        if (reference.kind() == BlobReference.Kind.FORMAT_2) {
            return KeyedRecord.extractValue(record, key);
        }
        return Checksums.computeCrc32c(record) == reference.checksum() ? record : null;
    }
}
