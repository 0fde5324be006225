package io.rangeview.storage.blob;

import io.rangeview.codec.Checksums;
import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes on their way to the memory layer. Large cells that a blob file already holds enter it as references, so that it fills
 * more slowly. The constructor hashes the values, and {@link #createWriteSet} is cheap enough to run within a batch.
 */
public final class DeduplicatedWrites {
    private final WriteSet writes;
    private final BlobFiles files;
    private final List<Duplicate> duplicates = new ArrayList<>(0);

    private record Duplicate(int operationIndex, BlobReference reference) {}

    DeduplicatedWrites(WriteSet writes, BlobFiles files) {
        this.writes = writes;
        this.files = files;
        for (int index = 0; index < writes.getOperationCount(); index++) {
            if (writes.getFamily(index) == Family.LARGE_CELLS && writes.getKind(index) == WriteSet.Kind.PUT) {
                findDuplicate(index, writes.shareValue(index));
            }
        }
    }

    /** Returns the writes that call {@code flushNumber} of {@link BlobStore#writeDurably} will flush. */
    public WriteSet createWriteSet(long flushNumber) {
        if (duplicates.isEmpty()) {
            return writes;
        }
        WriteSet result = new WriteSet();
        result.addAll(writes);
        for (Duplicate duplicate : duplicates) {
            if (files.tryShareRecord(duplicate.reference(), flushNumber)) {
                result.replaceValue(
                        duplicate.operationIndex(), duplicate.reference().toBytes());
            }
        }
        return result;
    }

    private void findDuplicate(int operationIndex, byte[] value) {
        if (BlobStore.isReference(Family.LARGE_CELLS, value)) {
            throw new IllegalArgumentException(
                    "a large cell of " + value.length + " bytes has the encoding of a blob reference");
        }
        DuplicateIndex index = files.getDuplicateIndex();
        if (index.isEnabled()) {
            BlobReference reference = index.findRecord(value, Checksums.computeCrc32c(value));
            if (reference != null) {
                duplicates.add(new Duplicate(operationIndex, reference));
            }
        }
    }
}
