package io.rangeview.storage.blob;

import io.rangeview.codec.ByteReader;
import io.rangeview.storage.StoreIterator;
import org.jspecify.annotations.Nullable;

/** Iterates over references, and reads a value from its blob file only when the caller asks for it. */
final class BlobIterator implements StoreIterator {
    private final StoreIterator references;
    private final BlobReader reader;
    private final BlobFiles.Epoch epoch;
    private byte @Nullable [] key;
    private boolean isClosed;

    /** Takes over {@code references} and one pin of {@code epoch}. */
    BlobIterator(StoreIterator references, BlobReader reader, BlobFiles.Epoch epoch) {
        this.references = references;
        this.reader = reader;
        this.epoch = epoch;
    }

    @Override
    public boolean next() {
        key = null;
        return references.next();
    }

    @Override
    public byte[] getKey() {
        if (key == null) {
            key = references.getKey();
        }
        return key;
    }

    @Override
    public byte[] getValue() {
        BlobRecord record = findRecord();
        return record == null ? references.getValue() : record.copyValue();
    }

    @Override
    public ByteReader borrowValue() {
        BlobRecord record = findRecord();
        return record == null ? references.borrowValue() : record.borrowValue();
    }

    @Override
    public synchronized void close() {
        references.close();
        if (!isClosed) {
            isClosed = true;
            epoch.unpin();
        }
    }

    private @Nullable BlobRecord findRecord() {
        BlobReference reference = BlobReference.readFrom(references.borrowValue());
        return reference == null ? null : reader.readRecord(getKey(), reference);
    }
}
