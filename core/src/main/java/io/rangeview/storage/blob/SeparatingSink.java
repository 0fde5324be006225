package io.rangeview.storage.blob;

import io.rangeview.storage.Family;
import io.rangeview.storage.WriteSink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the large cells of one flush to a new blob file, and holds back the operations on their references. */
final class SeparatingSink implements WriteSink, AutoCloseable {
    private final BlobFiles files;
    private final LongConsumer pacer;
    private final List<Consumer<WriteSink>> referenceOperations = new ArrayList<>();
    private @Nullable BlobWriter writer;
    private long deletionCount;
    private boolean hasRangeDeletion;

    SeparatingSink(BlobFiles files, LongConsumer pacer) {
        this.files = files;
        this.pacer = pacer;
    }

    void syncFile() {
        if (writer != null) {
            writer.syncFile();
        }
    }

    /** Makes the synced file readable, and then passes the references to {@code databaseSink}. */
    void publishReferences(WriteSink databaseSink) {
        if (writer != null) {
            files.addFile(writer.finishFile());
        }
        referenceOperations.forEach(operation -> operation.accept(databaseSink));
    }

    /** Tells {@code schedule} how much garbage these writes may have made. */
    void reportChanges(CollectionSchedule schedule) {
        if (!referenceOperations.isEmpty()) {
            schedule.recordDeletions(deletionCount);
            schedule.recordChanges(writer == null ? 0 : writer.getByteCount(), hasRangeDeletion);
        }
    }

    @Override
    public void put(Family family, byte[] key, byte[] value) {
        byte[] reference = appendBlob(key, value);
        referenceOperations.add(sink -> sink.put(family, key, reference));
    }

    @Override
    public void delete(Family family, byte[] key) {
        deletionCount++;
        referenceOperations.add(sink -> sink.delete(family, key));
    }

    @Override
    public void deleteRange(Family family, byte[] start, byte[] end) {
        hasRangeDeletion = true;
        referenceOperations.add(sink -> sink.deleteRange(family, start, end));
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
    }

    private byte[] appendBlob(byte[] key, byte[] value) {
        if (writer == null) {
            writer = files.createWriter(pacer);
        }
        return writer.append(key, value).toBytes();
    }
}
