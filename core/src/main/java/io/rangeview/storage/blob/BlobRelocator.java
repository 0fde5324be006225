package io.rangeview.storage.blob;

import io.rangeview.storage.StoreIterator;
import io.rangeview.storage.blob.ReferenceIndex.Relocation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Copies live values to one new blob file, and then points their keys to it. One thread uses it. */
final class BlobRelocator implements AutoCloseable {
    private static final int MAX_UNSYNCED_BYTES = 512 << 10;

    private final BlobFiles files;
    private final ReferenceIndex index;
    private final LongConsumer pacer;
    private final BlobWriter writer;
    private final List<Relocation> relocations = new ArrayList<>();
    private int syncedBytes;

    /** {@code pacer} gets the number of bytes that are read or written next, and may block. */
    BlobRelocator(BlobFiles files, ReferenceIndex index, LongConsumer pacer) {
        this.files = files;
        this.index = index;
        this.pacer = pacer;
        this.writer = files.createWriter(pacer);
    }

    void copyLiveRecords(BlobFile file) {
        BlobReader reader = new BlobReader(files, true);
        for (int offset = 0; offset < file.byteCount(); ) {
            BlobReference source = file.locateRecord(offset);
            pacer.accept(source.length());
            BlobRecord record = reader.readRecord(source);
            byte[] key = record.copyKey();
            if (index.hasReference(key, source)) {
                relocations.add(new Relocation(key, source, writer.append(record)));
                syncIfDue();
            }
            offset += source.length();
        }
    }

    /** Copies the current value of {@code iterator} if it is not a reference. */
    void copyInlineValue(StoreIterator iterator) {
        pacer.accept(iterator.borrowValue().getRemaining());
        if (BlobReference.readFrom(iterator.borrowValue()) == null) {
            byte[] key = iterator.getKey();
            relocations.add(new Relocation(key, null, writer.append(key, iterator.getValue())));
        }
    }

    long getByteCount() {
        return writer.getByteCount();
    }

    /** After this call, the durable state has no reference to the sources. */
    void commitRelocations() {
        if (relocations.isEmpty()) {
            index.waitUntilDurable();
        } else {
            writer.syncFile();
            files.addFile(writer.finishFile());
            index.applyRelocations(relocations);
        }
    }

    @Override
    public void close() {
        writer.close();
    }

    /** A saturated disk still takes writes into its cache at once. Only waiting for syncs makes the collection yield to the log. */
    private void syncIfDue() {
        if (writer.getByteCount() - syncedBytes >= MAX_UNSYNCED_BYTES) {
            writer.syncRecords();
            syncedBytes = writer.getByteCount();
        }
    }
}
