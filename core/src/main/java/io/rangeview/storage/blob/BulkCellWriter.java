package io.rangeview.storage.blob;

import io.rangeview.codec.ByteReader;
import io.rangeview.codec.Checksums;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes large cells to a blob file of their own, past the memory layer, which then gets only their references. The flush of those is not
 * known until the end, so it pins the files whose records it shares. One thread uses it at a time.
 */
public final class BulkCellWriter implements AutoCloseable {
    private final BlobFiles files;
    private final List<WriteSet.Put> references = new ArrayList<>();
    private final Set<SharingState> pinnedFiles = new HashSet<>();
    private @Nullable BlobWriter writer;
    private long referenceFlushNumber;

    BulkCellWriter(BlobFiles files) {
        this.files = files;
    }

    /** See {@link io.rangeview.storage.BulkWriter#addLargeCell}. A value without {@code digest} is not shared. */
    public void addCell(byte[] key, ByteReader value, byte @Nullable [] digest) {
        int checksum = Checksums.computeCrc32c(value.getArray(), value.getPosition(), value.getRemaining());
        DuplicateIndex index = files.getDuplicateIndex();
        BlobReference reference =
                digest == null ? null : index.findRecord(value.getRemaining(), checksum, () -> digest);
        if (reference == null || !tryShareRecord(reference)) {
            if (writer == null) {
                writer = files.createWriter(_ -> {});
            }
            reference = writer.append(value, checksum);
            if (digest != null) {
                index.addRecord(reference, () -> digest);
            }
        }
        references.add(new WriteSet.Put(Family.LARGE_CELLS, key, reference.toBytes()));
    }

    public boolean isEmpty() {
        return references.isEmpty();
    }

    /** Makes the values durable. */
    public void syncFile() {
        if (writer != null) {
            writer.syncFile();
        }
        references.sort(Comparator.comparing(WriteSet.Put::key, Arrays::compareUnsigned));
    }

    /** Makes the synced values readable, and returns their references for the buffer of flush {@code flushNumber}. Never blocks. */
    public WriteSet publishFile(long flushNumber) {
        referenceFlushNumber = flushNumber;
        if (writer != null) {
            files.addFile(writer.finishFile(flushNumber).file());
        }
        WriteSet writes = new WriteSet();
        references.forEach(put -> writes.put(put.family(), put.key(), put.value()));
        return writes;
    }

    /** Deletes the file unless it is published. */
    @Override
    public void close() {
        pinnedFiles.forEach(file -> file.unpinFile(referenceFlushNumber));
        pinnedFiles.clear();
        if (writer != null) {
            writer.close();
            writer = null;
        }
    }

    private boolean tryShareRecord(BlobReference reference) {
        if (writer != null && writer.getFileNumber() == reference.fileNumber()) {
            return true;
        }
        BlobFile file = files.findSyncedFile(reference);
        return file != null
                && (pinnedFiles.contains(file.sharing())
                        || (file.sharing().tryPinFile() && pinnedFiles.add(file.sharing())));
    }
}
